package block

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

// newUniqueRuns returns count streams of one entry, each with a distinct and compressible label value of valueBytes.
func newUniqueRuns(count, valueBytes int) (runs []model.Run) {
	for index := range count {
		runs = append(runs, newSequentialRun(newKey("url", fmt.Sprintf("%0*d", valueBytes, index)), int64(index), 1, 1))
	}
	return runs
}

func TestIndexWithoutTermsSelectsEveryMatchingEntry(t *testing.T) {
	forEachSeed(t, 100, func(t *testing.T, random *rand.Rand) {
		runs := append(generateRuns(random, generateKeys(random)), newSequentialRun(newKey("zzz", "last"), 0, 1, 1))
		runs, _ = mergeNaively(runs, scanAll)
		object := writeTestObject(t, WriterOptions{BlockBytes: pick(random, 1, 400, 0), IndexBytes: 1}, runs)
		requireEqual(t, "HasLabelNames", false, object.index.HasLabelNames())
		requireEqual(t, "HasLabelValues", false, object.index.HasLabelValues("absent"))
		options := generateScanOptions(t, random)
		expected, _ := mergeNaively(runs, options)
		actual, _, err := collectEntries([]Source{object.newSource(object.index.SelectBlocks(options), 0)}, options)
		require.NoError(t, err)
		requireEqualSlices(t, "entries", flattenRuns(expected...), actual)

		blockCount := len(object.index.GetBlocks())
		hasOnlyMatches := make([]bool, blockCount)
		object.index.MarkMatches(ScanOptions{TimeRange: model.AllTime, Selector: model.Selector{generateMatcher(t, random)}}, make([]bool, blockCount), hasOnlyMatches)
		requireEqualSlices(t, "hasOnlyMatches", make([]bool, blockCount), hasOnlyMatches)
	})
}

func TestStoredIndexWithoutTermsStaysReadable(t *testing.T) {
	current := writeTestObject(t, WriterOptions{BlockBytes: 32 << 10, IndexBytes: 1}, newGoldenRuns()).data
	actual, err := readObject(goldentest.Read(t, "v3-index.object", current))
	require.NoError(t, err)
	requireEqualSlices(t, "entries", flattenRuns(newGoldenRuns()...), actual)
}

func TestReaderOmitsTermsAboveItsLimit(t *testing.T) {
	const maxTermBytes = 100 << 10
	object := writeTestObject(t, WriterOptions{}, newUniqueRuns(1000, 1000))
	data := object.getBytes(GetIndexExtent(object.section))
	index, err := ParseIndex(object.section, data, maxTermBytes)
	require.NoError(t, err)
	index, err = index.WithPostings(object.getBytes(index.GetPostingsExtent()), maxTermBytes)
	require.NoError(t, err)
	if size := index.GetMemoryBytes(); size > maxTermBytes || !index.HasLabelNames() || index.HasLabelValues("url") {
		t.Errorf("the index has %d bytes, expected at most %d, with the label names and without the values", size, maxTermBytes)
	}
	index, err = ParseIndex(object.section, data, 10)
	require.NoError(t, err)
	requireEqual(t, "HasLabelNames", false, index.HasLabelNames())
	requireEqual(t, "block count", len(object.index.GetBlocks()), len(index.GetBlocks()))
}

func TestWriterStopsWhenItsIndexIsFull(t *testing.T) {
	const indexBytes, streamCount = 2 << 20, 3000
	entries := Merge([]Source{NewRecordSource(AppendRecord(nil, newUniqueRuns(streamCount, 1000)))}, scanAll)
	defer entries.Close()
	var entryCount int64
	for hasMore := true; hasMore; {
		writer := NewObjectWriter(nil, WriterOptions{IndexBytes: indexBytes})
		var err error
		hasMore, err = writer.WriteFrom(entries, 1<<30)
		require.NoError(t, err)
		object := finishTestObject(t, writer)
		if size := object.index.GetMemoryBytes(); size > indexBytes || !object.index.HasLabelValues("url") {
			t.Fatalf("an index has %d bytes, expected at most %d, with all values", size, indexBytes)
		}
		entryCount += object.section.EntryCount
	}
	requireEqual(t, "entry count", streamCount, entryCount)
}

func TestBlockListIsSmallComparedWithLongKeys(t *testing.T) {
	const streamCount, valueBytes = 200, 40 << 10
	var runs []model.Run
	for index := range streamCount {
		runs = append(runs, newSequentialRun(newKey(model.ServiceNameLabel, fmt.Sprintf("%03d", index), "a", strings.Repeat("x", valueBytes)), 0, 1, 1))
	}
	if size, limit := SumKeyBytes(writeTestObject(t, FastOptions, runs).index.GetBlocks()), int64(streamCount*valueBytes/10); size > limit {
		t.Errorf("the block list has %d bytes of keys, expected at most %d", size, limit)
	}
}

