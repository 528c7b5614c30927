package query_test

import (
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

func TestFailedAttemptDoesNotReorderEqualTimestamps(t *testing.T) {
	c := newTestCluster(t, 3)
	pushLine := func(line string, arrival int64) {
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart, Line: []byte(line), Arrival: arrival}}})
	}
	queryLines := func() (lines []string) {
		for _, entry := range mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, 10))).Entries {
			lines = append(lines, entry.Line)
		}
		return lines
	}
	pushLine("other", 2)
	pushLine("retried", 3)
	expected := queryLines()
	pushLine("retried", 1) // The only replica with the failed attempt returns.
	knownbug.Expect(t, "Equal timestamps can swap after a failed push", func() error {
		if actual := queryLines(); !slices.Equal(expected, actual) {
			return fmt.Errorf("expected %q, actual %q", expected, actual)
		}
		return nil
	})
}
