package compact

import (
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// A tenant with slices has a few unchecked runs: its late entries, and what went through level 0. Each count probes the
// slices for their entries, so a background pass checks them at once, and does not wait for the end of their day.

// skipYoungSlice reports whether object is a slice that a background pass has no work for. The largest tenant has ten
// times more of those than a step can list. It records their days in p.hasSlices.
func (p *tenantCompaction) skipYoungSlice(object *catalog.Object) bool {
	isFinished := object.IsSpare || object.IsChecked && object.Section.RawBytes >= merge.FinishedRunBytes
	end := object.Section.TimeRange.Max
	if p.isForced || object.PlacementKey == 0 || !isFinished || end <= p.getJoinCutoff() {
		return false
	}
	p.hasSlices[merge.GetDay(end)] = true
	return true
}

// selectUncheckedRuns returns those of runs that were created before the pass, and that no further slice will overlap.
func (p *tenantCompaction) selectUncheckedRuns(runs []merge.SortedRun) []merge.SortedRun {
	recentTime := p.startTime.Add(-min(model.RecentWindow, p.config.Interval)).UnixNano()
	return slices.DeleteFunc(slices.Clone(runs), func(run merge.SortedRun) bool {
		return run.IsChecked || isFinished(run) || run.CreatedAt.Unix() >= p.startTime.Unix() || run.TimeRange.Max > recentTime
	})
}
