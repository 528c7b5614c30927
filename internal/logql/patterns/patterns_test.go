package patterns

import (
	"fmt"
	"regexp"
	"runtime"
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
	f.Add(strings.Repeat("a ", maxWordCount+1), "a "+strings.Repeat("日", maxPrefixBytes))
	f.Add("", "\n a")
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
