package syntax

import (
	"math"
	"slices"

	"ringlog/internal/model"
)

// parseMetric parses operands that are joined by operators of at least minPrecedence.
func (p *parser) parseMetric(minPrecedence int) Expr {
	left := p.parseOperand()
	for precedences[Operator(p.peek(0).getKeyword())] >= minPrecedence {
		left = p.parseBinary(left)
	}
	return left
}

func (p *parser) parseBinary(left Expr) *Binary {
	start := p.advance()
	operator := Operator(start.getKeyword())
	binary := &Binary{Operator: operator, Left: left, ReturnsBool: p.accept("bool"), Matching: p.parseMatching()}
	_, rightPrecedence := operator.getOperandPrecedences()
	binary.Right = parseNested(p, func() Expr { return p.parseMetric(rightPrecedence) })
	binary.isScalar = IsScalar(left) && IsScalar(binary.Right)
	hasScalar, matching := IsScalar(left) || IsScalar(binary.Right), binary.Matching
	switch {
	case binary.ReturnsBool && !operator.IsComparison():
		p.fail(start, "bool is valid only after a comparison, not after %q", operator)
	case operator.IsSetOperator() && hasScalar:
		p.fail(start, "the set operator %q needs two vectors; write vector(n) for a number", operator)
	case matching != nil && hasScalar:
		p.fail(start, "on and ignoring need two vectors")
	case matching != nil && operator.IsSetOperator() && (matching.GroupLeft || matching.GroupRight):
		p.fail(start, "group_left and group_right are not valid with the set operator %q", operator)
	}
	return binary
}

func (p *parser) parseMatching() *Matching {
	isIgnoring := p.accept("ignoring")
	if !isIgnoring && !p.accept("on") {
		return nil
	}
	matching := &Matching{Labels: Grouping{Without: isIgnoring, Names: p.parseNames()}}
	matching.GroupLeft = p.accept("group_left")
	matching.GroupRight = !matching.GroupLeft && p.accept("group_right")
	// A parenthesis starts either a list of names or the right operand.
	isAtNames := p.peek(0).is("(") &&
		(p.peek(1).is(")") || p.peek(1).kind == tokenName && (p.peek(2).is(",") || p.peek(2).is(")")))
	if (matching.GroupLeft || matching.GroupRight) && isAtNames {
		matching.Include = p.parseNames()
	}
	return matching
}

func (p *parser) parseNames() []string {
	return parseParenthesized(p, func() []string {
		if p.peek(0).is(")") {
			return nil
		}
		return parseList(p, ",", p.parseName)
	})
}

// parseGrouping returns nil if no grouping follows.
func (p *parser) parseGrouping() *Grouping {
	isWithout := p.accept("without")
	if !isWithout && !p.accept("by") {
		return nil
	}
	return &Grouping{Without: isWithout, Names: p.parseNames()}
}

func (p *parser) parseOperand() Expr {
	start := p.peek(0)
	keyword := start.getKeyword()
	_, isRangeFunction := rangeForms[RangeFunction(keyword)]
	switch {
	case start.is("("):
		return parseParenthesized(p, func() Expr { return p.parseMetric(1) })
	case start.kind == tokenQuantity || start.is("-") || start.is("+"):
		return Number(p.parseNumber())
	case p.accept("vector"):
		return Vector(parseParenthesized(p, p.parseNumber))
	case p.accept("label_replace"):
		return parseParenthesized(p, p.parseLabelReplace)
	case isRangeFunction:
		return p.parseRangeAggregation()
	case slices.Contains(vectorFunctions, VectorFunction(keyword)):
		return p.parseVectorAggregation()
	case start.is("variants"):
		p.fail(start, "variants is not supported; send each variant as its own query")
	case start.is("{"):
		p.parseLogQuery() // A misplaced unwrap has a more specific error.
		p.fail(start, "a log query is not valid here; apply a range function such as count_over_time to it")
	}
	p.failUnexpected("a selector, a function or a number")
	return nil
}

func (p *parser) parseVectorOperand() Expr {
	start := p.peek(0)
	operand := p.parseMetric(1)
	if IsScalar(operand) {
		p.fail(start, "the argument must be a vector; write vector(n) for a number")
	}
	return operand
}

