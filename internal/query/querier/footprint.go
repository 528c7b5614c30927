package querier

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"ringlog/internal/model"
)

// footprint is where a block, record or section has entries, and what it costs to scan.
type footprint struct {
	firstKey, lastKey []byte
	timeRange         model.TimeRange
	weight            int64
	// index identifies the block, record or section to the caller.
	index int
}

// part is a cell and the footprints that overlap it.
type part struct {
	cell       cell
	footprints []footprint
	weight     int64
}

func (c cell) overlapsFootprint(source *footprint) bool {
	return source.timeRange.Overlaps(c.TimeRange) && c.overlapsKeys(source.firstKey, source.lastKey)
}

// newPart narrows the time range of bounds to the footprints that overlap it.
func newPart(bounds cell, candidates []footprint) part {
	_, count := measureFootprints(bounds, candidates)
	result, covered := part{cell: bounds, footprints: make([]footprint, 0, count)}, model.EmptyTimeRange
	for index := range candidates {
		if candidate := &candidates[index]; bounds.overlapsFootprint(candidate) {
			result.footprints = append(result.footprints, *candidate)
			result.weight += candidate.weight
			covered = covered.Union(candidate.timeRange)
		}
	}
	result.cell.TimeRange = bounds.TimeRange.Intersect(covered)
	return result
}

// measureFootprints returns the weight and the number of the candidates that overlap bounds.
func measureFootprints(bounds cell, candidates []footprint) (weight int64, count int) {
	for index := range candidates {
		if bounds.overlapsFootprint(&candidates[index]) {
			weight, count = weight+candidates[index].weight, count+1
		}
	}
	return weight, count
}

// maxCutOverheadPercent bounds the weight that a cut adds. What overlaps both sides is scanned twice.
const maxCutOverheadPercent = 34

// divide yields disjoint parts that cover p, in key order if p has one timestamp. They weigh at most maxWeight, except
// where no cut is cheap enough.
func (p part) divide(maxWeight int64) []part {
	if len(p.footprints) == 0 {
		return nil
	}
	if p.weight <= maxWeight {
		return []part{p}
	}
	var best *[2]cell
	var bestCost int64
	for _, cut := range p.proposeCuts() {
		lowerWeight, upperWeight := p.measureSide(cut[0]), p.measureSide(cut[1])
		overhead, heavier := lowerWeight+upperWeight-p.weight, max(lowerWeight, upperWeight)
		isUseful := heavier < p.weight && overhead*100 <= p.weight*maxCutOverheadPercent
		if cost := heavier + 4*overhead; isUseful && (best == nil || cost < bestCost) {
			best, bestCost = &cut, cost
		}
	}
	if best == nil {
		return []part{p}
	}
	return append(newPart(best[0], p.footprints).divide(maxWeight), newPart(best[1], p.footprints).divide(maxWeight)...)
}

// measureSide returns the weight of one side of a cut of p. The footprints overlap the key bounds of p already, and
// comparing keys is most of the cost of a plan.
func (p part) measureSide(side cell) int64 {
	if bytes.Equal(side.Keys.From, p.cell.Keys.From) {
		side.Keys.From = nil
	}
	if bytes.Equal(side.Keys.To, p.cell.Keys.To) {
		side.Keys.To = nil
	}
	weight, _ := measureFootprints(side, p.footprints)
	return weight
}

// proposeCuts returns pairs of cells that cover p, cut at the weighted medians of its footprints' bounds.
func (p part) proposeCuts() [][2]cell {
	var cuts [][2]cell
	byEnd := p.findMedian(func(a, b *footprint) int { return cmp.Compare(a.timeRange.Max, b.timeRange.Max) })
	byStart := p.findMedian(func(a, b *footprint) int { return cmp.Compare(b.timeRange.Min, a.timeRange.Min) })
	for _, lastEarlier := range []int64{byEnd.timeRange.Max, byStart.timeRange.Min - 1} {
		if p.cell.TimeRange.Min <= lastEarlier && lastEarlier < p.cell.TimeRange.Max {
			earlier, later := p.cell.cutTime(lastEarlier)
			cuts = append(cuts, [2]cell{earlier, later})
		}
	}
	key := p.findMedian(func(a, b *footprint) int { return bytes.Compare(b.firstKey, a.firstKey) }).firstKey
	if bytes.Compare(key, p.cell.Keys.From) > 0 {
		lower, upper := p.cell, p.cell
		lower.Keys.To, upper.Keys.From = key, key
		cuts = append(cuts, [2]cell{lower, upper})
	}
	return cuts
}

// findMedian returns the first footprint, in the order of compare, at which half of the weight is reached. It is a
// quickselect, whose result does not depend on its pivots.
func (p part) findMedian(compare func(a, b *footprint) int) *footprint {
	candidates := make([]*footprint, len(p.footprints))
	for index := range candidates {
		candidates[index] = &p.footprints[index]
	}
	for precedingWeight := int64(0); ; {
		pivot := candidates[rand.IntN(len(candidates))]
		var lowerWeight, equalWeight int64
		lowerEnd, upperStart := 0, len(candidates)
		for index := 0; index < upperStart; {
			switch current := candidates[index]; cmp.Compare(compare(current, pivot), 0) {
			case -1:
				candidates[index], candidates[lowerEnd] = candidates[lowerEnd], current
				index, lowerEnd, lowerWeight = index+1, lowerEnd+1, lowerWeight+current.weight
			case 0:
				index, equalWeight = index+1, equalWeight+current.weight
			default:
				upperStart--
				candidates[index], candidates[upperStart] = candidates[upperStart], current
			}
		}
		switch {
		case lowerEnd > 0 && 2*(precedingWeight+lowerWeight) >= p.weight:
			candidates = candidates[:lowerEnd]
		case 2*(precedingWeight+lowerWeight+equalWeight) >= p.weight:
			return pivot
		default:
			candidates, precedingWeight = candidates[upperStart:], precedingWeight+lowerWeight+equalWeight
		}
	}
}
