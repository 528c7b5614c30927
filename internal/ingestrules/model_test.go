package ingestrules

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"ringlog/internal/model"
)

var testPatterns = []string{
	`[0-9]{3}`, `\b[0-9]+\b`, `^ab?`, `(?m)^1|2$`, `(a)(?P<digit>[0-9])?`, `(?i)B+`, `é|\n`, `a.*1|a`, `\Ba`, `\b|1`, `\Qa1`, `(?:a|1)+b`,
}

func drawText(t *rapid.T, label string) string {
	return strings.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "1", "2", "123", " ", "é", "\n"}), 0, 7).Draw(t, label), "")
}

// replaceNaively is regexp.Regexp.ReplaceAllString without the empty matches.
func replaceNaively(pattern, replacement, text string) string {
	var output []byte
	expression, start := regexp.MustCompile(pattern), 0
	for _, bounds := range expression.FindAllStringSubmatchIndex(text, -1) {
		if bounds[1] > bounds[0] {
			output, start = expression.ExpandString(append(output, text[start:bounds[0]]...), replacement, text, bounds), bounds[1]
		}
	}
	return string(output) + text[start:]
}

func TestReplacementMatchesPackageRegexp(t *testing.T) {
	atoms := rapid.SampledFrom([]string{
		"a", "a+", "b?", "[12]{2,}", `\b`, `\B`, "^", "$", "(?m:$)", "(?m:^)", ".", ".*?", `\s`, "é", "(?i:[KÉ])", "(?i:k)", "[^a]", "(?:1|ab)", `\x{FFFD}`,
	})
	joinAtoms := func(atoms []string) string { return strings.Join(atoms, "") }
	patterns := rapid.OneOf(rapid.SampledFrom(testPatterns), rapid.Map(rapid.SliceOfN(atoms, 1, 4), joinAtoms).
		Filter(func(pattern string) bool { return !regexp.MustCompile(pattern).MatchString("") }))
	rapid.Check(t, func(t *rapid.T) {
		pattern, replacement := patterns.Draw(t, "pattern"), "<$$>"
		if strings.Contains(pattern, "digit") {
			replacement = "${digit}x$1"
		}
		text := drawText(t, "text") + rapid.SampledFrom([]string{"", "\xff1", "\xc3a", "\u212ak"}).Draw(t, "invalid") + drawText(t, "tail")
		if rapid.IntRange(0, 9).Draw(t, "length") == 0 {
			text += strings.Repeat("-", 4*maxFinderBytes) + text
		}
		compiled, err := compilePattern(pattern, &replacement)
		if err != nil {
			t.Fatal(err)
		}
		actual, hasMatch := (&replacer{pattern: compiled}).appendReplaced(nil, []byte(text), 1<<20)
		if !hasMatch {
			actual = []byte(text)
		}
		if expected := replaceNaively(pattern, replacement, text); string(actual) != expected {
			t.Fatalf("result %.200q, expected %.200q", actual, expected)
		}
	})
}

type modelRule struct {
	Rule
	app, substring string
}

func drawRules(t *rapid.T) (rules []modelRule) {
	for index := range rapid.IntRange(1, 4).Draw(t, "rule count") {
		rule := modelRule{
			Rule: Rule{Name: fmt.Sprint("r", index), Action: rapid.SampledFrom([]Action{Drop, Redact, Redact}).Draw(t, "action"), Query: "{}"},
			app:  rapid.SampledFrom([]string{"", "x", "y"}).Draw(t, "app"), substring: rapid.SampledFrom([]string{"", "a", "12"}).Draw(t, "filter"),
		}
		if rule.app != "" {
			rule.Query = fmt.Sprintf("{app=%q}", rule.app)
		}
		if rule.substring != "" {
			rule.Query += fmt.Sprintf(" |= %q", rule.substring)
		}
		if rule.Action == Redact {
			rule.Pattern = rapid.SampledFrom(testPatterns).Draw(t, "pattern")
			rule.Replacement = new(rapid.SampledFrom([]string{"", "#", "1"}).Draw(t, "replacement"))
		}
		rules = append(rules, rule)
	}
	return rules
}

