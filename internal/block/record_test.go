package block

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestRecordKeepsExtremeEntries(t *testing.T) {
	key := newKey("app", "a")
	hugeLine := bytes.Repeat([]byte("0123456789"), 1<<20)
	manyEmptyLines := model.Run{Key: key, Entries: make([]model.Entry, 2*maxBlockEntries+1)}
	for i := range manyEmptyLines.Entries {
		manyEmptyLines.Entries[i] = model.Entry{Timestamp: int64(i) * 1e9, Arrival: int64(i), Origin: uint64(i % 5000)}
	}
	for name, runs := range map[string][]model.Run{
		"no runs":                    nil,
		"line above the MinLZ limit": {{Key: key, Entries: []model.Entry{{Line: []byte("a")}, {Timestamp: 1, Line: hugeLine}, {Timestamp: 2}}}},
		"many empty lines":           {manyEmptyLines},
	} {
		t.Run(name, func(t *testing.T) {
			record := AppendRecord([]byte("prefix"), runs)
			actual, _, err := collectEntries([]Source{NewRecordSource(record[len("prefix"):])}, scanAll)
			require.NoError(t, err)
			requireEqualSlices(t, "entries", flattenRuns(runs...), actual)
		})
	}
}

func TestAppendRecordPanicsOnUnsortedRuns(t *testing.T) {
	defer func() {
		if err, _ := recover().(error); err == nil || !strings.Contains(err.Error(), "precedes the previous timestamp") {
			t.Errorf("panic value is %v, expected an error about the timestamp order", err)
		}
	}()
	AppendRecord(nil, []model.Run{newSequentialRun(newKey("app", "a"), 10, -1, 2)})
}

func TestMatchRecordEqualsNaiveSelection(t *testing.T) {
	forEachSeed(t, 300, func(t *testing.T, random *rand.Rand) {
		runs, options := generateRuns(random, generateKeys(random)), generateScanOptions(t, random)
		options.LineFilter = nil
		selected, _ := mergeNaively(runs, options)
		isMatch, err := matchRecord(newTestRecord(runs, 100), options)
		require.NoError(t, err)
		requireEqual(t, "result of matchRecord", len(selected) > 0, isMatch)
	})
}

// matchRecord reports whether record has an entry selected by the selector, the key range and the time range of
// options. It decompresses no body.
func matchRecord(record []byte, options ScanOptions) (isMatch bool, err error) {
	scanner := NewScanner(options)
	defer scanner.Close()
	err = scanner.ScanRecord(record, func(*Rows) error {
		isMatch = true
		return nil
	})
	return isMatch, err
}

func TestReduceRecordRemovesUnselectedBlocks(t *testing.T) {
	first, second := newSequentialRun(newKey("app", "a"), 0, 1, 10), newSequentialRun(newKey("app", "b"), 0, 1, 10)
	record := newTestRecord([]model.Run{first, second}, 640)
	options := ScanOptions{TimeRange: model.AllTime, Selector: model.Selector{newMatcher(t, model.MatchEqual, "app", "b")}}
	reduced, err := ReduceRecord(nil, record, options)
	require.NoError(t, err)
	requireEqualSlices(t, "reduced record", AppendRecord(nil, []model.Run{second}), reduced)

	options.TimeRange.Min = 10
	unchanged, err := ReduceRecord([]byte("prefix"), record, options)
	require.NoError(t, err)
	requireEqual(t, "result without a selected block", "prefix", string(unchanged))
}

func TestReducedRecordOmitsAnUnselectedLongLine(t *testing.T) {
	run := newSequentialRun(newKey("app", "a"), 0, 1, 3)
	run.Entries[2].Line = []byte(strings.Repeat("x", 1<<20))
	reduced, err := ReduceRecord(nil, AppendRecord(nil, []model.Run{run}), ScanOptions{TimeRange: model.TimeRange{Min: 0, Max: 1}})
	require.NoError(t, err)
	actual, _, err := collectEntries([]Source{NewRecordSource(reduced)}, scanAll)
	require.NoError(t, err)
	requireEqual(t, "entry count", 2, len(actual))
}

func TestReducedRecordHasExactlyTheSelectedEntries(t *testing.T) {
	forEachSeed(t, 300, func(t *testing.T, random *rand.Rand) {
		runs, generated := generateRuns(random, generateKeys(random)), generateScanOptions(t, random)
		options := ScanOptions{Selector: generated.Selector, KeyRange: generated.KeyRange, TimeRange: generated.TimeRange}
		record := newTestRecord(runs, 100<<random.IntN(10))
		expected, _, err := collectEntries([]Source{NewRecordSource(record)}, options)
		require.NoError(t, err)
		reduced, err := ReduceRecord(nil, record, options)
		require.NoError(t, err)
		requireEqual(t, "whether the reduced record is empty", len(expected) == 0, len(reduced) == 0)
		if len(reduced) > 0 {
			actual, _, err := collectEntries([]Source{NewRecordSource(reduced)}, scanAll)
			require.NoError(t, err)
			requireEqualSlices(t, "entries", expected, actual)
		}
	})
}

// Merges and scans reserve twice the block size for each open block.
func TestBlockOfEmptyLinesDecodesWithinItsReservation(t *testing.T) {
	const decodedBytesPerEntry = 50
	run := model.Run{Key: newKey("app", "web"), Entries: make([]model.Entry, maxBlockEntries)}
	for index := range run.Entries {
		run.Entries[index].Position, run.Entries[index].Occurrence = uint32(index), uint32(index)
	}
	for _, info := range writeTestObject(t, FastOptions, []model.Run{run}).index.GetBlocks() {
		if actual := info.EntryCount * decodedBytesPerEntry; actual > 2*DefaultBlockBytes {
			t.Fatalf("a block of %d entries decodes to %d bytes", info.EntryCount, actual)
		}
	}
}
