package textsearch

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/sched/checkpoint"
)

func TestCheckpointEndsAMatchWithinALine(t *testing.T) {
	// Without checkpoints, the match takes minutes.
	expression, err := CompileRegexp(strings.Repeat(`\w{1000}`, 50) + `\W`)
	if err != nil {
		t.Fatal(err)
	}
	counter := checkpoint.NewCounter(func() error { return context.Canceled })
	line := bytes.Repeat([]byte("a"), 1<<20)
	if expression.MatchWithCheckpoints(line, counter) || expression.FindSubmatchIndex(line, counter) != nil || !errors.Is(counter.Err(), context.Canceled) {
		t.Errorf("expected no match and the checkpoint's error, actual %v", counter.Err())
	}
}

func TestCheckpointsDoNotChangeMatches(t *testing.T) {
	line := []byte(strings.Repeat("é\xffab ", 30_000) + "a" + strings.Repeat("b", 20))
	for _, pattern := range []string{`(a)[ab]{20}$`, `\b(a)([ab]{20})\b`, `a[ab]{21}`} {
		expression, err := CompileRegexp(pattern)
		if err != nil {
			t.Fatal(err)
		}
		checkpointCount := 0
		counter := checkpoint.NewCounter(func() error {
			checkpointCount++
			return nil
		})
		expected, actual := regexp.MustCompile(pattern).FindSubmatchIndex(line), expression.FindSubmatchIndex(line, counter)
		if !slices.Equal(actual, expected) || expression.MatchWithCheckpoints(line, counter) != (expected != nil) || checkpointCount < 10 {
			t.Errorf("%s: expected %v, actual %v after %d checkpoints", pattern, expected, actual, checkpointCount)
		}
	}
}
