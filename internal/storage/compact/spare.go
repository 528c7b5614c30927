package compact

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/storage/merge"
)

// Dropping the entries of a spare object would read and verify all its holders, which a few resends spread over most objects. A
// background pass therefore keeps them until they expire. It only merges the small spare runs of each joinPeriod with each other,
// once, so that a long search opens few. A join would not do, because two spare objects can share entries.
//
// A forced pass ends without copies. It clears IsSpare, and then treats those runs like any unchecked ones.

// separateSpareRuns returns the runs of day that are not spare, and the spare ones that need compactSpareRuns.
func (p *tenantCompaction) separateSpareRuns(runs []merge.SortedRun, day int64) (others, due []merge.SortedRun) {
	for _, run := range runs {
		if !run.IsSpare {
			others = append(others, run)
		} else if p.isForced && !p.hasClearedSpare[day] || p.hasReachedJoinAge(run) {
			due = append(due, run)
		}
	}
	return others, due
}

// compactSpareRuns commits one change of some of runs. It reorders runs.
func (p *tenantCompaction) compactSpareRuns(ctx context.Context, transaction *catalog.Transaction, runs []merge.SortedRun, day int64,
) error {
	if p.isForced {
		change := catalog.Change{MeasureCredit: p.config.Merger.NewPublicationCredit()}
		for _, run := range runs {
			change.ClearSpare = append(change.ClearSpare, run.Objects...)
		}
		return p.config.Collector.CommitChange(ctx, transaction, change, p.deletionDelay, func() { p.hasClearedSpare[day] = true })
	}
	slices.SortStableFunc(runs, func(a, b merge.SortedRun) int { return cmp.Compare(a.TimeRange.Max, b.TimeRange.Max) })
	period := getJoinPeriod(runs[0].TimeRange.Max)
	runs = slices.DeleteFunc(runs, func(run merge.SortedRun) bool { return getJoinPeriod(run.TimeRange.Max) != period })
	runs = runs[:min(len(runs), p.config.Budget.GetMaxFanIn(merge.NewInputs(runs)))]
	set := mergeSet{tenantCompaction: p, timeRange: p.retained, commitLock: p.environment.NewSemaphore(1)}
	return set.replaceRuns(ctx, transaction, runs)
}
