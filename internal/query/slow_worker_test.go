package query_test

import (
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/slowtest"
)

// TestSearchesAvoidAStalledWorker measures elapsed time, so it does not share the CPUs with the parallel tests.
func TestSearchesAvoidAStalledWorker(t *testing.T) {
	slowtest.SkipIfShort(t)
	const objectCount, searchCount, maxDelayedCount = 30, 20, 5
	c := newTestCluster(t, 3)
	for index := range int64(objectCount) {
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart + index}}})
		c.flushPartition(0, 0)
		c.publishPartition(0)
	}
	// The node still answers the transport, but runs no task.
	c.queriers[1].exhaustScanMemory()
	delayedCount := 0
	for number := range searchCount {
		result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 1000)))
		if result.Statistics.ExecutionTime >= 2*time.Second {
			delayedCount++
		}
		if len(result.Entries) != objectCount || delayedCount > maxDelayedCount {
			t.Fatalf("search %d has %d of %d entries, and %d searches have waited for a hedge", number, len(result.Entries), objectCount, delayedCount)
		}
	}
}
