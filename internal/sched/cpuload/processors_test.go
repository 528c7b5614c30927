package cpuload

import (
	"testing"
	"time"
)

func TestProcessorCountGrowsAtOnceAndShrinksToTheRecentPeak(t *testing.T) {
	now := time.Unix(0, 0)
	policy := processorPolicy{coreCount: 24, count: minProcessors, periodStart: now}
	for index, step := range []struct {
		elapsed   time.Duration
		usedCores float64
		expected  int
	}{
		{busySampleInterval, 2.5, 4},
		{busySampleInterval, 3.9, 8},
		{busySampleInterval, 7.9, 16},
		{busySampleInterval, 15.9, 24},
		{busySampleInterval, 1, 24},
		{shrinkDelay, 4, 24},
		{shrinkDelay, 1, 9},
		{shrinkDelay, 0, 4},
	} {
		now = now.Add(step.elapsed)
		if policy.observeUsage(now, step.usedCores); policy.count != step.expected {
			t.Fatalf("step %d: the processor count is %d, expected %d", index, policy.count, step.expected)
		}
	}
}
