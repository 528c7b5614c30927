package metric

import (
	"cmp"
	"slices"
	"time"
)

// windowFunction returns the value of the window that consists of the panes from first up to end, and that ends at
// the timestamp endTime. first and end never decrease between calls, and each implementation handles a pane a
// constant number of times, however many windows contain it.
type windowFunction func(first, end int, endTime int64) (value float64, ok bool)

func (p *Partial) newWindowFunction(panes []summary) windowFunction {
	switch l := p.leaf; {
	case l.statistic == statisticQuantile && (p.grid.stepCount == 1 || p.grid.width <= maxSelectedOverlap*p.grid.stride):
		return newSelectionWindow(panes, l.node.Quantile)
	case l.statistic == statisticQuantile:
		return newQuantileWindow(panes, l.node.Quantile)
	case l.statistic == statisticCounterRate:
		return newCounterWindow(panes, l.node.Range)
	default:
		return newSummaryWindow(panes, l.statistic, l.divisor)
	}
}

// appendPoints appends a point for each step whose window contains one of panes.
func (p *Partial) appendPoints(points []Point, panes []summary) []Point {
	if p.grid.stepCount == 1 && len(panes) == 1 && p.leaf.statistic < statisticQuantile {
		return append(points, Point{p.steps.Start, panes[0].getValue(p.leaf.statistic) / p.leaf.divisor})
	}
	getValue := p.newWindowFunction(panes)
	for step, first, end := 0, 0, 0; step < int(p.grid.stepCount); step++ {
		for first < len(panes) && panes[first].Pane < int32(step)*p.grid.stride {
			first++
		}
		if first == len(panes) {
			break
		}
		if nextStep := p.grid.getFirstStep(panes[first].Pane); nextStep > step {
			step = nextStep - 1
			continue
		}
		for end < len(panes) && panes[end].Pane < int32(step)*p.grid.stride+p.grid.width {
			end++
		}
		timestamp := p.steps.getTime(step)
		if value, ok := getValue(first, end, timestamp-int64(p.leaf.node.Offset)); ok {
			points = append(points, Point{timestamp, value})
		}
	}
	return points
}

// newSummaryWindow merges two summaries for each window: a precomputed one from first up to a pivot, and a running one
// from the pivot up to end. When first reaches the pivot, the pivot moves to end.
func newSummaryWindow(panes []summary, kind statistic, divisor float64) windowFunction {
	// suffixes[i] covers the i+1 panes before pivot. running covers the panes from pivot up to runningEnd.
	var suffixes []summary
	var running, total summary
	pivot, runningEnd := 0, 0
	return func(first, end int, _ int64) (float64, bool) {
		if end-first == 1 {
			return panes[first].getValue(kind) / divisor, true
		}
		if first >= pivot {
			pivot, runningEnd = end, end
			running.reset()
			suffixes = slices.Grow(suffixes[:0], end-first)[:end-first]
			for index := range suffixes {
				suffixes[index].reset()
				suffixes[index].merge(kind, &panes[pivot-1-index])
				if index > 0 {
					suffixes[index].merge(kind, &suffixes[index-1])
				}
			}
		}
		for ; runningEnd < end; runningEnd++ {
			running.merge(kind, &panes[runningEnd])
		}
		total.reset()
		total.merge(kind, &suffixes[pivot-1-first])
		total.merge(kind, &running)
		return total.getValue(kind) / divisor, true
	}
}

// getSampleOffsets returns the number of samples before each pane, and then the total.
func getSampleOffsets(panes []summary) []int {
	offsets := make([]int, len(panes)+1)
	for index := range panes {
		offsets[index+1] = offsets[index] + len(panes[index].Detail.Values)
	}
	return offsets
}

// newCounterWindow computes the per-second increase of a counter, as the function rate of Prometheus does.
func newCounterWindow(panes []summary, length time.Duration) windowFunction {
	offsets := getSampleOffsets(panes)
	samples := sortCounterSamples(panes, offsets[len(panes)])
	// resets holds the value before each reset. resetsBefore[i] counts the resets up to sample i.
	var resets []summary
	resetsBefore := make([]int32, len(samples))
	for index := 1; index < len(samples); index++ {
		if samples[index].Value < samples[index-1].Value {
			resets = append(resets, summary{})
			resets[len(resets)-1].add(statisticSum, sample{value: samples[index-1].Value})
		}
		resetsBefore[index] = int32(len(resets))
	}
	sumResets := newSummaryWindow(resets, statisticSum, 1)
	return func(first, end int, endTime int64) (float64, bool) {
		oldest, newest := offsets[first], offsets[end]-1
		if samples[oldest].Timestamp == samples[newest].Timestamp {
			return 0, false
		}
		increase := samples[newest].Value - samples[oldest].Value
		if resetsBefore[oldest] < resetsBefore[newest] {
			lost, _ := sumResets(int(resetsBefore[oldest]), int(resetsBefore[newest]), endTime)
			increase += lost
		}
		return extrapolateIncrease(samples[oldest:newest+1], increase, endTime, length) / length.Seconds(), true
	}
}

// sortCounterSamples returns the sampleCount samples of panes in the order of compareSamples. The panes that all windows share
// interleave in time.
func sortCounterSamples(panes []summary, sampleCount int) []Point {
	type sampleReference struct {
		timestamp int64
		detail    *detail
		index     int
	}
	references := make([]sampleReference, 0, sampleCount)
	for _, pane := range panes {
		for index, timestamp := range pane.Detail.Timestamps {
			references = append(references, sampleReference{timestamp, pane.Detail, index})
		}
	}
	slices.SortFunc(references, func(a, b sampleReference) int {
		if a.timestamp != b.timestamp {
			return cmp.Compare(a.timestamp, b.timestamp)
		}
		return compareSamples(a.detail.getCounterSample(a.index), b.detail.getCounterSample(b.index))
	})
	samples := make([]Point, sampleCount)
	for index, reference := range references {
		samples[index] = Point{reference.timestamp, reference.detail.Values[reference.index]}
	}
	return samples
}

// extrapolateIncrease extends increase to each bound of the window that is near a sample, and otherwise by half of
// the average interval. It never extends the counter below zero.
func extrapolateIncrease(samples []Point, increase float64, endTime int64, length time.Duration) float64 {
	oldest, newest := samples[0], samples[len(samples)-1]
	sampled := time.Duration(newest.Timestamp - oldest.Timestamp).Seconds()
	average := sampled / float64(len(samples)-1)
	limitGap := func(gap time.Duration) float64 {
		if gap.Seconds() >= 1.1*average {
			return average / 2
		}
		return gap.Seconds()
	}
	before, after := limitGap(length-time.Duration(endTime-oldest.Timestamp)), limitGap(time.Duration(endTime-newest.Timestamp))
	if increase > 0 && oldest.Value >= 0 {
		before = min(before, sampled*oldest.Value/increase)
	}
	return increase * (sampled + before + after) / sampled
}
