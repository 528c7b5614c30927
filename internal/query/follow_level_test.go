package query_test

import (
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

// An earlier release has stored line 1 as info, and this one detects error in its resends. The history forgets it between them.
func TestI1FollowerPassesAResendWithAnotherLevelOnce(t *testing.T) {
	const otherLineCount = 20
	for _, filter := range []string{"info", "error", "info|error"} {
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
				if copies := slices.DeleteFunc(slices.Clone(sent), func(line string) bool { return line != "1" }); len(copies) != 1 {
					t.Errorf("expected line 1 once, actual lines %q", sent)
				}
			})
		}
	}
}
