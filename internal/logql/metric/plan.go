package metric

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"time"

	"ringlog/internal/logql/pipeline"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// MaxLeaves is the limit on the distinct range aggregations of a query. Each one is a scan.
const MaxLeaves = 64

// operator computes a vector: series that are sorted by labels, each with ascending points.
type operator func(e *evaluator) ([]Series, error)

// Plan is a compiled metric query. It is immutable and safe for concurrent use.
type Plan struct {
	tree   syntax.Expr
	root   operator
	leaves []*Leaf
	// supportsPasses is set if some vector aggregation has a vector as its operand.
	supportsPasses bool
}

// Leaf is a range aggregation, together with the vector aggregation above it if workers can compute both exactly.
type Leaf struct {
	Pipeline *pipeline.Pipeline

	node      *syntax.RangeAggregation
	statistic statistic
	// divisor is the window's length in seconds for a rate, and 1 otherwise.
	divisor float64
	// identity is equal for leaves that compute the same partial.
	identity string
}

// GetTimeRange returns the timestamps that the windows of the valid steps span.
func (l *Leaf) GetTimeRange(steps Steps) model.TimeRange { return l.newGrid(steps).timeRange }

func (l *Leaf) newGrid(steps Steps) grid {
	return newGrid(steps, int64(l.node.Range), int64(l.node.Offset))
}

// Compile compiles any expression but a log query.
func Compile(tree syntax.Expr) (*Plan, error) {
	plan := &Plan{tree: tree}
	var err error
	plan.root, err = plan.compile(tree)
	return plan, err
}

// Leaves returns the leaves of p, in an order that depends only on the query.
func (p *Plan) Leaves() []*Leaf { return p.leaves }

// GetShortestWindow returns the shortest range of a range aggregation, or the largest duration if there is none.
func (p *Plan) GetShortestWindow() time.Duration {
	window := time.Duration(math.MaxInt64)
	for _, leaf := range p.leaves {
		window = min(window, leaf.node.Range)
	}
	return window
}

func (p *Plan) compile(tree syntax.Expr) (operator, error) {
	if syntax.IsScalar(tree) {
		return newConstant(evaluateScalar(tree)), nil
	}
	if node, grouping := matchLeaf(tree); node != nil {
		return p.compileLeaf(node, grouping)
	}
	switch node := tree.(type) {
	case syntax.Vector:
		return newConstant(float64(node)), nil
	case *syntax.RangeAggregation:
		getPresent, err := p.compileLeaf(node, syntax.Grouping{})
		return newAbsence(getPresent, node.Log.Selector), err
	case *syntax.VectorAggregation:
		return p.compileAggregation(node)
	case *syntax.LabelReplace:
		pattern, err := regexp.Compile(node.Pattern)
		if err != nil {
			return nil, err
		}
		pattern.Longest()
		return p.compileUnary(node.Operand, func(input []Series, output *vectorBuilder) error {
			return replaceLabel(node, pattern, input, output)
		})
	default:
		return p.compileBinary(node.(*syntax.Binary))
	}
}

// compileUnary returns the operator that applies transform to the vector of operand.
func (p *Plan) compileUnary(operand syntax.Expr, transform func([]Series, *vectorBuilder) error) (operator, error) {
	getInput, err := p.compile(operand)
	return newUnary(getInput, transform), err
}

func newUnary(getInput operator, transform func([]Series, *vectorBuilder) error) operator {
	return func(e *evaluator) ([]Series, error) {
		input, err := getInput(e)
		if err != nil {
			return nil, err
		}
		defer e.release(input)
		return e.build(func(output *vectorBuilder) error { return transform(input, output) })
	}
}

func (p *Plan) compileAggregation(node *syntax.VectorAggregation) (operator, error) {
	var grouping syntax.Grouping
	if node.Grouping != nil {
		grouping = *node.Grouping
	}
	switch {
	case node.Function.IsSort():
		return p.compile(node.Operand)
	case node.Function.HasCount():
		selectPoints := func(input []Series, output *vectorBuilder) error {
			return selectExtremes(node.Count, node.Function != syntax.BottomK, grouping, input, output)
		}
		return p.compileReduction(node, selectPoints, func(e *evaluator) reducer {
			return newExtremeReducer(e, node, selectPoints)
		})
	}
	kind := vectorStatistics[node.Function]
	aggregate := func(input []Series, output *vectorBuilder) error {
		return aggregateVector(kind, grouping, input, output)
	}
	return p.compileReduction(node, aggregate, func(e *evaluator) reducer {
		return &statisticReducer{evaluator: e, kind: kind, grouping: grouping, groups: map[string]*groupTotals{}}
	})
}

