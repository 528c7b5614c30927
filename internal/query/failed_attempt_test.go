package query_test

import (
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

// A limit of docs/guarantees.md: no quorum can tell whether the attempt with the earliest arrival was acknowledged.
func TestEqualTimestampsFollowTheFirstArrivalAlsoOfAFailedAttempt(t *testing.T) {
	c := newTestCluster(t, 3)
	pushLine := func(line string, arrival int64) {
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart, Line: []byte(line), Arrival: arrival}}})
	}
	requireLines := func(expected ...string) {
		t.Helper()
		var lines []string
		for _, entry := range mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, 10))).Entries {
			lines = append(lines, entry.Line)
		}
		if !slices.Equal(expected, lines) {
			t.Fatalf("expected %q, actual %q", expected, lines)
		}
	}
	pushLine("other", 2)
	pushLine("retried", 3)
	requireLines("other", "retried")
	pushLine("retried", 1) // The only replica with the failed attempt returns.
	requireLines("retried", "other")
}
