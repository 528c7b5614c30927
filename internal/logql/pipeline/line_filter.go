package pipeline

import (
	"slices"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/textsearch"
)

// lineMatcher is one operand of a line filter.
type lineMatcher interface {
	Match(line []byte) bool
	Requirement() textsearch.Requirement
}

type lineFilter struct {
	operands []lineMatcher
	negated  bool
	// requirement holds for every line that an operand matches.
	requirement    textsearch.Requirement
	keepsEveryLine bool
	// isLiteral is true if an operand matches every line for which requirement holds, unless the line has one of foldEscapes.
	isLiteral   bool
	foldEscapes textsearch.Clause
}

func compileLineFilter(node *syntax.LineFilter) (*lineFilter, error) {
	filter := &lineFilter{negated: node.Negated}
	var requirements []textsearch.Requirement
	for _, operand := range node.Operands {
		matcher, err := compileLineOperand(node.Type, operand)
		if err != nil {
			return nil, err
		}
		filter.operands = append(filter.operands, matcher)
		requirements = append(requirements, matcher.Requirement())
		if expression, isRegexp := matcher.(*textsearch.Regexp); isRegexp {
			filter.foldEscapes = append(filter.foldEscapes, expression.GetFoldEscapes()...)
		}
		if operand.Text == "" && node.Type != syntax.LinePattern && !node.Negated {
			filter.keepsEveryLine = true
		}
	}
	filter.requirement = textsearch.RequireAny(requirements...)
	filter.isLiteral = len(filter.requirement) > 0 && !slices.ContainsFunc(filter.operands, needsMoreThanLiterals) &&
		(!filter.negated || len(filter.foldEscapes) == 0)
	return filter, nil
}

func needsMoreThanLiterals(operand lineMatcher) bool {
	switch operand := operand.(type) {
	case *textsearch.Literal:
		return false
	case *textsearch.Regexp:
		return !operand.IsLiteral()
	}
	return true
}

func compileLineOperand(filterType syntax.LineFilterType, operand syntax.LineOperand) (lineMatcher, error) {
	switch {
	case operand.IsAddress:
		return parseAddressRange(operand.Text)
	case filterType == syntax.LineRegexp:
		return textsearch.CompileRegexp(operand.Text)
	case filterType == syntax.LinePattern:
		return compilePatternFilter(operand.Text)
	}
	return textsearch.NewLiteral(operand.Text), nil
}

// needsLine reports whether a search for literals leaves lines undecided.
func (f *lineFilter) needsLine() bool { return !f.isLiteral }

func (f *lineFilter) match(line []byte, checkpoints *checkpoint.Counter) bool {
	for _, operand := range f.operands {
		if matchOperand(operand, line, checkpoints) {
			return !f.negated
		}
	}
	return f.negated
}

func matchOperand(operand lineMatcher, line []byte, checkpoints *checkpoint.Counter) bool {
	if expression, isRegexp := operand.(*textsearch.Regexp); isRegexp {
		return expression.MatchWithCheckpoints(line, checkpoints)
	}
	return checkpoints.AddWork(len(line)) == nil && operand.Match(line)
}

func matchAll(filters []*lineFilter, line []byte, checkpoints *checkpoint.Counter) bool {
	for _, filter := range filters {
		if !filter.match(line, checkpoints) {
			return false
		}
	}
	return true
}
