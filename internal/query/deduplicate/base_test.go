package deduplicate

import (
	"math/rand/v2"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
)

// Two objects can share an entry if they overlap in time, unless they are in one sorted run or are both checked.
func TestBaseObjectsShareNoEntry(t *testing.T) {
	uncheckedCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sources []plan.Source
		for run := range uint64(2 + random.IntN(3)) {
			isChecked := random.IntN(5) == 0
			for range 1 + random.IntN(3) {
				start := random.Int64N(100)
				section := model.Section{TimeRange: model.TimeRange{Min: start, Max: start + random.Int64N(20)}, EntryCount: 1 + random.Int64N(100)}
				sources = append(sources, plan.Source{Section: &snapshot.Section{
					Summary: section, Object: &catalog.Object{Section: section, SortedRun: run + 1, IsChecked: isChecked},
				}})
			}
		}
		base, others := SelectBase(sources)
		if len(base)+len(others) != len(sources) {
			t.Fatalf("seed %d: %d sources were divided into %d and %d", seed, len(sources), len(base), len(others))
		}
		for index, source := range base {
			first := source.Section.Object
			if !first.IsChecked {
				uncheckedCount++
			}
			for _, other := range base[:index] {
				second := other.Section.Object
				areDisjoint := first.SortedRun == second.SortedRun || first.IsChecked && second.IsChecked
				if !areDisjoint && first.Section.TimeRange.Overlaps(second.Section.TimeRange) {
					t.Fatalf("seed %d: the base has overlapping objects of the runs %d and %d", seed, first.SortedRun, second.SortedRun)
				}
			}
		}
	}
	if uncheckedCount == 0 {
		t.Error("no base had an unchecked object")
	}
}
