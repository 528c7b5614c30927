package block

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

func TestCompactionWithCopiesAndCutsEqualsNaiveMerge(t *testing.T) {
	slowtest.SkipIfShort(t)
	var copyCount, cutCount int64
	forEachSeed(t, 500, func(t *testing.T, random *rand.Rand) {
		options := pick(random, scanAll, scanAll, generateScanOptions(t, random))
		sources, runs := generateSources(t, random, options)
		it := Merge(sources, options)
		defer it.Close()
		var actual []keyedEntry
		for hasMore := true; hasMore; cutCount++ {
			writer := NewObjectWriter(nil, WriterOptions{BlockBytes: pick(random, 100, 0), MinCopyBytes: pick[int64](random, 1, 20)})
			var err error
			hasMore, err = writer.WriteFrom(it, pick[int64](random, 0, 500))
			require.NoError(t, err)
			object := finishTestObject(t, writer)
			entries, _, err := collectEntries([]Source{object.newSource(object.index.GetBlocks(), 0)}, scanAll)
			require.NoError(t, err)
			requireEqual(t, "entry count of the section", int64(len(entries)), object.section.EntryCount)
			checkIndex(t, random, object)
			actual = append(actual, entries...)
		}
		expected, _ := mergeNaively(runs, options)
		requireEqualSlices(t, "entries", flattenRuns(expected...), actual)
		copyCount, cutCount = copyCount+it.Stats().BlocksCopied, cutCount-1
	})
	if copyCount == 0 || cutCount == 0 {
		t.Errorf("the seeds copied %d blocks and cut %d objects, expected both", copyCount, cutCount)
	}
}

func TestWriteFromCopiesOnlyBlocksWithoutOverlap(t *testing.T) {
	key := newKey("app", "a")
	options := WriterOptions{BlockBytes: 6400, MinCopyBytes: 3200}
	large := writeTestObject(t, options, []model.Run{newSequentialRun(key, 0, 2, 1000)})
	late := AppendRecord(nil, []model.Run{newSequentialRun(key, 501, 1, 1)})
	it := Merge([]Source{large.newSource(large.index.GetBlocks(), 1<<20), NewRecordSource(late)}, scanAll)
	defer it.Close()
	_, err := NewObjectWriter(nil, options).WriteFrom(it, 0)
	require.NoError(t, err)
	requireEqual(t, "copied blocks", 9, it.Stats().BlocksCopied)
	requireEqual(t, "decoded bodies", 2, it.Stats().BodiesDecoded)
}

func TestWriteFromCutsInsideOnlyHugeStreams(t *testing.T) {
	const targetBytes = 50_000
	for _, test := range []struct {
		streamCount, entriesPerStream, blockBytes int
		expectsSplitStream                        bool
	}{{100, 100, 4096, false}, {20, 1100, 180_000, false}, {1, 10_000, 4096, true}} {
		var runs []model.Run
		for stream := range test.streamCount {
			runs = append(runs, newSequentialRun(newKey("app", fmt.Sprintf("%03d", stream)), int64(stream)<<20, 1, test.entriesPerStream))
		}
		it := Merge([]Source{NewRecordSource(AppendRecord(nil, runs))}, scanAll)
		var lastKey model.StreamKey
		hasSplitStream, objectCount := false, 0
		for hasMore := true; hasMore; objectCount++ {
			writer := NewObjectWriter(nil, WriterOptions{BlockBytes: test.blockBytes})
			var err error
			hasMore, err = writer.WriteFrom(it, targetBytes)
			require.NoError(t, err)
			info, err := writer.EndSection("tenant")
			require.NoError(t, err)
			requireEqual(t, "section is below 2.5 times the target plus a block", true, info.Section.Length < int64(2.5*targetBytes+test.blockBytes))
			hasSplitStream, lastKey = hasSplitStream || bytes.Equal(info.FirstKey, lastKey), info.LastKey
		}
		it.Close()
		requireEqual(t, "there are several objects", true, objectCount > 2)
		requireEqual(t, "a stream is split", test.expectsSplitStream, hasSplitStream)
	}
}

