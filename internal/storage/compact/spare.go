package compact

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/storage/merge"
)

// Dropping the entries of a spare object would read and verify all its holders, which a few resends spread over most objects. Compaction
// therefore keeps them until they expire. A background pass only merges the small spare runs of each joinPeriod with each other,
// once, so that a long search opens few. A join would not do, because two spare objects can share entries.
//
// A forced pass rewrites the spare runs that have expired entries.

// separateSpareRuns returns the runs that are not spare, and the spare ones that need mergeSpareRuns.
func (p *tenantCompaction) separateSpareRuns(runs []merge.SortedRun) (others, due []merge.SortedRun) {
	for _, run := range runs {
		// A merge can store these copies in no better way until spare objects are allowed. It then treats them like any
		// others.
		run.HasEarlierCopies = run.HasEarlierCopies && !p.store.IsFeatureActive(catalog.SpareFeature)
		if !run.IsSpare {
			others = append(others, run)
		} else if p.isForced && run.TimeRange.Min < p.retained.Min || p.hasReachedJoinAge(run) {
			due = append(due, run)
		}
	}
	return others, due
}

// mergeSpareRuns replaces some of runs by one sealed run. It reorders runs.
func (p *tenantCompaction) mergeSpareRuns(ctx context.Context, transaction *catalog.Transaction, runs []merge.SortedRun) error {
	slices.SortStableFunc(runs, func(a, b merge.SortedRun) int { return cmp.Compare(a.TimeRange.Max, b.TimeRange.Max) })
	period := getJoinPeriod(runs[0].TimeRange.Max)
	runs = slices.DeleteFunc(runs, func(run merge.SortedRun) bool { return getJoinPeriod(run.TimeRange.Max) != period })
	runs = runs[:min(len(runs), p.config.Budget.GetMaxFanIn(merge.NewInputs(runs)))]
	set := mergeSet{tenantCompaction: p, timeRange: p.retained, commitLock: p.environment.NewSemaphore(1)}
	return set.replaceRuns(ctx, transaction, runs)
}
