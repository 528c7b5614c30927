package metric

import (
	"fmt"
	"math"
	"slices"
)

// DependsOnOrder reports whether the order of the entries of one stream with one timestamp affects the result.
func (l *Leaf) DependsOnOrder() bool {
	return l.statistic == statisticFirst || l.statistic == statisticLast || l.statistic == statisticCounterRate
}

// RemoveDuplicates reverses the addition of the entries of duplicates, a partial of the same leaf and steps. p must keep another copy
// of each, so no extreme and no infinity disappears. The leaf must not depend on order.
func (p *Partial) RemoveDuplicates(duplicates *Partial) error {
	for _, source := range duplicates.series.all {
		series, err := p.getSeries(source.labels)
		if err != nil {
			return err
		}
		for index := range source.panes {
			removed := &source.panes[index]
			pane := p.getPane(series, removed.Pane)
			if pane.Count < removed.Count {
				return fmt.Errorf("pane %d has %d samples, which is too few for %d duplicates", pane.Pane, pane.Count, removed.Count)
			}
			pane.subtract(p.leaf.statistic, removed)
		}
		// The other copy is in another series if a release with other rules derived its level.
		series.panes = slices.DeleteFunc(series.panes, func(pane summary) bool { return pane.Count == 0 })
		series.cursor = 0
	}
	return nil
}

func (s *summary) subtract(kind statistic, removed *summary) {
	s.Count -= removed.Count
	if kind == statisticBytes {
		s.Value -= removed.Value
	}
	if kind.needsDetail() {
		s.Detail.Sum.subtractSum(&removed.Detail.Sum)
		s.Detail.Squares.subtractSum(&removed.Detail.Squares)
		s.Detail.removeSamples(removed.Detail)
	}
}

// listedSample is an element of detail.Values as bits, with its timestamp if there is one.
type listedSample struct {
	bits      uint64
	timestamp int64
}

func (d *detail) getSample(index int) listedSample {
	listed := listedSample{bits: math.Float64bits(d.Values[index])}
	if len(d.Timestamps) > 0 {
		listed.timestamp = d.Timestamps[index]
	}
	return listed
}

// removeSamples removes one listed sample for each of those of removed. It changes the order of the others.
func (d *detail) removeSamples(removed *detail) {
	counts := make(map[listedSample]int, len(removed.Values))
	for index := range removed.Values {
		counts[removed.getSample(index)]++
	}
	for index := len(d.Values) - 1; index >= 0; index-- {
		if counts[d.getSample(index)] == 0 {
			continue
		}
		counts[d.getSample(index)]--
		last := len(d.Values) - 1
		d.Values[index] = d.Values[last]
		d.Values = d.Values[:last]
		if len(d.Timestamps) > 0 {
			d.Timestamps[index] = d.Timestamps[last]
			d.Timestamps = d.Timestamps[:last]
		}
	}
}

func (s *exactSum) subtractSum(other *exactSum) {
	s.Unscaled.subtractFinite(other.Unscaled)
	if other.Scaled != nil {
		for index, terms := range other.Scaled {
			s.ensureScaled()[index].subtractFinite(terms)
		}
	}
}

// subtractFinite ignores zeros, whose subtraction would lose the sign of a sum of negative zeros.
func (s *expansion) subtractFinite(other expansion) {
	for _, component := range other {
		if component != 0 && !math.IsNaN(component) && !math.IsInf(component, 0) {
			s.add(-component)
		}
	}
}
