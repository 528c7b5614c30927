package query_test

import (
	"strings"
	"testing"

	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
)

// measureCountAllocation stores lineCount lines with distinct timestamps twice, in a stream with a label of labelBytes, and
// returns the bytes that the process allocates during their count.
func measureCountAllocation(t *testing.T, lineCount, labelBytes int) int64 {
	c := newTestCluster(t, 3, disableHedges)
	for partition := range 2 {
		run := model.Run{Key: newKey("app", "web", "padding", strings.Repeat("x", labelBytes))}
		for position := range lineCount {
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: testStart + 1 + int64(position), Arrival: int64(partition), Position: uint32(position), Line: []byte("line"),
			})
		}
		c.pushRuns(partition, run)
		c.flushPartition(partition, 1<<20)
	}
	return memorytest.MeasureAllocatedBytes(t, func() {
		result := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"}[1h]))`)))
		if actual := result.Series[0].Points[0].Value; actual != float64(lineCount) {
			t.Errorf("the count is %v, expected %d", actual, lineCount)
		}
	})
}

func TestCountOfResentLinesDoesNotCopyTheLabelsForEachLine(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	const lineCount, labelBytes = 4000, 40_000
	if actual := measureCountAllocation(t, lineCount, labelBytes) / lineCount; actual > labelBytes/2 {
		t.Errorf("the count allocates %d bytes for each line, with %d bytes of labels", actual, labelBytes)
	}
}
