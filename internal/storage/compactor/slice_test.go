package compactor

import (
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestPublishCutsALargeTenantIntoTimeSlices(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Hour)
		var objects []model.Level0Object
		for range 6 {
			time.Sleep(time.Minute)
			objects = append(objects, f.flushRecords(1, f.newRecord(push{"acme", 10, 10, time.Second})))
		}
		f.flusher.budget.sliceBytes = objects[0].Sections[0].Length * 5 / 2
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		f.requireEntries(1)
		runs := groupSortedRuns(f.listObjects("acme"))
		for _, run := range runs {
			if span := time.Duration(run.timeRange.Max - run.timeRange.Min); len(runs) != 3 || span > time.Minute+time.Second {
				t.Errorf("one of %d runs spans %v, expected 3 runs of two consecutive flushes", len(runs), span)
			}
		}
	})
}

func TestTimeSlicesJoinATierOnlyWhenTheyAreOld(t *testing.T) {
	written := time.Unix(3600, 0)
	for age, expected := range map[time.Duration]int{sliceLifetime - time.Second: 0, sliceLifetime: tierFanIn} {
		runs := make([]sortedRun, tierFanIn)
		for index := range runs {
			runs[index] = sortedRun{size: maxSliceBytes, timeRange: model.TimeRange{Max: written.UnixNano()}, createdAt: written}
		}
		if selected, _ := selectBackgroundRuns(runs, 0, written.Add(age)); len(selected) != expected {
			t.Errorf("at the age %v, %d runs were selected, expected %d", age, len(selected), expected)
		}
	}
}
