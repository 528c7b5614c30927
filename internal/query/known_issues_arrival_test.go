package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/tail"
	"ringlog/internal/status"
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

// expectLines marks as the known issue issueName that the next read does not return expected.
func (f *followTest) expectLines(issueName string, expected ...string) {
	f.t.Helper()
	actual := mustSucceed(f.readLines())
	knownbug.Expect(f.t, issueName, func() error {
		if !slices.Equal(expected, actual) {
			return fmt.Errorf("expected %q, actual %q", expected, actual)
		}
		return nil
	})
}

// With bounded memory, a Follower has the same state here and in the next test. It reports the doubt in both.
func TestFollowerReportsASentEntryThatIsResentAfterManyPushes(t *testing.T) {
	f := newFollowTestWithLimits(t, tail.Limits{GenerationSize: 1, LoggedPushCount: 8})
	for number := range int64(40) {
		f.requireLines(f.pushRange(0, 100+number, 1)...)
	}
	f.pushRange(0, 100, 1)
	f.requireLines("100?")
}

// As in the previous test, the store has a copy whose arrival the Follower has evicted. But this entry was never sent.
func TestFollowerReportsARetryWhoseFailedAttemptAppearsAfterManyPushes(t *testing.T) {
	f := newFollowTestWithLimits(t, tail.Limits{GenerationSize: 1, LoggedPushCount: 8})
	failedOffset := f.getArrivalOffset()
	for number := range int64(40) {
		f.requireLines(f.pushRange(0, 100+2*number, 1)...)
	}
	f.clock.advance(2 * time.Minute)
	f.requireLines()
	f.pushLine(0, failedOffset, 101)
	f.pushRange(0, 101, 1)
	f.requireLines("101?")
}

func TestLateResumeAfterABackwardCorrectionOmitsNoEntry(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before the position": 11 * time.Minute, "after the position": time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := newFollowTest(t)
			f.clock.advance(2 * time.Minute)
			f.requireLines()
			f.clock.advance(-time.Hour)
			expected := f.pushRange(0, 30, 1)
			f.clock.advance(delay)
			position := f.follower.GetPosition()
			f.resumeWithAge(delay)
			f.requireLines(expected...)
			f.requireLines(f.pushRange(0, 40, 1)...)
			err := f.resumeAt(tail.ResumePoint{Position: position}) // The client passes no position_age.
			if position > f.clock.now.Load() {
				if status.GetCode(err) != status.InvalidArgument {
					t.Errorf("expected the refusal of a position in the future, actual %v", err)
				}
				return
			}
			mustSucceed(0, err)
			f.expectLines("A late resume omits lines after a clock correction", append(expected, "40")...)
		})
	}
}

// Only the store can tell such an entry from a copy of an evicted one.
func TestFollowerReportsALateEntryWithinAnEarlierPushWithoutTheBucket(t *testing.T) {
	f := newFollowTestWithLimits(t, tinyHistory)
	f.pushLine(0, f.getArrivalOffset(), 10, 12)
	f.requireLines("10", "12")
	f.requireLines(f.pushRange(0, 100, 40)...)
	f.flushAll(300)
	f.requireLines()
	f.failBucket()
	f.pushRange(0, 11, 1)
	f.requireLines("11?")
	f.requireLines(f.pushRange(0, 200, 1)...)
}
