package push

import (
	"math"
	"strconv"
	"time"
)

// defaultTimeFields are the time fields of common loggers and agents, in order of precedence. Only the first is certain to be a time.
var defaultTimeFields = []string{"@timestamp", "_time", "timestamp", "time", "ts", "@t", "date", "timegenerated"}

// minPlausibleTimestamp is in 2001. A smaller number in a field such as "time" is a duration.
const minPlausibleTimestamp = int64(1e9 * time.Second)

// selectTimestamp returns the timestamp in the time fields of the current event, or missingTimestamp.
func (e *eventDecoder) selectTimestamp() int64 {
	if first := &e.fields[0]; first.value != nil {
		return e.requireEventTime(first.path, first.value)
	}
	for index := 1; index < e.timeFieldCount; index++ {
		text := viewString(e.fields[index].value)
		if isDate := len(text) == len(time.DateOnly) && text[len("2006")] == '-'; text == "" || isDate {
			continue
		}
		if timestamp, _ := parseEventTime(text); timestamp >= minPlausibleTimestamp {
			return timestamp
		}
	}
	return missingTimestamp
}

// requireEventTime is parseEventTime, but invalidates the entry if text is not a time, or would be taken for missingTimestamp.
func (e *eventDecoder) requireEventTime(fieldName string, text []byte) int64 {
	timestamp, isValid := parseEventTime(viewString(text))
	if !isValid || timestamp == missingTimestamp {
		e.invalidate("invalid time %.40q in the field %.100q; expected ISO 8601 or Unix time, after the Unix epoch", text, fieldName)
	}
	return timestamp
}

// parseEventTime returns the Unix nanoseconds of a Unix time or an ISO 8601 time, which is in UTC if it has no zone. Its results
// are part of the identity of stored entries (I1).
func parseEventTime(text string) (timestamp int64, isValid bool) {
	const maxTimeBytes = 80
	if len(text) > maxTimeBytes {
		return 0, false
	}
	var parsed time.Time
	if len(text) >= len(time.DateOnly) && text[len("2006")] == '-' {
		parsed, isValid = parseExtendedISO8601(text)
	} else if timestamp, isValid = parseUnixTime(text); isValid {
		return timestamp, true
	}
	if !isValid {
		if parsed, isValid = parseOtherISO8601(text); !isValid {
			return 0, false
		}
	}
	// Sub saturates, where UnixNano is undefined outside the years 1678 to 2262.
	return int64(parsed.Sub(time.Unix(0, 0))), true
}

// parseUnixTime reads seconds, milliseconds, microseconds or nanoseconds, which differ in magnitude for times after 1973.
// A float64 would change the last digits.
func parseUnixTime(text string) (timestamp int64, isValid bool) {
	const maxSecondDigits, nanosecondDigits, unitDigits = 11, 9, 3
	// digits holds the leading significant digits, of which integerDigits precede the decimal point.
	var digits [19]byte
	digitCount, integerDigits, hasPoint := 0, 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '0' && digitCount == 0:
			if isValid = true; hasPoint {
				integerDigits--
			}
		case isDigit(character):
			if digitCount < len(digits) {
				digits[digitCount] = character - '0'
			}
			if digitCount, isValid = digitCount+1, true; !hasPoint {
				integerDigits++
			}
		case character == '.' && !hasPoint:
			hasPoint = true
		case character == 'e' || character == 'E':
			exponent, err := strconv.ParseInt(text[index+1:], 10, 8)
			integerDigits, index, isValid = integerDigits+int(exponent), len(text), isValid && err == nil
		default:
			return 0, false
		}
	}
	if !isValid || digitCount == 0 {
		return 0, isValid
	}
	excessUnits := (max(integerDigits-maxSecondDigits, 0) + unitDigits - 1) / unitDigits
	resultDigits := integerDigits + max(nanosecondDigits-unitDigits*excessUnits, 0)
	if resultDigits > len(digits) {
		return math.MaxInt64, true
	}
	var result uint64
	for _, digit := range digits[:max(resultDigits, 0)] {
		result = result*10 + uint64(digit)
	}
	return int64(min(result, math.MaxInt64)), true
}
