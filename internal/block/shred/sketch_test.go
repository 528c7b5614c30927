package shred

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

// checkSketch requires the sketch of column to pass a text from each offset of some lines, also in the other case.
func checkSketch(t testing.TB, block *testBlock, column Column, random *rand.Rand) {
	t.Helper()
	const maxTextCount = 3000
	sketch, err := column.BuildSketch()
	require.NoError(t, err)
	for textCount := 0; sketch != nil && block.lines.Len() > 0 && textCount < maxTextCount; textCount += 100 {
		line := block.lines.Get(random.IntN(block.lines.Len()))
		for ; len(line) > 0 && textCount < maxTextCount; line, textCount = line[1:], textCount+1 {
			text := bytes.Clone(line[:min(len(line), 1+random.IntN(2*maxLiteralBytes))])
			if index := random.IntN(len(text)); text[index]|0x20-'a' < 26 {
				text[index] ^= 0x20
			}
			if !sketch.MaySatisfy(textsearch.NewLiteral(string(text)).Requirement()) {
				t.Fatalf("%s: the sketch excludes %q, which starts %q", block.name, text, line)
			}
		}
	}
}

func TestSketchExcludesMostAbsentWordsAndIDs(t *testing.T) {
	const textCount, maxPassedCount = 200, 80
	random := rand.New(rand.NewPCG(1, 1))
	for _, block := range generateBlocks(t, 512<<10, "varied-long") {
		sketch, err := block.openColumn(t, new(Reader), block.encodeSource(t)).BuildSketch()
		require.NoError(t, err)
		for _, format := range []string{"%016[1]x%016[2]x", "trace_id=%016[1]x%016[2]x", "ORD-QZ%[1]XW", "OutOfMemory%[1]d"} {
			passedCount := 0
			for range textCount {
				if sketch.MaySatisfy(textsearch.NewLiteral(fmt.Sprintf(format, random.Uint64(), random.Uint64())).Requirement()) {
					passedCount++
				}
			}
			if passedCount > maxPassedCount {
				t.Errorf("%s: %d of %d absent texts of the format %q pass, expected at most %d", block.name, passedCount, textCount, format, maxPassedCount)
			}
		}
	}
}
