package metric

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/model"
)

// NewScanOptions returns the options of a scan whose rows go to Partial.AddRows. They serve one goroutine.
func (l *Leaf) NewScanOptions(keys block.KeyRange, timeRange model.TimeRange) block.ScanOptions {
	return l.Pipeline.NewScanOptions(keys, timeRange)
}

// AddRows is Add for the selected rows of a block, from a scan with the options of NewScanOptions. It may deselect rows that
// give no sample.
func (p *Partial) AddRows(rows *block.Rows) error {
	p.setStream(nil)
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
	return p.limits.check(len(p.series), p.size)
}

func (p *Partial) addHeads(rows *block.Rows) error {
	for _, span := range rows.Spans {
		if err := p.AddColumns(rows.GetKey(span.Stream), rows.Timestamps[span.From:span.To], rows.Levels[span.From:span.To]); err != nil {
			return err
		}
	}
	return nil
}

func (p *Partial) addSizes(rows *block.Rows) error {
	if err := rows.Load(block.PartSizes); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		p.setStream(rows.GetKey(span.Stream))
		for row := span.From; row < span.To; row++ {
			paneIndex, _ := p.grid.getPane(rows.Timestamps[row])
			if paneIndex < 0 {
				continue
			}
			series, err := p.sampler.SampleLevel(model.Level(rows.Levels[row]))
			if err != nil {
				return err
			}
			if series != nil {
				p.getPane(series, paneIndex).add(statisticBytes, sample{value: float64(rows.GetLineBytes(row))})
			}
		}
	}
	return nil
}

func (p *Partial) addSamples(rows *block.Rows) error {
	p.keepRowsInWindows(rows)
	samples, err := p.sampler.SampleRows(rows)
	if err != nil {
		return err
	}
	var key model.StreamKey
	for _, span := range rows.Spans {
		if p.leaf.DependsOnOrder() {
			key = rows.GetKey(span.Stream)
		}
		for from := span.From; from < span.To; {
			paneIndex, remaining := p.grid.getPane(rows.Timestamps[from])
			to := from + 1
			for to < span.To && uint64(rows.Timestamps[to]-rows.Timestamps[from]) < remaining {
				to++
			}
			p.addPaneSamples(paneIndex, samples, from, to, rows.Timestamps, key)
			from = to
		}
	}
	return nil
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

func (p *Partial) addPaneSamples(paneIndex int32, samples *pipeline.Samples[paneSeries], from, to uint32, timestamps []int64, key model.StreamKey) {
	for row := from; row < to; row++ {
		pane := p.getPane(samples.Series[samples.SeriesIndexes[row]], paneIndex)
		if p.leaf.statistic == statisticCount {
			pane.Count++
		} else {
			p.addSample(pane, sample{samples.Values[row], timestamps[row], key})
		}
	}
}