func TestMergeRefusesSourcesWithTooManyKeys(t *testing.T) {
	record := AppendRecord(nil, newUniqueRuns(1000, 1000))
	options := ScanOptions{TimeRange: model.AllTime}
	for _, test := range []struct {
		sourceCount int
		maxKeyBytes int64
		expected    error
	}{{8, 2 << 20, ErrMemoryLimit}, {3, 2 << 20, nil}, {MinMergeSources, 1, nil}} {
		var sources []Source
		for range test.sourceCount {
			sources = append(sources, NewRecordSource(record))
		}
		options.MaxKeyBytes = test.maxKeyBytes
		if _, _, err := collectEntries(sources, options); !errors.Is(err, test.expected) {
			t.Errorf("a merge of %d sources within %d bytes returned %v, expected %v", test.sourceCount, test.maxKeyBytes, err, test.expected)
		}
	}
}

func TestKeysOfALargeBlockAreBuiltOnceAndNotPooled(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	const streamCount, valueBytes = 4000, 1000
	object := writeTestObject(t, WriterOptions{BlockBytes: 8 << 20}, newUniqueRuns(streamCount, valueBytes))
	var visited *Rows
	var allocatedBytes int64
	_, err := object.scanBlocks(object.index.GetBlocks(), scanAll, func(rows *Rows) error {
		requireEqual(t, "stream count", streamCount, rows.CountStreams())
		visited = rows
		allocatedBytes = memorytest.MeasureAllocatedBytes(t, func() {
			for _, span := range rows.Spans {
				rows.GetKey(span.Stream)
			}
		})
		return nil
	})
	require.NoError(t, err)
	if actual, limit := allocatedBytes, int64(2*streamCount*valueBytes); actual > limit {
		t.Errorf("GetKey allocated %d bytes, expected at most %d", actual, limit)
	}
	if actual := cap(visited.keyBytes) + visited.keys.cells.Size(); actual > maxSmallBytes {
		t.Errorf("a pooled block retains %d bytes of keys, expected at most %d", actual, maxSmallBytes)
	}
}

func TestMergeCountsTheKeyMemoryOfPartlySelectedBlocks(t *testing.T) {
	const streamCount, selectedCount, valueBytes = 40, 3, 40 << 10
	var runs []model.Run
	for index := range streamCount {
		runs = append(runs, newSequentialRun(newKey("a", strings.Repeat("x", valueBytes), "id", fmt.Sprintf("%02d", index)), 0, 1, 1))
	}
	object := writeTestObject(t, WriterOptions{BlockBytes: 8 << 20}, runs)
	options := ScanOptions{TimeRange: model.AllTime, KeyRange: KeyRange{To: runs[selectedCount].Key}}
	entries := Merge([]Source{object.newSource(object.index.GetBlocks(), 0)}, options)
	defer entries.Close()
	// Two collections empty the pools, whose buffers may have any capacity.
	runtime.GC()
	runtime.GC()
	requireEqual(t, "Next", true, entries.Next())
	if allocated := int64(cap(entries.cursors[0].block.keyBytes)); allocated > entries.GetKeyBytes() {
		t.Errorf("the open block has %d bytes for its keys, expected at most GetKeyBytes=%d", allocated, entries.GetKeyBytes())
	}
}

func TestMergeCountsTheColumnsOfOpenBlocks(t *testing.T) {
	const rowCount, bytesPerValue = 6000, 8
	run := model.Run{Key: newKey("app", "web")}
	for row := range rowCount {
		run.Entries = append(run.Entries, model.Entry{Timestamp: int64(row), Line: []byte("GET /")})
	}
	object := writeTestObject(t, FastOptions, []model.Run{run})
	entries := Merge([]Source{object.newSource(object.index.GetBlocks(), 0)}, scanAll)
	defer entries.Close()
	requireEqual(t, "Next", true, entries.Next())
	rows := entries.cursors[0].block
	columnBytes := int64(bytesPerValue * (len(rows.Timestamps) + len(rows.Levels) + len(rows.positions) + len(rows.occurrences)))
	if countedBytes := entries.GetKeyBytes() + entries.GetBodyBytes(); countedBytes < columnBytes {
		t.Errorf("the merge counts %d bytes, but the columns of its open block have %d", countedBytes, columnBytes)
	}
}
