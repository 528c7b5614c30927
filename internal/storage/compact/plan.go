package compact

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

const (
	// tierFanIn sorted runs of one size tier are merged into one of the next tier, which is 2^tierBits times larger.
	tierFanIn = 1 << tierBits
	tierBits  = 3
	// firstTierBytes is the size below which all sorted runs belong to one tier.
	firstTierBytes = 256 << 10

	// The delays below are in compaction intervals.

	// Publishing cuts a large tenant into time slices, which suit queries of recent data. A run of at least
	// minSliceBytes therefore joins no tier until its entries are sliceLifetime old.
	minSliceBytes = 8 << 20
	sliceLifetime = 6
	// settleDelay is how long a past day must receive no data before it is merged to its final form.
	settleDelay = 2
)

func getSizeTier(size int64) int {
	return (bits.Len64(uint64(size/firstTierBytes)) + tierBits - 1) / tierBits
}

// selectBackgroundRuns returns the sorted runs of one day that are worth merging now, if any, and whether that gives
// the final form. runs is ordered by size. A run that was created after now joins no tier, so that a pass with a
// constant now ends even if runs keep arriving.
func selectBackgroundRuns(runs []merge.SortedRun, day int64, now time.Time, interval time.Duration,
) (selected []merge.SortedRun, isFinal bool) {
	runs = slices.DeleteFunc(runs, isFinished)
	if isFinalForm(runs) {
		return nil, false
	}
	// A large run in the final encoding needs only a probe.
	if index := slices.IndexFunc(runs, func(run merge.SortedRun) bool {
		return run.IsDense && run.RawBytes >= merge.FinishedRunBytes && run.CreatedAt.Unix() < now.Unix()
	}); index >= 0 {
		return runs[index : index+1], true
	}
	lastChange := time.Unix(0, merge.GetDayRange(day).Max)
	for _, run := range runs {
		if run.CreatedAt.After(lastChange) {
			lastChange = run.CreatedAt
		}
	}
	if now.Sub(lastChange) >= settleDelay*interval {
		return runs, true
	}
	runs = slices.DeleteFunc(runs, func(run merge.SortedRun) bool {
		// Searches find a recent checked run on its builder, and the tables have its rows. A merge would lose both.
		isRecent := run.IsChecked && run.TimeRange.Max > now.Add(-min(model.RecentWindow, interval)).UnixNano()
		return run.CreatedAt.After(now) || isRecent || run.Size >= minSliceBytes && run.TimeRange.Max > now.Add(-sliceLifetime*interval).UnixNano()
	})
	for _, tier := range splitByTier(runs) {
		if len(tier) >= tierFanIn {
			selected = append(selected, tier...)
		}
	}
	return selected, false
}

// splitByTier cuts runs, which is ordered by size, into one slice for each size tier.
func splitByTier(runs []merge.SortedRun) (tiers [][]merge.SortedRun) {
	for start, end := 0, 0; start < len(runs); start = end {
		for end < len(runs) && getSizeTier(runs[end].Size) == getSizeTier(runs[start].Size) {
			end++
		}
		tiers = append(tiers, runs[start:end])
	}
	return tiers
}

// isFinished reports whether a merge of run would gain nothing, unless it has expired entries.
func isFinished(run merge.SortedRun) bool {
	return run.IsChecked && run.RawBytes >= merge.FinishedRunBytes || run.HasEarlierCopies
}

// isFinalForm reports whether the unfinished sorted runs of one day are at most one, which is checked.
func isFinalForm(runs []merge.SortedRun) bool {
	return len(runs) == 0 || len(runs) == 1 && runs[0].IsChecked
}

// selectFinalRuns returns the next sorted runs of one day to merge toward its final form, in which all runs are checked and
// have only timestamps in retained. Joined objects need a split first. The result is one finished run, or all unfinished ones.
func selectFinalRuns(runs []merge.SortedRun, retained model.TimeRange) (unfinished []merge.SortedRun) {
	for index, run := range runs {
		switch {
		case run.Objects[0].IsJoined:
		case !isFinished(run):
			unfinished = append(unfinished, run)
		case run.TimeRange.Min < retained.Min:
			return runs[index : index+1]
		}
	}
	if len(unfinished) == 0 || isFinalForm(unfinished) && unfinished[0].TimeRange.Min >= retained.Min {
		return nil
	}
	return unfinished
}

// planMerges returns disjoint sets of runs that one merge each can take. runs is ordered by size, and is reordered.
//
// With isFinal, the goal is one run: if a merge cannot take all runs, it merges only as many of the smallest as let the
// next step do that. Otherwise each merge stays within a tier.
func planMerges(runs []merge.SortedRun, isFinal bool, budget *merge.Budget) (merges [][]merge.SortedRun) {
	getFanIn := func(runs []merge.SortedRun) int {
		return min(len(runs), budget.GetMaxFanIn(merge.NewInputs(runs[:min(len(runs), merge.MaxInputs)])))
	}
	tiers := splitByTier(runs)
	for _, tier := range tiers {
		// Merging neighbors in time gives runs that few queries overlap.
		slices.SortStableFunc(tier, func(a, b merge.SortedRun) int { return cmp.Compare(a.TimeRange.Min, b.TimeRange.Min) })
	}
	if !isFinal {
		for _, tier := range tiers {
			for len(tier) >= tierFanIn {
				count := getFanIn(tier)
				merges, tier = append(merges, tier[:count]), tier[count:]
			}
		}
		return merges
	}
	excessCount := len(runs) - getFanIn(runs)
	if excessCount == 0 && len(runs) > 0 {
		return [][]merge.SortedRun{runs}
	}
	for excessCount > 0 && len(runs) > 1 {
		count := min(getFanIn(runs), excessCount+1)
		merges, runs, excessCount = append(merges, runs[:count]), runs[count:], excessCount-(count-1)
	}
	return merges
}
