package fairqueue

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func acquirePermit(t *testing.T, semaphore *Semaphore, request Request) Permit {
	t.Helper()
	permit, err := semaphore.Acquire(t.Context(), request)
	if err != nil {
		t.Errorf("Acquire(%+v): %v", request, err)
	}
	return permit
}

// getGrantOrder queues the requests behind a held permit and returns their indexes in the order of their grants.
func getGrantOrder(t *testing.T, requests ...Request) []int {
	semaphore := New(Config{Capacity: 1})
	first := acquirePermit(t, semaphore, Request{Tenant: "holder"})
	var order []int
	var group sync.WaitGroup
	for index, request := range requests {
		group.Go(func() {
			permit := acquirePermit(t, semaphore, request)
			order = append(order, index)
			time.Sleep(time.Millisecond)
			permit.Release()
		})
		synctest.Wait()
	}
	first.Release()
	group.Wait()
	if len(semaphore.tenants) != 0 {
		t.Errorf("idle semaphore keeps the state of %d tenants", len(semaphore.tenants))
	}
	return order
}

func TestTenantsAlternate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := Request{Tenant: "a"}, Request{Tenant: "b"}
		actual := getGrantOrder(t, a, a, a, b, b)
		if expected := []int{0, 3, 1, 4, 2}; !slices.Equal(actual, expected) {
			t.Errorf("grant order: expected %v, actual %v", expected, actual)
		}
	})
}

func TestPriorityOrdersOneTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual := getGrantOrder(t, Request{Priority: 5}, Request{Priority: 1}, Request{Priority: 5}, Request{})
		if expected := []int{3, 1, 0, 2}; !slices.Equal(actual, expected) {
			t.Errorf("grant order: expected %v, actual %v", expected, actual)
		}
	})
}

func TestYieldDividesTimeEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := New(Config{Capacity: 1})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		used := map[string]time.Duration{}
		var group sync.WaitGroup
		runUnits := func(tenant string, unit time.Duration) {
			permit, err := semaphore.Acquire(ctx, Request{Tenant: tenant})
			for ; err == nil && ctx.Err() == nil; err = permit.Yield(ctx, 0) {
				time.Sleep(unit)
				used[tenant] += unit
			}
			permit.Release()
		}
		for range 100 {
			group.Go(func() { runUnits("heavy", 20*time.Millisecond) })
		}
		group.Go(func() { runUnits("light", time.Millisecond) })
		group.Wait()
		if difference := (used["heavy"] - used["light"]).Abs(); difference > 100*time.Millisecond {
			t.Errorf("expected equal shares, actual %v", used)
		}
	})
}

func TestQueueBoundAndCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := New(Config{Capacity: 10, MaxWaitersPerTenant: 1})
		held := acquirePermit(t, semaphore, Request{Tenant: "a", Weight: 6})
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() {
			if _, err := semaphore.Acquire(ctx, Request{Tenant: "b", Weight: 99}); !errors.Is(err, context.Canceled) {
				t.Errorf("canceled waiter: expected context.Canceled, actual %v", err)
			}
		})
		synctest.Wait()
		if _, err := semaphore.Acquire(ctx, Request{Tenant: "b"}); !errors.Is(err, ErrQueueFull) {
			t.Errorf("second waiter: expected ErrQueueFull, actual %v", err)
		}
		if _, isGranted := semaphore.TryAcquire(Request{Tenant: "c"}); isGranted {
			t.Error("TryAcquire overtook a waiter")
		}
		group.Go(func() {
			permit := acquirePermit(t, semaphore, Request{Tenant: "c", Weight: 4})
			permit.Release()
		})
		synctest.Wait()
		cancel()
		group.Wait()
		held.Release()
		held.Release()
		if heldWeight, waiterCount := semaphore.GetLoad(); heldWeight != 0 || waiterCount != 0 {
			t.Errorf("expected no load, actual weight %d and %d waiters", heldWeight, waiterCount)
		}
	})
}

func TestTenantLimitLeavesReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := New(Config{Capacity: 3, MaxWeightPerTenant: 2})
		first := acquirePermit(t, semaphore, Request{Tenant: "a", Weight: 2})
		var group sync.WaitGroup
		group.Go(func() { acquirePermit(t, semaphore, Request{Tenant: "a"}) })
		synctest.Wait()
		acquirePermit(t, semaphore, Request{Tenant: "b"})
		if heldWeight, waiterCount := semaphore.GetLoad(); heldWeight != 3 || waiterCount != 1 {
			t.Errorf("expected weight 3 and 1 waiter, actual %d and %d", heldWeight, waiterCount)
		}
		first.Release()
		group.Wait()
	})
}

func TestTenantAtItsOwnLimitDoesNotDelayOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := New(Config{Capacity: 100, MaxWeightPerTenant: 66})
		first := acquirePermit(t, semaphore, Request{Tenant: "a", Weight: 10})
		acquirePermit(t, semaphore, Request{Tenant: "b", Weight: 15})
		go acquirePermit(t, semaphore, Request{Tenant: "a", Weight: 60})
		synctest.Wait()
		go acquirePermit(t, semaphore, Request{Tenant: "b", Weight: 5})
		synctest.Wait()
		if heldWeight, waiterCount := semaphore.GetLoad(); heldWeight != 30 || waiterCount != 1 {
			t.Errorf("expected weight 30 and 1 waiter, actual %d and %d", heldWeight, waiterCount)
		}
		first.Release()
		if heldWeight, waiterCount := semaphore.GetLoad(); heldWeight != 80 || waiterCount != 0 {
			t.Errorf("after the release: expected weight 80 and no waiter, actual %d and %d", heldWeight, waiterCount)
		}
	})
}
