package block

import (
	"fmt"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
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
	requireNoError(t, iterator.Err())
	requireEqual(t, "entries", entryCount, actualCount)
	return peakCount
}

func TestMergeOfADividedPushOnOneTimestampHoldsNoTableOfItsEntries(t *testing.T) {
	const batchEntryCount = tieBatchBytes / tieOverheadBytes
	const entryCount = 8 * batchEntryCount
	requireEqual(t, "table elements for one record", 0, measureTieTables(t, entryCount, 1))
	knownbug.Expect(t, "Paging through a large push of ties exceeds the memory limit", func() error {
		if actual := measureTieTables(t, entryCount, 2); actual > 2*batchEntryCount {
			return fmt.Errorf("the merge holds a table of %d of the %d entries, which have no copies", actual, entryCount)
		}
		return nil
	})
}
