package metric

import (
	"context"
	"slices"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// A vector aggregation can have a small result and an operand that exceeds the limits, as the top ten of millions of users
// has. It then evaluates its operand in passes, each for one range of the hash of the key labels (findKeyLabels), and keeps only
// its own result in between. Each series lies in one pass, so the result is exact. Each pass scans the leaves again.

const (
	// probeBucketCount is the width of the first pass, whose size gives the width of the second.
	probeBucketCount = hashBucketCount / 64
	// widthDivisor narrows a pass that has exceeded the limits.
	widthDivisor = 16
	// passFillRatio is the share of the free memory for which a pass is planned.
	passFillRatio = 0.75
	// minBatchSeries is the size of a vector of reduceLeaf, which fits in the CPU cache.
	minBatchSeries = 256
)

// LeafLoader returns the merged partial of the leaf with leafIndex for the series that filters select, and the peak bytes of
// memory that it took. Limits.MaxSeries applies only without filters.
type LeafLoader func(leafIndex int, filters []SeriesFilter) (partial *Partial, peakBytes int64, err error)

// SupportsPasses reports whether EvaluateInPasses may succeed where a leaf or Evaluate has returned a *LimitError.
func (p *Plan) SupportsPasses() bool { return p.supportsPasses }

// EvaluateInPasses is Evaluate for operands that exceed limits. It calls load for each leaf in each pass.
func (p *Plan) EvaluateInPasses(ctx context.Context, steps Steps, load LeafLoader, limits Limits) (Result, error) {
	return p.evaluateRoot(&evaluator{ctx: ctx, steps: steps, load: load, limits: limits})
}

func (e *evaluator) loadPartial(index int) (*Partial, error) {
	if e.load == nil {
		return e.partials[index], nil
	}
	partial, peakBytes, err := e.load(index, e.filters)
	e.peakSize = max(e.peakSize, peakBytes)
	return partial, err
}

// reduceLeaf adds the series of a leaf to result in small vectors, which are several times faster to build than a large one.
func (e *evaluator) reduceLeaf(index int, result reducer) error {
	partial, err := e.loadPartial(index)
	if err != nil {
		return err
	}
	for remaining := partial.order; len(remaining) > 0; {
		count := min(len(remaining), max(minBatchSeries, result.countSeries()))
		batch, err := e.build(func(output *vectorBuilder) error { return partial.writeSeries(remaining[:count], output) })
		if err != nil {
			return err
		}
		if err := result.addVector(batch); err != nil {
			return err
		}
		e.release(batch)
		remaining = remaining[count:]
	}
	return nil
}

// reducer holds the result of a vector aggregation between passes. It accounts for its memory in its evaluator.
type reducer interface {
	// addVector adds series whose labels differ from those of all earlier calls.
	addVector(input []Series) error
	countSeries() int
	buildVector() ([]Series, error)
}

// compileReduction is compileUnary for an aggregation, which newReducer computes in passes.
func (p *Plan) compileReduction(
	operand syntax.Expr, transform func([]Series, *vectorBuilder) error, newReducer func(*evaluator) reducer,
) (operator, error) {
	getInput, err := p.compile(operand)
	evaluateWhole := newUnary(getInput, transform)
	keyLabels := findKeyLabels(operand)
	if err != nil || syntax.IsScalar(operand) || !keyLabels.Without && len(keyLabels.Names) == 0 {
		return evaluateWhole, err
	}
	p.supportsPasses = true
	runPass := func(pass *evaluator, result reducer) error {
		input, err := getInput(pass)
		if err != nil {
			return err
		}
		return result.addVector(input)
	}
	if node, grouping := matchLeaf(operand); node != nil {
		var index int
		index, err = p.addLeaf(node, grouping)
		runPass = func(pass *evaluator, result reducer) error { return pass.reduceLeaf(index, result) }
	}
	return func(e *evaluator) ([]Series, error) {
		if e.load == nil {
			return evaluateWhole(e)
		}
		return e.runPasses(runPass, keyLabels, newReducer(e))
	}, err
}

func (e *evaluator) runPasses(runPass func(*evaluator, reducer) error, keyLabels syntax.Grouping, result reducer) ([]Series, error) {
	width := probeBucketCount
	if len(e.filters) > 0 {
		width = hashBucketCount // The enclosing aggregation plans its passes so that they fit.
	}
	maxWidth := hashBucketCount
	for firstBucket := 0; firstBucket < hashBucketCount; {
		width = min(max(width, 1), maxWidth, hashBucketCount-firstBucket)
		filter := SeriesFilter{Names: keyLabels.Names, Without: keyLabels.Without, FirstBucket: firstBucket, EndBucket: firstBucket + width}
		pass := &evaluator{
			ctx: e.ctx, steps: e.steps, load: e.load, filters: append(slices.Clip(e.filters), filter),
			limits: Limits{MaxBytes: max(e.limits.MaxBytes-e.size, 1), Checkpoint: e.limits.Checkpoint},
		}
		tracked := &trackedReducer{reducer: result}
		err := runPass(pass, tracked)
		if IsLimitError(err) && width > 1 && !tracked.isModified {
			maxWidth = width / 2
			width /= widthDivisor
			continue
		}
		if err != nil {
			return nil, err
		}
		e.peakSize = max(e.peakSize, e.size+pass.peakSize)
		firstBucket += width
		width = int(min(passFillRatio*float64(width)*float64(pass.limits.MaxBytes)/float64(max(pass.peakSize, 1)), hashBucketCount))
	}
	return result.buildVector()
}

// trackedReducer records whether a pass has changed the result, after which the pass cannot be repeated.
type trackedReducer struct {
	reducer
	isModified bool
}

func (r *trackedReducer) addVector(input []Series) error {
	r.isModified = true
	return r.reducer.addVector(input)
}

// extremeReducer is topk or bottomk: the extremes of all series are among those of each pass.
type extremeReducer struct {
	*evaluator
	selectPoints func([]Series, *vectorBuilder) error
	selected     []Series
}

func (r *extremeReducer) addVector(input []Series) error {
	r.release(r.selected)
	// The candidates may be twice as many as the series of the result.
	unlimited := *r.evaluator
	unlimited.limits.MaxSeries = 0
	candidates, err := unlimited.build(func(output *vectorBuilder) error {
		for _, series := range r.selected {
			if err := output.add(series.Labels, series.Points); err != nil {
				return err
			}
		}
		return r.selectPoints(input, output)
	})
	if err == nil {
		r.selected, err = r.build(func(output *vectorBuilder) error { return r.selectPoints(candidates, output) })
	}
	return err
}

func (r *extremeReducer) countSeries() int { return len(r.selected) }

func (r *extremeReducer) buildVector() ([]Series, error) { return r.selected, nil }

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
