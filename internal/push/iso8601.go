package push

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

// parseExtendedISO8601 reads text, which starts with a date of the form 2006-01-02.
func parseExtendedISO8601(text string) (_ time.Time, isValid bool) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		parsed, err = parseRFC3339(completeISO8601(text))
	}
	return parsed, err == nil
}

// namedZonePattern matches an offset with a redundant suffix, as from Java's ZonedDateTime and Go's Time.String.
var namedZonePattern = regexp.MustCompile(`^(Z|[+-]\d\d:?\d\d)(?:\[[\w/+:-]+\]| (?:[A-Za-z]{3,5}|[+-]\d+)(?: m=[+-][\d.]+)?)$`)

// completeISO8601 adds to text, which starts with a date, the parts that RFC 3339 requires.
func completeISO8601(text string) string {
	const midnight, clockOffset = "T00:00:00", len(time.DateOnly)
	clock, zone := strings.TrimSuffix(strings.TrimSuffix(text[clockOffset:], " UTC"), " GMT"), "Z"
	if index := strings.IndexAny(clock, "+-Zz"); index >= 0 {
		clock, zone = strings.TrimSuffix(clock[:index], " "), clock[index:]
	}
	if len(clock) == 0 || len(clock) == len("T15") || len(clock) == len("T15:04") {
		clock += midnight[len(clock):]
	}
	if match := namedZonePattern.FindStringSubmatch(zone); match != nil {
		zone = match[1]
	}
	switch len(zone) {
	case len("+07"):
		zone += ":00"
	case len("+0700"):
		zone = zone[:3] + ":" + zone[3:]
	}
	return text[:clockOffset] + clock + zone
}

// iso8601Pattern captures the date, hours, minutes, seconds, fraction and zone of a time with optional separators.
var iso8601Pattern = regexp.MustCompile(
	`^(\d{4}-?(?:\d\d-?\d\d|\d{3}|W\d\d-?[1-7]))[Tt ]([01]\d|2[0-4])(?::?([0-5]\d)(?::?([0-5]\d|60))?)?(?:[.,](\d+))?([ Zz+-].*)?$`)

// parseOtherISO8601 reads the basic format, ordinal and week dates, fractions of hours and minutes, and the hour 24.
func parseOtherISO8601(text string) (_ time.Time, isValid bool) {
	match := iso8601Pattern.FindStringSubmatch(text)
	if match == nil {
		return time.Time{}, false
	}
	date, isDateValid := parseISO8601Date(strings.ReplaceAll(match[1], "-", ""))
	midnight, isZoneValid := parseExtendedISO8601(date.Format(time.DateOnly) + "T00:00:00" + match[6])
	var clock, lastUnit time.Duration
	for index, unit := range []time.Duration{time.Hour, time.Minute, time.Second} {
		if count, err := strconv.Atoi(match[2+index]); err == nil {
			clock, lastUnit = clock+time.Duration(count)*unit, unit
		}
	}
	// The fraction is read as one of a second, with 9 digits. The pattern makes it valid.
	billionths, _ := strconv.Atoi((match[5] + "000000000")[:9])
	clock += time.Duration(billionths) * (lastUnit / time.Second)
	return midnight.Add(clock), isDateValid && isZoneValid && (match[2] != "24" || clock == 24*time.Hour)
}

// parseISO8601Date reads a calendar, ordinal or week date without separators.
func parseISO8601Date(text string) (_ time.Time, isValid bool) {
	yearText, weekText, isWeekDate := strings.Cut(text, "W")
	if !isWeekDate {
		layout := "20060102"
		if len(text) < len(layout) {
			layout = "2006002"
		}
		date, err := time.Parse(layout, text)
		return date, err == nil
	}
	// January 4 is always in week 1, and a week starts on Monday.
	const daysPerWeek = 7
	reference, _ := time.Parse("20060102", yearText+"0104")
	week, _ := strconv.Atoi(weekText[:2])
	date := reference.AddDate(0, 0, (week-1)*daysPerWeek+int(weekText[2]-'1')-int(reference.Weekday()+daysPerWeek-1)%daysPerWeek)
	_, actualWeek := date.ISOWeek()
	return date, actualWeek == week
}
