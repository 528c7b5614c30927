package patterns

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
	"unsafe"
	"weak"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// FuzzPatternMatchesItsLines checks that a pattern, as the operand of |> and as a regular expression, selects each line that was added to it.
func FuzzPatternMatchesItsLines(f *testing.F) {
	f.Add(`{"user":"alice","a":"<b>"}`+"\r\n", `{"user":"bob","a":"\xff"}`+"\r\n")
	f.Add("a b c d e\nf", "a b c d e")
	f.Add(strings.Repeat("a ", maxWordCount+1), "a "+strings.Repeat("日", maxConstantBytes))
	f.Add("", "\n a")
	f.Add("7"+strings.Repeat("=", maxDelimiterBytes+1), "8"+strings.Repeat("=", maxDelimiterBytes)+"a")
	f.Fuzz(func(t *testing.T, first, second string) {
		set := Set{}
		for line, pattern := range map[string]*Pattern{first: set.AddLine(first), second: set.AddLine(second)} {
			query, err := logql.Parse(fmt.Sprintf(`{app="a"} |> %q |~ %q`, pattern, pattern.FormatRegexp()))
			if err != nil || !utf8.ValidString(pattern.String()) {
				t.Fatalf("the pattern %q of %q is invalid: %v", pattern, line, err)
			}
			processor := query.Log.NewProcessor()
			processor.SetStream(model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "a"}}))
			if !processor.Matches(&model.Entry{Line: []byte(line)}) {
				t.Errorf("the pattern %q does not match %q", pattern, line)
			}
		}
	})
}

func TestPatternDoesNotRetainItsLine(t *testing.T) {
	line := "long line " + strings.Repeat("x", 1<<20)
	reference := weak.Make(unsafe.StringData(line))
	pattern := Set{}.AddLine(line)
	runtime.GC()
	if reference.Value() != nil {
		t.Error("the line is still reachable")
	}
	if expected := "long line <_>"; pattern.String() != expected {
		t.Errorf("expected %q, actual %q", expected, pattern)
	}
}

func TestRegexpOfAPatternMatchesNoLineWithOtherDelimiters(t *testing.T) {
	lines := []string{"processing order 1", "processing order 2 failed: declined", "4bf92f35", "panic: 3\n\tat main", "panic: 4 again"}
	for _, line := range lines {
		expression := regexp.MustCompile(Set{}.AddLine(line).FormatRegexp())
		for _, other := range lines {
			if expression.MatchString(other) != (other == line) {
				t.Errorf("the expression %s of %q: match of %q is %t", expression, line, other, other != line)
			}
		}
	}
}

func TestRegexpOfALongWordMatchesNoOrdinaryLine(t *testing.T) {
	for _, line := range []string{strings.Repeat("a", 2000), strings.Repeat("\U0001F600", 300), strings.Repeat(" ", 2000) + "a", "a" + strings.Repeat("=", 2000)} {
		set := Set{}
		set.AddLine("7")
		expression := regexp.MustCompile(set.AddLine(line).FormatRegexp())
		if !expression.MatchString(line) || expression.MatchString("served the request <_>") {
			t.Errorf("expected %s to match %.20q, and no line of several short words", expression, line)
		}
	}
}

// createRandomLine returns a header and a message, which may have long words, long delimiters, line breaks or many words.
func createRandomLine(random *rand.Rand) string {
	words := []string{"get", "put", "7", "日本", strings.Repeat("a", 1000), strings.Repeat("QUJD0", 300), strings.Repeat("日", 400)}
	delimiters := []string{" ", " ", " ", " ", "=", ": ", " \n", strings.Repeat(" ", 100), strings.Repeat("=", 1100)}
	line := []string{"", "2027/01/10 08:00:00 ", "[main] ", strings.Repeat("7 ", maxWordCount-2)}[random.IntN(4)]
	for count := 1 + random.IntN(4); count > 0; count-- {
		if line += words[random.IntN(len(words))]; count > 1 || random.IntN(4) == 0 {
			line += delimiters[random.IntN(len(delimiters))]
		}
	}
	return line
}

