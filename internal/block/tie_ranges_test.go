package block

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// measureTieTables merges a push of entryCount entries on one timestamp, divided into recordCount records, and returns the
// peak number of elements in tieOrigin.entries.
func measureTieTables(t *testing.T, entryCount, recordCount int) (peakCount int) {
	entries := make([]model.Entry, entryCount)
	for index := range entries {
		entries[index] = model.Entry{Arrival: 1, Origin: 1, Position: uint32(index), Occurrence: uint32(index)}
	}
	var sources []Source
	for index := range recordCount {
		run := model.Run{Key: newKey("app", "web"), Entries: entries[index*entryCount/recordCount : (index+1)*entryCount/recordCount]}
		sources = append(sources, NewRecordSource(AppendRecord(nil, []model.Run{run})))
	}
	iterator := Merge(sources, scanAll)
	defer iterator.Close()
	var actualCount int
	for iterator.Next() {
		actualCount += len(iterator.Run().Entries)
		for _, origin := range iterator.tieHistory.origins {
			peakCount = max(peakCount, len(origin.entries))
		}
	}
	require.NoError(t, iterator.Err())
	requireEqual(t, "entries", entryCount, actualCount)
	return peakCount
}

func TestMergeOfADividedPushOnOneTimestampHoldsNoTableOfItsEntries(t *testing.T) {
	const batchEntryCount = tieBatchBytes / tieOverheadBytes
	const entryCount = 8 * batchEntryCount
	requireEqual(t, "table elements for one record", 0, measureTieTables(t, entryCount, 1))
	if actual := measureTieTables(t, entryCount, 2); actual > 2*batchEntryCount {
		t.Errorf("the merge holds a table of %d of the %d entries, which have no copies", actual, entryCount)
	}
}

// newPushPart returns the entries of a push on one timestamp with the numbers from first to before end.
func newPushPart(origin uint64, arrival int64, first, end int) model.Run {
	run := model.Run{Key: newKey("app", "web")}
	for number := first; number < end; number++ {
		run.Entries = append(run.Entries, model.Entry{
			Arrival: arrival, Origin: origin, Position: uint32(number), Occurrence: uint32(number % 2), Line: []byte(strconv.Itoa(number / 2)),
		})
	}
	return run
}

// requireExactMerge merges a section for each element of sections, and compares the entries and their last arrivals with the
// reference. It reports whether the merge has built a table of entries.
func requireExactMerge(t *testing.T, sections [][]model.Run, options ScanOptions) (hasTable bool) {
	type identity struct {
		line       string
		origin     uint64
		occurrence uint32
	}
	lastArrivals := map[identity]int64{}
	var allRuns []model.Run
	var sources []Source
	for _, pushes := range sections {
		runs, _ := mergeNaively(pushes, scanAll)
		for _, entry := range runs[0].Entries {
			id := identity{string(entry.Line), entry.Origin, entry.Occurrence}
			lastArrivals[id] = max(lastArrivals[id], entry.GetLastArrival())
		}
		object := writeTestObject(t, WriterOptions{Codec: CodecMinLZ, BlockBytes: 100_000}, runs)
		allRuns = slices.Concat(allRuns, runs)
		sources = append(sources, object.newSource(object.index.SelectBlocks(options), 8<<10))
	}
	merged := Merge(sources, options)
	defer merged.Close()
	var actual []keyedEntry
	for merged.Next() {
		for _, entry := range merged.Run().Entries {
			if expected := lastArrivals[identity{string(entry.Line), entry.Origin, entry.Occurrence}]; entry.GetLastArrival() != expected {
				t.Fatalf("the merge returned %+v, expected the last arrival %d", entry, expected)
			}
		}
		actual = append(actual, flattenRuns(merged.Run())...)
		for _, origin := range merged.tieHistory.origins {
			hasTable = hasTable || origin.entries != nil
		}
	}
	require.NoError(t, merged.Err())
	expected, duplicateCount := mergeNaively(allRuns, options)
	requireEqualSlices(t, "entries", flattenRuns(expected...), actual)
	requireEqual(t, "duplicates", duplicateCount, merged.Stats().Duplicates)
	return hasTable
}

func TestMergeOfPartialAttemptsOfLargePushesEqualsReference(t *testing.T) {
	slowtest.SkipIfShort(t)
	const partCount, partLength = 5, 3000
	forEachSeed(t, 6, func(t *testing.T, random *rand.Rand) {
		options := pick(random, scanAll, ScanOptions{TimeRange: model.AllTime, LineFilter: substringFilter("1")})
		sections := make([][]model.Run, 4)
		for index := range 24 {
			first := random.IntN(partCount)
			end := first + 1 + random.IntN(partCount-first)
			part := newPushPart(1+random.Uint64N(2), random.Int64N(5), first*partLength, end*partLength)
			for entryIndex := range part.Entries {
				part.Entries[entryIndex].ResendDelay = int64(index % len(sections))
			}
			sections[index%len(sections)] = append(sections[index%len(sections)], part)
		}
		requireEqual(t, "the use of a table", false, requireExactMerge(t, sections, options))
	})
}

func TestMergeOfIrregularPositionsEqualsReference(t *testing.T) {
	slowtest.SkipIfShort(t)
	const entryCount = tieBatchBytes / tieOverheadBytes
	shiftPositions := func(run model.Run, shift int) model.Run {
		for index := range run.Entries {
			run.Entries[index].Position += uint32(shift)
		}
		return run
	}
	alternating := newPushPart(1, 1, 0, 2*entryCount)
	alternating.Entries = slices.DeleteFunc(alternating.Entries, func(entry model.Entry) bool { return entry.Position%2 == 0 })
	for name, other := range map[string]model.Run{
		"copies at other positions":        shiftPositions(newPushPart(1, 1, entryCount/2, 2*entryCount), entryCount),
		"other entries at equal positions": shiftPositions(newPushPart(1, 1, entryCount, 3*entryCount), -entryCount),
		"a copy of every second entry":     alternating,
		"sparse positions":                 shiftPositions(newPushPart(1, 1, entryCount, 2*entryCount), 1<<31),
	} {
		t.Run(name, func(t *testing.T) {
			requireExactMerge(t, [][]model.Run{{newPushPart(1, 2, 0, entryCount)}, {other}}, scanAll)
		})
	}
}
