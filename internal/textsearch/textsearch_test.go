package textsearch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strconv"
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

func TestClauseEqualsItsLiterals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1500 {
		pieces, common := []string{"a", "B", "b", "A", "@", "`", "\x00", "abababab"}[:2+random.IntN(7)], strings.Repeat("b", random.IntN(20))
		var literals []*Literal
		for range 1 + random.IntN(100) {
			literals = append(literals, newLiteral("a"+generateText(random, 8, pieces...)+common, random.IntN(3) == 0))
		}
		clause := NewClause(literals...)
		for range 30 {
			line := []byte(generateText(random, 12, append(pieces, common, string(literals[random.IntN(len(literals))].text[1:]))...))
			keep := []bool{true}
			NewBlockFilter(clause.Requirement()).FilterLines(append(slices.Clip(line), common...), []uint32{0, uint32(len(line))}, keep)
			if expected := slices.ContainsFunc(literals, func(literal *Literal) bool { return literal.Match(line) }); clause.Match(line) != expected || keep[0] != expected {
				t.Fatalf("the clause of %d literals on %q: expected %t", len(literals), line, expected)
			}
		}
	}
}

func TestListOfAnyLengthNeedsNoAutomaton(t *testing.T) {
	for _, count := range []int{2, 64, 65, 3000} {
		var ids []string
		for index := range count {
			ids = append(ids, fmt.Sprintf("id-%05x", index))
		}
		for _, format := range []string{"%s", ".*(%s).*", "(?i)(?:%s)", `"(%s)"`} {
			compiled, err := CompileRegexp(fmt.Sprintf(format, strings.Join(ids, "|")))
			if err != nil || !compiled.IsLiteral() && !strings.Contains(format, "(?i)") || len(compiled.Requirement()) != 1 {
				t.Errorf("%d IDs as %s have the error %v, or no exact clause", count, format, err)
			}
		}
	}
}

func TestAnalysisOfAListBeforeManyAssertionsIsBounded(t *testing.T) {
	var words []string
	for index := range int64(2000) {
		words = append(words, strconv.FormatInt(1300+index*7919%40_000, 36))
	}
	pattern := "(" + strings.Join(words, "|") + ")" + strings.Repeat(`\b`, 2000)
	// Each assertion would copy each word.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	compiled, err := CompileRegexp(pattern)
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; err != nil || size > 30<<20 {
		t.Fatalf("the compilation allocated %d bytes, and has the error %v", size, err)
	}
	if !compiled.Match([]byte(words[77]+" ")) || compiled.Match([]byte(words[77]+"_")) {
		t.Errorf("the expression does not match %q exactly at the end of a word", words[77])
	}
}

func TestRegexpWithMoreStatesThanItsCache(t *testing.T) {
	random, lines := rand.New(rand.NewPCG(1, 2)), make([]string, 60)
	for index := range lines {
		lines[index] = generateText(random, 1500, "a", "b")
	}
	checkRegexp(t, `a[ab]{20}$`, lines, 0)
	var characters []string
	for index := range rune(1000) {
		characters = append(characters, string([]rune{0x4e00 + 2*index, '.', 0x4e01 + 2*index}))
	}
	checkRegexp(t, strings.Join(characters, "|"), []string{"\u4e02x\u4e03", "\u4e02x\u4e05", "\u4e02\n\u4e03"}, 0)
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
	f.Add(`a[ab]{20}$`, strings.Repeat("ab", 20), strings.Repeat("ba", 20))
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
			for _, literal := range clause.literals {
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

// BenchmarkList searches lines for lists of absent values, and compiles those.
func BenchmarkList(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	lines := make([][]byte, 2000)
	for index := range lines {
		lines[index] = fmt.Appendf(nil, `{"level":"info","msg":"request completed","path":"/api/v1/orders/%d","name":"customer-%07d","trace_id":"%016x%016x"}`,
			random.IntN(1e6), random.IntN(1e7), random.Uint64(), random.Uint64())
	}
	for name, generateValue := range map[string]func() string{
		"ids":     func() string { return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()) },
		"names":   func() string { return fmt.Sprintf("customer-%07d", random.IntN(1e7)) },
		"numbers": func() string { return fmt.Sprint(random.IntN(1e7)) },
	} {
		values := make([]string, 1900)
		for index := range values {
			values[index] = generateValue()
		}
		compile := func() *Regexp {
			compiled, _ := CompileRegexp(strings.Join(values, "|"))
			compiled.Match(lines[0])
			return compiled
		}
		b.Run("compile/"+name, func(b *testing.B) {
			for b.Loop() {
				compile()
			}
		})
		b.Run("search/"+name, func(b *testing.B) {
			b.SetBytes(int64(len(bytes.Join(lines, nil))))
			for compiled := compile(); b.Loop(); {
				for _, line := range lines {
					compiled.Match(line)
				}
			}
		})
	}
}
