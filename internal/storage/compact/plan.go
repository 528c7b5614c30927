package compact

import (
	"cmp"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

const (
	// minMergedRuns is the number of unfinished runs from which a day is merged before it has settled.
	minMergedRuns = 8

	// The delays below are in compaction intervals.

	// sliceLifetime is the age of its entries until which the run of a round is neither merged nor joined.
	sliceLifetime = 6
	// settleDelay is how long a past day must receive no data before it is merged to its final form.
	settleDelay = 2
)

// getSettleTime returns when a day gets its final form, unless it receives more than runs.
func getSettleTime(runs []merge.SortedRun, day int64, interval time.Duration) time.Time {
	lastChange := time.Unix(0, merge.GetDayRange(day).Max)
	for _, run := range runs {
		if run.CreatedAt.After(lastChange) {
			lastChange = run.CreatedAt
		}
	}
	return lastChange.Add(settleDelay * interval)
}

// selectBackgroundRuns returns the sorted runs of one day that are worth merging now, if any, and whether that gives
// the final form. A run that was created after now is left out, so that a pass with a constant now ends even if runs
// keep arriving.
func selectBackgroundRuns(runs []merge.SortedRun, day int64, now time.Time, interval time.Duration,
) (selected []merge.SortedRun, isFinal bool) {
	runs = slices.DeleteFunc(slices.Clone(runs), isFinished)
	if isFinalForm(runs) {
		return nil, false
	}
	if index := slices.IndexFunc(runs, func(run merge.SortedRun) bool { return isLargeAndDense(run) && run.CreatedAt.Unix() < now.Unix() }); index >= 0 {
		return runs[index : index+1], true // It needs only a probe.
	}
	if !now.Before(getSettleTime(runs, day, interval)) {
		return runs, true
	}
	runs = slices.DeleteFunc(runs, func(run merge.SortedRun) bool {
		// Merged, the late entries of many rounds would add half as much again to a search of ten seconds.
		isOfRound := run.IsChecked && run.Objects[0].PlacementKey != 0
		return run.CreatedAt.After(now) || isOfRound && isRecent(run, now, interval)
	})
	if len(runs) < minMergedRuns {
		return nil, false
	}
	return runs, false
}

// isRecent reports whether searches still need the narrow time ranges of rounds for the entries of run.
func isRecent(run merge.SortedRun, now time.Time, interval time.Duration) bool {
	return run.TimeRange.Max > now.Add(-sliceLifetime*interval).UnixNano()
}

func isLargeAndDense(run merge.SortedRun) bool {
	return run.IsDense && run.RawBytes >= merge.FinishedRunBytes
}

func isFinished(run merge.SortedRun) bool {
	return run.IsChecked && (run.RawBytes >= merge.FinishedRunBytes || run.Objects[0].IsSealed)
}

// canFinish reports whether the merge of runs is large enough to be the last one of their entries.
func canFinish(runs []merge.SortedRun) bool {
	var rawBytes int64
	for _, run := range runs {
		rawBytes += run.RawBytes
	}
	return rawBytes >= merge.FinishedRunBytes
}

// isFinalForm reports whether the unfinished sorted runs of one day are at most one, which is checked.
func isFinalForm(runs []merge.SortedRun) bool {
	return len(runs) == 0 || len(runs) == 1 && runs[0].IsChecked
}

// selectFinalRuns returns the next sorted runs of one day to merge toward its final form, in which all runs are checked and,
// unless they are joined, have only timestamps in retained. The result is one finished run, or all unfinished ones.
func selectFinalRuns(runs []merge.SortedRun, retained model.TimeRange) (unfinished []merge.SortedRun) {
	for index, run := range runs {
		switch {
		case run.Objects[0].IsJoined || run.Objects[0].HasEarlierCopies:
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

// planMerges returns disjoint sets of runs that one merge each can take. It orders runs by time, because neighbors in time
// give a result that few queries overlap.
//
// Without isFinal, it omits a remainder of fewer than minMergedRuns.
func planMerges(runs []merge.SortedRun, isFinal bool, budget *merge.Budget) (merges [][]merge.SortedRun) {
	slices.SortStableFunc(runs, func(a, b merge.SortedRun) int { return cmp.Compare(a.TimeRange.Min, b.TimeRange.Min) })
	for len(runs) >= minMergedRuns || isFinal && (len(runs) > 1 || len(runs) == 1 && merges == nil) {
		count := min(len(runs), budget.GetMaxFanIn(merge.NewInputs(runs[:min(len(runs), merge.MaxInputs)])))
		merges = append(merges, runs[:count])
		runs = runs[count:]
	}
	return merges
}