func (p *parser) parseLabelReplace() *LabelReplace {
	replace := &LabelReplace{Operand: p.parseVectorOperand()}
	p.expect(",")
	start := p.peek(0)
	for _, argument := range []*string{&replace.Target, &replace.Replacement, &replace.Source} {
		*argument = p.parseString()
		p.expect(",")
	}
	replace.Pattern = p.parseRegexp()
	if !model.IsValidLabelName(replace.Target) {
		p.fail(start, "label_replace target %.40q is not a valid label name", replace.Target)
	}
	return replace
}

func (p *parser) parseVectorAggregation() *VectorAggregation {
	start := p.advance()
	aggregation := &VectorAggregation{Function: VectorFunction(start.getKeyword()), Grouping: p.parseGrouping()}
	aggregation.Operand = parseParenthesized(p, func() Expr {
		if aggregation.Function.HasCount() {
			aggregation.Count = p.parseCount()
			p.expect(",")
		}
		return p.parseVectorOperand()
	})
	if aggregation.Grouping == nil {
		aggregation.Grouping = p.parseGrouping()
	}
	if aggregation.Function.IsSort() && aggregation.Grouping != nil {
		p.fail(start, "%s does not take a grouping", aggregation.Function)
	}
	return aggregation
}

func (p *parser) parseCount() int {
	start := p.peek(0)
	count := p.parseNumber()
	if count < 1 || count > math.MaxInt32 || count != math.Trunc(count) {
		p.fail(start, "k is %v; it must be an integer from 1 to %d", count, math.MaxInt32)
	}
	return int(count)
}

func (p *parser) parseRangeAggregation() *RangeAggregation {
	start := p.advance()
	function := RangeFunction(start.getKeyword())
	aggregation := parseParenthesized(p, func() *RangeAggregation {
		var quantile float64
		if function == QuantileOverTime {
			quantile = p.parseNumber()
			p.expect(",")
		}
		aggregation := p.parseLogRange()
		if aggregation.Range == 0 {
			p.failUnexpected("a range such as [5m]")
		}
		aggregation.Function, aggregation.Quantile = function, quantile
		return aggregation
	})
	aggregation.Grouping = p.parseGrouping()
	switch forms := rangeForms[function]; {
	case aggregation.Unwrap == nil && !forms.plain:
		p.fail(start, "%s needs an unwrap stage", function)
	case aggregation.Unwrap != nil && !forms.unwrapped:
		p.fail(start, "%s does not take an unwrap stage", function)
	case aggregation.Grouping != nil && !forms.grouped:
		p.fail(start, "%s does not take a grouping; write sum by (...) (%s(...))", function, function)
	}
	return aggregation
}

// parseLogRange parses a log query with an optional unwrap and an optional window. Range is 0 without a window.
func (p *parser) parseLogRange() *RangeAggregation {
	var aggregation *RangeAggregation
	if p.peek(0).is("(") {
		if aggregation = parseParenthesized(p, p.parseLogRange); aggregation.Range != 0 {
			return aggregation
		}
	} else {
		aggregation = &RangeAggregation{Log: &LogQuery{Selector: p.parseSelector()}}
		p.parseWindow(aggregation)
		aggregation.Log.Stages = p.parseStages()
	}
	if aggregation.Unwrap == nil && p.isAtUnwrap() {
		aggregation.Unwrap = p.parseUnwrap()
	}
	p.parseWindow(aggregation)
	return aggregation
}

// parseWindow parses a window if one follows and aggregation has none yet.
func (p *parser) parseWindow(aggregation *RangeAggregation) {
	if aggregation.Range != 0 || !p.accept("[") {
		return
	}
	start := p.peek(0)
	if aggregation.Range = p.parseDuration(); aggregation.Range <= 0 {
		p.fail(start, "range is %v; it must be positive", aggregation.Range)
	}
	p.expect("]")
	if p.accept("offset") {
		aggregation.Offset = p.parseDuration()
	}
}

var conversions = map[string]ValueType{"duration": TypeDuration, "duration_seconds": TypeDuration, "bytes": TypeBytes}

func (p *parser) parseUnwrap() *Unwrap {
	p.expect("|")
	p.expect("unwrap")
	unwrap := &Unwrap{}
	if valueType, ok := conversions[p.peek(0).getKeyword()]; ok && p.peek(1).is("(") {
		p.advance()
		unwrap.Name, unwrap.Type = parseParenthesized(p, p.parseName), valueType
	} else {
		unwrap.Name = p.parseName()
	}
	for start := p.peek(0); p.accept("|"); start = p.peek(0) {
		unwrap.Filters = append(unwrap.Filters, p.parseLabelFilter())
		p.checkStageCount(start, len(unwrap.Filters))
	}
	return unwrap
}
