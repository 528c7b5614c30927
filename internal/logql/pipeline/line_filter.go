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
	foldEscapes *textsearch.Clause
}

func compileLineFilter(node *syntax.LineFilter) (filter *lineFilter, err error) {
	filter = &lineFilter{negated: node.Negated}
	if filter.operands, err = compileLineOperands(node); err != nil {
		return nil, err
	}
	var requirements []textsearch.Requirement
	for _, operand := range filter.operands {
		requirements = append(requirements, operand.Requirement())
		switch operand := operand.(type) {
		case *textsearch.Regexp:
			filter.foldEscapes, filter.keepsEveryLine = operand.GetFoldEscapes(), operand.MatchesEverything() && !node.Negated
		case *textsearch.Clause:
			filter.keepsEveryLine = operand.Match(nil) && !node.Negated
		}
	}
	filter.requirement = textsearch.RequireAny(requirements...)
	filter.isLiteral = len(filter.requirement) > 0 && !slices.ContainsFunc(filter.operands, needsMoreThanLiterals) &&
		(!filter.negated || filter.foldEscapes == nil)
	return filter, nil
}

func needsMoreThanLiterals(operand lineMatcher) bool {
	switch operand := operand.(type) {
	case *textsearch.Clause:
		return false
	case *textsearch.Regexp:
		return !operand.IsLiteral()
	}
	return true
}

// compileLineOperands returns one matcher for all addresses, and one for all texts or regular expressions, so that the cost of a
// line does not depend on their number.
func compileLineOperands(node *syntax.LineFilter) (matchers []lineMatcher, err error) {
	var addresses, patterns []string
	var literals []*textsearch.Literal
	for _, operand := range node.Operands {
		switch {
		case operand.IsAddress:
			addresses = append(addresses, operand.Text)
		case node.Type == syntax.LineRegexp:
			patterns = append(patterns, operand.Text)
		case node.Type == syntax.LineContains:
			literals = append(literals, textsearch.NewLiteral(operand.Text))
		default:
			matcher, err := compilePatternFilter(operand.Text)
			if err != nil {
				return nil, err
			}
			matchers = append(matchers, matcher)
		}
	}
	if len(literals) > 0 {
		matchers = append(matchers, textsearch.NewClause(literals...))
	}
	if len(patterns) > 0 {
		expression, err := textsearch.CompileRegexp(patterns[0], patterns[1:]...)
		if err != nil {
			return nil, err
		}
		matchers = append(matchers, expression)
	}
	if len(addresses) == 0 {
		return matchers, nil
	}
	set, err := parseAddressSet(addresses...)
	return append(matchers, set), err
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
