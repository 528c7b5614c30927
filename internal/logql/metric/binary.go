package metric

import (
	"math"
	"slices"
	"sort"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// applyOperator applies an arithmetic operator, or a comparison, which gives 0 or 1.
func applyOperator(operator syntax.Operator, left, right float64) float64 {
	switch operator {
	case syntax.Add:
		return left + right
	case syntax.Subtract:
		return left - right
	case syntax.Multiply:
		return left * right
	case syntax.Divide:
		if right == 0 {
			return math.NaN()
		}
		return left / right
	case syntax.Modulo:
		return math.Mod(left, right)
	case syntax.Power:
		return math.Pow(left, right)
	}
	if operator.Compare(left, right) {
		return 1
	}
	return 0
}

func evaluateScalar(tree syntax.Expr) float64 {
	if node, isBinary := tree.(*syntax.Binary); isBinary {
		return applyOperator(node.Operator, evaluateScalar(node.Left), evaluateScalar(node.Right))
	}
	return float64(tree.(syntax.Number))
}

// appendResult applies node to left and right. A comparison without bool appends original or nothing.
func appendResult(points []Point, node *syntax.Binary, original Point, left, right float64) []Point {
	value := applyOperator(node.Operator, left, right)
	switch {
	case !node.Operator.IsComparison() || node.ReturnsBool:
		return append(points, Point{original.Timestamp, value})
	case value == 1:
		return append(points, original)
	}
	return points
}

func (p *Plan) compileBinary(node *syntax.Binary) (operator, error) {
	if syntax.IsScalar(node.Left) || syntax.IsScalar(node.Right) {
		return p.compileScalarBinary(node)
	}
	getLeft, err := p.compile(node.Left)
	if err != nil {
		return nil, err
	}
	getRight, err := p.compile(node.Right)
	return func(e *evaluator) ([]Series, error) {
		left, err := getLeft(e)
		if err != nil {
			return nil, err
		}
		defer e.release(left)
		right, err := getRight(e)
		if err != nil {
			return nil, err
		}
		defer e.release(right)
		operands := &join{node: node, series: slices.Concat(left, right), leftCount: len(left)}
		operands.matching = syntax.Matching{Labels: syntax.Grouping{Without: true}}
		if node.Matching != nil {
			operands.matching = *node.Matching
		}
		if node.Operator.IsSetOperator() {
			return e.build(operands.applySetOperator)
		}
		return e.build(operands.applyToPairs)
	}, err
}

func (p *Plan) compileScalarBinary(node *syntax.Binary) (operator, error) {
	vector, scalar, isScalarLeft := node.Left, node.Right, syntax.IsScalar(node.Left)
	if isScalarLeft {
		vector, scalar = scalar, vector
	}
	constant := evaluateScalar(scalar)
	return p.compileUnary(vector, func(input []Series, output *vectorBuilder) error {
		for _, series := range input {
			var points []Point
			for _, point := range series.Points {
				if isScalarLeft {
					points = appendResult(points, node, point, constant, point.Value)
				} else {
					points = appendResult(points, node, point, point.Value, constant)
				}
			}
			if err := output.add(series.Labels, points); err != nil {
				return err
			}
		}
		return nil
	})
}

// join is a binary operator with its two vectors.
type join struct {
	node     *syntax.Binary
	matching syntax.Matching
	// series holds the leftCount series of the left vector, and then those of the right one.
	series    []Series
	leftCount int
}

func (j *join) splitSides(points []memberPoint) (left, right []memberPoint) {
	count := sort.Search(len(points), func(index int) bool { return points[index].member >= j.leftCount })
	return points[:count], points[count:]
}

func (j *join) applySetOperator(output *vectorBuilder) error {
	selected := make(selection, len(j.series))
	for _, current := range splitIntoGroups(output.limits, j.series, j.matching.Labels) {
		for points := range current.iterateSteps(j.series) {
			switch left, right := j.splitSides(points); {
			case j.node.Operator == syntax.Or && len(left) == 0:
				selected.keep(right)
			case j.node.Operator == syntax.Or,
				j.node.Operator == syntax.And && len(right) > 0,
				j.node.Operator == syntax.Unless && len(right) == 0:
				selected.keep(left)
			}
		}
	}
	return selected.write(j.series, output)
}

// pair holds the indexes of a left and a right series.
type pair struct{ left, right int }

func (j *join) applyToPairs(output *vectorBuilder) error {
	for _, current := range splitIntoGroups(output.limits, j.series, j.matching.Labels) {
		results := map[pair][]Point{}
		for points := range current.iterateSteps(j.series) {
			left, right := j.splitSides(points)
			if err := j.checkCardinality(current.labels, len(left), len(right)); err != nil {
				return err
			}
			for _, a := range left {
				for _, b := range right {
					key := pair{a.member, b.member}
					results[key] = appendResult(results[key], j.node, a.Point, a.Value, b.Value)
				}
			}
		}
		for key, points := range results {
			if err := output.add(j.getResultLabels(current.labels, key), points); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *join) checkCardinality(labels model.Labels, leftCount, rightCount int) error {
	if leftCount == 0 || rightCount == 0 ||
		(leftCount == 1 || j.matching.GroupLeft) && (rightCount == 1 || j.matching.GroupRight) {
		return nil
	}
	return status.Errorf(status.InvalidArgument,
		"operator %s has %d samples on the left and %d on the right for the labels %.500s; "+
			"only the side that group_left or group_right names may have several", j.node.Operator, leftCount, rightCount, labels)
}

func (j *join) getResultLabels(shared model.Labels, members pair) model.Labels {
	if !j.matching.GroupLeft && !j.matching.GroupRight {
		return shared
	}
	many, one := j.series[members.left].Labels, j.series[members.right].Labels
	if j.matching.GroupRight {
		many, one = one, many
	}
	for _, name := range j.matching.Include {
		many = setLabel(many, name, one.Get(name))
	}
	return many
}
