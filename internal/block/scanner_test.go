package block

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// generateRichRuns returns entries with clocks and IDs in their lines, and dense, sparse and ID metadata.
func generateRichRuns(random *rand.Rand, keys []model.StreamKey, entryCount int) []model.Run {
	var runs []model.Run
	for range entryCount {
		entry := model.Entry{Timestamp: 1_800_000_000e9 + random.Int64N(60e3)*1e6, Origin: random.Uint64N(5), Arrival: random.Int64N(9)}
		entry.Line = fmt.Appendf(nil, `{"time":%q,"msg":%q,"id":"%016x%016x","status":%d}`,
			time.Unix(0, entry.Timestamp).UTC().Format("15:04:05.000"), pick(random, "ok", "ok", "disk full"),
			random.Uint64(), random.Uint64(), pick(random, 200, 404, 500))
		for _, pair := range [][2]string{
			{"host", "a"}, {"pod", pick(random, "", "", "ab")}, {"retry", pick(random, "", "", "", "1", "11")},
			{"trace_id", fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())},
		} {
			if pair[1] != "" {
				entry.Metadata = model.AppendMetadataPair(entry.Metadata, pair[0], pair[1])
			}
		}
		runs = append(runs, model.Run{Key: pick(random, keys...), Entries: []model.Entry{entry}})
	}
	runs, _ = mergeNaively(runs, scanAll)
	return runs
}

func getMetadataValue(metadata, name string) string {
	for pairName, value := range model.Metadata(metadata).All() {
		if string(pairName) == name {
			return string(value)
		}
	}
	return ""
}

// checkColumns returns the selected entries of rows, and compares them with columns that it reads before.
func checkColumns(t *testing.T, rows *Rows, name string) []keyedEntry {
	if rows.Block%2 == 0 {
		// The bodies must not depend on whether the timestamps are loaded.
		require.NoError(t, rows.Load(bodyParts))
	}
	labels := rows.GetLabelColumn(name)
	metadata, err := rows.ReadMetadataColumn(name)
	require.NoError(t, err)
	entries, err := appendRowEntries(nil, rows)
	require.NoError(t, errors.Join(err, rows.Load(PartSizes)))
	for _, span := range rows.Spans {
		requireEqual(t, "label "+name, string(rows.GetKey(span.Stream).Get(name)), string(labels.Get(span.Stream)))
	}
	for position, row := range rows.ListRows(nil) {
		expected := getMetadataValue(entries[position].Metadata, name)
		requireEqual(t, "metadata "+name, expected, string(metadata.Get(row)))
		requireEqual(t, "head lists "+name, true, expected == "" || rows.MayHaveMetadata(name))
		requireEqual(t, "line length", len(entries[position].Line), rows.GetLineBytes(row))
	}
	return entries
}

func TestScannerEqualsNaiveSelection(t *testing.T) {
	slowtest.SkipIfShort(t)
	forEachSeed(t, 400, func(t *testing.T, random *rand.Rand) {
		keys, options := generateKeys(random), generateScanOptions(t, random)
		runs := generateRuns(random, keys)
		label := model.Label{Name: pick(random, "id", "pod", "retry", "absent", model.ServiceNameLabel), Value: pick(random, "1", "ab", "api", "")}
		if random.IntN(3) > 0 {
			runs = generateRichRuns(random, keys, pick(random, 5, 100, 600))
			target := pick(random, flattenRuns(runs...)...)
			start := random.IntN(len(target.Line))
			options.LineFilter = pick[LineFilter](random, nil, substringFilter(target.Line[start:start+random.IntN(len(target.Line)-start)]))
			options.TimeRange = pick(random, model.AllTime, model.TimeRange{Min: target.Timestamp, Max: target.Timestamp + 20e9})
			label = pick(random, label, model.Label{Name: "trace_id", Value: getMetadataValue(target.Metadata, "trace_id")})
		}
		options.SkipLines, options.SkipMetadata = random.IntN(2) == 0, random.IntN(2) == 0
		options.SkipTimes, options.SkipIdentity = random.IntN(2) == 0, false
		options.FindLocal = pick(random, nil, findAllLocal, func(string, []Extent) uint32 { return pick(random, 0, random.Uint32(), math.MaxUint32) })
		options.MetadataEquals = pick(random, nil, []RequiredLabel{{label.Name, []string{label.Value}}})
		lacksLabel := func(entry keyedEntry) bool {
			return options.MetadataEquals != nil && getMetadataValue(entry.Metadata, label.Name) != label.Value &&
				string(model.StreamKey(entry.Key).Get(label.Name)) != label.Value
		}
		selected, _ := mergeNaively(runs, options)
		expected := slices.DeleteFunc(flattenRuns(selected...), lacksLabel)

		options.SkipIdentity = options.SkipTimes

		var actual []keyedEntry
		visit := func(rows *Rows) error {
			actual = append(actual, checkColumns(t, rows, label.Name)...)
			return nil
		}
		writerOptions := WriterOptions{
			Codec: pick(random, CodecShred, CodecShred, CodecMinLZ), BlockBytes: pick(random, 300, 8<<10, 0),
			MinShreddedBytes: pick(random, 0, 4<<10), IsInterleaved: random.IntN(4) == 0,
		}
		object := writeTestObject(t, writerOptions, runs)
		_, err := object.scanBlocks(object.index.SelectBlocks(options), options, visit)
		require.NoError(t, err)
		requireEqualSlices(t, "entries of the object", expected, slices.DeleteFunc(actual, lacksLabel))

		actual = nil
		scanner := NewScanner(options)
		defer scanner.Close()
		require.NoError(t, scanner.ScanRecord(newTestRecord(runs, 4<<10), visit))
		requireEqualSlices(t, "entries of the record", expected, slices.DeleteFunc(actual, lacksLabel))
	})
}

