package metric

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// windowFunction returns the value of the window that consists of the panes from first up to end, and that ends at
// the timestamp endTime. first and end never decrease between calls, and each implementation handles a pane a
// constant number of times, however many windows contain it.
type windowFunction func(first, end int, endTime int64) (value float64, ok bool)

func (l *Leaf) newWindowFunction(panes []summary) windowFunction {
	switch l.statistic {
	case statisticQuantile:
		return newQuantileWindow(panes, l.node.Quantile)
	case statisticCounterRate:
		return newCounterWindow(panes, l.node.Range)
	}
	return newSummaryWindow(panes, l.statistic, l.divisor)
}

// computePoints returns a point for each step whose window contains one of panes.
func (p *Partial) computePoints(panes []summary) []Point {
	var points []Point
	getValue := p.leaf.newWindowFunction(panes)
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

// rankCounter is a Fenwick tree over the ranks from 0 to its length minus 2.
type rankCounter []int32

func (c rankCounter) add(rank int, delta int32) {
	for index := rank + 1; index < len(c); index += index & -index {
		c[index] += delta
	}
}

// findRank returns the rank that has count smaller ones.
func (c rankCounter) findRank(count int32) int {
	rank := 0
	for bit := 1 << 30; bit > 0; bit >>= 1 {
		if rank+bit < len(c) && c[rank+bit] <= count {
			rank += bit
			count -= c[rank]
		}
	}
	return rank
}

// newQuantileWindow sorts all values once, and counts which ranks are in the window.
func newQuantileWindow(panes []summary, quantile float64) windowFunction {
	offsets := getSampleOffsets(panes)
	sorted := make([]float64, 0, offsets[len(panes)])
	for index := range panes {
		sorted = append(sorted, panes[index].Detail.Values...)
	}
	slices.Sort(sorted)
	var counter rankCounter
	update := func(from, to int, delta int32) {
		for index := from; index < to; index++ {
			for _, value := range panes[index].Detail.Values {
				rank, _ := slices.BinarySearch(sorted, value)
				counter.add(rank, delta)
			}
		}
	}
	countedFirst, countedEnd := 0, 0
	return func(first, end int, _ int64) (float64, bool) {
		if end-first == len(panes) {
			return interpolateQuantile(quantile, len(sorted), func(index int) float64 { return sorted[index] }), true
		}
		if counter == nil {
			counter = make(rankCounter, len(sorted)+1)
		}
		update(countedEnd, end, 1)
		update(countedFirst, first, -1)
		countedFirst, countedEnd = first, end
		getValue := func(index int) float64 { return sorted[counter.findRank(int32(index))] }
		return interpolateQuantile(quantile, offsets[end]-offsets[first], getValue), true
	}
}

// interpolateQuantile returns a quantile of count values. getValue returns them in ascending order.
func interpolateQuantile(quantile float64, count int, getValue func(index int) float64) float64 {
	if quantile < 0 || quantile > 1 {
		return math.Copysign(math.Inf(1), quantile)
	}
	rank, weight := math.Modf(quantile * float64(count-1))
	// Adding 0 turns -0 into 0. The two sort as equal, so either may be at the rank.
	lower := getValue(int(rank)) + 0
	if weight == 0 || lower == getValue(int(rank)+1) {
		return lower
	}
	return float64(lower*(1-weight)) + float64(getValue(int(rank)+1)*weight)
}

// newCounterWindow computes the per-second increase of a counter, as the function rate of Prometheus does. Samples with
// equal timestamps are ordered by value, so they never count as a reset.
func newCounterWindow(panes []summary, length time.Duration) windowFunction {
	offsets := getSampleOffsets(panes)
	samples := make([]Point, 0, offsets[len(panes)])
	for _, pane := range panes {
		for index, value := range pane.Detail.Values {
			samples = append(samples, Point{pane.Detail.Timestamps[index], value})
		}
	}
	slices.SortFunc(samples, func(a, b Point) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Value, b.Value))
	})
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
