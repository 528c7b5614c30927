package admission

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/status"
)

func TestOneTenantCannotTakeAllMemory(t *testing.T) {
	budget := NewMemoryBudget(1000)
	for budget.NewReservation("noisy").TryGrow(100) {
	}
	if actual := budget.GetHeldBytes(); actual != 500 {
		t.Errorf("one tenant holds %d bytes; expected 500", actual)
	}
	if !budget.NewReservation("quiet").TryGrow(500) || budget.NewReservation("late").TryGrow(1) {
		t.Error("expected another tenant to get exactly the free memory")
	}
}

func TestOneTenantCannotTakeAllWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 10 * capacityPerWaiter
		budget := NewMemoryBudget(capacity)
		budget.NewReservation("first").TryGrow(capacity)
		results := make(chan error, 11)
		for _, tenant := range append(slices.Repeat([]string{"noisy"}, 10), "quiet") {
			go func() { results <- budget.NewReservation(tenant).Grow(t.Context(), capacity) }()
			synctest.Wait()
		}
		if len(results) != 4 || !errors.Is(<-results, ErrQueueFull) || budget.tenants["quiet"].waiterCount != 1 {
			t.Errorf("expected 6 waiters of one tenant and 1 of the other, actual %+v", budget.tenants)
		}
	})
}

func TestSmallRequestsOvertakeAWaitingLargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewMemoryBudget(1000)
		first, large, small := budget.NewReservation("a"), budget.NewReservation("b"), budget.NewReservation("c")
		first.TryGrow(400)
		results := make(chan error, 1)
		go func() { results <- large.Grow(t.Context(), 5000) }()
		synctest.Wait()
		if len(results) > 0 || !small.TryGrow(200) {
			t.Fatal("expected the large request to wait and the small one to pass")
		}
		first.Release()
		if err := <-results; err != nil || budget.GetHeldBytes() != 950 {
			t.Fatalf("expected 950 held bytes, actual %d, error %v", budget.GetHeldBytes(), err)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := first.Grow(ctx, 100); err == nil || status.GetCode(err) != status.Unavailable {
			t.Errorf("expected status 503 after the timeout, actual error %v", err)
		}
		large.Release()
		small.Release()
		if budget.GetHeldBytes() != 0 || len(budget.tenants) != 0 || len(budget.waiters) != 0 {
			t.Errorf("state remains after all releases: %+v", budget)
		}
	})
}
