package linetemplate

import (
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/template"

	"ringlog/internal/logql/syntax"
)

// JSONNumber is a number that fromJson has decoded. It keeps the source text, since no Go type holds every ID and decimal
// exactly.
type JSONNumber string

// jsonZero is a decoded number that equals zero, which if, with and default must treat as false. text/template has no
// interface for that, so a jsonZero is an empty slice, and its spare capacity holds the source text.
type jsonZero []byte

// NewJSONNumber returns the number with the source text.
func NewJSONNumber(text string) fmt.Formatter {
	if isZeroText(text) {
		return jsonZero(text)[:0:len(text)]
	}
	return JSONNumber(text)
}

func isZeroText(text string) bool {
	rest := strings.TrimLeft(text, "-0.")
	return rest == "" || rest[0] == 'e' || rest[0] == 'E'
}

// Format prints z as a JSONNumber.
func (z jsonZero) Format(state fmt.State, verb rune) { JSONNumber(z[:cap(z)]).Format(state, verb) }

// Format prints n as a float, an integer or its source text, whichever verb expects.
func (n JSONNumber) Format(state fmt.State, verb rune) {
	var value any = string(n)
	if strings.ContainsRune("eEfFgG", verb) {
		value = toFloat(n)
		// A float64 prints 15 digits exactly.
		if exact := toExactNumber(n); exact != nil && len(n) > syntax.MaxExactDigits {
			value = new(big.Float).SetPrec(4 * syntax.MaxQuantityBytes).SetRat(exact)
		}
	} else if strings.ContainsRune("bdoOxX", verb) {
		if isZeroText(string(n)) {
			value = 0
		} else if exact := toExactNumber(n); exact != nil && exact.IsInt() {
			value = exact.Num()
		}
	}
	_, _ = fmt.Fprintf(state, fmt.FormatString(state, verb), value)
}

// printOperands is fmt.Sprint, which separates two numbers by a space, but would take a JSONNumber for a string.
func printOperands(operands ...any) string {
	operands = slices.Clone(operands)
	for index, operand := range operands {
		if number, isNumber := operand.(JSONNumber); isNumber {
			operands[index] = &number
		}
	}
	return fmt.Sprint(operands...)
}

// toExactNumber returns an integer or a decimal text as a fraction. It returns nil for other values, and for a text whose
// length or exponent would make that expensive.
func toExactNumber(value any) *big.Rat {
	switch reflected := reflect.ValueOf(value); {
	case reflected.CanInt():
		return big.NewRat(reflected.Int(), 1)
	case isJSONZero(value):
		return new(big.Rat)
	case reflected.Kind() == reflect.String && reflected.Len() <= syntax.MaxQuantityBytes:
		if rounded, err := strconv.ParseFloat(reflected.String(), 64); err == nil && rounded != 0 {
			exact, _ := new(big.Rat).SetString(reflected.String())
			return exact
		}
	}
	return nil
}

// comparisonFunctions replaces those of text/template, which would compare a JSONNumber as text.
var comparisonFunctions = template.FuncMap{
	"eq": isEqualToAny,
	"ne": func(a, b any) (bool, error) { isEqual, err := isEqualToAny(a, b); return !isEqual, err },
	"lt": newOrderTest(func(order float64) bool { return order < 0 }),
	"le": newOrderTest(func(order float64) bool { return order <= 0 }),
	"gt": newOrderTest(func(order float64) bool { return order > 0 }),
	"ge": newOrderTest(func(order float64) bool { return order >= 0 }),
}

func newOrderTest(test func(order float64) bool) func(a, b any) (bool, error) {
	return func(a, b any) (bool, error) {
		order, err := compareValues(a, b)
		return test(order), err
	}
}

func isEqualToAny(value, first any, others ...any) (bool, error) {
	for _, other := range append([]any{first}, others...) {
		order, err := compareValues(value, other)
		isEqual := order == 0
		if err != nil && (value == nil || other == nil || reflect.TypeOf(value) == reflect.TypeOf(other) && reflect.TypeOf(value).Comparable()) {
			isEqual, err = value == other, nil
		}
		if isEqual || err != nil {
			return isEqual, err
		}
	}
	return false, nil
}

func isJSONZero(value any) bool {
	_, isZero := value.(jsonZero)
	return isZero
}

func isNumber(value any) bool {
	_, isJSONNumber := value.(JSONNumber)
	reflected := reflect.ValueOf(value)
	return isJSONNumber || isJSONZero(value) || reflected.CanInt() || reflected.CanUint() || reflected.CanFloat()
}

// compareValues compares two strings or two numbers. order has the sign of a - b, or is NaN if either is.
func compareValues(a, b any) (order float64, err error) {
	if first, isText := a.(string); isText {
		if second, isText := b.(string); isText {
			return float64(strings.Compare(first, second)), nil
		}
	}
	if !isNumber(a) || !isNumber(b) {
		return math.NaN(), fmt.Errorf("incompatible types for comparison: %T and %T", a, b)
	}
	if toFloat(a) != toFloat(b) {
		return toFloat(a) - toFloat(b), nil
	}
	if first, second := toExactNumber(a), toExactNumber(b); first != nil && second != nil {
		return float64(first.Cmp(second)), nil
	}
	return 0, nil
}
