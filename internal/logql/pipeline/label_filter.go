package pipeline

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"unsafe"

	"ringlog/internal/block"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// viewAsString returns text as a string without copying it. The string must not be used after text has changed.
func viewAsString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

func parseValue(valueType syntax.ValueType, text []byte) (float64, bool) {
	if value, isPlain := parsePlainDecimal(text); isPlain && valueType == syntax.TypeNumber {
		return value, true
	}
	value, err := syntax.ParseValue(valueType, viewAsString(text))
	return value, err == nil
}

// parsePlainDecimal parses up to 15 bytes of digits with an optional fraction. Its one division has exact operands, so the
// result is correctly rounded.
func parsePlainDecimal(text []byte) (value float64, ok bool) {
	const maxExactDigits = 15
	if len(text) == 0 || len(text) > maxExactDigits {
		return 0, false
	}
	mantissa, fractionDigits := 0, 0
	for index, character := range text {
		switch {
		case character-'0' <= 9:
			mantissa = 10*mantissa + int(character-'0')
		case character == '.' && fractionDigits == 0 && 0 < index && index < len(text)-1:
			fractionDigits = len(text) - 1 - index
		default:
			return 0, false
		}
	}
	return float64(mantissa) / math.Pow10(fractionDigits), true
}

func newConversionError(kind, name string, valueType syntax.ValueType) *stageError {
	typeNames := [...]string{syntax.TypeNumber: "number", syntax.TypeDuration: "duration", syntax.TypeBytes: "size"}
	return newStageError(kind, fmt.Sprintf("the value of the label %s is not a %s", name, typeNames[valueType]))
}

func compileLabelFilter(node syntax.LabelFilter) (compiledStage, error) {
	if junction, isJunction := node.(*syntax.Junction); isJunction {
		return compileJunction(junction)
	}
	var names []string
	predicate, err := compilePredicate(node, &names)
	addInputs := func(d *demand) {
		for _, name := range names {
			d.addName(name)
		}
	}
	compiled := compiledStage{
		newInstance: newSharedFactory(predicate), addInputs: addInputs, isFilter: true, onlyTests: true,
		testsError: ComparesErrorLabel(node), neverSelectsErrors: !maySelectErrors(node),
	}
	if filter, isString := node.(*syntax.StringFilter); isString {
		compiled.equalities = listEqualities(filter.Matcher)
	}
	filter, isNumeric := node.(*syntax.NumericFilter)
	if isNumeric && filter.Type == syntax.TypeNumber && !math.IsNaN(filter.Value) && !hasLongLiteral(filter) {
		compare := filter.Operator.Compare
		compiled.testNumber = &numberTest{filter.Value, [...]bool{compare(-1, 0), compare(0, 0), compare(1, 0)}}
	}
	return compiled, err
}

// compilePredicate compiles node, which is no junction, and appends the labels that it reads to names.
func compilePredicate(node syntax.LabelFilter, names *[]string) (stage, error) {
	switch node := node.(type) {
	case *syntax.StringFilter:
		*names = append(*names, node.Matcher.Name)
		return compileStringFilter(node.Matcher), nil
	case *syntax.AddressFilter:
		*names = append(*names, node.Name, model.ErrorLabel)
		return compileAddressFilter(node.Name, node.Negated, node.Range)
	default:
		filter := node.(*syntax.NumericFilter)
		*names = append(*names, filter.Name)
		return compileNumericFilter(filter), nil
	}
}

func compileAddressFilter(labelName string, isNegated bool, ranges ...string) (stage, error) {
	name := []byte(labelName)
	addresses, err := parseAddressSet(ranges...)
	return func(s *state) bool {
		value, exists := s.get(name)
		return s.hasError() || exists && addresses.containsValue(value) != isNegated
	}, err
}

// ComparesErrorLabel reports whether node has a string filter on an error label.
func ComparesErrorLabel(node syntax.LabelFilter) bool {
	if junction, isJunction := node.(*syntax.Junction); isJunction {
		return slices.ContainsFunc(junction.Terms, ComparesErrorLabel)
	}
	filter, isStringFilter := node.(*syntax.StringFilter)
	return isStringFilter && model.IsErrorLabel(filter.Matcher.Name)
}

