package sched

import (
	"testing"
	"time"
)

// A CPU quota lets the process run for 15 ms of each 100 ms. peer.Monitor measures the speed only from a saturation of 0.75.
func TestThrottledProcessWithUrgentWorkIsSaturatedAndSlow(t *testing.T) {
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
		if saturation := busyTime.Seconds() / (periodCount * period).Seconds(); saturation < 0.75 {
			t.Errorf("the saturation is %.2f, expected at least 0.75", saturation)
		}
		// Each measurement starts with a running phase, as a timer that has expired in a pause does.
		measureSpeed := func(runningTime time.Duration) (speed float64, elapsed time.Duration) {
			speed = scheduler.measureSpeed(func() time.Time {
				if elapsed += maxRunningGap; elapsed%period > runningTime {
					elapsed += period - elapsed%period
				}
				return time.Unix(0, 0).Add(elapsed)
			}, func() time.Duration { return 0 })
			return speed, elapsed
		}
		for range 3 {
			if speed, _ := measureSpeed(runningTime); speed >= 0.2 {
				t.Errorf("the speed is %.2f, expected about 0.15", speed)
			}
		}
		measureSpeed(period)
		if speed, elapsed := measureSpeed(period); speed < 0.99 || elapsed > 2*speedRunningTime {
			t.Errorf("without the quota, the speed is %.2f after %s, expected 1 after %s", speed, elapsed, speedRunningTime)
		}
	})
}
