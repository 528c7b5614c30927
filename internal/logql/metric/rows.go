package metric

import (
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/model"
)

// NewScanOptions returns the options of a scan whose rows go to Partial.AddRows. They serve one goroutine.
func (l *Leaf) NewScanOptions(keys block.KeyRange, timeRange model.TimeRange) block.ScanOptions {
	options := l.Pipeline.NewScanOptions(keys, timeRange)
	options.SkipIdentity = !l.DependsOnOrder()
	return options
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
	if p.leaf.DependsOnOrder() && len(rows.Spans) > 0 {
		return p.addOrderedSamples(rows, samples)
	}
	for _, span := range rows.Spans {
		for from := span.From; from < span.To; {
			paneIndex, remaining := p.grid.getPane(rows.Timestamps[from])
			to := from + uint32(countWithin(rows.Timestamps[from:span.To], remaining))
			p.addPaneSamples(paneIndex, samples, from, to, rows.Timestamps)
			from = to
		}
	}
	return nil
}

func (p *Partial) addOrderedSamples(rows *block.Rows, samples *pipeline.Samples[paneSeries]) error {
	if err := rows.Load(block.PartIdentity); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			entry := rows.GetEntry(row)
			paneIndex, _ := p.grid.getPane(entry.Timestamp)
			pane := p.getPane(samples.Series[samples.SeriesIndexes[row]], paneIndex)
			p.addEntrySample(pane, samples.Values[row], rows.GetKey(span.Stream), &entry)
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

func (p *Partial) addPaneSamples(paneIndex int32, samples *pipeline.Samples[paneSeries], from, to uint32, timestamps []int64) {
	for from < to {
		seriesIndex, end := samples.SeriesIndexes[from], from+1
		for end < to && samples.SeriesIndexes[end] == seriesIndex {
			end++
		}
		if pane := p.getPane(samples.Series[seriesIndex], paneIndex); p.leaf.statistic == statisticCount {
			pane.Count += int64(end - from)
		} else {
			p.size -= pane.getDetailSize()
			pane.addAll(p.leaf.statistic, samples.Values[from:end], timestamps[from:end])
			p.size += pane.getDetailSize()
		}
		from = end
	}
}

// addAll is add for one or more samples. kind must not depend on order.
func (s *summary) addAll(kind statistic, values []float64, timestamps []int64) {
	reduced, isExact := 0.0, false
	switch kind {
	case statisticBytes, statisticSum, statisticAverage:
		reduced, isExact = sumExactly(values)
	case statisticMin:
		reduced = slices.Min(values)
		isExact = !math.IsNaN(reduced)
	case statisticMax:
		reduced = slices.Max(values)
		isExact = !math.IsNaN(reduced)
	default:
	}
	if isExact {
		s.add(kind, sample{value: reduced})
		s.Count += int64(len(values) - 1)
		return
	}
	for index, value := range values {
		s.add(kind, sample{value: value, timestamp: timestamps[index]})
	}
}

// sumExactly returns the sum of one or more values if no addition rounds, as is the case for small integers.
func sumExactly(values []float64) (sum float64, isExact bool) {
	sum = values[0]
	for _, value := range values[1:] {
		// Subtracting the larger operand from a rounded sum is exact, so it does not give the other operand.
		total := sum + value
		if total-sum != value || total-value != sum {
			return 0, false
		}
		sum = total
	}
	return sum, true
}
