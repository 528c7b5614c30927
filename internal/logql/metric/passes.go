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
// An operand without key labels takes one pass, which only memory bounds.

const (
	// probeBucketCount is the width of the first pass, whose size gives the width of the second.
	probeBucketCount = hashBucketCount / 64
	// widthDivisor narrows a pass that has exceeded the limits.
	widthDivisor = 16
	// passFillRatio is the share of the free memory for which a pass is planned.
	passFillRatio = 0.75
)

// LeafLoader returns the merged partial of the leaf with leafIndex for the series that filters select.
// Limits.MaxSeries applies only without filters.
type LeafLoader func(leafIndex int, filters []SeriesFilter) (*Partial, error)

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
	partial, err := e.load(index, e.filters)
	if err == nil {
		e.peakSize = max(e.peakSize, partial.size)
	}
	return partial, err
}

// compileReduction is compileUnary for an aggregation, which newReducer computes in passes.
func (p *Plan) compileReduction(
	node *syntax.VectorAggregation, transform func([]Series, *vectorBuilder) error, newReducer func(*evaluator) reducer,
) (operator, error) {
	operand := simplifyOperand(node)
	getInput, err := p.compile(operand)
	keyLabels := findKeyLabels(operand)
	if isOneGroup(&keyLabels) {
		// The one pass of this operand would have less memory than the whole evaluation.
		getInput = removeSeriesLimit(getInput)
	}
	evaluateWhole := newUnary(getInput, transform)
	if err != nil || syntax.IsScalar(operand) {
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
	if leaf, grouping := matchLeaf(operand); leaf != nil {
		var index int
		index, err = p.addLeaf(leaf, grouping)
		runPass = func(pass *evaluator, result reducer) error { return pass.reduceLeaf(index, result) }
		// For many groups, a reducer takes more memory than the vector of the operand.
		if isOneGroup(node.Grouping) {
			evaluateWhole = func(e *evaluator) ([]Series, error) {
				result := newReducer(e)
				if err := e.reduceLeaf(index, result); err != nil {
					return nil, err
				}
				return result.buildVector()
			}
		}
	}
	return func(e *evaluator) ([]Series, error) {
		if e.load == nil {
			return evaluateWhole(e)
		}
		return e.runPasses(runPass, keyLabels, newReducer(e))
	}, err
}

func removeSeriesLimit(evaluate operator) operator {
	return func(e *evaluator) ([]Series, error) {
		defer func(maxSeries int) { e.limits.MaxSeries = maxSeries }(e.limits.MaxSeries)
		e.limits.MaxSeries = 0
		return evaluate(e)
	}
}

func (e *evaluator) runPasses(runPass func(*evaluator, reducer) error, keyLabels syntax.Grouping, result reducer) ([]Series, error) {
	width := probeBucketCount
	isDivisible := !isOneGroup(&keyLabels)
	// An enclosing aggregation that divides its operand plans its passes so that they fit.
	if !isDivisible || slices.ContainsFunc(e.filters, func(filter SeriesFilter) bool { return filter.Without || len(filter.Names) > 0 }) {
		width = hashBucketCount
	}
	maxWidth := hashBucketCount
	for firstBucket := 0; firstBucket < hashBucketCount; {
		width = min(max(width, 1), maxWidth, hashBucketCount-firstBucket)
		filter := SeriesFilter{Names: keyLabels.Names, Without: keyLabels.Without, FirstBucket: firstBucket, EndBucket: firstBucket + width}
		pass := &evaluator{
			ctx: e.ctx, steps: e.steps, load: e.load, filters: append(slices.Clip(e.filters), filter),
			limits: Limits{
				MaxBytes: max(e.limits.MaxBytes-e.size, 1), Checkpoint: e.limits.Checkpoint,
				ReserveBytes: func(size int64) error { return e.limits.reserveBytes(e.size + size) },
			},
		}
		tracked := &trackedReducer{reducer: result}
		err := runPass(pass, tracked)
		if IsLimitError(err) && isDivisible && width > 1 && !tracked.isModified {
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

func (r *trackedReducer) addPoints(labels model.Metadata, points []Point) bool {
	isAdded := r.reducer.addPoints(labels, points)
	r.isModified = r.isModified || isAdded
	return isAdded
}

func (r *trackedReducer) addVector(input []Series) error {
	r.isModified = true
	return r.reducer.addVector(input)
}
