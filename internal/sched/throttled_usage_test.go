package sched

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/knownbug"
)

// A CPU quota lets the process run for 15 ms of each 100 ms. peer.Monitor measures the speed only from a saturation of 0.75.
func TestThrottledProcessWithUrgentWorkIsSaturated(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		const period, runningTime, periodCount = 100 * time.Millisecond, 15 * time.Millisecond, 20
		slot, err := scheduler.Acquire(t.Context(), Request{Class: Push})
		if err != nil {
			t.Fatal(err)
		}
		defer slot.Release()
		var busyTime time.Duration
		for range periodCount {
			// ReadUsage advances the scheduler's clock at both ends of the running phase.
			time.Sleep(runningTime)
			scheduler.ReadUsage()
			time.Sleep(period - runningTime)
			busyTime, _, _ = scheduler.ReadUsage()
		}
		knownbug.Expect(t, "A node under a CPU quota stays ready", func() error {
			if saturation := busyTime.Seconds() / (periodCount * period).Seconds(); saturation < 0.75 {
				return fmt.Errorf("the saturation is %.2f, expected at least 0.75", saturation)
			}
			return nil
		})
	})
}
