package logql_test

import (
	"errors"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
)

func TestLevelFilterMatchesAStreamWithItsOwnSpellingOfTheLevel(t *testing.T) {
	processor := parseQuery(t, `{app="a"} | detected_level="error"`).Log.NewProcessor()
	processor.SetStream(makeKey(map[string]string{"app": "a", "detected_level": "ERROR"}))
	knownbug.Expect(t, "A stream label detected_level hides the level", func() error {
		if !processor.Matches(&model.Entry{Timestamp: second, Line: []byte("payment declined"), Level: model.LevelError}) {
			return errors.New("the filter drops an entry whose level is error")
		}
		return nil
	})
}
