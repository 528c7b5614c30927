package block

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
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
	require.NoError(t, iterator.Err())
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
	require.NoError(t, iterator.Err())
	requireEqual(t, "entries", entryCount, actualCount)
	requireEqual(t, "processed lines", 3*entryCount, iterator.Stats().LinesProcessed)
	// The cursors, the history and the comparison of the attempts each read all blocks.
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
	require.NoError(t, merged.Err())
	requireEqual(t, "entries", (pushCount+2)*len(pushes[0].Entries), entryCount)
}

func TestMergeOfManyCopiesOnOneTimestampOpensEachBlockABoundedNumberOfTimes(t *testing.T) {
	slowtest.SkipIfShort(t)
	const copyCount, entryCount, maxOpensPerBlock = 60, positionsPerPushKey + 100, 5
	// Each function returns the origin of a copy, and the range of its lines.
	for name, getCopy := range map[string]func(index int) (origin uint64, from, to int){
		"one push":           func(int) (uint64, int, int) { return 1, 0, entryCount },
		"alternating pushes": func(index int) (uint64, int, int) { return uint64(1 + index%7), 0, entryCount },
		"growing parts":      func(index int) (uint64, int, int) { return uint64(1 + index%4), 0, entryCount + index },
		"overlapping parts":  func(index int) (uint64, int, int) { return 0, 50 * index, 50*index + entryCount },
	} {
		t.Run(name, func(t *testing.T) {
			type identity struct {
				origin uint64
				line   string
			}
			expected := map[identity]model.TimeRange{}
			var sources []Source
			for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(copyCount) {
				origin, from, to := getCopy(index)
				run, arrival := model.Run{Key: newKey("app", "web")}, int64(index)
				for number := from; number < to; number++ {
					line := strconv.Itoa(number)
					run.Entries = append(run.Entries, model.Entry{Arrival: arrival, Origin: origin, Position: uint32(number - from), Line: []byte(line)})
					arrivals, isKnown := expected[identity{origin, line}]
					if !isKnown {
						arrivals.Min = arrival
					}
					expected[identity{origin, line}] = model.TimeRange{Min: min(arrivals.Min, arrival), Max: max(arrivals.Max, arrival)}
				}
				sources = append(sources, NewRecordSource(AppendRecord(nil, []model.Run{run})))
			}
			iterator := Merge(sources, scanAll)
			defer iterator.Close()
			for iterator.Next() {
				for _, entry := range iterator.Run().Entries {
					id := identity{entry.Origin, string(entry.Line)}
					if arrivals, isKnown := expected[id]; !isKnown || arrivals != (model.TimeRange{Min: entry.Arrival, Max: entry.GetLastArrival()}) {
						t.Fatalf("the merge returned %+v, expected it once with the arrivals %v", entry, arrivals)
					}
					delete(expected, id)
				}
			}
			require.NoError(t, iterator.Err())
			requireEqual(t, "missing entries", 0, len(expected))
			blockCount := 0
			for _, source := range sources {
				blockCount += len(source.(*recordSource).blocks)
			}
			if actual, limit := iterator.Stats().HeadsDecoded, int64(maxOpensPerBlock*blockCount); actual > limit {
				t.Errorf("the merge opened %d blocks, expected at most %d", actual, limit)
			}
		})
	}
}

func TestMergeRemovesACopyWithTheSameArrivalAndAnotherPosition(t *testing.T) {
	const entryCount = 2 * tieBatchBytes / tieOverheadBytes
	var sources []Source
	for _, firstPosition := range []uint32{2 * entryCount, 0} {
		run := model.Run{Key: newKey("app", "web"), Entries: make([]model.Entry, entryCount)}
		for index := range run.Entries {
			run.Entries[index] = model.Entry{Origin: 1, Position: firstPosition + uint32(index), Occurrence: uint32(index)}
		}
		sources = append(sources, NewRecordSource(AppendRecord(nil, []model.Run{run})))
	}
	iterator := Merge(sources, scanAll)
	defer iterator.Close()
	var actualCount uint32
	for iterator.Next() {
		for _, entry := range iterator.Run().Entries {
			if entry.Position != actualCount {
				t.Fatalf("entry %d has the position %d", actualCount, entry.Position)
			}
			actualCount++
		}
	}
	require.NoError(t, iterator.Err())
	requireEqual(t, "entries", entryCount, actualCount)
}
