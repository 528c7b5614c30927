package query_test

import (
	"fmt"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/logs"
)

func TestRepeatedSearchesSkipBlocksWithoutTheirText(t *testing.T) {
	cache := mustSucceed(diskcache.Open(diskcache.Config{
		Directory: t.TempDir(), GetFreeBytes: func(string) (int64, error) { return 1 << 40, nil },
	}))
	w := newMetricWorld(t, 1, cache)
	getID := func(number uint64) string {
		return fmt.Sprintf("%016x%016x", number*0x9e3779b97f4a7c15, number*0xc2b2ae3d27d4eb4f)
	}
	const lineCount = 900
	run := model.Run{Key: newKey("app", "web")}
	for number := range uint64(lineCount) {
		run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + int64(number), Line: []byte("request trace=" + getID(number))})
	}
	w.pushRuns(0, run)
	w.flushPartition(0, 0)
	w.publishRun(0, roundLayout)
	checkSearch := func(number uint64, timeRange model.TimeRange, expectedCount int) (bucketRequests int64) {
		t.Helper()
		request := newLogRequest(fmt.Sprintf(`{app="web"} |= %q`, getID(number)), logs.Backward, 10)
		request.TimeRange = timeRange
		result := mustSucceed(w.queriers[0].Logs.QueryLogs(t.Context(), request))
		if len(result.Entries) != expectedCount {
			t.Fatalf("ID %d has %d entries, expected %d", number, len(result.Entries), expectedCount)
		}
		return result.Statistics.BucketRequests
	}
	// A filter must have all lines of its block, whatever the time range and the deletions of the searches before it.
	searchAbsentIDs := func() {
		for number := range uint64(10) {
			checkSearch(lineCount+number, model.TimeRange{Min: testStart, Max: testStart + 5}, 0)
		}
	}
	checkSearch(7, testRange, 1) // It fills the disk cache.
	w.deletions.Store(&model.Deletions{{Query: fmt.Sprintf(`{app="web"} |= %q`, getID(7)), TimeRange: model.AllTime}})
	searchAbsentIDs()
	checkSearch(7, testRange, 0)
	w.deletions.Store(nil)
	searchAbsentIDs()
	for number := uint64(7); number < lineCount; number += 89 {
		checkSearch(number, testRange, 1)
	}
	mustSucceed(0, cache.EraseObjects(func(string) bool { return true }))
	if count := checkSearch(2*lineCount, testRange, 0); count != 0 {
		t.Errorf("a search for an absent ID made %d bucket requests, expected none", count)
	}
}
