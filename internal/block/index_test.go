package block

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// checkIndex compares the answers of the label index of object with the content of its blocks.
func checkIndex(t *testing.T, random *rand.Rand, object *testObject) {
	options := generateScanOptions(t, random)
	var expectedOffsets, actualOffsets []int64
	values := map[string]map[string]bool{}
	for _, info := range object.index.GetBlocks() {
		var keys []model.StreamKey
		actual := Info{TimeRange: model.EmptyTimeRange}
		addStream := func(stream StreamStats) error {
			keys, actual.TimeRange = append(keys, slices.Clone(stream.Key)), actual.TimeRange.Union(stream.TimeRange)
			actual.EntryCount, actual.RawBytes = actual.EntryCount+stream.EntryCount, actual.RawBytes+stream.RawBytes
			return nil
		}
		_, err := object.scanBlocks([]Info{info}, scanAll, func(rows *Rows) error { return rows.VisitStreams(Intervals{}, addStream) })
		require.NoError(t, err)
		requireEqualSlices(t, "first key", keys[0], info.FirstKey)
		requireEqualSlices(t, "last key", keys[len(keys)-1], info.LastKey)
		requireEqual(t, "time range", actual.TimeRange, info.TimeRange)
		requireEqual(t, "entry count and raw bytes", [2]int64{actual.EntryCount, actual.RawBytes}, [2]int64{info.EntryCount, info.RawBytes})
		isSelected := options.TimeRange.Overlaps(info.TimeRange) && options.KeyRange.Overlaps(info.FirstKey, info.LastKey)
		for _, matcher := range options.Selector {
			isSelected = isSelected && slices.ContainsFunc(keys, model.Selector{matcher}.Matches)
		}
		if !isSelected {
			continue
		}
		expectedOffsets = append(expectedOffsets, info.getExtent(frameHead).Offset)
		for _, key := range keys {
			for _, label := range key.Labels() {
				if values[label.Name] == nil {
					values[label.Name] = map[string]bool{}
				}
				values[label.Name][label.Value] = true
			}
		}
	}
	selected := object.index.SelectBlocks(options)
	for _, info := range selected {
		actualOffsets = append(actualOffsets, info.getExtent(frameHead).Offset)
	}
	requireEqualSlices(t, "offsets of the selected blocks", expectedOffsets, actualOffsets)
	requireEqualSlices(t, "label names", slices.Sorted(maps.Keys(values)), object.index.GetLabelNames(selected))
	for _, name := range []string{model.ServiceNameLabel, "pod", "absent"} {
		requireEqualSlices(t, "values of "+name, slices.Sorted(maps.Keys(values[name])), object.index.GetLabelValues(name, selected))
	}
}

func TestIndexSelectsExactlyTheBlocksThatSatisfyEachMatcher(t *testing.T) {
	slowtest.SkipIfShort(t)
	forEachSeed(t, 300, func(t *testing.T, random *rand.Rand) {
		object := writeTestObject(t, WriterOptions{BlockBytes: pick(random, 1, 100, 400, 0)}, generateRuns(random, generateKeys(random)))
		for range 10 {
			checkIndex(t, random, object)
		}
	})
}
