package sched

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
)

func TestShortSearchOvertakesItsTenantsCostlySearchesAmongManyTenants(t *testing.T) {
	knownbug.Expect(t, "A tenant's costly searches can delay its own short ones", func() (err error) {
		synctest.Test(t, func(t *testing.T) {
			scheduler := New(1)
			scheduler.pollNetwork = func() {}
			search := func(ctx context.Context, tenant string, duration time.Duration) error {
				return scheduler.Run(ctx, Request{Class: Search, Tenant: tenant, Priority: time.Now().UnixNano()}, func(checkpoint func() error) (err error) {
					for ; duration > 0 && err == nil; duration -= timeSlice {
						time.Sleep(timeSlice)
						err = checkpoint()
					}
					return err
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
			for index := range 6 * 16 {
				go func() { _ = search(ctx, fmt.Sprint("tenant", index%16), time.Minute) }()
			}
			time.Sleep(time.Second)
			err = search(ctx, "tenant0", 10*time.Millisecond)
			cancel()
			time.Sleep(time.Second) // The holder of the slot ends its time slice.
		})
		return err
	})
}
