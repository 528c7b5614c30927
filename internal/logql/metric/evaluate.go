package metric

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// ResultType is the resultType of an API response.
type ResultType string

// A range query gives a matrix. An instant query gives a vector, or a scalar if it has only literals.
const (
	ResultMatrix ResultType = "matrix"
	ResultVector ResultType = "vector"
	ResultScalar ResultType = "scalar"
)

// Result is the result of a metric query. A scalar is one series with one point.
type Result struct {
	Type ResultType
	// Series is sorted by labels, or by value for an instant query whose outermost function is sort or sort_desc.
	Series []Series
}

// Series is a label set with at least one point. Points ascend in time.
type Series struct {
	Labels model.Labels
	Points []Point
}

// Point is the value of a series at one step. Timestamp is in Unix nanoseconds.
type Point struct {
	Timestamp int64
	Value     float64
}

// Evaluate computes the result from the merged partial of each leaf, given in the order of Leaves.
func (p *Plan) Evaluate(ctx context.Context, steps Steps, partials []*Partial, limits Limits) (Result, error) {
	if len(partials) != len(p.leaves) {
		return Result{}, fmt.Errorf("metric query has %d partials; expected %d", len(partials), len(p.leaves))
	}
	return p.evaluateRoot(&evaluator{ctx: ctx, steps: steps, partials: partials, limits: limits})
}

func (p *Plan) evaluateRoot(e *evaluator) (Result, error) {
	if err := e.steps.Validate(); err != nil {
		return Result{}, err
	}
	series, err := p.root(e)
	switch {
	case err != nil:
		return Result{}, err
	case !e.steps.isInstant():
		return Result{ResultMatrix, series}, nil
	case syntax.IsScalar(p.tree):
		return Result{ResultScalar, series}, nil
	}
	if node, ok := p.tree.(*syntax.VectorAggregation); ok && node.Function.IsSort() {
		slices.SortStableFunc(series, func(a, b Series) int {
			return compareValues(a.Points[0].Value, b.Points[0].Value, node.Function == syntax.SortDesc)
		})
	}
	return Result{ResultVector, series}, nil
}

// compareValues orders NaN last in both directions.
func compareValues(a, b float64, isDescending bool) int {
	if isDescending || math.IsNaN(a) || math.IsNaN(b) {
		return cmp.Compare(b, a)
	}
	return cmp.Compare(a, b)
}

type evaluator struct {
	ctx      context.Context
	steps    Steps
	partials []*Partial
	limits   Limits
	// size is the approximate bytes of memory of the vectors that are not released, and peakSize its maximum.
	size, peakSize int64
	// load, if not nil, replaces partials. filters has an element for each enclosing pass.
	load    LeafLoader
	filters []SeriesFilter
}

// The approximate bytes of memory of a Series without its labels and points, and of a Point.
const (
	seriesSize = 128
	pointSize  = 16
)

func getLabelsSize(labels model.Labels) int64 {
	const labelSize = 32
	size := int64(seriesSize)
	for _, label := range labels {
		size += int64(labelSize + len(label.Name) + len(label.Value))
	}
	return size
}

// release stops accounting for a vector that build returned.
func (e *evaluator) release(vector []Series) {
	for _, series := range vector {
		e.size -= getLabelsSize(series.Labels) + pointSize*int64(len(series.Points))
	}
}

// vectorBuilder collects the output of an operator, and enforces the limits.
type vectorBuilder struct {
	*evaluator
	series map[string]*Series
}

