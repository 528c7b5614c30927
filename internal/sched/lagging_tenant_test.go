package sched

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"
)

func TestOnlyTheCostlySearchesOfALaggingTenantYieldToRounds(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		scheduler.SetLaggingTenants(map[string]bool{"lagging": true})
		measureRoundShare := func(tenant string, cost time.Duration) float64 {
			ctx, cancel := context.WithCancel(t.Context())
			var searches sync.WaitGroup
			defer searches.Wait()
			defer cancel()
			for range 2 {
				searches.Go(func() {
					for runSearch(ctx, scheduler, tenant, cost) == nil {
					}
				})
			}
			return measureShares(ctx, scheduler, 10*time.Second, Request{Class: Round, Tenant: "lagging"})[0]
		}
		for _, test := range []struct {
			tenant        string
			cost          time.Duration
			expectedShare float64
		}{{"lagging", 400 * time.Millisecond, 0.85}, {"lagging", 10 * time.Millisecond, 0.54}, {"other", 400 * time.Millisecond, 0.54}} {
			if share := measureRoundShare(test.tenant, test.cost); math.Abs(share-test.expectedShare) > 0.05 {
				t.Errorf("%+v: the round's share is %.2f", test, share)
			}
		}
	})
}

func TestBriefSearchOfALaggingTenantOvertakesTheQueuedTasksOfItsScans(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		scheduler.SetLaggingTenants(map[string]bool{"lagging": true})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		var searches sync.WaitGroup
		defer searches.Wait()
		defer cancel()
		for range 200 {
			searches.Go(func() { _ = runSearch(ctx, scheduler, "lagging", time.Second) })
		}
		time.Sleep(time.Second)
		if err := runSearch(ctx, scheduler, "lagging", 5*time.Millisecond); err != nil {
			t.Errorf("a search of 5ms has not finished in 2s: %v", err)
		}
	})
}

func TestFloodOfBriefSearchesDoesNotStarveAShortOneOfALaggingTenant(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		scheduler.SetLaggingTenants(map[string]bool{"lagging": true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		var searches sync.WaitGroup
		defer searches.Wait()
		defer cancel()
		for range 6 {
			searches.Go(func() {
				for runSearch(ctx, scheduler, "lagging", timeSlice) == nil {
				}
			})
		}
		if err := runSearch(ctx, scheduler, "lagging", 20*time.Millisecond); err != nil {
			t.Errorf("a search of 20ms has not finished in 1s: %v", err)
		}
	})
}
