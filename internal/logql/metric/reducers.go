package metric

import (
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// minBatchSeries is the size of a vector of reduceLeaf, which fits in the CPU cache.
const minBatchSeries = 256

// reducer holds the result of a vector aggregation while its operand arrives in parts. It accounts for its memory in its
// evaluator. The series of all calls have different labels.
type reducer interface {
	// addPoints adds a series if the result does not need its labels, and reports whether it has. It retains neither argument.
	addPoints(labels model.Metadata, points []Point) (isAdded bool)
	addVector(input []Series) error
	countSeries() int
	buildVector() ([]Series, error)
}

// reduceLeaf adds the series of a leaf to result. It decodes only the labels that result needs, into small vectors, which are
// several times faster to build than a large one.
func (e *evaluator) reduceLeaf(leafIndex int, result reducer) error {
	partial, err := e.loadPartial(leafIndex)
	if err != nil {
		return err
	}
	var points []Point
	remaining := partial.series.all
	writeBatch := func(output *vectorBuilder) (err error) {
		for count := max(minBatchSeries, result.countSeries()); len(remaining) > 0 && count > 0 && err == nil; remaining = remaining[1:] {
			if points = partial.appendPoints(points[:0], remaining[0].panes); !result.addPoints(remaining[0].labels, points) {
				err = output.add(remaining[0].decodeLabels(), points)
				points, count = nil, count-1
			} else if len(remaining)%seriesPerCheckpoint == 0 || len(points) > 1 || partial.isLarge(remaining[0]) {
				err = e.limits.callCheckpoint()
			}
		}
		return err
	}
	for len(remaining) > 0 {
		batch, err := e.buildIntermediate(writeBatch)
		if err == nil {
			err = result.addVector(batch)
		}
		if err != nil {
			return err
		}
		e.release(batch)
	}
	return nil
}

// buildIntermediate is build for a vector that is bounded only by memory, since it is not the result of an operator.
func (e *evaluator) buildIntermediate(write func(*vectorBuilder) error) ([]Series, error) {
	defer func(maxSeries int) { e.limits.MaxSeries = maxSeries }(e.limits.MaxSeries)
	e.limits.MaxSeries = 0
	return e.build(write)
}

func isOneGroup(grouping *syntax.Grouping) bool {
	return grouping == nil || !grouping.Without && len(grouping.Names) == 0
}

// extremeReducer is topk or bottomk: the extremes of all series are among those of each pass.
type extremeReducer struct {
	*evaluator
	selectPoints func([]Series, *vectorBuilder) error
	node         *syntax.VectorAggregation
	selected     []Series
	// cutoffs has an element for each step if all series are in one group, and is otherwise nil.
	cutoffs []stepCutoff
}

// stepCutoff holds the number of the selected points of a step, and the value and the labels of the one that ranks last.
type stepCutoff struct {
	count  int
	value  float64
	labels model.Labels
}

func newExtremeReducer(e *evaluator, node *syntax.VectorAggregation, selectPoints func([]Series, *vectorBuilder) error) reducer {
	r := &extremeReducer{evaluator: e, node: node, selectPoints: selectPoints}
	if isOneGroup(node.Grouping) {
		r.cutoffs = make([]stepCutoff, e.steps.getCount())
	}
	return r
}

func (r *extremeReducer) compareRanks(value, other float64) int {
	return compareValues(value, other, r.node.Function != syntax.BottomK)
}

// sortsAfter reports whether encoded follows labels in a vector.
func sortsAfter(encoded model.Metadata, labels model.Labels) bool {
	for name, value := range encoded.All() {
		switch {
		case len(labels) == 0:
			return true
		case string(name) != labels[0].Name:
			return string(name) > labels[0].Name
		case string(value) != labels[0].Value:
			return string(value) > labels[0].Value
		}
		labels = labels[1:]
	}
	return false
}

// addPoints discards a series that ranks after all selected ones at each of its steps.
func (r *extremeReducer) addPoints(labels model.Metadata, points []Point) bool {
	if r.cutoffs == nil {
		return false
	}
	for _, point := range points {
		cutoff := &r.cutoffs[r.steps.getIndex(point.Timestamp)]
		order := r.compareRanks(point.Value, cutoff.value)
		if cutoff.count < r.node.Count || order < 0 || order == 0 && !sortsAfter(labels, cutoff.labels) {
			return false
		}
	}
	return true
}

func (r *extremeReducer) addVector(input []Series) error {
	r.release(r.selected)
	// The candidates may be twice as many as the series of the result.
	candidates, err := r.buildIntermediate(func(output *vectorBuilder) error {
		for _, series := range r.selected {
			if err := output.add(series.Labels, series.Points); err != nil {
				return err
			}
		}
		return r.selectPoints(input, output)
	})
	if err != nil {
		return err
	}
	defer r.release(candidates)
	r.selected, err = r.buildIntermediate(func(output *vectorBuilder) error { return r.selectPoints(candidates, output) })
	r.updateCutoffs()
	return err
}

func (r *extremeReducer) updateCutoffs() {
	clear(r.cutoffs)
	for index := 0; index < len(r.selected) && r.cutoffs != nil; index++ {
		for _, point := range r.selected[index].Points {
			cutoff := &r.cutoffs[r.steps.getIndex(point.Timestamp)]
			if cutoff.count++; cutoff.count == 1 || r.compareRanks(point.Value, cutoff.value) >= 0 {
				cutoff.value, cutoff.labels = point.Value, r.selected[index].Labels
			}
		}
	}
}

func (r *extremeReducer) countSeries() int { return len(r.selected) }

func (r *extremeReducer) buildVector() ([]Series, error) {
	return r.selected, r.limits.check(len(r.selected), r.size)
}

// statisticReducer is aggregateVector. It keeps summaries, so that a sum is rounded only once.
type statisticReducer struct {
	*evaluator
	kind     statistic
	grouping syntax.Grouping
	// groups is keyed by encodeLabels, and takes groupBytes of memory.
	groups     map[string]*groupTotals
	groupBytes int64
}

type groupTotals struct {
	labels model.Labels
	byStep map[int64]*summary
}

// stepTotalSize approximates the memory of an element of groupTotals.byStep, without its detail.
const stepTotalSize = 2 * summarySize

// addPoints adds to the only group, once addVector has created it.
func (r *statisticReducer) addPoints(_ model.Metadata, points []Point) bool {
	totals := r.groups[""]
	if totals == nil || !isOneGroup(&r.grouping) {
		return false
	}
	addedBytes := totals.addPoints(r.kind, points)
	r.groupBytes += addedBytes
	r.size += addedBytes
	return true
}

func (r *statisticReducer) addVector(input []Series) error {
	for _, current := range splitIntoGroups(r.limits, input, r.grouping) {
		var addedBytes int64
		key := encodeLabels(current.labels)
		totals := r.groups[key]
		if totals == nil {
			totals = &groupTotals{current.labels, map[int64]*summary{}}
			r.groups[key] = totals
			addedBytes = 2 * getLabelsSize(current.labels)
		}
		for _, member := range current.members {
			addedBytes += totals.addPoints(r.kind, input[member].Points)
			if err := r.limits.check(len(r.groups), r.size+addedBytes); err != nil {
				return err
			}
		}
		r.groupBytes += addedBytes
		r.size += addedBytes
	}
	return nil
}

func (g *groupTotals) addPoints(kind statistic, points []Point) (addedBytes int64) {
	for _, point := range points {
		total := g.byStep[point.Timestamp]
		if total == nil {
			total = &summary{}
			g.byStep[point.Timestamp] = total
			addedBytes += stepTotalSize
		}
		addedBytes -= total.getDetailSize()
		total.add(kind, sample{value: point.Value})
		addedBytes += total.getDetailSize()
	}
	return addedBytes
}

func (r *statisticReducer) countSeries() int { return len(r.groups) }

func (r *statisticReducer) buildVector() ([]Series, error) {
	r.size -= r.groupBytes
	return r.build(func(output *vectorBuilder) error {
		for key, totals := range r.groups {
			points := make([]Point, 0, len(totals.byStep))
			for timestamp, total := range totals.byStep {
				points = append(points, Point{timestamp, total.getValue(r.kind)})
			}
			delete(r.groups, key)
			if err := output.add(totals.labels, points); err != nil {
				return err
			}
		}
		return nil
	})
}
