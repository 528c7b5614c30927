package logql_test

import (
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestEntryThatAgesAfterItsMatchGetsAllStages(t *testing.T) {
	query := parseQuery(t, `{app="a"} | label_format age="{{ sub (unixEpoch now) (unixEpoch __timestamp__) }}"`+
		` | age < 5 | line_format "formatted"`)
	entry := &model.Entry{Timestamp: int64(time.Hour), Line: []byte("stored")}
	for age, expected := range map[time.Duration]bool{0: true, time.Minute: false} {
		processor := query.WithCurrentTime(entry.Timestamp + int64(age)).Log.NewProcessor()
		processor.SetStream(makeKey(map[string]string{"app": "a"}))
		if actual := processor.Matches(entry); actual != expected {
			t.Errorf("age %s: Matches is %t, expected %t", age, actual, expected)
		}
		if actual := processor.Materialize(entry).Line; actual != "formatted" {
			t.Errorf("age %s: actual line %q, expected the output of line_format", age, actual)
		}
	}
}

func TestOnlyCallsOfNowReadTheClock(t *testing.T) {
	for stages, expected := range map[string]bool{
		`| line_format "{{ now }}"`:                                   true,
		`| line_format "{{ if .a }}{{ now.Unix }}{{ end }}"`:          true,
		`| label_format b=a, c="{{ \x6eow | unixEpoch }}"`:            true,
		`| line_format "{{ .a }} is now {{ .now }} {{ \"now\" }}"`:    false,
		`| label_format b="{{.a}}" != "now" | line_format "{{ .b }}"`: false,
		`|= "{{ now }}" | line_format "{{ __timestamp__ }}"`:          false,
	} {
		if actual := parseQuery(t, `{app="a"} `+stages).Log.CallsNow(); actual != expected {
			t.Errorf("%s: CallsNow is %t, expected %t", stages, actual, expected)
		}
	}
}
