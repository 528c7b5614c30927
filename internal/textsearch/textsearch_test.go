package textsearch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/slowtest"
)

func generateText(random *rand.Rand, maxCount int, pieces ...string) string {
	var text strings.Builder
	for range random.IntN(maxCount + 1) {
		text.WriteString(pieces[random.IntN(len(pieces))])
	}
	return text.String()
}

func TestLiteralEqualsBytesIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50000 {
		pieces := []string{"a", "B", "b", "A", "@", "`", "\x00", " "}[:2+random.IntN(7)]
		needle, haystack := generateText(random, 6, pieces...), []byte(generateText(random, 200, pieces...))
		if actual, expected := NewLiteral(needle).Index(haystack), bytes.Index(haystack, []byte(needle)); actual != expected {
			t.Fatalf("index of %q in %q is %d; expected %d", needle, haystack, actual, expected)
		}
		expected := bytes.Index(bytes.ToLower(haystack), []byte(strings.ToLower(needle)))
		if actual := newLiteral(needle, true).Index(haystack); actual != expected {
			t.Fatalf("index of %q in %q, ignoring case, is %d; expected %d", needle, haystack, actual, expected)
		}
	}
}

func TestLiteralAtEveryPosition(t *testing.T) {
	literal := NewLiteral("xyz")
	for length := range 200 {
		for position := range length {
			// A match that the end of the haystack cuts continues in its capacity.
			haystack, expected := make([]byte, length+3), position
			if copy(haystack[position:], "xyz"); position+3 > length {
				expected = -1
			}
			if actual := literal.Index(haystack[:length]); actual != expected {
				t.Fatalf("index in %d bytes is %d; expected %d", length, actual, expected)
			}
		}
	}
}

func TestLiteralWithManyCandidates(t *testing.T) {
	needle := strings.Repeat("zq", 500) + "e"
	haystack := []byte(strings.Repeat("zq", 50000) + "e")
	if actual, expected := NewLiteral(needle).Index(haystack), len(haystack)-len(needle); actual != expected {
		t.Errorf("index is %d; expected %d", actual, expected)
	}
}

func generatePattern(random *rand.Rand, depth int) string {
	if depth == 0 {
		return generateText(random, 3, "a", "b", "k", "S", "ak", "é", "\u212a", "\u017f", `\x{FFFD}`, "1", " ", ".", "[ab]", "[kK]",
			`[^a]`, `\d`, `\w`, "^", "$", `\b`, `\B`, `\n`)
	}
	formats := []string{
		"%s%s", "%s%s", "%s|%s", "(%s|%s)", "(?i:%s)%s", "(?i)%s%s", "(?ms)%s%s", "(%s)*%s", "%s(%s)+", "(%s)?%s", "(%s){2}%s", "%s.*%s", ".*%s%s.*",
		"%s(.*?)%s", "(%s[ab]+)(%s)??", "(%s[^b]{1,2}?)%s", `%s(\w{0,3})%s`,
	}
	return fmt.Sprintf(formats[random.IntN(len(formats))], generatePattern(random, random.IntN(depth)), generatePattern(random, depth-1))
}

// checkRegexp compares Match and the block filter with package regexp. It selects the lines whose bit is set in selection.
func checkRegexp(t *testing.T, pattern string, lines []string, selection uint64) {
	reference, err := regexp.Compile(pattern)
	if err != nil {
		return
	}
	compiled, err := CompileRegexp(pattern)
	if err != nil {
		t.Fatal(err)
	}
	anchored, err := CompileAnchoredRegexp(pattern)
	if err != nil {
		t.Fatal(err)
	}
	finder := compiled.NewSubmatchFinder()
	for _, line := range lines {
		// The finder matches only ASCII lines by itself.
		for _, line := range []string{line, strings.Map(func(character rune) rune { return min(character, 'z') }, line)} {
			if actual, expected := finder.FindSubmatchIndex([]byte(line), nil), reference.FindStringSubmatchIndex(line); !slices.Equal(actual, expected) {
				t.Fatalf("%q on %q has the groups %v; expected %v", pattern, line, actual, expected)
			}
		}
	}
	reference.Longest()
	block, offsets, keep := []byte("ak"), []uint32{2}, make([]bool, len(lines))
	for index, line := range lines {
		block = append(block, line...)
		offsets, keep[index] = append(offsets, uint32(len(block))), selection>>index&1 == 1
	}
	NewBlockFilter(compiled.Requirement()).FilterLines(block, offsets, keep)
	for index, line := range lines {
		expected, satisfiesRequirement := reference.MatchString(line), compiled.Requirement().Match([]byte(line))
		if actual := compiled.Match([]byte(line)); actual != expected || expected && !satisfiesRequirement {
			t.Fatalf("%q on %q: Match is %v and the requirement is %v; expected %v", pattern, line, actual, satisfiesRequirement, expected)
		}
		if actual := anchored.Match([]byte(line)); actual != (expected && reference.FindString(line) == line) {
			t.Fatalf("%q on %q: the anchored Match is %v", pattern, line, actual)
		}
		if keep[index] != (satisfiesRequirement && selection>>index&1 == 1) {
			t.Fatalf("%q: keep[%d] is %v for the lines %q and the selection %b", pattern, index, keep[index], lines, selection)
		}
	}
}