func formatRules(rules []modelRule) string {
	var texts []string
	for _, rule := range rules {
		text, _ := json.Marshal(rule.Rule)
		texts = append(texts, string(text))
	}
	return strings.Join(texts, ",")
}

// applyNaively returns the stored form of pushed, and adds to effects.
func applyNaively(rules []modelRule, pushed inputEntry, effects map[string]Effect) (entry inputEntry, isKept bool) {
	effect := Effect{LineCount: 1, ByteCount: int64(len(pushed.Line))}
	if pushed.Note != "" {
		effect.ByteCount += int64(len("note" + pushed.Note))
	}
	rules = slices.DeleteFunc(slices.Clone(rules), func(rule modelRule) bool { return rule.app != "" && rule.app != pushed.App })
	for _, rule := range rules {
		if rule.Action == Drop && strings.Contains(pushed.Line, rule.substring) {
			effects[rule.Name] = effects[rule.Name].Add(effect)
			return entry, false
		}
	}
	entry = pushed
	for _, rule := range rules {
		previous := entry
		if rule.Action == Redact {
			entry.User = replaceNaively(rule.Pattern, *rule.Replacement, entry.User)
		}
		if rule.Action == Redact && strings.Contains(pushed.Line, rule.substring) {
			entry.Line = replaceNaively(rule.Pattern, *rule.Replacement, entry.Line)
			entry.Note = replaceNaively(rule.Pattern, *rule.Replacement, entry.Note)
		}
		if entry != previous {
			effects[rule.Name] = effects[rule.Name].Add(effect)
		}
	}
	return entry, true
}

func TestRulesMatchANaiveModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rules, expectedCounts, expectedEffects := drawRules(t), map[inputEntry]int{}, map[string]Effect{}
		var pushed []inputEntry
		for range rapid.IntRange(1, 12).Draw(t, "entry count") {
			entry := inputEntry{
				App: rapid.SampledFrom([]string{"x", "y"}).Draw(t, "app"), User: rapid.SampledFrom([]string{"u", "u 123", "u 212"}).Draw(t, "user"),
				Timestamp: testTime + rapid.SampledFrom([]int64{0, 0, 1, 1e6}).Draw(t, "offset"), Line: drawText(t, "line"), Note: drawText(t, "note"),
			}
			for range rapid.IntRange(1, 2).Draw(t, "repetitions") {
				pushed = append(pushed, entry)
				if stored, isKept := applyNaively(rules, entry, expectedEffects); isKept {
					expectedCounts[stored]++
				}
			}
		}
		actual, actualCounts, rawBytes := mustDecode(t, formatRules(rules), newRequest(pushed...)), map[inputEntry]int{}, int64(0)
		for _, entry := range actual.entries {
			actualCounts[entry.inputEntry]++
		}
		if !maps.Equal(expectedCounts, actualCounts) || !maps.Equal(expectedEffects, actual.Effects) {
			t.Fatalf("entries %#v and effects %v, expected %#v and %v", actualCounts, actual.Effects, expectedCounts, expectedEffects)
		}
		for index, run := range actual.batch.Runs {
			isSorted := slices.IsSortedFunc(run.Entries, func(x, y model.Entry) int { return model.CompareEntries(&x, &y) })
			if !isSorted || index > 0 && bytes.Compare(actual.batch.Runs[index-1].Key, run.Key) >= 0 {
				t.Fatalf("run %d is out of order", index)
			}
			for _, entry := range run.Entries {
				rawBytes += measureEntry(&entry).ByteCount
			}
		}
		if actual.batch.RawBytes != rawBytes || actual.batch.EntryCount != len(actual.entries) || countDistinct(actual) != len(actual.entries) {
			t.Fatalf("the batch counts %d entries of %d bytes, and %d are distinct; expected %d of %d bytes",
				actual.batch.EntryCount, actual.batch.RawBytes, countDistinct(actual), len(actual.entries), rawBytes)
		}
		// A resend after the removal of all drop rules adds only the dropped entries.
		redactions := slices.DeleteFunc(rules, func(rule modelRule) bool { return rule.Action == Drop })
		resent := mustDecode(t, formatRules(redactions), newRequest(pushed...))
		if count := countDistinct(actual, resent); count != len(pushed) {
			t.Fatalf("both attempts store %d entries, expected %d", count, len(pushed))
		}
	})
}
