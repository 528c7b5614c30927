package pipeline

import (
	"fmt"
	"math"
	"math/big"
	"strings"
	"unsafe"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// viewAsString returns text as a string without copying it. The string must not outlive the calling function.
func viewAsString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

func parseValue(valueType syntax.ValueType, text []byte) (float64, bool) {
	value, err := syntax.ParseValue(valueType, viewAsString(text))
	return value, err == nil
}

func newConversionError(kind, name string, valueType syntax.ValueType) *stageError {
	typeNames := [...]string{syntax.TypeNumber: "number", syntax.TypeDuration: "duration", syntax.TypeBytes: "size"}
	return newStageError(kind, fmt.Sprintf("the value of the label %s is not a %s", name, typeNames[valueType]))
}

func compileLabelFilter(node syntax.LabelFilter) (compiledStage, error) {
	var names []string
	predicate, err := compilePredicate(node, &names)
	addInputs := func(d *demand) {
		for _, name := range names {
			d.addName(name)
		}
	}
	return compiledStage{newInstance: newSharedFactory(predicate), addInputs: addInputs, isFilter: true}, err
}

// compilePredicate compiles node, and appends the labels that it reads to names.
func compilePredicate(node syntax.LabelFilter, names *[]string) (stage, error) {
	switch node := node.(type) {
	case *syntax.StringFilter:
		*names = append(*names, node.Matcher.Name)
		return compileStringFilter(node.Matcher)
	case *syntax.AddressFilter:
		*names = append(*names, node.Name, model.ErrorLabel)
		name := []byte(node.Name)
		addresses, err := parseAddressRange(node.Range)
		return func(s *state) bool {
			value, exists := s.get(name)
			return s.hasError() || exists && addresses.contains(value) != node.Negated
		}, err
	case *syntax.NumericFilter:
		*names = append(*names, node.Name)
		return compileNumericFilter(node), nil
	default:
		return compileJunction(node.(*syntax.Junction), names)
	}
}

func compileStringFilter(matcher model.Matcher) (stage, error) {
	name, matches := []byte(matcher.Name), matcher.Matches
	if matcher.Type == model.MatchRegexp || matcher.Type == model.MatchNotRegexp {
		// A filter runs for every entry, so it is worth the automaton that a selector does without.
		expression, err := textsearch.CompileAnchoredRegexp(matcher.Value)
		if err != nil {
			return nil, err
		}
		matches = func(value []byte) bool { return expression.Match(value) == (matcher.Type == model.MatchRegexp) }
	}
	return func(s *state) bool {
		value, _ := s.get(name)
		return matches(value)
	}, nil
}

func compileNumericFilter(node *syntax.NumericFilter) stage {
	name, failure := []byte(node.Name), newConversionError("LabelFilterErr", node.Name, node.Type)
	// From 2^53 on, different integers, such as IDs, round to the same float.
	var exactValue *big.Rat
	if node.Type == syntax.TypeNumber && math.Abs(node.Value) >= 1<<53 {
		exactValue, _ = new(big.Rat).SetString(node.Literal)
	}
	return func(s *state) bool {
		text, _ := s.get(name)
		if len(text) == 0 {
			return false
		}
		value, ok := parseValue(node.Type, text)
		if !ok {
			s.setError(failure)
			return true
		}
		if value == node.Value && exactValue != nil && len(text) <= syntax.MaxQuantityBytes {
			if parsed, isDecimal := new(big.Rat).SetString(string(text)); isDecimal {
				return node.Operator.Compare(float64(parsed.Cmp(exactValue)), 0)
			}
		}
		return node.Operator.Compare(value, node.Value)
	}
}

func compileJunction(node *syntax.Junction, names *[]string) (stage, error) {
	terms := make([]stage, len(node.Terms))
	for index, term := range node.Terms {
		var err error
		if terms[index], err = compilePredicate(term, names); err != nil {
			return nil, err
		}
	}
	return func(s *state) bool {
		for _, term := range terms {
			if term(s) == node.IsOr {
				return node.IsOr
			}
		}
		return !node.IsOr
	}, nil
}

// valueGuard drops, before any parser runs, the entries that a later filter name="value" must drop: a parser can only
// extract a value that the line contains, literally or with escapes.
type valueGuard struct {
	name     string
	evidence textsearch.Clause
}

// findValueGuard returns nil if stages has no such filter.
func findValueGuard(stages []syntax.Stage) *valueGuard {
	matcher, ok := findGuardedMatcher(stages)
	if !ok {
		return nil
	}
	escape := `\u`
	if strings.ContainsAny(matcher.Value, "\"'\\/\b\f\n\r\t") {
		escape = `\`
	}
	return &valueGuard{matcher.Name, textsearch.Clause{textsearch.NewLiteral(matcher.Value), textsearch.NewLiteral(escape)}}
}

func (g *valueGuard) compile() compiledStage {
	name := []byte(g.name)
	return compiledStage{
		newInstance: newSharedFactory(func(s *state) bool { return s.find(name) != nil || g.evidence.Match(s.line) }),
		addInputs: func(d *demand) {
			d.addLine()
			d.addName(g.name)
		},
		isFilter: true,
	}
}

// findGuardedMatcher returns the longest equality that every result satisfies, and that follows a parser but no stage
// that computes a line or a label.
func findGuardedMatcher(stages []syntax.Stage) (best model.Matcher, ok bool) {
	followsParser := false
	for _, node := range stages {
		if _, isLabelFormat := node.(*syntax.LabelFormat); isLabelFormat || replacesLine(node) {
			break
		}
		_, isParser := node.(*syntax.Parser)
		followsParser = followsParser || isParser
		if filter, isFilter := node.(syntax.LabelFilter); isFilter && followsParser {
			for _, matcher := range listEqualities(filter) {
				// The level is not in the line, and gets a suffix if a stream label has its name.
				isLevel := strings.HasPrefix(matcher.Name, model.DetectedLevelLabel)
				if len(matcher.Value) > len(best.Value) && !model.IsErrorLabel(matcher.Name) && !isLevel {
					best, ok = matcher, true
				}
			}
		}
	}
	return best, ok
}

func listEqualities(filter syntax.LabelFilter) []model.Matcher {
	var matchers []model.Matcher
	if equality, ok := filter.(*syntax.StringFilter); ok && equality.Matcher.Type == model.MatchEqual {
		matchers = append(matchers, equality.Matcher)
	} else if junction, ok := filter.(*syntax.Junction); ok && !junction.IsOr {
		for _, term := range junction.Terms {
			matchers = append(matchers, listEqualities(term)...)
		}
	}
	return matchers
}