// Patterns are related if they have the same delimiters before each word: a placeholder matches any word.
func TestRegexpSelectsItsOwnLinesAndNoLineOfAnUnrelatedPattern(t *testing.T) {
	for seed := range uint64(10) {
		random, set, patterns := rand.New(rand.NewPCG(seed, 0)), Set{}, map[string]*Pattern{}
		for range 40 {
			line := createRandomLine(random)
			patterns[line] = set.AddLine(line)
		}
		for _, pattern := range patterns {
			expression := regexp.MustCompile(pattern.FormatRegexp())
			for line, other := range patterns {
				isRelated := slices.Equal(pattern.delimiters[:len(pattern.words)], other.delimiters[:len(other.words)])
				if isMatch := expression.MatchString(line); isMatch && !isRelated || !isMatch && other == pattern {
					t.Fatalf("seed %d: the match of the pattern %.200q with %.200q, of the pattern %.200q, is %t", seed, pattern, line, other, isMatch)
				}
			}
		}
	}
}

func TestRegexpOfALongDelimiterMatchesNoLineWithoutIt(t *testing.T) {
	banner := strings.Repeat("=", 132)
	for _, header := range []string{"", "[main] ", "[main] step"} {
		for _, line := range []string{header + banner, header + banner + "\n", header + banner + " summary"} {
			pattern := Set{}.AddLine(line)
			expression := regexp.MustCompile(pattern.FormatRegexp())
			if !expression.MatchString(line) || !expression.MatchString(pattern.String()) {
				t.Errorf("expected %s to match %q and %q", expression, line, pattern)
			}
			for _, message := range []string{"Killed", "panic:\n\tnil map", "request failed"} {
				if expression.MatchString(header + message) {
					t.Errorf("the expression %s of %q matches %q", expression, line, header+message)
				}
			}
		}
	}
}

func TestMessagesHaveTheirOwnPatternsWhateverSurroundsThem(t *testing.T) {
	messages := []string{
		"cache miss occurred", "payment was declined", "payment was accepted", "user logged in", "disk is full",
		"failed: bad \"gateway\" name", "failed: bad \"gateway\" port", "started", "stopped", "paused", "resumed", "failed", "killed",
	}
	for format, expectedCount := range map[string]int{
		`{"ts":"2027-01-10T08:00:00Z","level":"info","service":"shop","user":"%s","region":"eu","msg":%q}`: len(messages),
		`ts=1 level=info service=shop user=%s region=eu zone=a host=web Message=%q`:                        len(messages),
		// Without a known key, only the messages that differ in single words share a pattern.
		`{"ts":"2027-01-10T08:00:00Z","level":"info","service":"shop","user":"%s","region":"eu","text":%q}`: 6,
	} {
		set, patterns := Set{}, map[*Pattern]bool{}
		for _, user := range []string{"alice", "bob", "carol"} {
			for _, message := range messages {
				patterns[set.AddLine(fmt.Sprintf(format, user, message))] = true
			}
		}
		if len(patterns) != expectedCount {
			t.Errorf("%s: expected %d patterns, actual %v", format, expectedCount, patterns)
		}
	}
}

func TestWordOfAMessageWithManyValuesIsAParameter(t *testing.T) {
	set, patterns := Set{}, map[*Pattern]bool{}
	var last *Pattern
	for name := 'a'; name <= 'z'; name++ {
		last = set.AddLine(fmt.Sprintf(`level=info msg="user %c logged in"`, name))
		patterns[last] = true
	}
	if expected := `level=info msg="user <_> logged in"`; last.String() != expected || len(patterns) != minMessageVariants {
		t.Errorf("expected %d patterns that end with %s, actual %v", minMessageVariants, expected, patterns)
	}
}
