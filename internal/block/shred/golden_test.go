package shred

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/slowtest"
)

// newGoldenBlock returns lines for every type of node, form of text and predictor.
func newGoldenBlock(random *rand.Rand) *testBlock {
	lines := make([][]byte, 300)
	for row := range lines {
		lines[row] = expandTemplate(`{"time":"08T%f","epoch":%e,"index":%i,"id":"%x","uuid":"%U","padded":"%p","clock":"%c","a":[%n]} `+
			strings.Repeat("constant ", 40)+strings.Repeat(`word="%w" `, row%2)+`long=%l list="`+strings.Repeat("(%n %w), ", row%9)+`"`, row, random)
		lines[row] = append(lines[row], " random="+drawBytes(random, 24, "ghijklmnopqrstuvwxyzGHIJKLMNOPQRSTUVWXYZ")+" text="+drawBytes(random, 60, "xy")...)
	}
	return newTestBlock("golden", lines)
}

// newLargeGoldenBlock returns lines for what only a large block has, or only one version: columns of over 65,536 integers,
// a text above textChunkBytes, lazy nodes, times in a list, and dictionary codes that count from the newest entry.
func newLargeGoldenBlock(random *rand.Rand) *testBlock {
	lines, itemCount := make([][]byte, 700), 0
	for row := range lines {
		line := []byte(`{"a":[`)
		for range 70 + random.IntN(60) {
			itemCount++
			line = fmt.Appendf(line, `{"i":%d,"n":%d,"w":"%s","t":%d},`, itemCount, 5+random.IntN(200)/199*row,
				[]string{"get", "put"}[random.IntN(200)/199], startTimestamp/1_000_000+row)
		}
		line = append(line, "0]"...)
		line = fmt.Appendf(line, `,"trace":"%016x"`, rand.NewPCG(uint64(row-row%3/2*2), 0).Uint64())
		lines[row] = fmt.Appendf(line, `,"text":"%s"}`, strings.Repeat(drawBytes(random, 10, "uvwxyz"), 100))
	}
	return newTestBlock("large golden", lines)
}

// versionedSource is a MemorySource of either version.
type versionedSource struct {
	*MemorySource
	isVersion2 bool
}

func (s versionedSource) IsVersion2() bool { return s.isVersion2 }

func readGoldenSource(t *testing.T, name string, block *testBlock) versionedSource {
	var current []byte
	for _, section := range block.encodeWith(t, new(Encoder)) {
		current = appendPrefixed(current, section)
	}
	stored, source := goldentest.Read(t, name, current), &MemorySource{Timestamps: block.timestamps}
	for section := range source.Sections {
		start, end := cutPrefixed(stored, 0)
		source.Sections[section] = stored[start:end]
		stored = stored[end:]
	}
	return versionedSource{source, strings.HasPrefix(name, "v2")}
}

// The files pin only the reader: the encoder may choose any tree. Those of version 2 are from the encoder of 0d9a875.
func TestStoredBlockStaysReadable(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, newBlock := range map[string]func(*rand.Rand) *testBlock{
		"v2.sections": newGoldenBlock, "v2-large.sections": newLargeGoldenBlock,
		"v3.sections": newGoldenBlock, "v3-large.sections": newLargeGoldenBlock,
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(10, 10))
			block := newBlock(random)
			checkSource(t, block, readGoldenSource(t, name, block), random, 300)
		})
	}
}