func TestScanReadsLittleInFewRoundTrips(t *testing.T) {
	runs := generateRichRuns(rand.New(rand.NewPCG(1, 1)), []model.StreamKey{newKey("app", "a")}, 30_000)
	object := writeTestObject(t, WriterOptions{Codec: CodecShred, BlockBytes: 128 << 10}, runs)
	blocks, target := object.index.GetBlocks(), flattenRuns(runs...)[12_345]
	_, lineID, _ := strings.Cut(target.Line, `"id":"`)
	const absentID = "00112233445566778899aabbccddeeff"
	for name, test := range map[string]struct {
		text, traceID                                   string
		expectedHeads, maxRoundTrips, maxPercentOfBytes int
	}{
		"count":                {"", "", len(blocks), 1, 5},
		"absent text":          {"out of memory", "", 0, 1, 5},
		"common text":          {"disk full", "", len(blocks), 2, 10},
		"absent ID":            {absentID, "", 0, 1, 15},
		"ID in a line":         {lineID[:32], "", 1, 3, 20},
		"absent metadata":      {"", absentID, 0, 1, 15},
		"trace ID in metadata": {"", getMetadataValue(target.Metadata, "trace_id"), 1, 3, 20},
		"digits":               {"1", "", len(blocks), 8, 60},
	} {
		options := ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true, SkipIdentity: true}
		if test.text != "" {
			options.LineFilter = substringFilter(test.text)
		}
		if test.traceID != "" {
			options.MetadataEquals = []RequiredLabel{{"trace_id", []string{test.traceID}}}
		}
		stats, err := object.scanBlocks(blocks, options, func(*Rows) error { return nil })
		require.NoError(t, err)
		var readBytes int64
		for _, read := range object.reads {
			readBytes += read.Length
		}
		headCount := 0
		for _, info := range blocks {
			if slices.Contains(object.reads, info.getExtent(frameHead)) {
				headCount++
			}
		}
		percent := int(100 * readBytes / object.section.Length)
		if headCount != test.expectedHeads || stats.BodiesDecoded > 0 || object.roundTripCount > test.maxRoundTrips || percent > test.maxPercentOfBytes {
			t.Errorf("%s: read %d heads and %d%% of the bytes in %d round trips, and rebuilt lines of %d blocks; expected %+v",
				name, headCount, percent, object.roundTripCount, stats.BodiesDecoded, test)
		}
	}
}

func TestFrameBufferStaysWithinItsCapacity(t *testing.T) {
	runs := generateRichRuns(rand.New(rand.NewPCG(1, 1)), []model.StreamKey{newKey("app", "a")}, 2000)
	object := writeTestObject(t, WriterOptions{Codec: CodecShred}, runs)
	blocks := slices.Repeat(object.index.GetBlocks(), int(3*batchBytes/object.section.Length))
	var peakBytes int64
	stats, err := object.scanBlocks(blocks, scanAll, func(rows *Rows) error {
		peakBytes = max(peakBytes, rows.source.(*batchSource).usedBytes)
		return rows.Load(PartIdentity)
	})
	require.NoError(t, err)
	requireEqual(t, "visited blocks", int64(len(blocks)), stats.HeadsDecoded)
	if peakBytes > batchBytes || object.roundTripCount > 4 {
		t.Errorf("the scan held %d bytes and made %d round trips, expected at most %d and 4", peakBytes, object.roundTripCount, batchBytes)
	}
}
