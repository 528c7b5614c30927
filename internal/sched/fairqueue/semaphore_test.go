package fairqueue

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTenantsAlternateAndServeTheirLowestPriorityFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := New(Config{Capacity: 1})
		first, _ := semaphore.Acquire(t.Context(), Request{})
		var actual []int
		for index, request := range []Request{{Tenant: "a", Priority: 1}, {Tenant: "a"}, {Tenant: "a"}, {Tenant: "b"}, {Tenant: "b"}} {
			go func() {
				permit, _ := semaphore.Acquire(t.Context(), request)
				actual = append(actual, index)
				permit.Release()
			}()
			synctest.Wait()
		}
		first.Release()
		synctest.Wait()
		if expected := []int{1, 3, 2, 4, 0}; !slices.Equal(actual, expected) || len(semaphore.queue.tenants) != 0 {
			t.Errorf("expected the order %v and no state, actual %v and %d tenants", expected, actual, len(semaphore.queue.tenants))
		}
	})
}

func TestCanceledWaiterUnblocksTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := New(Config{Capacity: 2})
		_, _ = semaphore.Acquire(t.Context(), Request{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { _, _ = semaphore.Acquire(ctx, Request{Weight: 2}) }()
		synctest.Wait()
		start := time.Now()
		if _, err := semaphore.Acquire(t.Context(), Request{}); err != nil || time.Since(start) != time.Second {
			t.Errorf("expected a permit after 1s, actual error %v after %s", err, time.Since(start))
		}
	})
}