// build returns the vector that write produces.
func (e *evaluator) build(write func(*vectorBuilder) error) ([]Series, error) {
	builder := &vectorBuilder{e, map[string]*Series{}}
	if err := cmp.Or(write(builder), e.ctx.Err()); err != nil {
		return nil, err
	}
	vector := make([]Series, len(builder.series))
	keys := slices.Collect(maps.Keys(builder.series))
	sortWithCheckpoints(e.limits, keys, cmp.Compare[string])
	for index, key := range keys {
		if err := e.limits.callCheckpoint(); err != nil {
			return nil, err
		}
		vector[index] = *builder.series[key]
	}
	for _, series := range vector {
		slices.SortFunc(series.Points, func(a, b Point) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		for index := 1; index < len(series.Points); index++ {
			if series.Points[index].Timestamp == series.Points[index-1].Timestamp {
				return nil, status.Errorf(status.InvalidArgument, "%w %.500s at one step", ErrEqualLabels, series.Labels)
			}
		}
	}
	return vector, nil
}

// sortWithCheckpoints is slices.SortFunc. A checkpoint's error recurs at the caller's next checkpoint.
func sortWithCheckpoints[Element any](limits Limits, elements []Element, compare func(a, b Element) int) {
	const checkpointInterval = 1024
	comparisonCount := 0
	slices.SortFunc(elements, func(a, b Element) int {
		if comparisonCount++; comparisonCount%checkpointInterval == 0 {
			_ = limits.callCheckpoint()
		}
		return compare(a, b)
	})
}

// add adds points, which it may retain, to the series with the given labels.
func (b *vectorBuilder) add(labels model.Labels, points []Point) error {
	if len(points) == 0 {
		return nil
	}
	key := encodeLabels(labels)
	if series := b.series[key]; series != nil {
		series.Points = append(series.Points, points...)
	} else {
		b.series[key] = &Series{labels, points}
		b.size += getLabelsSize(labels)
	}
	b.size += pointSize * int64(len(points))
	b.peakSize = max(b.peakSize, b.size)
	return cmp.Or(b.limits.check(len(b.series), b.size), b.ctx.Err())
}

// encodeLabels returns a unique key for labels. Keys sort like model.CompareLabels.
func encodeLabels(labels model.Labels) string {
	const terminator, escapedZero = "\x00\x00", "\x00\x01"
	var key strings.Builder
	size := 0
	for _, label := range labels {
		size += len(label.Name) + len(label.Value) + 2*len(terminator)
	}
	key.Grow(size)
	for _, label := range labels {
		for _, text := range [...]string{label.Name, label.Value} {
			if strings.IndexByte(text, 0) >= 0 {
				text = strings.ReplaceAll(text, "\x00", escapedZero)
			}
			key.WriteString(text)
			key.WriteString(terminator)
		}
	}
	return key.String()
}

func (p *Partial) writeSeries(output *vectorBuilder) error {
	for _, series := range p.series.all {
		if err := output.add(series.decodeLabels(), p.appendPoints(nil, series.panes)); err != nil {
			return err
		}
	}
	return nil
}

// decodeLabels returns labels whose strings share one allocation.
func (s *paneSeries) decodeLabels() (labels model.Labels) {
	count := 0
	for range s.labels.All() {
		count++
	}
	encoded := string(s.labels)
	// The names and values lie in encoded at the same offsets as in s.labels.
	getSubstring := func(field []byte) string { return encoded[cap(s.labels)-cap(field):][:len(field)] }
	labels = slices.Grow(labels, count)
	for name, value := range s.labels.All() {
		labels = append(labels, model.Label{Name: getSubstring(name), Value: getSubstring(value)})
	}
	return labels
}

// fill returns a point with the given value for every step.
func (s Steps) fill(value float64) []Point {
	points := make([]Point, s.getCount())
	for index := range points {
		points[index] = Point{s.getTime(index), value}
	}
	return points
}

func newConstant(value float64) operator {
	return func(e *evaluator) ([]Series, error) {
		return e.build(func(output *vectorBuilder) error { return output.add(nil, e.steps.fill(value)) })
	}
}

// newAbsence returns absent_over_time. getPresent gives at most one series.
func newAbsence(getPresent operator, selector model.Selector) operator {
	values := map[string]string{}
	for _, matcher := range selector {
		if matcher.Type == model.MatchEqual && matcher.Value != "" {
			values[matcher.Name] = matcher.Value
		}
	}
	return func(e *evaluator) ([]Series, error) {
		present, err := getPresent(e)
		if err != nil {
			return nil, err
		}
		defer e.release(present)
		isPresent := map[int64]bool{}
		for _, series := range present {
			for _, point := range series.Points {
				isPresent[point.Timestamp] = true
			}
		}
		points := slices.DeleteFunc(e.steps.fill(1), func(point Point) bool { return isPresent[point.Timestamp] })
		return e.build(func(output *vectorBuilder) error { return output.add(model.LabelsFromMap(values), points) })
	}
}
