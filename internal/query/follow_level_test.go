package query_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/tail"
)

// An earlier release has stored line 1 as info, and this one detects error in its resends. The history forgets it between them.
func TestI1FollowerPassesAResendWithAnotherLevelOnce(t *testing.T) {
	const otherLineCount = 20
	for filter, expectedCount := range map[string]int{"info": 1, "error": 0, "info|error": 1} {
		for phase, advance := range []func(*followTest){func(*followTest) {}, func(f *followTest) { f.flushAll(0) }, (*followTest).publishAndCompact} {
			t.Run(fmt.Sprintf("%s, phase %d", filter, phase), func(t *testing.T) {
				t.Parallel()
				f := newFollowTestWithLimits(t, tinyHistory)
				f.request = newLogRequest(fmt.Sprintf(`{app="resent"} | detected_level=~%q`, filter), logs.Backward, 1)
				f.openFollower()
				var sent []string
				pushAndRead := func(level model.Level, first, count int64) {
					run, arrival := model.Run{Key: newKey("app", "resent")}, f.arrival+f.getArrivalOffset()
					for number := first; number < first+count; number++ {
						run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + number, Line: fmt.Append(nil, number), Arrival: arrival, Level: level})
					}
					f.pushRuns(0, run)
					sent = append(sent, mustSucceed(f.readLines())...)
					advance(f)
					sent = append(sent, mustSucceed(f.readLines())...)
				}
				for attempt, level := range []model.Level{model.LevelInfo, model.LevelError, model.LevelError} {
					batchSize := int64(attempt + 1)
					pushAndRead(level, 1, batchSize)
					pushAndRead(level, otherLineCount*batchSize, otherLineCount)
				}
				if copies := slices.DeleteFunc(slices.Clone(sent), func(line string) bool { return line != "1" }); len(copies) != expectedCount {
					t.Errorf("expected %d copies of line 1, actual lines %q", expectedCount, sent)
				}
			})
		}
	}
}

// An earlier release has stored line 1 as info before the Follower began. This one detects error in its resend, and in the new line 2.
func TestI1FollowerPassesAResendWithItsFirstLevel(t *testing.T) {
	for filter, expected := range map[string][]string{
		"": {"1 info", "2 error"}, `| detected_level=~"info|error"`: {"1 info", "2 error"}, `| detected_level="error"`: {"2 error"},
	} {
		for phase, advance := range []func(*followTest){func(*followTest) {}, func(f *followTest) { f.flushAll(0) }, (*followTest).publishAndCompact} {
			for path, selectPath := range []func(*followTest){func(*followTest) {}, func(f *followTest) { f.flushAll(0) }, (*followTest).resumeFollower} {
				t.Run(fmt.Sprintf("%s, phase %d, path %d", filter, phase, path), func(t *testing.T) {
					t.Parallel()
					f := newFollowTest(t)
					pushLines := func(partition int, level model.Level, count int64) {
						run, arrival := model.Run{Key: newKey("app", "resent")}, f.arrival+f.getArrivalOffset()
						for number := int64(1); number <= count; number++ {
							run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + number, Line: fmt.Append(nil, number), Arrival: arrival, Level: level})
						}
						f.pushRuns(partition, run)
					}
					pushLines(0, model.LevelInfo, 1)
					advance(f)
					f.clock.advance(time.Hour)
					f.request = newLogRequest(`{app="resent"}`+filter, logs.Backward, 1)
					f.request.TimeRange.Min = testStart + 3 // The backlog is empty.
					f.openFollower()
					f.requireLines()
					pushLines(1, model.LevelError, 2)
					selectPath(f)
					var actual []string
					visit := func(batch tail.Batch) error {
						for _, entry := range batch.Entries {
							actual = append(actual, fmt.Sprintf("%s %s", entry.Line, entry.Level))
						}
						if len(batch.Undecided) > 0 {
							t.Errorf("expected no undecided entry, actual %d", len(batch.Undecided))
						}
						return nil
					}
					err := errors.Join(f.follower.ReadRecords(t.Context(), visit), f.follower.ReadObjects(t.Context(), visit))
					if err != nil || !slices.Equal(expected, actual) {
						t.Errorf("expected %q, actual %q and error %v", expected, actual, err)
					}
				})
			}
		}
	}
}

// The earlier release gives these lines the level unknown.
func TestFollowerPassesAResendWhoseFirstLevelAloneMatches(t *testing.T) {
	f := newFollowTest(t)
	pushCopy := func(partition int, number int64, level model.Level) {
		entry := model.Entry{Timestamp: testStart + number, Line: fmt.Append(nil, number), Arrival: f.arrival + f.getArrivalOffset(), Level: level}
		f.pushRuns(partition, model.Run{Key: newKey("app", "resent"), Entries: []model.Entry{entry}})
	}
	pushCopy(0, 100, model.LevelUnknown)
	pushCopy(0, 98, model.LevelUnknown)
	f.request = newLogRequest(`{app="resent"} | detected_level="unknown"`, logs.Backward, 1)
	f.request.TimeRange.Min = testStart + 101 // The backlog is empty.
	f.clock.advance(time.Minute)
	f.openFollower()
	pushCopy(1, 100, model.LevelError)
	pushCopy(1, 99, model.LevelError) // It has no earlier copy.
	f.requireLines("100")
	pushCopy(1, 98, model.LevelError)
	f.flushAll(300)
	f.requireLines("98")

	// A line that neither level lets pass does not reach the coordinator, which would report it after a failed lookup.
	f.request.Query = mustSucceed(logql.Parse(`{app="resent"} | detected_level="warn"`))
	f.openFollower()
	defer f.failLevel0Reads()()
	pushCopy(1, 100, model.LevelError)
	f.requireLines()
}

func TestFollowerReportsAResendWhoseFirstLevelIsUnreadable(t *testing.T) {
	f := newFollowTest(t)
	pushCopy := func(partition int, level model.Level) {
		entry := model.Entry{Timestamp: testStart + 100, Line: []byte("100"), Arrival: f.arrival + f.getArrivalOffset(), Level: level}
		f.pushRuns(partition, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{entry}})
	}
	pushCopy(0, model.LevelInfo)
	f.flushAll(0)
	f.request.TimeRange.Min = testStart + 101 // The backlog is empty.
	f.openFollower()
	defer f.failLevel0Reads()()
	pushCopy(1, model.LevelError)
	f.pushLine(1, f.getArrivalOffset(), 99)
	f.requireLines("100?", "99")
}
