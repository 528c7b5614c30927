package syntax

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/model"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// maxDuration bounds ranges and offsets, so that their sum fits in an int64.
	maxDuration = 100 * year
	// MaxQuantityBytes bounds the length of a number, duration or size literal.
	MaxQuantityBytes = 400
	// MaxExactDigits is the number of decimal digits up to which different numbers give different floats.
	MaxExactDigits = 15
)

// durationUnits is in descending order.
var durationUnits = []struct {
	name   string
	length time.Duration
}{
	{"y", year}, {"w", 7 * day}, {"d", day}, {"h", time.Hour}, {"m", time.Minute}, {"s", time.Second},
	{"ms", time.Millisecond}, {"us", time.Microsecond}, {"µs", time.Microsecond}, {"ns", time.Nanosecond},
}

// parseDuration parses a sequence of decimal numbers with units, such as 1h30m or 1.5d, with an optional sign.
func parseDuration(text string) (time.Duration, bool) {
	rest, isNegative := strings.CutPrefix(text, "-")
	total := new(big.Rat)
	for rest != "" {
		afterNumber := strings.TrimLeft(rest, "0123456789.")
		number, ok := new(big.Rat).SetString(rest[:len(rest)-len(afterNumber)])
		rest = strings.TrimLeft(afterNumber, "ywdhmsuµn")
		unit := getDurationUnit(afterNumber[:len(afterNumber)-len(rest)])
		if !ok || unit == 0 {
			return 0, false
		}
		total.Add(total, number.Mul(number, big.NewRat(int64(unit), 1)))
	}
	if total.Cmp(big.NewRat(int64(maxDuration), 1)) > 0 {
		return 0, false
	}
	if isNegative {
		total.Neg(total)
	}
	return time.Duration(new(big.Int).Quo(total.Num(), total.Denom()).Int64()), true
}

func getDurationUnit(name string) time.Duration {
	for _, unit := range durationUnits {
		if unit.name == name {
			return unit.length
		}
	}
	return 0
}

// formatDuration formats a non-zero duration with the units from d to ns.
func formatDuration(duration time.Duration) string {
	text := ""
	if duration < 0 {
		text, duration = "-", -duration
	}
	for _, unit := range durationUnits {
		if unit.length <= day && duration >= unit.length {
			text += fmt.Sprint(int64(duration/unit.length), unit.name)
			duration %= unit.length
		}
	}
	return text
}

// parseNumber parses a finite decimal float.
func parseNumber(text string) (float64, bool) {
	value, err := strconv.ParseFloat(text, 64)
	return value, err == nil && !strings.ContainsAny(text, "xX_")
}

// ParseValue converts a label value to a number: a float, a Go duration to seconds, or a size such as "5 MiB" or
// "3k" to bytes.
func ParseValue(valueType ValueType, text string) (float64, error) {
	switch valueType {
	case TypeDuration:
		duration, err := time.ParseDuration(text)
		return duration.Seconds(), err
	case TypeBytes:
		size, err := model.ParseByteSize(text)
		return float64(size), err
	default:
		return strconv.ParseFloat(text, 64)
	}
}
