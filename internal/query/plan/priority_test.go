package plan

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/query/control"
)

// A lower Header.Priority runs first.
func TestUrgentTaskOvertakesOnlyTheTasksThatHaveWaitedBriefly(t *testing.T) {
	coordinator := &Coordinator{config: Config{Clock: clock.System}}
	getPriority := func(priority control.Priority) time.Duration {
		query := Query{coordinator: coordinator, priority: priority, startTime: time.Now()}
		return time.Duration(query.getHeader(0).Priority)
	}
	synctest.Test(t, func(t *testing.T) {
		queuedPriority := getPriority(control.PriorityNormal)
		time.Sleep(2900 * time.Millisecond)
		earlyPriority := getPriority(control.PriorityUrgent)
		time.Sleep(200 * time.Millisecond)
		if latePriority := getPriority(control.PriorityUrgent); earlyPriority >= queuedPriority || latePriority <= queuedPriority {
			t.Errorf("urgent tasks after 2.9 s and 3.1 s follow a queued one by %s and %s, expected only the first to precede it",
				earlyPriority-queuedPriority, latePriority-queuedPriority)
		}
	})
}
