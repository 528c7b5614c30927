package query_test

import (
	"fmt"
	"strings"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/status"
)

func TestMergeOfTiesRefusesDecodedLinesBeyondItsMemory(t *testing.T) {
	const streamCount, lineBytes = 4, 50 << 10
	// The blocks of 20 objects have 4 MB of lines, and those of 80 objects 16 MB, on nodes of 32 MiB. A merge opens them all only
	// if they share the cursor's stream.
	for _, test := range []struct {
		objectCount, objectsPerStream int
		isRefused                     bool
	}{{20, 20, false}, {80, 1, false}, {80, 80, true}} {
		c := newSmallCluster(t)
		for object := range test.objectCount {
			var runs []model.Run
			for stream := range streamCount {
				line := fmt.Appendf(nil, "%d%s", object, strings.Repeat("x", lineBytes))
				runs = append(runs, model.Run{
					Key:     newKey("app", "web", "id", fmt.Sprintf("%d-%02d", stream, object/test.objectsPerStream)),
					Entries: []model.Entry{{Timestamp: testStart, Line: line}},
				})
			}
			c.pushRuns(0, runs...)
			c.flushPartition(0, 0)
		}
		result, err := c.queriers[0].Logs.QueryLogs(t.Context(), c.newSkippedTieRequest(test.objectCount))
		if test.isRefused {
			if err == nil || status.GetCode(err) != status.InvalidArgument {
				t.Errorf("%+v: the query returned %v, expected status 400", test, err)
			}
			knownbug.Expect(t, "Paging through one stream and timestamp can get 400", "retry after a compaction",
				func() error { return err })
		} else if err != nil || len(result.Entries) != 1 || !strings.HasPrefix(result.Entries[0].Line, "0x") {
			t.Errorf("%+v: the query returned the error %v, expected a line of the first object", test, err)
		}
	}
}

func TestMergeOfTiesHoldsOnlyTheSelectedLinesOfUnflushedPushes(t *testing.T) {
	// The 80 pushes have 16 MB of lines, of which 3.3 MB are on the first timestamp, on nodes of 32 MiB.
	const pushCount = 80
	c := newSmallCluster(t)
	c.pushTiedLargeLines(pushCount, 5)
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), c.newSkippedTieRequest(pushCount-1))
	if err != nil || len(result.Entries) != 1 || !strings.HasPrefix(result.Entries[0].Line, "79x") {
		t.Errorf("the query returned the error %v, expected a line of the last push", err)
	}
}

func TestMergeOfTooManyUnflushedTiesSucceedsAfterTheirFlush(t *testing.T) {
	const pushCount = 80
	c := newSmallCluster(t)
	c.pushTiedLargeLines(pushCount, 1)
	request := c.newSkippedTieRequest(pushCount - 1)
	_, err := c.queriers[0].Logs.QueryLogs(t.Context(), request)
	if err == nil || status.GetCode(err) != status.Unavailable {
		t.Errorf("before the flush, the query returned %v, expected status 503", err)
	}
	knownbug.Expect(t, "Paging through unflushed ties can get 503", "retry after the flush",
		func() error { return err })
	c.flushPartition(0, 0)
	if result, err := c.queriers[0].Logs.QueryLogs(t.Context(), request); err != nil || len(result.Entries) != 1 {
		t.Errorf("after the flush, the query returned the error %v, expected one line", err)
	}
}

// pushTiedLargeLines stores pushes of 20 lines of 10 KiB in one stream, which alternate with those of the other pushes.
// The lines of a push are spread over timestampCount timestamps from testStart on.
func (c *testCluster) pushTiedLargeLines(pushCount, timestampCount int) {
	const lineCount, lineBytes = 20, 10 << 10
	for push := range pushCount {
		run := model.Run{Key: newKey("app", "web")}
		for index := range lineCount {
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: testStart + int64(index*timestampCount/lineCount), Position: uint32(index),
				Line: fmt.Appendf(nil, "%02d%s%d", push, strings.Repeat("x", lineBytes), index),
			})
		}
		c.pushRuns(0, run)
	}
}

func (c *testCluster) newSkippedTieRequest(skip int) logs.Request {
	request := newLogRequest(`{app="web"}`, logs.Forward, 1)
	request.TimeRange = model.TimeRange{Min: testStart, Max: testStart}
	return c.skipEntries(request, skip, skip)
}
