package metric

import (
	"errors"
	"math"
	"slices"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// A range aggregation has a series for each label set, which may be one for each line. Workers pool those if a sum, minimum or
// maximum stands directly above it. PoolOperands gives them such an aggregation where other operators stand in between:
//
//	sum by (g) (label_replace(rate(…), "g", "$1", "pod", "(.).*") * 60)
//	sum by (g) (label_replace(sum by (g, pod) (rate(…)), "g", "$1", "pod", "(.).*") * 60)
//
// The new aggregation keeps each label that an operator above it reads or sets. Two series that such an operator makes equal
// therefore stay distinct until then, and still cause ErrEqualLabels. But so do series that differ in a label that it has
// removed. That error thus decides nothing, and the caller evaluates the original query.

// ErrEqualLabels is wrapped by the error for two samples of one step that an operator gives the same labels.
var ErrEqualLabels = errors.New("an operator gives several samples with the labels")

// PoolOperands returns a tree with fewer series in its leaves, and the result of tree, or tree itself. It does not modify tree. A sum
// may differ in its last digit, since it is rounded less often.
func PoolOperands(tree syntax.Expr) syntax.Expr { return pooling{}.rewrite(tree) }

// pooling describes an aggregation that is applied to an expression, directly or through operators that commute with it.
type pooling struct {
	// isActive is false if there is none.
	isActive bool
	function syntax.VectorFunction
	// labels holds those that the aggregation and the operators need.
	labels syntax.Grouping
}

// keepLabels returns p with the further labels names.
func (p pooling) keepLabels(names ...string) pooling {
	if p.labels.Without {
		p.labels.Names = slices.DeleteFunc(slices.Clone(p.labels.Names), func(name string) bool { return slices.Contains(names, name) })
	} else {
		p.labels.Names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.labels.Names, names))))
	}
	return p
}

func (p pooling) rewrite(tree syntax.Expr) syntax.Expr {
	switch node := tree.(type) {
	case *syntax.RangeAggregation:
		if p.isActive && canPool(p.function, node) {
			return &syntax.VectorAggregation{Function: p.function, Operand: node, Grouping: &p.labels}
		}
	case *syntax.VectorAggregation:
		return p.rewriteAggregation(node)
	case *syntax.LabelReplace:
		rewritten := *node
		p.isActive = p.isActive && model.IsValidLabelName(node.Source)
		if rewritten.Operand = p.keepLabels(node.Source, node.Target).rewrite(node.Operand); rewritten != *node {
			return &rewritten
		}
	case *syntax.Binary:
		rewritten := *node
		left, right := p.enterOperands(node)
		if rewritten.Left, rewritten.Right = left.rewrite(node.Left), right.rewrite(node.Right); rewritten != *node {
			return &rewritten
		}
	}
	return tree
}

func (p pooling) rewriteAggregation(node *syntax.VectorAggregation) syntax.Expr {
	rewritten, inner := *node, pooling{isActive: true, function: node.Function}
	if node.Grouping != nil {
		inner.labels = *node.Grouping
	}
	if p.isActive && p.function == node.Function && (inner.labels.Without || len(inner.labels.Names) > 0) {
		inner.labels = intersectGroupings(inner.labels, p.labels)
		rewritten.Grouping = &inner.labels
	}
	inner.isActive = node.Function == syntax.Sum || node.Function == syntax.Min || node.Function == syntax.Max
	if _, isRange := node.Operand.(*syntax.RangeAggregation); !isRange {
		rewritten.Operand = inner.rewrite(node.Operand)
	}
	if rewritten != *node {
		return &rewritten
	}
	return node
}

// enterOperands returns the poolings of the operands of node. At most one is active.
func (p pooling) enterOperands(node *syntax.Binary) (left, right pooling) {
	isProduct := node.Operator == syntax.Multiply || node.Operator == syntax.Divide
	switch matching := node.Matching; {
	case syntax.IsScalar(node.Right):
		if p.commutesWith(node.Operator, evaluateScalar(node.Right)) || keepsEveryCount(node) {
			left = p
		}
	case syntax.IsScalar(node.Left):
		if (node.Operator == syntax.Multiply || node.Operator == syntax.Add) && p.commutesWith(node.Operator, evaluateScalar(node.Left)) {
			right = p
		}
	case node.Operator == syntax.Or && node.Right == syntax.Vector(0) && matching == nil && p.function == syntax.Sum:
		// A pooled series without labels replaces the zero, which would add nothing to it.
		left = p
	case matching == nil || matching.Labels.Without:
	case node.Operator == syntax.And || node.Operator == syntax.Unless, isProduct && matching.GroupLeft && p.function == syntax.Sum:
		// The series that agree in the labels of on are all kept or dropped, or have one factor.
		left = p.keepLabels(slices.Concat(matching.Labels.Names, matching.Include)...)
	}
	return left, right
}

// keepsEveryCount reports whether node, whose right operand is a scalar, is a count > 0. An empty window has no sample.
func keepsEveryCount(node *syntax.Binary) bool {
	count, isRange := node.Left.(*syntax.RangeAggregation)
	return isRange && count.Unwrap == nil && (count.Function == syntax.CountOverTime || count.Function == syntax.Rate) &&
		node.Operator == syntax.Greater && !node.ReturnsBool && evaluateScalar(node.Right) == 0
}

// commutesWith reports whether applying operator and constant to each sample equals applying them to the result of p.function.
func (p pooling) commutesWith(operator syntax.Operator, constant float64) bool {
	switch {
	case math.IsNaN(constant) || math.IsInf(constant, 0):
		return false
	case operator == syntax.Multiply || operator == syntax.Divide:
		return constant > 0 || constant < 0 && p.function == syntax.Sum
	}
	return (operator == syntax.Add || operator == syntax.Subtract) && p.function != syntax.Sum
}