func TestFooterRecoversSectionsOfManyTenants(t *testing.T) {
	writer := NewObjectWriter(nil, WriterOptions{})
	runs := map[string]model.Run{}
	for i := range 3000 {
		tenant := fmt.Sprintf("tenant-%04d", i)
		runs[tenant] = newSequentialRun(newKey("app", fmt.Sprint(i%7)), int64(i), 10, i%4)
		require.NoError(t, writer.WriteRun(runs[tenant]))
		_, err := writer.EndSection(tenant)
		require.NoError(t, err)
	}
	data, expected, err := writer.Finish()
	require.NoError(t, err)
	requireEqual(t, "count of non-empty sections", 2250, len(expected))
	read := NewBytesReader(data, 0)
	actual, err := ReadSections(int64(len(data)), read)
	require.NoError(t, err)
	requireEqualSlices(t, "sections", expected, actual)
	for _, section := range actual {
		index, err := ReadIndex(section, read)
		require.NoError(t, err)
		blocks, err := ReadBlockList(section, read)
		require.NoError(t, err)
		requireEqual(t, "block list", fmt.Sprint(index.GetBlocks()), fmt.Sprint(blocks))
		entries, _, err := collectEntries([]Source{NewSectionSource(index.GetBlocks(), read, 0)}, scanAll)
		require.NoError(t, err)
		requireEqualSlices(t, "entries", flattenRuns(runs[section.Tenant]), entries)
		requireEqual(t, "time range", model.TimeRange{Min: entries[0].Timestamp, Max: entries[len(entries)-1].Timestamp}, section.TimeRange)
		requireEqual(t, "raw bytes", int64(64*len(entries)), section.RawBytes)
	}
}

func TestObjectWriterRefusesInvalidInput(t *testing.T) {
	first, second := newSequentialRun(newKey("app", "a"), 10, 1, 3), newSequentialRun(newKey("app", "b"), 10, 1, 3)
	for expected, write := range map[string]func(*ObjectWriter){
		"precedes the previous key":       func(w *ObjectWriter) { _, _ = w.WriteRun(second), w.WriteRun(first) },
		"precedes the previous timestamp": func(w *ObjectWriter) { _, _ = w.WriteRun(first), w.WriteRun(first) },
		"EndSection was not called":       func(w *ObjectWriter) { _ = w.WriteRun(first) },
		"does not follow that of tenant": func(w *ObjectWriter) {
			_ = w.WriteRun(first)
			_, _ = w.EndSection("b")
			_, _ = w.EndSection("a")
		},
	} {
		for _, blockBytes := range []int{1, DefaultBlockBytes} {
			writer := NewObjectWriter(nil, WriterOptions{BlockBytes: blockBytes})
			write(writer)
			if _, _, err := writer.Finish(); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error with block size %d is %v, expected one with %q", blockBytes, err, expected)
			}
		}
	}
}

func TestSectionSourceCoalescesReads(t *testing.T) {
	object := writeTestObject(t, WriterOptions{BlockBytes: 6400}, []model.Run{newSequentialRun(newKey("app", "a"), 0, 1, 10_000)})
	blocks := object.index.GetBlocks()
	headsOnly := ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true}
	for name, test := range map[string]struct {
		blocks                        []Info
		options                       ScanOptions
		readAheadBytes, expectedReads int
	}{
		"whole section":  {blocks, scanAll, 1 << 20, 1},
		"heads only":     {blocks, headsOnly, 1 << 20, 1},
		"no read-ahead":  {blocks, scanAll, 0, 2 * len(blocks)},
		"bounded":        {blocks, scanAll, int(blocks[55].getExtent(frameLines).Offset), 3},
		"distant bodies": {[]Info{blocks[0], blocks[1], blocks[99]}, scanAll, 1 << 20, 2},
	} {
		t.Run(name, func(t *testing.T) {
			object.reads = nil
			source := object.newSource(test.blocks, test.readAheadBytes)
			require.NoError(t, source.Prefetch(test.options.NeedsBodies()))
			entries, _, err := collectEntries([]Source{source}, test.options)
			require.NoError(t, err)
			requireEqual(t, "entry count", 100*len(test.blocks), len(entries))
			requireEqual(t, "read count", test.expectedReads, len(object.reads))
			for _, read := range object.reads {
				requireEqual(t, "read is within the bound", true, test.readAheadBytes == 0 || read.Length <= int64(test.readAheadBytes))
				requireEqual(t, "read is allowed", true, test.options.NeedsBodies() || read.Offset >= blocks[0].getExtent(frameHead).Offset)
			}
		})
	}
}
