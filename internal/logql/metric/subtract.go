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

// RemoveSurplus reverses the addition of the entries of surplus, a partial of the same leaf and steps. p must keep another copy
// of each, so no extreme and no infinity disappears. The leaf must not depend on order.
func (p *Partial) RemoveSurplus(surplus *Partial) error {
	for _, source := range surplus.series {
		series, err := p.getSeries(source.Labels)
		if err != nil {
			return err
		}
		for index := range source.Panes {
			removed := &source.Panes[index]
			pane := p.getPane(series, removed.Pane)
			if pane.Count <= removed.Count {
				return fmt.Errorf("pane %d has %d samples, which is too few for %d surplus copies", pane.Pane, pane.Count, removed.Count)
			}
			pane.subtract(p.leaf.statistic, removed)
		}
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
		s.Detail.Values = subtractValues(s.Detail.Values, removed.Detail.Values)
	}
}

// subtractValues returns the multiset values without removed, in the memory of values.
func subtractValues(values, removed []float64) []float64 {
	counts := make(map[uint64]int, len(removed))
	for _, value := range removed {
		counts[math.Float64bits(value)]++
	}
	return slices.DeleteFunc(values, func(value float64) bool {
		if counts[math.Float64bits(value)] == 0 {
			return false
		}
		counts[math.Float64bits(value)]--
		return true
	})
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
