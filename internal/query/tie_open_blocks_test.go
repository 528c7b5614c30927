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
