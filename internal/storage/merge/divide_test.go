package merge

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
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
	const partCount, entryCount = 4, 2 * (1500 + 500)
	random := rand.New(rand.NewPCG(1, 2))
	environment := catalog.NewSystemEnvironment()
	environment.Random = random.Uint64
	store := catalog.NewStore(catalog.Config{Bucket: buckettest.NewMemory(), Environment: &environment})
	var positions []mergePosition
	var inputs []Input
	for _, key := range []string{"first", "second"} {
		var runs []model.Run
		for stream, count := range append([]int{1500}, slices.Repeat([]int{5}, 100)...) {
			run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: fmt.Sprintf("%05d", stream)}})}
			for timestamp := range int64(count) {
				run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Line: fmt.Appendf(nil, "%250x", random.Uint64())})
				positions = append(positions, mergePosition{run.Key, timestamp})
			}
			runs = append(runs, run)
		}
		writer := block.NewObjectWriter(nil, block.WriterOptions{Codec: block.CodecMinLZ, BlockBytes: 4 << 10, MinCopyBytes: 1 << 30})
		entries := block.Merge([]block.Source{block.NewRecordSource(block.AppendRecord(nil, runs))}, block.ScanOptions{TimeRange: model.AllTime})
		_, writeError := writer.WriteFrom(entries, math.MaxInt32)
		info, sectionError := writer.EndSection("acme")
		data, _, err := writer.Finish()
		if err := errors.Join(writeError, sectionError, err, store.Bucket().Put(t.Context(), key, data)); err != nil {
			t.Fatal(err)
		}
		inputs = append(inputs, Input{{Key: key, Summary: info.Section}})
	}
	cells, err := New(Config{Store: store, Budget: NewBudget(64 << 20)}).divideMerge(t.Context(), inputs, partCount)
	if err != nil {
		t.Fatal(err)
	}
	for index, cell := range cells {
		actual := 0
		for _, position := range positions {
			if cell.keyRange.Contains(position.key) && cell.timeRange.Contains(position.timestamp) {
				actual++
			}
		}
		if limit := entryCount / partCount * 3 / 2; actual > limit {
			t.Errorf("cell %d of %d has %d entries, expected at most %d", index, len(cells), actual, limit)
		}
	}
}
