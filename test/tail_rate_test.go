package test

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

// A tail remembers about 100,000 entries, so it must recognize the earlier ones in another way when they are flushed.
func TestTailReportsNoSentOrLateEntryAsDropped(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	writer := cluster.getClient(t, 1, "acme")
	tail := cluster.getClient(t, 0, "acme").openTail(tailedQuery)
	pushLines := func(name string, offset time.Duration) []string {
		lines := numberLines(name+" line ", 5000)
		writer.push(newStream(tailedLabels, baseTime.Add(offset), lines...))
		return lines
	}
	for index := range 26 {
		tail.requireLines(pushLines(fmt.Sprint(index), time.Duration(index)*time.Second)...)
	}
	cluster.flush(t)
	pushLines("0", 0)
	tail.requireLines(pushLines("late", time.Millisecond)...)
	cluster.flush(t)
	tail.requireNoRepeats()
	requireEqual(t, 0, cluster.getMetric(t, 0, "ringlog_tail_dropped_entries_total"))
}
