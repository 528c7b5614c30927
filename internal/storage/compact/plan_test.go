package compact

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

const interval = 30 * time.Minute

func TestSelectBackgroundRuns(t *testing.T) {
	const mebibyte = 1 << 20
	dayEnd := time.Unix(0, int64(24*time.Hour))
	for _, test := range []struct {
		name          string
		sizes         []int64
		afterDayEnd   time.Duration
		expectedCount int
	}{
		{"tier not full", slices.Repeat([]int64{mebibyte}, 7), -time.Hour, 0},
		{"tier full", append(slices.Repeat([]int64{mebibyte}, 8), 100*mebibyte), -time.Hour, 8},
		{"day just ended", []int64{mebibyte, mebibyte}, time.Minute, 0},
		{"day settled", []int64{mebibyte, mebibyte}, time.Hour, 2},
		{"late data beside a finished run", []int64{mebibyte, 100 * mebibyte}, time.Hour, 1},
		{"final form", []int64{100 * mebibyte}, 24 * time.Hour, 0},
		{"one run in the fast encoding", []int64{mebibyte}, time.Hour, 1},
	} {
		var objects []catalog.Object
		for index, size := range test.sizes {
			objects = append(objects, catalog.Object{
				SortedRun: uint64(index), Size: size, Section: model.Section{RawBytes: size}, IsDense: size > mebibyte, IsChecked: size > mebibyte,
			})
		}
		actual, _ := selectBackgroundRuns(merge.GroupSortedRuns(objects), 0, dayEnd.Add(test.afterDayEnd), interval)
		if len(actual) != test.expectedCount {
			t.Errorf("%s: selected %d sorted runs, expected %d", test.name, len(actual), test.expectedCount)
		}
	}
}

func TestPlanMerges(t *testing.T) {
	const small, large = 1 << 10, 100 << 20
	for _, test := range []struct {
		name           string
		sizes          []int64
		isFinal        bool
		expectedCounts []int
	}{
		{"one final merge", []int64{small, large}, true, []int{2}},
		{"only the excess is merged twice", slices.Repeat([]int64{small}, 2*merge.MaxInputs), true, []int{merge.MaxInputs, 2}},
		{"a remainder waits for its tier", slices.Repeat([]int64{small}, 2*merge.MaxInputs+7), false, []int{merge.MaxInputs, merge.MaxInputs}},
		{"tiers do not mix", append(slices.Repeat([]int64{small}, 9), slices.Repeat([]int64{large}, 8)...), false, []int{9, 8}},
	} {
		var objects []catalog.Object
		for index, size := range test.sizes {
			timestamp := int64(index * 7919 % 1000)
			section := model.Section{TimeRange: model.TimeRange{Min: timestamp, Max: timestamp}}
			objects = append(objects, catalog.Object{SortedRun: uint64(index), Size: size, Section: section})
		}
		var counts []int
		for _, runs := range planMerges(merge.GroupSortedRuns(objects), test.isFinal, merge.NewBudget(64<<20)) {
			counts = append(counts, len(runs))
			if !slices.IsSortedFunc(runs, func(a, b merge.SortedRun) int { return int(a.TimeRange.Min - b.TimeRange.Min) }) {
				t.Errorf("%s: the runs of a merge are not in time order", test.name)
			}
		}
		if !slices.Equal(counts, test.expectedCounts) {
			t.Errorf("%s: the merges have %v runs, expected %v", test.name, counts, test.expectedCounts)
		}
	}
}

func TestTimeSlicesJoinATierOnlyWhenTheyAreOld(t *testing.T) {
	written := time.Unix(3600, 0)
	for age, expected := range map[time.Duration]int{3*time.Hour - time.Second: 0, 3 * time.Hour: tierFanIn} {
		runs := make([]merge.SortedRun, tierFanIn)
		for index := range runs {
			runs[index] = merge.SortedRun{Size: 32 << 20, TimeRange: model.TimeRange{Max: written.UnixNano()}, CreatedAt: written}
		}
		if selected, _ := selectBackgroundRuns(runs, 0, written.Add(age), interval); len(selected) != expected {
			t.Errorf("at the age %v, %d runs were selected, expected %d", age, len(selected), expected)
		}
	}
}

func TestSmallCheckedRunsJoinATierOnlyAfterTheRecentWindow(t *testing.T) {
	written := time.Unix(3600, 0)
	for age, expected := range map[time.Duration]int{model.RecentWindow - time.Second: 0, model.RecentWindow: tierFanIn} {
		run := merge.SortedRun{Size: 1000, IsChecked: true, TimeRange: model.TimeRange{Max: written.UnixNano()}, CreatedAt: written}
		if selected, _ := selectBackgroundRuns(slices.Repeat([]merge.SortedRun{run}, tierFanIn), 0, written.Add(age), interval); len(selected) != expected {
			t.Errorf("at the age %v, %d runs were selected, expected %d", age, len(selected), expected)
		}
	}
}
