package block

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// newTiedRun returns a push of one timestamp. Pushes with the same contentID are copies.
func newTiedRun(key model.StreamKey, contentID int, arrival int64) model.Run {
	run, count, origin := model.Run{Key: key}, 200, uint64(contentID)
	if contentID%2 == 0 {
		count, origin = 1, 0
	}
	for position := range count {
		line := fmt.Appendf(nil, "%d %1000d", contentID%4, position/2)
		run.Entries = append(run.Entries, model.Entry{
			Timestamp: 5, Line: line, Origin: origin, Arrival: arrival, Position: uint32(position), Occurrence: uint32(position % 2),
		})
	}
	return run
}

func TestTiesAreMergedInBoundedBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	forEachSeed(t, 3, func(t *testing.T, random *rand.Rand) {
		var allRuns []model.Run
		var sources []Source
		for range 3 {
			var pushes []model.Run
			for range 150 {
				pushes = append(pushes, newTiedRun(newKey("app", pick(random, "a", "a", "b")), random.IntN(160), random.Int64N(300)))
			}
			runs, _ := mergeNaively(pushes, ScanOptions{TimeRange: model.AllTime})
			object := writeTestObject(t, WriterOptions{Codec: CodecMinLZ, BlockBytes: 150_000}, runs)
			allRuns = slices.Concat(allRuns, runs)
			sources = append(sources, object.newSource(object.index.SelectBlocks(ScanOptions{TimeRange: model.AllTime}), 8<<10))
		}
		type identity struct {
			key, line  string
			origin     uint64
			occurrence uint32
		}
		lastArrivals := map[identity]int64{}
		for _, e := range flattenRuns(allRuns...) {
			id := identity{e.Key, e.Line, e.Origin, e.Occurrence}
			lastArrivals[id] = max(lastArrivals[id], e.Arrival)
		}
		merged := Merge(sources, ScanOptions{TimeRange: model.AllTime})
		defer merged.Close()
		var actual []keyedEntry
		for merged.Next() {
			if count := len(merged.Run().Entries); count > 2*tieBatchBytes/1000 {
				t.Errorf("a run has %d entries of 1000 bytes", count)
			}
			for _, e := range merged.Run().Entries {
				requireEqual(t, "the last arrival", lastArrivals[identity{string(merged.Run().Key), string(e.Line), e.Origin, e.Occurrence}], e.GetLastArrival())
			}
			actual = append(actual, flattenRuns(merged.Run())...)
		}
		require.NoError(t, merged.Err())
		expected, duplicateCount := mergeNaively(allRuns, ScanOptions{TimeRange: model.AllTime})
		requireEqualSlices(t, "entries", flattenRuns(expected...), actual)
		requireEqual(t, "duplicates", duplicateCount, merged.Stats().Duplicates)
	})
}

func TestFilteredMergeOfManyTiesEqualsReference(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		options := ScanOptions{TimeRange: model.AllTime, LineFilter: substringFilter("1")}
		var allRuns []model.Run
		var sources []Source
		for _, codec := range []Codec{CodecMinLZ, CodecMinLZ, CodecShred} {
			var pushes []model.Run
			for range 80 {
				push := newTiedRun(newKey("app", "a"), random.IntN(120), random.Int64N(300))
				if random.IntN(4) == 0 {
					push.Entries = push.Entries[random.IntN(len(push.Entries)):]
				}
				pushes = append(pushes, push)
			}
			runs, _ := mergeNaively(pushes, scanAll)
			object := writeTestObject(t, WriterOptions{Codec: codec, BlockBytes: 150_000}, runs)
			allRuns = slices.Concat(allRuns, runs)
			sources = append(sources, object.newSource(object.index.SelectBlocks(options), 8<<10))
		}
		expected, _ := mergeNaively(allRuns, options)
		options.KeyRange = KeyRange{From: allRuns[0].Key, To: append(slices.Clip(allRuns[0].Key), 0)}
		for _, options.HasOneKey = range []bool{false, true} {
			actual, _, err := collectEntries(sources, options)
			require.NoError(t, err)
			requireEqualSlices(t, "entries", flattenRuns(expected...), actual)
		}
	})
}
