package model

import (
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestMatcherAgreesWithAnchoredRegexp(t *testing.T) {
	join := func(t *rapid.T, name string, maxCount int, parts ...string) string {
		return strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 0, maxCount).Draw(t, name), "")
	}
	rapid.Check(t, func(t *rapid.T) {
		pattern := join(t, "pattern", 6, "a", "é", "|", "|", `\.`, `\|`, ".", "(", "(?:", ")", `\`, `\d`)
		matchType := rapid.SampledFrom([]MatchType{MatchRegexp, MatchNotRegexp}).Draw(t, "type")
		matcher, err := NewMatcher(matchType, "name", pattern)
		if _, expectedError := regexp.Compile(pattern); (err == nil) != (expectedError == nil) {
			t.Fatalf("expected the error %v, actual %v", expectedError, err)
		}
		for count := 0; err == nil && count < 20; count++ {
			value := join(t, "value", 2, "a", "é", ".", "|", "1")
			if expected := regexp.MustCompile(`^(?:`+pattern+`)$`).MatchString(value) == (matchType == MatchRegexp); matcher.Matches([]byte(value)) != expected {
				t.Fatalf("value %q: expected %v", value, expected)
			}
		}
	})
}

func TestListOfNamesIsNotCompiled(t *testing.T) {
	if matcher, _ := NewMatcher(MatchRegexp, "pod", `(web-1|web\.2)`); matcher.pattern != nil {
		t.Error("expected no compiled expression")
	}
}
