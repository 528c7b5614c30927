package block

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// generateSources returns random sources of every kind for a scan with options, and all of their runs.
func generateSources(t *testing.T, random *rand.Rand, options ScanOptions) (sources []Source, allRuns []model.Run) {
	keys := generateKeys(random)
	var runs []model.Run
	for i := range pick(random, 1, 2, 3, 12) {
		if i == 0 || random.IntN(6) > 0 {
			runs = generateRuns(random, keys)
		}
		allRuns = append(allRuns, runs...)
		blockBytes := pick(random, 1, 60, 300, DefaultBlockBytes)
		switch record := newTestRecord(runs, blockBytes); random.IntN(4) {
		case 0, 1:
			sources = append(sources, NewRecordSource(record))
		default:
			object := writeTestObject(t, WriterOptions{Codec: pick(random, CodecZstd, CodecZstd, CodecMinLZ, CodecShred), BlockBytes: blockBytes, MinServiceBytes: pick(random, 0, 50), MinShreddedBytes: pick(random, 0, 20)}, runs)
			blocks := object.index.SelectBlocks(options)
			chainIndex := pick(random, len(blocks), random.IntN(len(blocks)+1))
			source := object.newSource(blocks[:chainIndex], pick(random, 0, 200, 1<<20))
			source.Next = func() (*SectionSource, error) { return object.newSource(blocks[chainIndex:], 0), nil }
			if random.IntN(2) == 0 {
				require.NoError(t, source.Prefetch(options.NeedsBodies()))
			}
			sources = append(sources, source)
		}
	}
	return sources, allRuns
}

func TestMergeEqualsNaiveMerge(t *testing.T) {
	forEachSeed(t, 1000, func(t *testing.T, random *rand.Rand) {
		options := generateScanOptions(t, random)
		sources, runs := generateSources(t, random, options)
		expected, duplicateCount := mergeNaively(runs, options)
		var reportedCount int64
		options.OnDuplicate = func(model.StreamKey, *model.Entry) { reportedCount++ }
		actual, stats, err := collectEntries(sources, options)
		requireEqual(t, "calls of OnDuplicate", duplicateCount, reportedCount)
		require.NoError(t, err)
		requireEqualSlices(t, "entries", flattenRuns(expected...), actual)
		requireEqual(t, "duplicate count", duplicateCount, stats.Duplicates)
	})
}

func TestMergeOfOneStreamThatReleasesItsKeysEqualsNaiveMerge(t *testing.T) {
	forEachSeed(t, 300, func(t *testing.T, random *rand.Rand) {
		sources, runs := generateSources(t, random, scanAll)
		if len(runs) == 0 {
			return
		}
		key, options := pick(random, runs...).Key, generateScanOptions(t, random)
		// Without a MaxKeyBytes, each block releases its keys.
		options.KeyRange, options.HasOneKey = KeyRange{From: key, To: append(slices.Clip(key), 0)}, true
		expected, _ := mergeNaively(runs, options)
		actual, _, err := collectEntries(sources, options)
		require.NoError(t, err)
		requireEqualSlices(t, "entries", flattenRuns(expected...), actual)
	})
}

func TestMergeWithSkippedFieldsIsExact(t *testing.T) {
	slowtest.SkipIfShort(t)
	forEachSeed(t, 500, func(t *testing.T, random *rand.Rand) {
		options := generateScanOptions(t, random)
		options.SkipLines, options.SkipMetadata = random.IntN(4) > 0, random.IntN(4) > 0
		sources, runs := generateSources(t, random, options)
		merged, _ := mergeNaively(runs, options)
		expected := flattenRuns(merged...)
		for i := range expected {
			if options.SkipLines {
				expected[i].Line = ""
			}
			if options.SkipMetadata {
				expected[i].Metadata = ""
			}
		}
		actual, _, err := collectEntries(sources, options)
		require.NoError(t, err)
		// Entries that only a skipped field would order may come in any order.
		for _, entries := range [][]keyedEntry{expected, actual} {
			requireEqual(t, "entries are sorted", true, slices.IsSortedFunc(entries, compareWithoutContent))
			slices.SortFunc(entries, func(a, b keyedEntry) int {
				return cmp.Or(compareWithoutContent(a, b), cmp.Compare(a.Line, b.Line), cmp.Compare(a.Metadata, b.Metadata), cmp.Compare(a.Level, b.Level))
			})
		}
		requireEqualSlices(t, "entries", expected, actual)
	})
}

func TestSkipIdentityKeepsOrderAndDeduplication(t *testing.T) {
	forEachSeed(t, 200, func(t *testing.T, random *rand.Rand) {
		options := generateScanOptions(t, random)
		options.SkipIdentity = true
		sources, runs := generateSources(t, random, options)
		merged, _ := mergeNaively(runs, options)
		expected := flattenRuns(merged...)
		for i := range expected {
			expected[i].Arrival, expected[i].Origin, expected[i].Position, expected[i].Occurrence = 0, 0, 0, 0
		}
		actual, _, err := collectEntries(sources, options)
		require.NoError(t, err)
		requireEqualSlices(t, "entries", expected, actual)
	})
}

