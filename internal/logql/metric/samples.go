package metric

import (
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/logql/pipeline"
)

// sampleBuffers holds the scratch buffers of Partial.addSamples.
type sampleBuffers struct {
	seriesCounts, groupedRows []uint32
	paneValues                []float64
}

// addSamples groups the samples of rows by series and pane, so that each group costs one update of a summary.
func (p *Partial) addSamples(rows *block.Rows) error {
	samples, err := p.sampler.SampleRows(rows)
	if err != nil || len(samples.Rows) == 0 {
		return err
	}
	if p.leaf.DependsOnOrder() {
		if err := rows.Load(block.PartIdentity); err != nil {
			return err
		}
	}
	if len(samples.Series) == 1 {
		p.addSeriesSamples(rows, samples.Series[0], samples.Rows, samples.Values)
		return nil
	}
	p.seriesCounts = frame.ResizeZeroed(p.seriesCounts, len(samples.Series))
	counts, seriesIndexes := p.seriesCounts, samples.SeriesIndexes
	for _, row := range samples.Rows {
		counts[seriesIndexes[row]]++
	}
	// A count in one pane uses only the number of the rows of each series.
	grouped := samples.Rows
	if p.leaf.statistic != statisticCount || p.blockPane == severalPanes {
		grouped = p.groupBySeries(samples)
	}
	for index, series := range samples.Series {
		p.addSeriesSamples(rows, series, grouped[:counts[index]], samples.Values)
		grouped = grouped[counts[index]:]
	}
	return nil
}

// groupBySeries returns the rows of samples, sorted by the index of their series and then by row. b.seriesCounts must be set.
func (b *sampleBuffers) groupBySeries(samples *pipeline.Samples[paneSeries]) []uint32 {
	b.groupedRows = frame.Resize(b.groupedRows, len(samples.Rows)+len(b.seriesCounts))
	grouped, offsets := b.groupedRows[:len(samples.Rows)], b.groupedRows[len(samples.Rows):]
	var total uint32
	for index, count := range b.seriesCounts {
		offsets[index] = total
		total += count
	}
	seriesIndexes := samples.SeriesIndexes
	for _, row := range samples.Rows {
		offset := &offsets[seriesIndexes[row]]
		grouped[*offset] = row
		*offset++
	}
	return grouped
}

// addSeriesSamples adds the samples of the sorted seriesRows. values is indexed by row.
func (p *Partial) addSeriesSamples(rows *block.Rows, series *paneSeries, seriesRows []uint32, values []float64) {
	for len(seriesRows) > 0 && series != &p.ignored {
		paneIndex, count := p.blockPane, len(seriesRows)
		if paneIndex == severalPanes {
			paneIndex, count = p.countFirstPane(rows.Timestamps, seriesRows)
		}
		pane := p.getPane(series, paneIndex)
		p.size -= pane.getDetailSize()
		p.addPaneSamples(rows, pane, seriesRows[:count], values)
		p.size += pane.getDetailSize()
		seriesRows = seriesRows[count:]
	}
}

// countFirstPane returns the pane of rows[0], and the number of leading rows that lie in it, but not before that row.
func (p *Partial) countFirstPane(timestamps []int64, rows []uint32) (paneIndex int32, count int) {
	first := timestamps[rows[0]]
	paneIndex, remaining := p.grid.getPane(first)
	for count = 1; count < len(rows) && uint64(timestamps[rows[count]]-first) < remaining; count++ {
	}
	return paneIndex, count
}

func (p *Partial) addPaneSamples(rows *block.Rows, pane *summary, paneRows []uint32, values []float64) {
	switch kind := p.leaf.statistic; kind {
	case statisticCount:
		pane.Count += int64(len(paneRows))
	case statisticCounterRate:
		for _, row := range paneRows {
			pane.add(kind, getRowSample(rows, row, values))
		}
	case statisticFirst, statisticLast:
		pane.addEndpoints(kind, rows, paneRows, values)
	default:
		if len(paneRows) < len(values) {
			p.paneValues = frame.Resize(p.paneValues, len(paneRows))
			for position, row := range paneRows {
				p.paneValues[position] = values[row]
			}
			values = p.paneValues
		}
		pane.addAll(kind, values)
	}
}

// getRowSample requires block.PartIdentity. values is indexed by row.
func getRowSample(rows *block.Rows, row uint32, values []float64) sample {
	entry := rows.GetEntry(row)
	return sample{values[row], rows.Timestamps[row], rows.GetKey(rows.FindStream(row)), getEntryOrder(&entry)}
}

// addEndpoints is add for paneRows with statisticFirst or statisticLast. Only the rows with the extreme timestamp can win.
func (s *summary) addEndpoints(kind statistic, rows *block.Rows, paneRows []uint32, values []float64) {
	totalCount := s.Count + int64(len(paneRows))
	extreme := rows.Timestamps[paneRows[0]]
	for _, row := range paneRows {
		if timestamp := rows.Timestamps[row]; (timestamp < extreme) == (kind == statisticFirst) {
			extreme = timestamp
		}
	}
	for _, row := range paneRows {
		if rows.Timestamps[row] == extreme {
			s.add(kind, getRowSample(rows, row, values))
		}
	}
	s.Count = totalCount
}

// addAll is add for one or more samples. kind must not depend on timestamps.
func (s *summary) addAll(kind statistic, values []float64) {
	var reduced, remainder float64
	isExact := false
	switch kind {
	case statisticBytes, statisticSum, statisticAverage:
		reduced, remainder, isExact = sumExactly(values)
	case statisticMin:
		reduced = slices.Min(values)
		isExact = !math.IsNaN(reduced)
	case statisticMax:
		reduced = slices.Max(values)
		isExact = !math.IsNaN(reduced)
	case statisticQuantile:
		s.merge(kind, &summary{Count: int64(len(values)), Detail: &detail{Values: values}})
		return
	default:
	}
	if isExact {
		count := s.Count + int64(len(values))
		if s.add(kind, sample{value: reduced}); remainder != 0 {
			s.add(kind, sample{value: remainder})
		}
		s.Count = count
		return
	}
	for _, value := range values {
		s.add(kind, sample{value: value})
	}
}

// sumExactly returns two floats whose exact sum is that of one or more values. That succeeds if the values have a moderate
// range of magnitudes, as measurements have.
func sumExactly(values []float64) (sum, remainder float64, isExact bool) {
	sum = values[0]
	for _, value := range values[1:] {
		var lost float64
		if sum, lost = addExactly(sum, value); lost != 0 {
			if remainder, lost = addExactly(remainder, lost); lost != 0 {
				return 0, 0, false
			}
		}
	}
	return sum, remainder, true
}