// maySelectErrors reports whether an error can make node true.
func maySelectErrors(node syntax.LabelFilter) bool {
	switch node := node.(type) {
	case *syntax.Junction:
		return slices.ContainsFunc(node.Terms, maySelectErrors)
	case *syntax.StringFilter:
		return model.IsErrorLabel(node.Matcher.Name) && (node.Matcher.Type != model.MatchEqual || node.Matcher.Value != "")
	case *syntax.NumericFilter:
		return false
	}
	return true
}

func compileStringFilter(matcher model.Matcher) stage {
	name, isPositive := []byte(matcher.Name), !matcher.IsNegated()
	matchValue := func(s *state, value []byte) bool { return matcher.MatchesWithCheckpoints(value, s.checkpoints) }
	return func(s *state) bool {
		found := s.find(name)
		if found == nil || found.isRemoved {
			return matchValue(s, nil)
		}
		isMatch := matchValue(s, found.value)
		if found.hidesLevel && isMatch != isPositive {
			// A positive filter needs either of the two values, and a negative one both.
			return matchValue(s, levelValues[found.level])
		}
		return isMatch
	}
}

// hasLongLiteral reports whether the literal of node, such as an ID or a time with nanoseconds, may round to the same float as
// another number of at most syntax.MaxExactDigits bytes.
func hasLongLiteral(node *syntax.NumericFilter) bool {
	return math.Abs(node.Value) >= 1<<53 || node.Value != 0 && len(node.Literal) > syntax.MaxExactDigits
}

// getExactValue returns the literal of node if it is a finite number other than 0, and otherwise nil. The exponent of a text that
// rounds to 0 is unbounded, and so is the cost of parsing it exactly.
func getExactValue(node *syntax.NumericFilter) (exact *big.Rat) {
	if node.Type == syntax.TypeNumber && node.Value != 0 {
		exact, _ = new(big.Rat).SetString(node.Literal)
	}
	return exact
}

func compileNumericFilter(node *syntax.NumericFilter) stage {
	name, failure := []byte(node.Name), newConversionError("LabelFilterErr", node.Name, node.Type)
	exactValue, isLongLiteral := getExactValue(node), hasLongLiteral(node)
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
		if value == node.Value && exactValue != nil && (isLongLiteral || len(text) > syntax.MaxExactDigits) && len(text) <= syntax.MaxQuantityBytes {
			if parsed, isDecimal := new(big.Rat).SetString(string(text)); isDecimal {
				return node.Operator.Compare(float64(parsed.Cmp(exactValue)), 0)
			}
		}
		return node.Operator.Compare(value, node.Value)
	}
}

func compileJunction(node *syntax.Junction) (compiledStage, error) {
	compiled := compiledStage{
		isFilter: true, onlyTests: true, isOr: node.IsOr, testsError: ComparesErrorLabel(node), neverSelectsErrors: !maySelectErrors(node),
	}
	var predicates []stage
	for operands, count := node.Terms, 0; len(operands) > 0; operands = operands[count:] {
		count = countListElements(operands, node.IsOr)
		term, err := compileList(operands[:count])
		if err != nil {
			return compiledStage{}, err
		}
		compiled.terms = append(compiled.terms, term)
		predicates = append(predicates, term.newInstance(projection{}))
		if !node.IsOr || count == len(node.Terms) {
			compiled.equalities = append(compiled.equalities, term.equalities...)
		}
	}
	compiled.addInputs = func(d *demand) {
		for index := range compiled.terms {
			compiled.terms[index].addInputs(d)
		}
	}
	compiled.newInstance = newSharedFactory(func(s *state) bool {
		for _, predicate := range predicates {
			if predicate(s) == node.IsOr {
				return node.IsOr
			}
		}
		return !node.IsOr
	})
	return compiled, nil
}

// listEqualities returns the label that every entry has if it passes matcher, except for the level and the error labels,
// which are stored neither in the line nor as metadata. A search for several values pays only if they are IDs.
func listEqualities(matcher model.Matcher) []block.RequiredLabel {
	label := block.RequiredLabel{Name: matcher.Name, Values: matcher.GetLiterals()}
	if matcher.IsNegated() || len(label.Values) == 0 || label.Values[0] == "" || label.Name == model.DetectedLevelLabel ||
		model.IsErrorLabel(label.Name) || len(label.Values) > 1 && label.GetMinValueBytes() < block.MinIDBytes {
		return nil
	}
	return []block.RequiredLabel{label}
}
