package sched

import (
	"math"
	"testing"
	"time"
)

func TestOnlyOtherProcessesLowerTheSpeed(t *testing.T) {
	const preemptionTime, gap = 5 * time.Millisecond, 95 * time.Millisecond
	for gapCPUTime, expected := range map[time.Duration]float64{0: 0.05, 45 * time.Millisecond: 0.5, gap: 1} {
		var elapsed, cpuTime time.Duration
		advanceClock := func() time.Time {
			if elapsed == preemptionTime {
				elapsed, cpuTime = elapsed+gap, cpuTime+gapCPUTime
			} else {
				elapsed, cpuTime = elapsed+maxRunningGap, cpuTime+maxRunningGap
			}
			return time.Unix(0, 0).Add(elapsed)
		}
		scheduler := &Scheduler{getProcessorCount: func() int { return 1 }}
		if actual := scheduler.measureSpeed(advanceClock, func() time.Duration { return cpuTime }); math.Abs(actual-expected) > 0.01 {
			t.Errorf("other goroutines ran for %s in a gap of %s: expected a speed of %.2f, actual %.2f", gapCPUTime, gap, expected, actual)
		}
	}
}
