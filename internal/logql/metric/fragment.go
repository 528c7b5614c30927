package metric

import (
	"bytes"
	"slices"

	"ringlog/internal/model"
)

// A dashboard repeats its queries over a time range that moves. The aggregate of an immutable set of entries does not depend on
// that range, but only on where the boundaries of panes fall among the entries. A Fragment is such an aggregate, with pane
// indexes that are relative to its first timestamp, and an Alignment identifies the boundaries.

// Alignment is equal for two partials of one leaf only if they divide a time range into the same panes.
type Alignment struct {
	// step is 0 if the range lies in one pane. Otherwise phase is the time from the start of a step to that of the range.
	step, phase uint64
}

// GetAlignment returns the Alignment of timeRange, and the pane to which the indexes of its Fragment are relative. isAligned
// is false if the panes of timeRange depend on the first or the last step.
func (p *Partial) GetAlignment(timeRange model.TimeRange) (_ Alignment, basePane int32, isAligned bool) {
	g := &p.grid
	if timeRange.IsEmpty() || !g.timeRange.ContainsRange(timeRange) {
		return Alignment{}, 0, false
	}
	if pane, remaining := g.getPane(timeRange.Min); pane >= 0 && uint64(timeRange.Max-timeRange.Min) < remaining {
		return Alignment{}, pane, true
	}
	elapsed := uint64(timeRange.Min - g.origin)
	return Alignment{g.step, elapsed % g.step}, g.stride * int32(elapsed/g.step), g.wholeSteps <= g.stepCount
}

// Fragment is immutable, and safe for concurrent use.
type Fragment struct {
	series []fragmentSeries
	size   int64
}

type fragmentSeries struct {
	labels model.Metadata
	panes  []summary
}

// fragmentSeriesBytes covers a fragmentSeries, and the unused capacity of the slice that holds it.
const fragmentSeriesBytes = 96

// Size returns the approximate bytes of memory that f uses.
func (f *Fragment) Size() int64 { return f.size }

// ExtractFragment moves all samples of p to a fragment. p keeps its series and its sampler, which further rows reuse. A series
// without panes is no valid result, so afterwards the samples of p may only be read by this method.
func (p *Partial) ExtractFragment(basePane int32) *Fragment {
	fragment := &Fragment{}
	for _, series := range p.series.all {
		if len(series.panes) == 0 {
			continue
		}
		panes := slices.Clone(series.panes)
		var detailBytes int64
		for index := range panes {
			panes[index].Pane -= basePane
			detailBytes += panes[index].getDetailSize()
		}
		clear(series.panes)
		series.panes, series.inlinePanes, series.cursor = series.panes[:0], [1]summary{}, 0
		p.size -= detailBytes
		fragment.series = append(fragment.series, fragmentSeries{bytes.Clone(series.labels), panes})
		fragment.size += int64(fragmentSeriesBytes+len(series.labels)+summarySize*cap(panes)) + detailBytes
	}
	return fragment
}

// MergeFragment adds a fragment of the same leaf, whose time range has the same Alignment in p, and basePane.
func (p *Partial) MergeFragment(fragment *Fragment, basePane int32) error {
	for index, source := range fragment.series {
		series, err := p.getSeries(source.labels)
		if err != nil {
			return err
		}
		for _, pane := range source.panes {
			pane.Pane += basePane
			p.mergePane(series, &pane)
		}
		if err := p.checkMerged(series, index); err != nil {
			return err
		}
	}
	return nil
}
