package shred

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

// checkSketch requires the sketch of column to pass a text from each offset of some lines, also in the other case.
func checkSketch(t testing.TB, block *testBlock, column Column, random *rand.Rand) {
	t.Helper()
	const maxTextCount = 3000
	sketch, err := column.BuildSketch(block.lines.Data)
	require.NoError(t, err)
	for textCount := 0; block.lines.Len() > 0 && textCount < maxTextCount; textCount += 100 {
		line := block.lines.Get(random.IntN(block.lines.Len()))
		for ; len(line) > 0 && textCount < maxTextCount; line, textCount = line[1:], textCount+1 {
			text := bytes.Clone(line[:min(len(line), 1+random.IntN(1+random.IntN(2*maxLiteralBytes)))])
			if index := random.IntN(len(text)); text[index]|0x20-'a' < 26 {
				text[index] ^= 0x20
			}
			if !sketch.MaySatisfy(newLiteralQuery(string(text))) {
				t.Fatalf("%s: the sketch excludes %q, which starts %q", block.name, text, line)
			}
		}
	}
}

func newLiteralQuery(text string) SketchQuery {
	return NewSketchQuery(textsearch.NewLiteral(text).Requirement())
}

func TestSketchExcludesMostAbsentWordsIDsAndPhrases(t *testing.T) {
	const textCount = 200
	random := rand.New(rand.NewPCG(1, 1))
	for _, block := range generateBlocks(t, 512<<10, "varied-long") {
		sketch, err := block.openColumn(t, new(Reader), block.encodeSource(t)).BuildSketch(block.lines.Data)
		require.NoError(t, err)
		for format, maxPassedCount := range map[string]int{
			"%016[1]x%016[2]x": 80, "trace_id=%016[1]x%016[2]x": 80, "ORD-QZ%[1]XW": 10, "OutOfMemory%[1]d": 10, "order not modified after %[1]d": 0,
		} {
			passedCount := 0
			for range textCount {
				if sketch.MaySatisfy(newLiteralQuery(fmt.Sprintf(format, random.Uint64(), random.Uint64()))) {
					passedCount++
				}
			}
			if passedCount > maxPassedCount {
				t.Errorf("%s: %d of %d absent texts of the format %q pass, expected at most %d", block.name, passedCount, textCount, format, maxPassedCount)
			}
		}
	}
}

// FuzzWindows compares both ways to list the windows of a text with their definition.
func FuzzWindows(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		f.Add([]byte(drawBytes(random, 1<<random.IntN(14), strings.Repeat("azAZ  ", 8)+"@[`{0\x00\xa0\xe1")))
	}
	f.Add(bytes.Repeat([]byte(" "), 4000))
	f.Fuzz(func(t *testing.T, text []byte) {
		var expected []uint32
		for rest := text; len(rest) >= windowBytes; rest = rest[1:] {
			if windowPattern.Match(rest[:windowBytes]) {
				expected = append(expected, uint32(hashWindow(rest)>>32))
			}
		}
		toSet := func(keys []uint32) []uint32 { return slices.Compact(slices.Sorted(slices.Values(keys))) }
		if !slices.Equal(appendWindowKeys(nil, text), expected) || !slices.Equal(toSet(appendNewWindowKeys(nil, text)), toSet(expected)) {
			t.Errorf("the windows of %q differ from their definition", text)
		}
	})
}

var windowPattern = regexp.MustCompile(`^[a-zA-Z ]{4} [a-zA-Z ]{3}$`)
