package linetemplate

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strconv"
	"text/template"

	"ringlog/internal/logql/syntax"
)

var numberFunctions = template.FuncMap{
	"add": newExactFoldFunction((*big.Int).Add),
	"sub": newExactFoldFunction((*big.Int).Sub),
	"mul": newExactFoldFunction((*big.Int).Mul),
	"div": newExactFoldFunction((*big.Int).Quo),
	"mod": newFoldFunction(toInt64, func(a, b int64) int64 { return a % b }),
	"max": newFoldFunction(toInt64, func(a, b int64) int64 { return max(a, b) }),
	"min": newFoldFunction(toInt64, func(a, b int64) int64 { return min(a, b) }),

	"addf": newFoldFunction(toFloat, func(a, b float64) float64 { return a + b }),
	"subf": newFoldFunction(toFloat, func(a, b float64) float64 { return a - b }),
	"mulf": newFoldFunction(toFloat, func(a, b float64) float64 { return a * b }),
	"divf": newFoldFunction(toFloat, func(a, b float64) float64 { return a / b }),
	"maxf": newFoldFunction(toFloat, math.Max),
	"minf": newFoldFunction(toFloat, math.Min),

	"ceil":    func(value any) float64 { return math.Ceil(toFloat(value)) },
	"floor":   func(value any) float64 { return math.Floor(toFloat(value)) },
	"round":   roundToDigits,
	"int":     toExactInteger,
	"float64": toFloat,

	"bytes":            newConverter(syntax.TypeBytes),
	"duration":         newConverter(syntax.TypeDuration),
	"duration_seconds": newConverter(syntax.TypeDuration),
}

// newFoldFunction returns a function that converts its arguments and combines them from left to right.
func newFoldFunction[Number any](convert func(any) Number, combine func(a, b Number) Number) func(any, ...any) Number {
	return func(first any, others ...any) Number {
		result := convert(first)
		for _, other := range others {
			result = combine(result, convert(other))
		}
		return result
	}
}

// newExactFoldFunction is newFoldFunction for integers. Its function panics if a result exceeds 64 bits.
func newExactFoldFunction(combine func(result, a, b *big.Int) *big.Int) func(any, ...any) int64 {
	return newFoldFunction(toInt64, func(a, b int64) int64 {
		result := big.NewInt(a)
		if combine(result, result, big.NewInt(b)); !result.IsInt64() {
			panic(fmt.Errorf("the result %v exceeds the range of a 64-bit signed integer", result))
		}
		return result.Int64()
	})
}

func newConverter(valueType syntax.ValueType) func(any) (float64, error) {
	return func(value any) (float64, error) { return syntax.ParseValue(valueType, fmt.Sprint(value)) }
}

// toFloat returns 0 for a value that is not a number, a numeric string or true.
func toFloat(value any) float64 {
	switch reflected := reflect.ValueOf(value); {
	case reflected.CanFloat():
		return reflected.Float()
	case reflected.CanInt():
		return float64(reflected.Int())
	case reflected.CanUint():
		return float64(reflected.Uint())
	case reflected.Kind() == reflect.String:
		number, _ := strconv.ParseFloat(reflected.String(), 64)
		return number
	case reflected.Kind() == reflect.Bool && reflected.Bool():
		return 1
	}
	return 0
}

// toExactInteger returns value without its fraction: an int, or a JSONNumber if it exceeds 64 bits. It returns 0 if toFloat
// does not give a finite number.
func toExactInteger(value any) any {
	number := toFloat(value)
	reflected := reflect.ValueOf(value)
	if math.Abs(number) < 1<<53 && (reflected.Kind() != reflect.String || reflected.Len() <= syntax.MaxExactDigits) {
		return int(number)
	}
	exact := cmp.Or(toExactNumber(value), new(big.Rat).SetFloat64(number), new(big.Rat))
	integer := new(big.Int).Quo(exact.Num(), exact.Denom())
	if !integer.IsInt64() {
		return JSONNumber(integer.String())
	}
	return int(integer.Int64())
}

// toInt64 is toExactInteger, but panics if value exceeds 64 bits.
func toInt64(value any) int64 {
	integer, isInt := toExactInteger(value).(int)
	if !isInt {
		panic(fmt.Errorf("the number %.40v exceeds the range of a 64-bit signed integer", value))
	}
	return int64(integer)
}

func toInt(value any) int { return int(toInt64(value)) }

// roundToDigits rounds away from zero if the remaining fraction is at least the threshold, which defaults to 0.5.
func roundToDigits(value, digits any, thresholds ...float64) float64 {
	const maxDigitCount = 1000 // It exceeds the exponent of every float.
	threshold, digitCount, number := append(thresholds, 0.5)[0], min(max(toInt(digits), -maxDigitCount), maxDigitCount), toFloat(value)
	// No negative power of ten is exact.
	scaled := number * math.Pow10(max(digitCount, 0)) / math.Pow10(max(-digitCount, 0))
	if math.IsNaN(scaled) || math.Abs(scaled) >= 1<<53 {
		return number // It has no further digits.
	}
	whole, fraction := math.Modf(scaled)
	if fraction != 0 && math.Abs(fraction) >= threshold {
		whole += math.Copysign(1, fraction)
	}
	rounded, _ := strconv.ParseFloat(fmt.Sprintf("%.0fe%d", whole, -digitCount), 64) // An overflow gives an infinity.
	return rounded
}
