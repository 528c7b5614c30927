package linetemplate

import (
	"fmt"
	"math/big"
	"strconv"
	"text/template"
	"time"
)

var timeFunctions = template.FuncMap{
	"date":            formatTime,
	"toDate":          func(layout, text string) timeValue { return parseTime(layout, text, time.UTC) },
	"unixEpoch":       func(instant timeValue) string { return strconv.FormatInt(instant.Unix(), 10) },
	"unixEpochMillis": func(instant timeValue) string { return formatUnixTime(instant, time.Millisecond) },
	"unixEpochNanos":  func(instant timeValue) string { return formatUnixTime(instant, time.Nanosecond) },
	"unixToTime":      parseUnixTime,
}

// formatUnixTime returns the number of units since 1970, which can exceed 64 bits.
func formatUnixTime(instant timeValue, unit time.Duration) string {
	count := big.NewInt(instant.Unix())
	count.Mul(count, big.NewInt(int64(time.Second/unit)))
	return count.Add(count, big.NewInt(int64(instant.Nanosecond())/int64(unit))).String()
}

// formatTime formats a time, or a number of Unix seconds, in UTC.
func formatTime(layout string, value any) string {
	instant, isTime := value.(timeValue)
	if !isTime {
		instant = newUTCValue(time.Unix(toInt64(value), 0))
	}
	return instant.UTC().Format(layout)
}

// parseTime returns the zero time if text does not have the layout.
func parseTime(layout, text string, location *time.Location) timeValue {
	instant, _ := time.ParseInLocation(layout, text, location)
	return timeValue{instant}
}

func (e *Executor) parseTimeInZone(layout, zone, text string) timeValue {
	return parseTime(layout, text, getCached(&e.locations, zone, loadLocation))
}

// parseUnixTime selects the unit by the number of digits.
func parseUnixTime(value any) (timeValue, error) {
	const secondsPerDay = 24 * 60 * 60
	text := fmt.Sprint(value)
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return timeValue{}, err
	}
	switch len(text) {
	case 5:
		return newUTCValue(time.Unix(number*secondsPerDay, 0)), nil
	case 10:
		return newUTCValue(time.Unix(number, 0)), nil
	case 13:
		return newUTCValue(time.UnixMilli(number)), nil
	case 16:
		return newUTCValue(time.UnixMicro(number)), nil
	case 19:
		return newUTCValue(time.Unix(0, number)), nil
	}
	return timeValue{}, fmt.Errorf("the Unix time %.40q has %d digits; expected 5, 10, 13, 16 or 19", text, len(text))
}