func TestRegexpEqualsPackageRegexp(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(3, 4))
	lines := make([]string, 40)
	for range 10000 {
		for index := range lines {
			lines[index] = generateText(random, 8, "a", "A", "b", "k", "K", "s", "S", "é", "É", "\u212a", "\u017f", "\xff", "\xc3", "\ufffd", "1", " ", "\n")
		}
		checkRegexp(t, generatePattern(random, 3), lines, random.Uint64()|random.Uint64())
	}
}

func FuzzRegexp(f *testing.F) {
	f.Add(`(?i)disk|\bnet\w+$`, "di\u017f\u212a", "a network")
	f.Add(`a|\Qb)`, "b)", "ab)")
	f.Add(`a[ab]{20}$`, strings.Repeat("ab", 20), strings.Repeat("ba", 20)) // Too many states for an automaton.
	f.Fuzz(func(t *testing.T, pattern, first, second string) {
		if len(pattern) < 100 {
			checkRegexp(t, pattern, []string{first, second}, 3)
		}
	})
}

func TestRequirement(t *testing.T) {
	for pattern, expected := range map[string]string{
		`(?i)error|exception`: "error exception;",
		`(?i).*disk.*`:        "disk \u212a \u017f;",
		`GET /\w+ timeout`:    " timeout;GET /;",
		`(foo\d+|ba[rz])+x*`:  "foo bar baz;",
		`foo|\d+`:             "",
	} {
		compiled, err := CompileRegexp(pattern)
		if err != nil {
			t.Fatal(err)
		}
		actual := ""
		for _, clause := range compiled.Requirement() {
			var texts []string
			for _, literal := range clause {
				texts = append(texts, string(literal.text))
			}
			actual += strings.Join(texts, " ") + ";"
		}
		if actual != expected {
			t.Errorf("requirement of %s is %q; expected %q", pattern, actual, expected)
		}
	}
}

func BenchmarkBlock(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	block, offsets := []byte{}, []uint32{0}
	for len(block) < 512<<10 {
		block = fmt.Appendf(block, `{"ts":"2027-01-07T13:04:%02d.%06dZ","level":"info","msg":"request completed","path":"/api/v1/orders/%d",`+
			`"status":200,"trace_id":"%016x%016x"}`, random.IntN(60), random.IntN(1e6), random.IntN(1e6), random.Uint64(), random.Uint64())
		offsets = append(offsets, uint32(len(block)))
	}
	measure := func(name string, search func()) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(block)))
			for b.Loop() {
				search()
			}
		})
	}
	for _, pattern := range []string{"timeout", "4bf92f3577b34da6", "completed", "(?i)timeout", "(?i)error|exception"} {
		compiled, _ := CompileRegexp(pattern)
		filter, keep, reference := NewBlockFilter(compiled.Requirement()), make([]bool, len(offsets)-1), regexp.MustCompile(pattern)
		measure("filter/"+pattern, func() {
			for index := range keep {
				keep[index] = true
			}
			filter.FilterLines(block, offsets, keep)
		})
		matchLine := reference.Match
		if literal := []byte(pattern); regexp.QuoteMeta(pattern) == pattern {
			matchLine = func(line []byte) bool { return bytes.Contains(line, literal) }
		}
		measure("standard_library/"+pattern, func() {
			for index := range keep {
				keep[index] = matchLine(block[offsets[index]:offsets[index+1]])
			}
		})
	}
}
