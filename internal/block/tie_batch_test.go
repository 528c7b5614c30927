package block

import (
	"testing"

	"ringlog/internal/model"
)

func TestMergeBoundsABatchOfOnePushOnOneTimestamp(t *testing.T) {
	const maxBatchEntries = 2 * tieBatchBytes / tieOverheadBytes
	var sources []Source
	for push := range 2 {
		run := model.Run{Key: newKey("app", "web"), Entries: make([]model.Entry, 2*maxBatchEntries)}
		for index := range run.Entries {
			run.Entries[index] = model.Entry{Arrival: int64(push), Origin: uint64(push + 1), Position: uint32(index), Occurrence: uint32(index)}
		}
		sources = append(sources, NewRecordSource(AppendRecord(nil, []model.Run{run})))
	}
	iterator := Merge(sources, ScanOptions{TimeRange: model.AllTime})
	defer iterator.Close()
	var actual int
	for iterator.Next() {
		actual = max(actual, len(iterator.Run().Entries))
	}
	requireNoError(t, iterator.Err())
	if actual > maxBatchEntries {
		t.Errorf("expected batches of at most %d entries, actual %d", maxBatchEntries, actual)
	}
}

func TestMergeRemovesTheResendOfAPushThatSpansBatches(t *testing.T) {
	const entryCount, resendDelay = 6 * tieBatchBytes / tieOverheadBytes, 7
	var sources []Source
	for _, arrival := range []int64{1, 1, 1 + resendDelay} {
		run := model.Run{Key: newKey("app", "web"), Entries: make([]model.Entry, entryCount)}
		for index := range run.Entries {
			run.Entries[index] = model.Entry{Arrival: arrival, Origin: 1, Position: uint32(index), Occurrence: uint32(index)}
		}
		sources = append(sources, NewRecordSource(AppendRecord(nil, []model.Run{run})))
	}
	iterator := Merge(sources, scanAll)
	defer iterator.Close()
	var actualCount uint32
	for iterator.Next() {
		for _, entry := range iterator.Run().Entries {
			if entry.Position != actualCount || entry.Arrival != 1 || entry.ResendDelay != resendDelay {
				t.Fatalf("entry %d is %+v, expected the arrival 1 and the delay %d", actualCount, entry, resendDelay)
			}
			actualCount++
		}
	}
	requireNoError(t, iterator.Err())
	requireEqual(t, "entries", entryCount, actualCount)
	requireEqual(t, "processed lines", 3*entryCount, iterator.Stats().LinesProcessed)
	// The history and the fingerprints of each attempt read all blocks, and each batch those of its copies.
	if actual, limit := iterator.Stats().HeadsDecoded, int64(7*3*entryCount/positionsPerPushKey); actual > limit {
		t.Errorf("the merge opened %d blocks, expected at most %d", actual, limit)
	}
}

func TestMergeOfManyTiesKeepsTheLastArrival(t *testing.T) {
	const pushCount, retryArrival = 30, 1000
	key := newKey("app", "a")
	newSource := func(pushes ...model.Run) *SectionSource {
		runs, _ := mergeNaively(pushes, scanAll)
		object := writeTestObject(t, WriterOptions{Codec: CodecMinLZ, BlockBytes: 150_000}, runs)
		return object.newSource(object.index.SelectBlocks(scanAll), 8<<10)
	}
	var pushes []model.Run
	for index := range pushCount {
		pushes = append(pushes, newTiedRun(key, 2*index+1, int64(index)))
	}
	// The retry is in the third section of a sorted run.
	chain := []*SectionSource{newSource(newTiedRun(key, 101, 500)), newSource(newTiedRun(key, 103, 600)), newSource(newTiedRun(key, 1, retryArrival))}
	for index, source := range chain[:2] {
		remaining := chain[index+1]
		source.Next = func() (next *SectionSource, _ error) {
			next, remaining = remaining, nil
			return next, nil
		}
	}
	merged := Merge([]Source{newSource(pushes...), chain[0]}, scanAll)
	defer merged.Close()
	requireEqual(t, "the result of Next", true, merged.Next())
	requireEqual(t, "the last arrival", retryArrival, merged.Run().Entries[0].GetLastArrival())
	entryCount := len(merged.Run().Entries)
	for merged.Next() {
		entryCount += len(merged.Run().Entries)
	}
	requireNoError(t, merged.Err())
	requireEqual(t, "entries", (pushCount+2)*len(pushes[0].Entries), entryCount)
}
