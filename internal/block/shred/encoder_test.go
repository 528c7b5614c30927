package shred

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/require"
)

// Any tree is lossless, so a broken heuristic shows only in the size of a block and in the classes of its fields.
func TestGeneratedLinesKeepTheirStructure(t *testing.T) {
	minRatios := []float64{5.5, 6, 7, 4.8}
	for index, block := range generateBlocks(t, 1<<20, "varied-long") {
		source := block.encodeSource(t)
		if ratio := float64(len(block.lines.Data)) / float64(countBytes(source.Sections)); ratio < minRatios[index] {
			t.Errorf("%s: the compression ratio is %.2f, expected at least %.1f", block.name, ratio, minRatios[index])
		}
		shapes, err := block.openColumn(t, new(Reader), source).ReadShapes()
		require.NoError(t, err)
		if index == 0 && !slices.ContainsFunc(shapes.Pieces, func(piece Piece) bool { return piece.Class == ClassArray }) {
			t.Errorf("%s: no field is an array", block.name)
		}
	}
}

func TestDictionaryCodings(t *testing.T) {
	const rowCount = 8000
	random := rand.New(rand.NewPCG(13, 13))
	for coding, test := range map[int]struct {
		drawEntry      func(row int) int
		maxBytesPerRow float64
	}{
		codingDirect:     {func(int) int { return random.IntN(16) }, 0.6},
		codingFromOldest: {func(row int) int { return max(row%2*row, random.IntN(16)) }, 8.6},
		codingFromNewest: {func(row int) int { return row - row%5/4*(1+random.IntN(4)) }, 13.1},
	} {
		lines := make([][]byte, rowCount)
		for row := range lines {
			id := rand.NewPCG(uint64(test.drawEntry(row)), 0)
			lines[row] = fmt.Appendf(nil, "id=%016x%016x", id.Uint64(), id.Uint64())
		}
		block := newTestBlock(fmt.Sprint("coding ", coding), lines)
		source := block.encodeSource(t)
		checkSource(t, block, source, random, 10)
		column := block.openColumn(t, new(Reader), source)
		if field, ok := column.reader.resolveNode(column.root.(*shapesNode).children[0].node).(*dictionaryNode); !ok || field.coding != coding {
			t.Errorf("the field is not a dictionary with the coding %d", coding)
		}
		if actual := float64(countBytes(source.Sections)) / rowCount; actual > test.maxBytesPerRow {
			t.Errorf("with the coding %d, a row takes %.2f bytes, expected at most %.1f", coding, actual, test.maxBytesPerRow)
		}
	}
}

func TestClocksOfEveryPrecision(t *testing.T) {
	random := rand.New(rand.NewPCG(14, 14))
	for length := len("00:00:00"); length <= len(clockLayout); length++ {
		lines := make([][]byte, 200)
		for row := range lines {
			clock := fmt.Sprintf("%02d:%02d:%02d,%09d", random.IntN(100), random.IntN(60), random.IntN(60), random.IntN(1e9))
			lines[row] = fmt.Appendf(nil, "at %s t=%[1]s", clock[:length])
		}
		checkBlock(t, newTestBlock(fmt.Sprint("length ", length), lines), new(Encoder), random, 20)
	}
}
