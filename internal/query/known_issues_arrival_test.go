package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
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
	knownbug.Expect(t, "equal timestamps after a failed push", func() error {
		if actual := queryLines(); !slices.Equal(expected, actual) {
			return fmt.Errorf("expected %q, actual %q", expected, actual)
		}
		return nil
	})
}

// publishByRound publishes a partition, and rewrites the new objects as a round does.
func (f *followTest) publishByRound(partition int) {
	f.flushAll(300)
	f.publishPartition(partition)
	f.rewriteObjects(merge.Job{TimeRange: model.AllTime, IsDense: true, Class: sched.Round}, func(manifest *catalog.Manifest) []catalog.Object {
		return slices.DeleteFunc(mustSucceed(manifest.ListObjects(f.t.Context(), model.AllTime)), func(object catalog.Object) bool { return object.IsDense })
	})
}

func TestFollowerFindsARetryThatARoundOmits(t *testing.T) {
	f := newFollowTest(t)
	f.clock.advance(2 * time.Minute)
	f.requireLines()
	f.pushLine(0, 1, 1)
	f.publishByRound(0)
	f.pushLine(0, f.getArrivalOffset(), 1)
	f.publishByRound(0)
	f.resumeFollower()
	lines := mustSucceed(f.readLines())
	knownbug.Expect(t, "tail omits a late retry of a large tenant", func() error {
		if !slices.Equal(lines, []string{"1"}) {
			return fmt.Errorf("expected the retried line, actual %q", lines)
		}
		return nil
	})
}
