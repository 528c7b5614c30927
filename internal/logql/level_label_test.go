package logql_test

import (
	"testing"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

func TestLevelFilterMatchesAStreamWithItsOwnSpellingOfTheLevel(t *testing.T) {
	run := model.Run{Key: makeKey(map[string]string{"app": "a", "detected_level": "ERROR"}), Entries: []model.Entry{
		{Timestamp: second - 2, Line: []byte("n=1"), Level: model.LevelError},
		{Timestamp: second - 1, Line: []byte("n=2"), Level: model.LevelError},
		{Timestamp: second, Line: []byte("n=3"), Level: model.LevelWarn},
	}}
	for stages, expected := range map[string]int{
		`| detected_level="error"`: 2, `| detected_level!="error"`: 1, `| detected_level=~"warn|info"`: 1, `| detected_level!~"err.*|warn"`: 0,
		`| detected_level="ERROR"`: 3, `| detected_level!="ERROR"`: 0, `| detected_level="info"`: 0, `| detected_level=""`: 0,
		`| detected_level_extracted="error"`: 2, `| logfmt | n > 1 and detected_level="error"`: 1, `| keep detected_level | detected_level="warn"`: 1,
		`| drop detected_level | detected_level="error"`: 0, `| label_format detected_level="x" | detected_level="error"`: 0,
	} {
		processor, actual := parseQuery(t, `{app="a"} `+stages).Log.NewProcessor(), 0
		processor.SetStream(run.Key)
		for _, entry := range run.Entries {
			if processor.Matches(&entry) {
				actual++
			}
		}
		if actual != expected {
			t.Errorf("%s keeps %d entries, expected %d", stages, actual, expected)
		}
		// evaluateCells selects the form of a run by its index.
		for form := range 3 {
			query := `sum(count_over_time({app="a"} ` + stages + ` [1m])) or vector(0)`
			result, err := evaluateCells(t, query, logql.Steps{Start: second, End: second}, logql.Limits{}, append(make([]model.Run, form), run))
			if err != nil || result.Series[0].Points[0].Value != float64(expected) {
				t.Errorf("%s in form %d gives %v and the error %v, expected %d", query, form, result.Series, err, expected)
			}
		}
	}
}
