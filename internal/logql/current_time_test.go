package logql_test

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
)

func TestEntryThatAgesAfterItsMatchGetsAllStages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		processor := parseQuery(t, `{app="a"} | label_format age="{{ sub (unixEpoch now) (unixEpoch __timestamp__) }}"`+
			` | age < 5 | line_format "formatted"`).Log.NewProcessor()
		processor.SetStream(makeKey(map[string]string{"app": "a"}))
		entry := &model.Entry{Timestamp: time.Now().UnixNano(), Line: []byte("stored")}
		if !processor.Matches(entry) {
			t.Fatal("a new entry does not match")
		}
		time.Sleep(time.Minute)
		if actual := processor.Materialize(entry).Line; actual != "formatted" {
			t.Errorf("actual line %q, expected the output of line_format", actual)
		}
	})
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
		if actual := parseQuery(t, `{app="a"} `+stages).Log.ReadsClock(); actual != expected {
			t.Errorf("%s: ReadsClock is %t, expected %t", stages, actual, expected)
		}
	}
}
