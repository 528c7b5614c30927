package query_test

import (
	"fmt"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/status"
)

// The lines and the names take 12 MB, and the 2 million labels 64 MB.
func TestParsedLabelsCountTowardTheResultLimit(t *testing.T) {
	c, run := newTestCluster(t, 3), model.Run{Key: newKey("app", "web")}
	var line []byte
	for index := range 200 {
		line = fmt.Appendf(line, "%c%c ", 'a'+index/26, 'a'+index%26)
	}
	for index := range int64(10_000) {
		run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + index, Line: line})
	}
	c.pushRuns(0, run)
	c.flushAll(1 << 16)
	_, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"} | logfmt --keep-empty`, logs.Forward, logs.MaxLimit))
	if err == nil || status.GetCode(err) != status.InvalidArgument {
		t.Errorf("expected a refusal for the size of the result, actual error %v", err)
	}
}
