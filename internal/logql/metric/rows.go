package metric

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// NewScanOptions returns the options of a scan whose rows go to Partial.AddRows. They serve one goroutine.
func (l *Leaf) NewScanOptions(keys block.KeyRange, timeRange model.TimeRange) block.ScanOptions {
	options := l.Pipeline.NewScanOptions(keys, timeRange)
	options.SkipIdentity = !l.DependsOnOrder()
	return options
}

// severalPanes is the value of Partial.blockPane for a block whose timestamps are needed.
const severalPanes = -1

// AddRows is Add for the selected rows of a block, from a scan with the options of NewScanOptions. It may deselect rows that
// give no sample. It loads the timestamps and levels that it needs, so the scan may set SkipTimes.
func (p *Partial) AddRows(rows *block.Rows) error {
	p.setStream(nil)
	// The timestamps do not matter if the block lies in one pane.
	bounds := rows.GetTimeBounds()
	paneIndex, remaining := p.grid.getPane(bounds.Min)
	if paneIndex < 0 || uint64(bounds.Max-bounds.Min) >= remaining || p.leaf.statistic == statisticCounterRate {
		if err := rows.Load(block.PartTimestamps); err != nil {
			return err
		}
		p.keepRowsInWindows(rows)
		paneIndex = severalPanes
	}
	p.blockPane = paneIndex
	var err error
	switch isDecided := p.sampler.IsDecidedByHead(rows); {
	case isDecided && p.leaf.statistic == statisticCount:
		err = p.addHeads(rows)
	case isDecided && p.leaf.statistic == statisticBytes:
		err = p.addSizes(rows)
	default:
		err = p.addSamples(rows)
	}
	if err != nil {
		return err
	}
	return p.limits.check(len(p.series.all), p.size)
}

// visitPanes divides the selected rows by stream and pane, and sets the stream of p.sampler before it visits each part.
func (p *Partial) visitPanes(rows *block.Rows, visit func(paneIndex int32, from, to uint32) error) error {
	for index, span := range rows.Spans {
		if index == 0 || span.Stream != rows.Spans[index-1].Stream {
			p.setStream(rows.GetKey(span.Stream))
		}
		for from := span.From; from < span.To; {
			paneIndex, to := p.blockPane, span.To
			if paneIndex == severalPanes {
				var remaining uint64
				paneIndex, remaining = p.grid.getPane(rows.Timestamps[from])
				to = from + uint32(countWithin(rows.Timestamps[from:to], remaining))
			}
			if err := visit(paneIndex, from, to); err != nil {
				return err
			}
			from = to
		}
	}
	return nil
}

func (p *Partial) addHeads(rows *block.Rows) error {
	if !p.sampler.ReadsLevel() {
		return p.visitPanes(rows, func(paneIndex int32, from, to uint32) error { return p.addCount(paneIndex, 0, int64(to-from)) })
	}
	if err := rows.Load(block.PartLevels); err != nil {
		return err
	}
	return p.visitPanes(rows, func(paneIndex int32, from, to uint32) error { return p.countLevels(paneIndex, rows.Levels[from:to]) })
}

func (p *Partial) addSizes(rows *block.Rows) error {
	if err := rows.Load(block.PartSizes | block.PartLevels); err != nil {
		return err
	}
	return p.visitPanes(rows, func(paneIndex int32, from, to uint32) error {
		var byLevel [model.LevelCount]struct{ count, size int }
		for row := from; row < to; row++ {
			total := &byLevel[rows.Levels[row]]
			total.count++
			total.size += rows.GetLineBytes(row)
		}
		for level, total := range &byLevel {
			if total.count == 0 {
				continue
			}
			series, err := p.sampler.SampleLevel(model.Level(level))
			if err != nil {
				return err
			}
			if series != nil {
				p.getPane(series, paneIndex).merge(statisticBytes, &summary{Count: int64(total.count), Value: float64(total.size)})
			}
		}
		return nil
	})
}

// keepRowsInWindows deselects the rows that no window contains, whose pipeline errors must not fail the query.
func (p *Partial) keepRowsInWindows(rows *block.Rows) {
	isOutside := func(span block.Span) bool {
		return !p.grid.timeRange.ContainsRange(model.TimeRange{Min: rows.Timestamps[span.From], Max: rows.Timestamps[span.To-1]})
	}
	if hasGaps := p.grid.wholeSteps == 0; !hasGaps && !slices.ContainsFunc(rows.Spans, isOutside) {
		return
	}
	p.isInWindow = rows.MarkRows(p.isInWindow)
	for row, isSelected := range p.isInWindow {
		if isSelected {
			paneIndex, _ := p.grid.getPane(rows.Timestamps[row])
			p.isInWindow[row] = paneIndex >= 0
		}
	}
	rows.KeepRows(p.isInWindow)
}
