package compactor

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/verify"
)

func TestVerificationDividesAMergeWhoseLabelsExceedItsMemory(t *testing.T) {
	isDividedByManager := map[*memory.Manager]bool{memory.NewManager(32 << 20): true, memory.NewManager(1 << 30): false}
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const objectCount, streamCount = 24, 300
		time.Sleep(time.Hour)
		var inputs []merge.Input
		repeated := f.newLongKeyRecord(streamCount)
		for range objectCount {
			object := f.flushRecords(1, repeated)
			inputs = append(inputs, merge.Input{{Key: catalog.Level0Key(object.Partition, object.ID), Summary: object.Sections[0]}})
		}
		if _, err := merge.CountEntriesWithin(t.Context(), f.flusher.store, inputs, model.AllTime, 1<<20); !errors.Is(err, block.ErrMemoryLimit) {
			t.Errorf("CountEntriesWithin returned %v, expected ErrMemoryLimit", err)
		}
		// Only copies within one merge count as duplicates.
		for manager, isDivided := range isDividedByManager {
			report, err := verify.Run(t.Context(), f.flusher.store, verify.Options{Memory: manager})
			if err != nil || report.ProblemCount > 0 || report.StoredEntries != objectCount*streamCount || (report.DistinctEntries > streamCount) != isDivided {
				t.Errorf("the verification returned %+v and %v; expected a division: %v", report, err, isDivided)
			}
		}
	})
}
