package linetemplate

import (
	"errors"
	"fmt"
	"regexp"
	"time"
)

// A template must give one result for an entry, on any node and in any execution. This file removes what time.Time and fmt expose
// of the process: its time zone and its addresses.

var errNoCurrentTime = errors.New("the query was compiled without a value for now")

// timeValue is a time in a template, which can call its methods. It overrides each method that returns a time.
type timeValue struct{ hiddenTime }

// hiddenTime has an unexported name, so that a template cannot select the field.
type hiddenTime = time.Time

func newUTCValue(instant time.Time) timeValue { return timeValue{instant.UTC()} }

func (t timeValue) Local() timeValue                   { return t.UTC() }
func (t timeValue) UTC() timeValue                     { return newUTCValue(t.hiddenTime) }
func (t timeValue) In(zone *time.Location) timeValue   { return timeValue{t.hiddenTime.In(zone)} }
func (t timeValue) Add(d time.Duration) timeValue      { return timeValue{t.hiddenTime.Add(d)} }
func (t timeValue) Round(d time.Duration) timeValue    { return timeValue{t.hiddenTime.Round(d)} }
func (t timeValue) Truncate(d time.Duration) timeValue { return timeValue{t.hiddenTime.Truncate(d)} }

func (t timeValue) AddDate(years, months, days int) timeValue {
	return timeValue{t.hiddenTime.AddDate(years, months, days)}
}

func (t timeValue) Sub(other timeValue) time.Duration { return t.hiddenTime.Sub(other.hiddenTime) }
func (t timeValue) Compare(other timeValue) int       { return t.hiddenTime.Compare(other.hiddenTime) }
func (t timeValue) Before(other timeValue) bool       { return t.Compare(other) < 0 }
func (t timeValue) Equal(other timeValue) bool        { return t.Compare(other) == 0 }
func (t timeValue) After(other timeValue) bool        { return t.Compare(other) > 0 }

func (e *Executor) getCurrentTime() (timeValue, error) {
	if e.source.CurrentTime == 0 {
		return timeValue{}, errNoCurrentTime
	}
	return newUTCValue(time.Unix(0, e.source.CurrentTime)), nil
}

// pointerVerbPattern matches a format of printf with the verb p.
var pointerVerbPattern = regexp.MustCompile(`^(?:[^%]|%[-+# .*\d\[\]]*[^-+# .*\d\[\]])*%[-+# .*\d\[\]]*p`)

// hideAddresses replaces those arguments of printf that contain a pointer, which a verb such as d prints. Like chargeEach, it
// panics if format is not allowed.
func hideAddresses(format string, arguments []any) {
	for index, argument := range arguments {
		switch argument.(type) {
		case string, int, int64, float64:
		case timeValue, *time.Location:
			arguments[index] = fmt.Sprint(argument)
		default:
			if pointerVerbPattern.MatchString(format) {
				panic(errors.New("the printf verb p is not supported"))
			}
		}
	}
}
