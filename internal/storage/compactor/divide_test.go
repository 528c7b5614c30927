package compactor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestCellsHoldEachPositionOnceAndInOrder(t *testing.T) {
	var positions []mergePosition
	for _, key := range []string{"", "\x00", "a", "a\x00", "a\x00\x00", "a\x01", "b", "\xff"} {
		for _, timestamp := range []int64{math.MinInt64, -1, 0, 1, math.MaxInt64} {
			positions = append(positions, mergePosition{model.StreamKey(key), timestamp})
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		cuts := make([]mergePosition, random.IntN(10))
		for index := range cuts {
			cuts[index] = positions[random.IntN(len(positions))]
		}
		slices.SortFunc(cuts, comparePositions)
		cells, previousIndex := newCells(cuts), 0
		for _, position := range positions {
			var indexes []int
			for index, cell := range cells {
				if cell.keyRange.Contains(position.key) && cell.timeRange.Contains(position.timestamp) {
					indexes = append(indexes, index)
				}
			}
			if len(indexes) != 1 || indexes[0] < previousIndex {
				t.Fatalf("with the cuts %v, %v is in the cells %v, expected one cell from %d on", cuts, position, indexes, previousIndex)
			}
			previousIndex = indexes[0]
		}
	}
}

func TestCellsHaveSimilarSizesEvenIfOneStreamHasMostEntries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const partCount, entryCount = 4, 2 * (1500 + 500)
		useSmallBlocks(t)
		f.flusher.environment.Random = f.random.Uint64
		for range 2 {
			f.publishRecords(f.newRecord(push{"acme", 1, 1500, time.Hour}), f.newRecord(push{"acme", 100, 5, time.Hour}))
		}
		inputs := newMergeInputs(groupSortedRuns(f.listObjects("acme")))
		cells, err := f.flusher.divideMerge(t.Context(), inputs, partCount)
		requireNoError(t, err)
		transaction, err := f.flusher.store.Begin(t.Context(), "acme")
		requireNoError(t, err)
		for index, cell := range cells {
			part := newMergePart(mergeJob{inputs: inputs, timeRange: model.AllTime}, cell)
			part.Allocator = transaction.NewAllocator(index)
			output, err := f.flusher.RunMergePart(t.Context(), part)
			requireNoError(t, err)
			var actual int64
			for _, object := range output.Objects {
				actual += object.Section.EntryCount
			}
			if limit := int64(entryCount / partCount * 3 / 2); actual > limit {
				t.Errorf("cell %d of %d has %d entries, expected at most %d", index, len(cells), actual, limit)
			}
		}
	})
}