// simplifyOperand returns the operand of node. A count ignores values, so in a count of a count, the inner one becomes a sum if
// workers can pool that.
func simplifyOperand(node *syntax.VectorAggregation) syntax.Expr {
	inner, isAggregation := node.Operand.(*syntax.VectorAggregation)
	if isAggregation && node.Function == syntax.Count && inner.Function == syntax.Count {
		if leaf, isRange := inner.Operand.(*syntax.RangeAggregation); isRange && canPool(syntax.Sum, leaf) {
			return &syntax.VectorAggregation{Function: syntax.Sum, Operand: leaf, Grouping: inner.Grouping}
		}
	}
	return node.Operand
}

// canPool reports whether applying function to the series of operand equals applying operand's function to the pooled
// samples of each group.
func canPool(function syntax.VectorFunction, operand *syntax.RangeAggregation) bool {
	if operand.Grouping != nil {
		return false
	}
	switch operand.Function {
	case syntax.CountOverTime, syntax.BytesOverTime, syntax.Rate, syntax.BytesRate, syntax.SumOverTime:
		return function == syntax.Sum
	case syntax.MinOverTime:
		return function == syntax.Min
	case syntax.MaxOverTime:
		return function == syntax.Max
	}
	return false
}

// matchLeaf returns the parts of the leaf that computes tree, or nil. Only absent_over_time is a range aggregation without one.
func matchLeaf(tree syntax.Expr) (*syntax.RangeAggregation, syntax.Grouping) {
	switch node := tree.(type) {
	case *syntax.RangeAggregation:
		if node.Function != syntax.AbsentOverTime {
			return node, *cmp.Or(node.Grouping, &syntax.Grouping{Without: true})
		}
	case *syntax.VectorAggregation:
		if operand, isRange := node.Operand.(*syntax.RangeAggregation); isRange && canPool(node.Function, operand) {
			return operand, *cmp.Or(node.Grouping, &syntax.Grouping{})
		}
	}
	return nil, syntax.Grouping{}
}

var rangeStatistics = map[syntax.RangeFunction]statistic{
	syntax.CountOverTime: statisticCount, syntax.Rate: statisticCount, syntax.AbsentOverTime: statisticCount,
	syntax.BytesOverTime: statisticBytes, syntax.BytesRate: statisticBytes,
	syntax.SumOverTime: statisticSum, syntax.AvgOverTime: statisticAverage,
	syntax.MinOverTime: statisticMin, syntax.MaxOverTime: statisticMax,
	syntax.FirstOverTime: statisticFirst, syntax.LastOverTime: statisticLast,
	syntax.StdvarOverTime: statisticVariance, syntax.StddevOverTime: statisticDeviation,
	syntax.QuantileOverTime: statisticQuantile, syntax.RateCounter: statisticCounterRate,
}

func (p *Plan) compileLeaf(node *syntax.RangeAggregation, grouping syntax.Grouping) (operator, error) {
	index, err := p.addLeaf(node, grouping)
	return func(e *evaluator) ([]Series, error) {
		partial, err := e.loadPartial(index)
		if err != nil {
			return nil, err
		}
		return e.build(partial.writeSeries)
	}, err
}

// addLeaf returns the index of a leaf, which it compiles unless p has an equal one.
func (p *Plan) addLeaf(node *syntax.RangeAggregation, grouping syntax.Grouping) (int, error) {
	identity := syntax.Format(node) + syntax.Format(&grouping)
	index := 0
	for index < len(p.leaves) && p.leaves[index].identity != identity {
		index++
	}
	if index == MaxLeaves {
		return 0, fmt.Errorf("query has more than %d different range aggregations", MaxLeaves)
	}
	var err error
	if index == len(p.leaves) {
		leaf := &Leaf{node: node, statistic: rangeStatistics[node.Function], divisor: 1, identity: identity}
		if node.Function == syntax.Rate && node.Unwrap != nil {
			leaf.statistic = statisticSum
		}
		if node.Function == syntax.Rate || node.Function == syntax.BytesRate {
			leaf.divisor = node.Range.Seconds()
		}
		leaf.Pipeline, err = pipeline.CompileSampling(node.Log, pipeline.Sampling{
			Unwrap: node.Unwrap, CountsBytes: leaf.statistic == statisticBytes, Grouping: grouping,
		})
		p.leaves = append(p.leaves, leaf)
	}
	return index, err
}
