package block

import (
	"fmt"
	"testing"

	"ringlog/internal/knownbug"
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
	knownbug.Expect(t, "Many lines of one push on one timestamp can exceed the memory limit", func() error {
		if actual > maxBatchEntries {
			return fmt.Errorf("expected batches of at most %d entries, actual %d", maxBatchEntries, actual)
		}
		return nil
	})
}
