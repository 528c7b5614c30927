package sched

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"
)

// runSearch computes for duration in class Search.
func runSearch(ctx context.Context, scheduler *Scheduler, tenant string, duration time.Duration) error {
	return scheduler.Run(ctx, Request{Class: Search, Tenant: tenant, Priority: time.Now().UnixNano()}, func(checkpoint func() error) (err error) {
		for ; duration > 0 && err == nil; duration -= timeSlice {
			time.Sleep(timeSlice)
			err = checkpoint()
		}
		return err
	})
}

func TestShortSearchOvertakesItsTenantsCostlySearchesAmongManyTenants(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		var searches sync.WaitGroup
		defer searches.Wait()
		defer cancel()
		for index := range 6 * 16 {
			searches.Go(func() { _ = runSearch(ctx, scheduler, fmt.Sprint("tenant", index%16), time.Minute) })
		}
		time.Sleep(time.Second)
		if err := runSearch(ctx, scheduler, "tenant0", 10*time.Millisecond); err != nil {
			t.Errorf("a search of 10ms has not finished in 5s: %v", err)
		}
	})
}

func TestFloodOfShortSearchesDoesNotStarveALongerOneOfTheirTenant(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		var searches sync.WaitGroup
		defer searches.Wait()
		defer cancel()
		for range 6 {
			searches.Go(func() {
				for runSearch(ctx, scheduler, "tenant", 10*time.Millisecond) == nil {
				}
			})
		}
		if err := runSearch(ctx, scheduler, "tenant", 200*time.Millisecond); err != nil {
			t.Errorf("a search of 200ms has not finished in 1s: %v", err)
		}
	})
}

func TestShortSearchesLeaveALongerOneTwoThirdsOfTheirTenantsTime(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		ctx, cancel := context.WithCancel(t.Context())
		var searches sync.WaitGroup
		defer searches.Wait()
		defer cancel()
		for range 4 {
			searches.Go(func() {
				for runSearch(ctx, scheduler, "tenant", 10*time.Millisecond) == nil {
				}
			})
		}
		start := time.Now()
		if err := runSearch(ctx, scheduler, "tenant", 400*time.Millisecond); err != nil || time.Since(start) > 850*time.Millisecond {
			t.Errorf("a search of 400ms took %s, with the error %v; expected at most 850ms", time.Since(start), err)
		}
	})
}

func TestBriefStepsDoNotEachWaitForATimeSliceOfACostlySearch(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		ctx, cancel := context.WithCancel(t.Context())
		var searches, steps sync.WaitGroup
		defer searches.Wait()
		defer cancel()
		searches.Go(func() { _ = runSearch(ctx, scheduler, "tenant", time.Minute) })
		time.Sleep(2 * shortSearchTime)
		start := time.Now()
		for range 200 {
			steps.Go(func() {
				_ = scheduler.Run(ctx, Request{Class: Search, Tenant: "tenant", Priority: -1}, func(func() error) error {
					time.Sleep(timeSlice / 10)
					return nil
				})
			})
		}
		if steps.Wait(); time.Since(start) > 70*time.Millisecond {
			t.Errorf("steps of 20ms in total took %s; expected at most 70ms", time.Since(start))
		}
	})
}
