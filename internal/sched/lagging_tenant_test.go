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
		}{{"lagging", 400 * time.Millisecond, 0.81}, {"lagging", 10 * time.Millisecond, 0.54}, {"other", 400 * time.Millisecond, 0.54}} {
			if share := measureRoundShare(test.tenant, test.cost); math.Abs(share-test.expectedShare) > 0.05 {
				t.Errorf("%+v: the round's share is %.2f", test, share)
			}
		}
	})
}
