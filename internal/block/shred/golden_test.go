package shred

import (
	"math/rand/v2"
	"strings"
	"testing"

	"ringlog/internal/goldentest"
)

// The file has every type of node, form of text and predictor. It pins only the reader: the encoder may choose any tree.
func TestStoredBlockStaysReadable(t *testing.T) {
	random, lines := rand.New(rand.NewPCG(10, 10)), make([][]byte, 300)
	for row := range lines {
		lines[row] = expandTemplate(`{"time":"08T%f","epoch":%e,"index":%i,"id":"%x","uuid":"%U","padded":"%p","clock":"%c","a":[%n]} `+
			strings.Repeat("constant ", 40)+strings.Repeat(`word="%w" `, row%2)+`long=%l list="`+strings.Repeat("(%n %w), ", row%9)+`"`, row, random)
		lines[row] = append(lines[row], " random="+drawBytes(random, 24, "ghijklmnopqrstuvwxyzGHIJKLMNOPQRSTUVWXYZ")+" text="+drawBytes(random, 60, "xy")...)
	}
	block := newTestBlock("golden", lines)
	var current []byte
	for _, section := range block.encodeWith(t, new(Encoder)) {
		current = appendPrefixed(current, section)
	}
	stored, source := goldentest.Read(t, "v2.sections", current), &MemorySource{Timestamps: block.timestamps}
	for section := range source.Sections {
		start, end := cutPrefixed(stored, 0)
		source.Sections[section] = stored[start:end]
		stored = stored[end:]
	}
	checkSource(t, block, source, random, 300)
}
