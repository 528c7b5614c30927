package lexer

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unsafe"
)

func TestStepHasTheSizeThatAssemblyAssumes(t *testing.T) {
	if size := unsafe.Sizeof(step{}); size != 64 {
		t.Errorf("a step has %d bytes, expected 64", size)
	}
}

var tokens = []string{`"`, `"`, `"a":`, `\`, `\"`, `[`, `]`, `{`, `}`, `,`, `:`, ` `, ` `, `=`, ` a=`, "\n", `.`, `-`, `0`, `1`, `12`, `a`, `x`, `é`,
	`true`, `false`, `null`, `12:34:56`, `1.2.3.4`, `0123abcd`, `3f2a9c1e-77b1-4c0d-ae55-0a1b2c3d4e5f`, strings.Repeat("7", 56), strings.Repeat("x", 56)}

// mutateText replaces, inserts or removes up to maxCount tokens of text.
func mutateText(random *rand.Rand, text string, maxCount int) string {
	for range random.IntN(maxCount + 1) {
		start := random.IntN(len(text) + 1)
		text = text[:start] + strings.Repeat(tokens[random.IntN(len(tokens))], min(random.IntN(4), 1)) + text[min(start+random.IntN(2), len(text)):]
	}
	return text
}

func FuzzSkipArrayEqualsPortable(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		f.Add(mutateText(random, `1,-0.5, "a\"",{"k": [true,false,null],"l":{}},[]]`, 2), uint8(random.IntN(4)/3))
	}
	for depth := MaxArrayDepth - 1; depth <= MaxArrayDepth; depth++ {
		f.Add(strings.Repeat("[", depth)+strings.Repeat("]", depth+1), uint8(0))
	}
	for digitCount := windowBits - 2; digitCount <= 2*windowBits+2; digitCount++ {
		f.Add(strings.Repeat("0", digitCount)+"]", uint8(0))
		f.Add(strings.Repeat("7", digitCount)+"."+strings.Repeat("0", digitCount)+"]", uint8(0))
	}
	f.Fuzz(func(t *testing.T, rest string, ignoredCount uint8) {
		text, end := newText("["+rest), 1+max(len(rest)-int(ignoredCount), 0)
		if actual, expected := text.skipArray(0, end), text.skipArrayPortable(0, end); actual != expected {
			t.Errorf("the array %q ends at %d, expected %d", text.Data[:end], actual, expected)
		}
	})
}

var kindPatterns = map[Kind]*regexp.Regexp{
	KindQuoted: regexp.MustCompile(`(?s)^([^"\\]|\\.)*$`),
	KindScalar: regexp.MustCompile(`^(true|false|null|-?(0|[1-9][0-9]*)(\.[0-9]+)?)$`),
	KindBare:   regexp.MustCompile(`^[^"\x00- ]+$`),
	KindProse:  regexp.MustCompile(`^[^"=]+$`),
	KindArray:  regexp.MustCompile(`(?s)^\[.*\]$`),
	KindNumber: regexp.MustCompile(`^[0-9]{1,19}$`),
}

// FuzzMatcher checks that a match has the literals of its pattern, and values of the pattern's kinds.
func FuzzMatcher(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const lineCount = 400
		random := rand.New(rand.NewPCG(2, seed))
		split := []func(*Text, []Slot, int, int) []Slot{(*Text).SplitFields, (*Text).SplitFields, (*Text).SplitWords, (*Text).SplitDigits}[seed%4]
		template := []string{`{"a":"x","b":12,"c":[1,{"d":0.5}],"a key that is longer than one step":true}`, "done a=1 b=[x y] c=\"z\"\n\tat",
			`12:34:56.7 from 1.2.3.4 id 0123abcd {"k":5} 3f2a9c1e-77b1-4c0d-ae55-0a1b2c3d4e5f`, `u12-34ms`}[seed%4]
		var content string
		spans := make([]Span, lineCount)
		for index := range spans {
			line := mutateText(random, template, 2)
			spans[index] = Span{uint32(len(content)), uint32(len(line))}
			content += line
		}
		var m Matcher
		m.Reset()
		text, slots := newText(content), make([][]Slot, lineCount)
		for index, span := range spans {
			if text.MatchSpans(&m, spans[index:][:1]) == 1 {
				match := m.Matches[len(m.Matches)-1]
				checkMatch(t, content, span, m.Values[match.FirstValue:], spans[match.ID], slots[match.ID])
				continue
			}
			slots[index] = split(text, nil, int(span.Start), int(span.GetEnd()))
			if pattern := m.AddPattern(text.Data, span, slots[index], uint32(index)); random.IntN(4) == 0 {
				m.RemovePattern(pattern)
				slots[index] = nil
				m.SortSteps()
			}
		}
		if len(m.Matches) < lineCount/5 {
			t.Errorf("%d of %d lines match, though a third equal the template", len(m.Matches), lineCount)
		}
	})
}

func checkMatch(t *testing.T, content string, span Span, values []Span, example Span, slots []Slot) {
	t.Helper()
	if len(values) != len(slots) {
		t.Fatalf("a match has %d values, expected %d", len(values), len(slots))
	}
	actual, position := "", example.Start
	for index, slot := range slots {
		value := content[values[index].Start:values[index].GetEnd()]
		if pattern := kindPatterns[slot.Kind]; pattern != nil && !pattern.MatchString(value) {
			t.Fatalf("%q does not have the kind %s", value, kindNames[slot.Kind])
		}
		actual += content[position:slot.Start] + value
		position = slot.End
	}
	if actual += content[position:example.GetEnd()]; actual != content[span.Start:span.GetEnd()] {
		t.Fatalf("the match gives %q, expected %q", actual, content[span.Start:span.GetEnd()])
	}
}
