package block

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/model"
)

func TestDenseRecordHasTheEntriesOfItsRuns(t *testing.T) {
	forEachSeed(t, 100, func(t *testing.T, random *rand.Rand) {
		runs := generateRuns(random, generateKeys(random))
		record := appendRecord(nil, runs, WriterOptions{
			Codec: CodecShred, BlockBytes: pick(random, 200, denseRecordOptions.BlockBytes), MinShreddedBytes: pick(random, 1, 500),
		})
		requireNoError(t, VerifyRecord(record))
		options := generateScanOptions(t, random)
		expected, _ := mergeNaively(runs, options)
		reduced, err := ReduceRecord(nil, record, options)
		requireNoError(t, err)
		if len(reduced) > 0 {
			record = pick(random, record, reduced)
		}
		actual, _, err := collectEntries([]Source{NewRecordSource(record)}, options)
		requireNoError(t, err)
		requireEqualSlices(t, "entries", flattenRuns(expected...), actual)
	})
}

func TestDenseRecordIsSmallerAndEveryByteIsChecked(t *testing.T) {
	runs := []model.Run{newSequentialRun(newKey("app", "a"), 1, 7, 1000)}
	for index := range runs[0].Entries {
		runs[0].Entries[index].Line = fmt.Appendf(nil, "request %d was answered after %d ms", index, index*index%997)
	}
	record := AppendDenseRecord(nil, runs)
	if plainBytes := len(AppendRecord(nil, runs)); len(record) > plainBytes/2 {
		t.Errorf("the dense record has %d bytes; expected at most half of %d", len(record), plainBytes)
	}
	for offset := range record {
		record[offset] ^= 0x10
		if VerifyRecord(record) == nil {
			t.Fatalf("a changed byte at offset %d of %d was not detected", offset, len(record))
		}
		record[offset] ^= 0x10
	}
}
