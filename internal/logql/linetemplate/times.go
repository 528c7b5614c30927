package linetemplate

import (
	"fmt"
	"strconv"
	"text/template"
	"time"
	_ "time/tzdata" // Every node must know the same zones, with or without a zone database on its disk.
)

var timeFunctions = template.FuncMap{
	"date":            formatTime,
	"toDate":          func(layout, text string) time.Time { return parseTime(layout, text, time.UTC) },
	"unixEpoch":       func(moment time.Time) string { return strconv.FormatInt(moment.Unix(), 10) },
	"unixEpochMillis": func(moment time.Time) string { return strconv.FormatInt(moment.UnixMilli(), 10) },
	"unixEpochNanos":  func(moment time.Time) string { return strconv.FormatInt(moment.UnixNano(), 10) },
	"unixToTime":      parseUnixTime,
}

func (e *Executor) getCurrentTime() time.Time {
	if e.source.CurrentTime == 0 {
		return time.Now().UTC()
	}
	return time.Unix(0, e.source.CurrentTime).UTC()
}

// formatTime formats a time, or a number of Unix seconds, in UTC.
func formatTime(layout string, value any) string {
	moment, isTime := value.(time.Time)
	if !isTime {
		moment = time.Unix(toInt64(value), 0)
	}
	return moment.UTC().Format(layout)
}

// parseTime returns the zero time if text does not have the layout.
func parseTime(layout, text string, location *time.Location) time.Time {
	moment, _ := time.ParseInLocation(layout, text, location)
	return moment
}

func (e *Executor) parseTimeInZone(layout, zone, text string) time.Time {
	if zone == "Local" {
		zone = "UTC"
	}
	return parseTime(layout, text, getCached(&e.locations, zone, time.LoadLocation))
}

// parseUnixTime selects the unit by the number of digits.
func parseUnixTime(value any) (time.Time, error) {
	const secondsPerDay = 24 * 60 * 60
	text := fmt.Sprint(value)
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return time.Time{}, err
	}
	switch len(text) {
	case 5:
		return time.Unix(number*secondsPerDay, 0).UTC(), nil
	case 10:
		return time.Unix(number, 0).UTC(), nil
	case 13:
		return time.UnixMilli(number).UTC(), nil
	case 16:
		return time.UnixMicro(number).UTC(), nil
	case 19:
		return time.Unix(0, number).UTC(), nil
	}
	return time.Time{}, fmt.Errorf("the Unix time %.40q has %d digits; expected 5, 10, 13, 16 or 19", text, len(text))
}
