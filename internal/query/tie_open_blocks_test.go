package query_test

import (
	"fmt"
	"strings"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/status"
)

func TestMergeOfTiesRefusesDecodedLinesBeyondItsMemory(t *testing.T) {
	const streamCount, lineBytes = 4, 50 << 10
	// The open blocks of 20 objects have 4 MB of lines, and those of 80 objects 16 MB, on nodes of 32 MiB.
	for objectCount, isRefused := range map[int]bool{20: false, 80: true} {
		c := newSmallCluster(t)
		for object := range objectCount {
			var runs []model.Run
			for stream := range streamCount {
				line := fmt.Appendf(nil, "%d%s", object, strings.Repeat("x", lineBytes))
				runs = append(runs, model.Run{
					Key: newKey("app", "web", "id", fmt.Sprintf("%d-%02d", stream, object)), Entries: []model.Entry{{Timestamp: testStart, Line: line}},
				})
			}
			c.pushRuns(0, runs...)
			c.flushPartition(0, 0)
		}
		request := newLogRequest(`{app="web"}`, logs.Forward, 1)
		request.TimeRange, request.Skip = model.TimeRange{Min: testStart, Max: testStart}, objectCount
		result, err := c.queriers[0].Logs.QueryLogs(t.Context(), request)
		if isRefused {
			if err == nil || status.GetCode(err) != status.InvalidArgument {
				t.Errorf("%d objects: the query returned %v, expected status 400", objectCount, err)
			}
		} else if err != nil || len(result.Entries) != 1 || !strings.HasPrefix(result.Entries[0].Line, "0x") {
			t.Errorf("%d objects: the query returned the error %v, expected a line of the first object", objectCount, err)
		}
	}
}

func TestMergeOfTiesHoldsOnlyTheSelectedLinesOfUnflushedPushes(t *testing.T) {
	// The 80 pushes have 16 MB of lines, of which 3.3 MB are on the first timestamp, on nodes of 32 MiB.
	const pushCount = 80
	c := newSmallCluster(t)
	c.pushTiedLargeLines(pushCount, 5)
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newSkippedTieRequest(pushCount-1))
	if err != nil || len(result.Entries) != 1 || !strings.HasPrefix(result.Entries[0].Line, "79x") {
		t.Errorf("the query returned the error %v, expected a line of the last push", err)
	}
}

func TestMergeOfTooManyUnflushedTiesSucceedsAfterTheirFlush(t *testing.T) {
	const pushCount = 80
	c := newSmallCluster(t)
	c.pushTiedLargeLines(pushCount, 1)
	request := newSkippedTieRequest(pushCount - 1)
	if _, err := c.queriers[0].Logs.QueryLogs(t.Context(), request); err == nil || status.GetCode(err) != status.Unavailable {
		t.Errorf("before the flush, the query returned %v, expected status 503", err)
	}
	c.flushPartition(0, 0)
	if result, err := c.queriers[0].Logs.QueryLogs(t.Context(), request); err != nil || len(result.Entries) != 1 {
		t.Errorf("after the flush, the query returned the error %v, expected one line", err)
	}
}

// pushTiedLargeLines stores pushes of 20 lines of 10 KiB in 4 streams, which alternate with those of the other pushes.
// The lines of a push are spread over timestampCount timestamps from testStart on, at most 5.
func (c *testCluster) pushTiedLargeLines(pushCount, timestampCount int) {
	const streamCount, linesPerStream, lineBytes = 4, 5, 10 << 10
	for push := range pushCount {
		runs := make([]model.Run, streamCount)
		for index := range streamCount * linesPerStream {
			run := &runs[index/linesPerStream]
			run.Key = newKey("app", "web", "id", fmt.Sprintf("%d-%02d", index/linesPerStream, push))
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: testStart + int64(index%timestampCount), Position: uint32(index),
				Line: fmt.Appendf(nil, "%d%s%d", push, strings.Repeat("x", lineBytes), index),
			})
		}
		c.pushRuns(0, runs...)
	}
}

func newSkippedTieRequest(skip int) logs.Request {
	request := newLogRequest(`{app="web"}`, logs.Forward, 1)
	request.TimeRange, request.Skip = model.TimeRange{Min: testStart, Max: testStart}, skip
	return request
}