func compareWithoutContent(a, b keyedEntry) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Arrival, b.Arrival),
		cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Position, b.Position), cmp.Compare(a.Occurrence, b.Occurrence))
}

func TestMergeDeduplicatesManyEntriesWithOneTimestamp(t *testing.T) {
	const entryCount = 100_000
	key := newKey("app", "a")
	first, resend := model.Run{Key: key}, model.Run{Key: key}
	for i := range uint32(entryCount) {
		first.Entries = append(first.Entries, model.Entry{Line: fmt.Appendf(nil, "%06d", i), Arrival: 1, Position: i})
		resend.Entries = append(resend.Entries, model.Entry{Line: fmt.Appendf(nil, "%06d", entryCount-1-i), Arrival: 2, Position: i})
	}
	actual, stats, err := collectEntries([]Source{
		NewRecordSource(AppendRecord(nil, []model.Run{resend})), NewRecordSource(AppendRecord(nil, []model.Run{first})),
	}, scanAll)
	require.NoError(t, err)
	requireEqualSlices(t, "entries", flattenRuns(first), actual)
	requireEqual(t, "duplicate count", entryCount, stats.Duplicates)
}

func TestCountReadsBodiesOnlyForPossibleDuplicates(t *testing.T) {
	newRecord := func(timestamp int64, origin uint64, line string) []byte {
		return AppendRecord(nil, []model.Run{{Key: newKey("app", "a"), Entries: []model.Entry{{Timestamp: timestamp, Origin: origin, Line: []byte(line)}}}})
	}
	options := ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true}
	for name, test := range map[string]struct {
		second                        []byte
		expectedCount, expectedBodies int
	}{
		"other timestamp":   {newRecord(2, 0, "abc"), 2, 0},
		"other origin":      {newRecord(1, 9, "abc"), 2, 0},
		"other line length": {newRecord(1, 0, "abcd"), 2, 0},
		"other line":        {newRecord(1, 0, "abd"), 2, 2},
		"duplicate":         {newRecord(1, 0, "abc"), 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			entries, stats, err := collectEntries([]Source{NewRecordSource(newRecord(1, 0, "abc")), NewRecordSource(test.second)}, options)
			require.NoError(t, err)
			requireEqual(t, "entry count", test.expectedCount, len(entries))
			requireEqual(t, "decoded bodies", test.expectedBodies, int(stats.BodiesDecoded))
		})
	}
}

func TestScanSkipsBodiesAndReportsWork(t *testing.T) {
	runs := []model.Run{newSequentialRun(newKey("app", "a"), 0, 1, 10), newSequentialRun(newKey("app", "b"), 0, 1, 10)}
	record := AppendRecord(nil, runs)
	scan := func(app string) Stats {
		_, stats, err := collectEntries([]Source{NewRecordSource(record)}, ScanOptions{
			Selector:  model.Selector{newMatcher(t, model.MatchEqual, "app", app)},
			TimeRange: model.TimeRange{Min: 2, Max: 5}, LineFilter: substringFilter("absent"),
		})
		require.NoError(t, err)
		return stats
	}
	requireEqual(t, "stats without a matching stream", Stats{HeadsDecoded: 1}, scan("c"))
	requireEqual(t, "stats with a matching stream", Stats{HeadsDecoded: 1, BodiesDecoded: 1, LinesProcessed: 4, BytesProcessed: 4 * 64}, scan("b"))
}

func TestMergeOpensBlocksLazily(t *testing.T) {
	var objects []*testObject
	var sources []Source
	for i := range int64(5) {
		object := writeTestObject(t, WriterOptions{BlockBytes: 4096}, []model.Run{newSequentialRun(newKey("app", "a"), 1000*i, 1, 1000)})
		objects, sources = append(objects, object), append(sources, object.newSource(object.index.GetBlocks(), 0))
	}
	it := Merge(sources, scanAll)
	defer it.Close()
	requireEqual(t, "result of Next", true, it.Next())
	for i, expectedReads := range []int{2, 0, 0, 0, 0} {
		requireEqual(t, fmt.Sprint("read count of object ", i), expectedReads, len(objects[i].reads))
	}
}

func TestMergeReturnsReadError(t *testing.T) {
	object := writeTestObject(t, WriterOptions{BlockBytes: 4096}, []model.Run{newSequentialRun(newKey("app", "a"), 0, 1, 300)})
	errRead := errors.New("injected read error")
	for failingRead := range 2 * len(object.index.GetBlocks()) {
		readCount := 0
		_, _, err := collectEntries([]Source{NewSectionSource(object.index.GetBlocks(), func(offset int64, dst []byte) error {
			if readCount++; readCount > failingRead {
				return errRead
			}
			return NewBytesReader(object.data, 0)(offset, dst)
		}, 0)}, scanAll)
		if !errors.Is(err, errRead) {
			t.Fatalf("error after read %d failed is %v, expected %v", failingRead, err, errRead)
		}
	}
}
