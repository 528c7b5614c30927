package pipeline

import (
	"slices"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// Tools write a list of values in many ways: id=~"a|b", id="a" or id="b", id!="a" | id!="b", and != "a" != "b". This file
// compiles each to one test, whose cost does not depend on the length of the list.

// listKey is equal for the label filters that can be elements of one list. An element is a positive comparison with values, or
// its negation. The zero value belongs to no list.
type listKey struct {
	name                            string
	isNegated, isAddress, isNumeric bool
	valueType                       syntax.ValueType
}

func getListKey(stage syntax.Stage) (key listKey) {
	switch filter := stage.(type) {
	case *syntax.StringFilter:
		if len(filter.Matcher.GetLiterals()) > 0 {
			key = listKey{name: filter.Matcher.Name, isNegated: filter.Matcher.IsNegated()}
		}
	case *syntax.AddressFilter:
		key = listKey{name: filter.Name, isNegated: filter.Negated, isAddress: true}
	case *syntax.NumericFilter:
		if filter.Operator == syntax.Equal || filter.Operator == syntax.NotEqual {
			key = listKey{name: filter.Name, isNegated: filter.Operator == syntax.NotEqual, isNumeric: true, valueType: filter.Type}
		}
	}
	if model.IsErrorLabel(key.name) {
		return listKey{}
	}
	return key
}

// countListElements returns the length, at least 1, of the list at the start of a disjunction or a conjunction. Only adjacent
// filters form a list, since one between them may set an error.
func countListElements[Filter syntax.Stage](filters []Filter, isOr bool) int {
	key, count := getListKey(filters[0]), 1
	for key.name != "" && key.isNegated != isOr && count < len(filters) && getListKey(filters[count]) == key {
		count++
	}
	return count
}

// combineStages returns stages that are equivalent to those of a query. It joins the label filters of a list in a junction, joins the
// negated texts that see one line in the first of their filters, and omits the filters that keep every entry.
func combineStages(stages []syntax.Stage) (combined []syntax.Stage) {
	var negatedTexts *syntax.LineFilter
	for count := 0; len(stages) > 0; stages = stages[count:] {
		count = countListElements(stages, false)
		lineFilter, isLineFilter := stages[0].(*syntax.LineFilter)
		stringFilter, isStringFilter := stages[0].(*syntax.StringFilter)
		switch {
		case count > 1:
			junction := &syntax.Junction{}
			for _, element := range stages[:count] {
				junction.Terms = append(junction.Terms, element.(syntax.LabelFilter))
			}
			combined = append(combined, junction)
		case isLineFilter && lineFilter.Negated && lineFilter.Type == syntax.LineContains && !slices.ContainsFunc(lineFilter.Operands, isAddress):
			if negatedTexts == nil {
				negatedTexts = &syntax.LineFilter{Type: syntax.LineContains, Negated: true}
				combined = append(combined, negatedTexts)
			}
			negatedTexts.Operands = append(negatedTexts.Operands, lineFilter.Operands...)
		case !isStringFilter || !stringFilter.Matcher.MatchesEverything() || model.IsErrorLabel(stringFilter.Matcher.Name):
			if combined = append(combined, stages[0]); replacesLine(stages[0]) {
				negatedTexts = nil
			}
		}
	}
	return combined
}

func isAddress(operand syntax.LineOperand) bool { return operand.IsAddress }

// compileList compiles one filter, or a list: the disjunction of positive ones, or the conjunction of negated ones.
func compileList(elements []syntax.LabelFilter) (compiledStage, error) {
	compiled, err := compileLabelFilter(elements[0])
	if err != nil || len(elements) == 1 {
		return compiled, err
	}
	var predicate stage
	switch key := getListKey(elements[0]); {
	case key.isNumeric:
		predicate = compileNumericList(key, elements)
	case key.isAddress:
		var ranges []string
		for _, element := range elements {
			ranges = append(ranges, element.(*syntax.AddressFilter).Range)
		}
		predicate, err = compileAddressFilter(key.name, key.isNegated, ranges...)
	default:
		var values []string
		for _, element := range elements {
			values = append(values, element.(*syntax.StringFilter).Matcher.GetLiterals()...)
		}
		matcher := model.NewListMatcher(key.name, key.isNegated, values)
		predicate, compiled.equalities = compileStringFilter(matcher), listEqualities(matcher)
	}
	compiled.newInstance, compiled.testNumber = newSharedFactory(predicate), nil
	return compiled, err
}

// compileNumericList runs only the elements whose literal rounds to the same float as the label.
func compileNumericList(key listKey, elements []syntax.LabelFilter) stage {
	name, first, elementsByValue := []byte(key.name), compileNumericFilter(elements[0].(*syntax.NumericFilter)), map[float64][]stage{}
	for _, element := range elements {
		filter := element.(*syntax.NumericFilter)
		elementsByValue[filter.Value] = append(elementsByValue[filter.Value], compileNumericFilter(filter))
	}
	return func(s *state) bool {
		text, _ := s.get(name)
		value, isNumber := parseValue(key.valueType, text)
		if len(text) == 0 || !isNumber {
			return first(s) // All elements agree.
		}
		return slices.ContainsFunc(elementsByValue[value], func(test stage) bool { return test(s) != key.isNegated }) != key.isNegated
	}
}
