package block

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

// newGoldenRuns returns the content of the golden files, which uses every column and every kind of variable.
func newGoldenRuns() []model.Run {
	var runs []model.Run
	for stream := range 3 {
		run := model.Run{Key: newKey(model.ServiceNameLabel, "api", "pod", fmt.Sprint("api-", stream), "zone", []string{"", "a", "b"}[stream])}
		for i := range int64(150) {
			timestamp, hash := 1_800_000_000e9+i/2*1_234_567_000, uint64(i+1)*0x9E3779B97F4A7C15+uint64(stream)<<40
			line := fmt.Appendf(nil, "%s method=%s offset=%d took %dms code=%03d span=%016x user=%08x-0000-4000-8000-%012x v1.25",
				time.Unix(0, timestamp).UTC().Format("15:04:05.000000"), []string{"GET", "PUT"}[hash>>63], 9_000_000_000+7*i, hash>>55, i%12, hash, hash>>32, hash>>16)
			entry := model.Entry{
				Timestamp: timestamp, Line: line, Arrival: 1_800_000_000e6 + i/50*1e8, Origin: uint64(i / 50 * 0x123456789A),
				Position: uint32(i % 2), Occurrence: uint32(i / 149), Level: model.Level(hash >> 61),
			}
			if i%10 == 0 {
				entry.Metadata = model.AppendMetadataPair(nil, "attempt", fmt.Sprint(i))
			}
			run.Entries = append(run.Entries, entry)
		}
		runs = append(runs, run)
	}
	return runs
}

// Compressed bytes depend on the libraries, so only reading is pinned.
func TestStoredFilesStayReadable(t *testing.T) {
	const blockBytes = 32 << 10
	runs := newGoldenRuns()
	newObject := func(codec Codec) []byte {
		return writeTestObject(t, WriterOptions{Codec: codec, BlockBytes: blockBytes}, runs).data
	}
	for name, current := range map[string][]byte{
		"v1.record": nil, "v1-minlz.object": nil, "v1-zstd.object": nil, "v1-split.object": nil,
		"v2.record": newTestRecord(runs, blockBytes), "v2-minlz.object": newObject(CodecMinLZ), "v2-zstd.object": newObject(CodecZstd),
		"v2-shred.object": nil, "v3-shred.object": newObject(CodecShred),
	} {
		t.Run(name, func(t *testing.T) {
			read := readObject
			if strings.HasSuffix(name, ".record") {
				read = readRecord
			}
			actual, err := read(goldentest.Read(t, name, current))
			require.NoError(t, err)
			requireEqualSlices(t, "entries", flattenRuns(runs...), actual)
		})
	}
}

func TestCompactionRewritesVersion1(t *testing.T) {
	for _, name := range []string{"v1-minlz.object", "v1-zstd.object", "v1-split.object"} {
		for _, codec := range []Codec{CodecMinLZ, CodecZstd, CodecShred} {
			input := openTestObject(t, goldentest.Read(t, name, nil))
			output := finishTestObject(t, writeMerged(t, nil, newObjectSources(input, scanAll), WriterOptions{Codec: codec, MinCopyBytes: 1}))
			requireEqual(t, "output has version 1", false, output.index.GetBlocks()[0].isVersion1())
			sources := slices.Concat(newObjectSources(input, scanAll), newObjectSources(output, scanAll))
			actual, stats, err := collectEntries(append(sources, NewRecordSource(goldentest.Read(t, "v1.record", nil))), scanAll)
			require.NoError(t, err)
			requireEqualSlices(t, "entries of both versions", flattenRuns(newGoldenRuns()...), actual)
			requireEqual(t, "duplicate count", int64(2*len(actual)), stats.Duplicates)
		}
	}
}

func TestCompactionCopiesBlocksOfBothVersions(t *testing.T) {
	newRuns := newGoldenRuns()[:2]
	newRuns[0].Key, newRuns[1].Key = newKey(model.ServiceNameLabel, "admin"), newKey(model.ServiceNameLabel, "web")
	options := WriterOptions{Codec: CodecShred, MinCopyBytes: 1}
	sources := newObjectSources(openTestObject(t, goldentest.Read(t, "v2-shred.object", nil)), scanAll)
	for _, run := range newRuns {
		sources = append(sources, newObjectSources(writeTestObject(t, options, []model.Run{run}), scanAll)...)
	}
	output := finishTestObject(t, writeMerged(t, nil, sources, options))
	var versions []byte
	for _, info := range output.index.GetBlocks() {
		versions = append(versions, output.data[info.getExtent(firstLineFrame).Offset])
	}
	requireEqualSlices(t, "versions of the lines", []byte{3, 2, 3}, slices.Compact(versions))
	actual, err := readObject(output.data)
	require.NoError(t, err)
	requireEqualSlices(t, "entries", flattenRuns(slices.Concat(newRuns[:1], newGoldenRuns(), newRuns[1:])...), actual)
}

func TestIdentityColumnsAreNearlyFree(t *testing.T) {
	run := newSequentialRun(newKey("app", "a"), 1_800_000_000e9, 1e6, 3000)
	for i := range run.Entries {
		run.Entries[i].Arrival, run.Entries[i].Origin = 1_800_000_003e6, 0xFEDCBA9876543210
	}
	headLength := writeTestObject(t, WriterOptions{}, []model.Run{run}).index.GetBlocks()[0].sumLengths(headFrames)
	if headLength > 96 {
		t.Errorf("head, identity and sizes of one push with regular timestamps have %d bytes, expected at most 96", headLength)
	}
}

// This record is too small to be compressed, so its bytes depend on no library. docs/formats/block.md explains them.
func TestRecordBytes(t *testing.T) {
	record := AppendRecord(nil, []model.Run{{Key: newKey(model.ServiceNameLabel, "a"), Entries: []model.Entry{
		{Timestamp: 5000, Arrival: 9, Line: []byte("hi"), Level: model.LevelInfo},
		{Timestamp: 7000, Arrival: 9, Line: []byte("bye"), Level: model.LevelInfo},
	}}})
	const (
		head     = "02" + "0102" + "0200" + "0000020102010003000361ffff" + "0400" + "e8070a000400" + "0600" + "05" + "0000" + "f414811a"
		identity = "02" + "0108000000" + "000000000000" + "f2012898"
		sizes    = "02" + "0401020001" + "0000" + "2aabe381"
		lines    = "02" + "0500056869627965" + "4a661ad1"
	)
	requireEqual(t, "record", "02"+"23"+head+"10"+identity+"0c"+sizes+"0d"+lines+"00"+"00", hex.EncodeToString(record))
}
