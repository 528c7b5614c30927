package compactor

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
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
		if _, err := merge.CountEntriesWithin(t.Context(), f.flusher.store, inputs, merge.CountOptions{TimeRange: model.AllTime, MaxKeyBytes: 1 << 20}); !errors.Is(err, block.ErrMemoryLimit) {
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

func TestVerificationReadsEachOfManyOverlappingObjectsFewTimes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const maxReadsPerObject = 8
		time.Sleep(2 * time.Hour)
		f.publishEverySecond(120, func() []record {
			return append(f.newCurrentRecords(), f.newRecord(push{largeTenant, 10, 5, 10 * time.Minute}))
		})
		f.requireChecked()
		counter := f.countRequests(0)
		report := f.verifyBucket()
		if report.ProblemCount > 0 || report.DistinctEntries != int64(len(f.entries[largeTenant])) {
			t.Errorf("the report is %+v, expected %d entries and no problem", report, len(f.entries[largeTenant]))
		}
		if readCount := int64(counter.counts[bucket.OperationReadRange]); readCount > maxReadsPerObject*report.ObjectCount {
			t.Errorf("%d objects took %d reads, expected at most %d each", report.ObjectCount, readCount, maxReadsPerObject)
		}
	})
}

func TestVerificationFindsCopiesInCheckedObjects(t *testing.T) {
	// The first has no room for the hashes of these objects.
	managers := []*memory.Manager{memory.NewManager(32 << 20), memory.NewManager(1 << 30)}
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const entryCount = 1000
		time.Sleep(time.Hour)
		repeated := f.newRecord(push{"acme", 10, entryCount / 10, time.Minute})
		f.publishRecords(repeated)
		f.publishRecords(f.newRecord(push{"acme", 10, entryCount / 10, time.Minute}))
		f.publishRecords(repeated)
		transaction, err := f.flusher.store.Begin(t.Context(), "acme")
		requireNoError(t, err)
		change := catalog.Change{Remove: f.listObjects("acme"), Add: f.listObjects("acme")}
		for index := range change.Add {
			data, _, err := f.bucket.Get(t.Context(), change.Add[index].Key(), "")
			requireNoError(t, err)
			change.Add[index].ID, change.Add[index].IsChecked = transaction.NewObject().ID, true
			requireNoError(t, f.bucket.Put(t.Context(), change.Add[index].Key(), data))
		}
		_, err = transaction.Commit(t.Context(), change)
		requireNoError(t, err)
		for _, manager := range managers {
			report, err := verify.Run(t.Context(), f.flusher.store, verify.Options{Memory: manager})
			if err != nil || report.ProblemCount != 1 || report.StoredEntries != 3*entryCount || report.DistinctEntries != 2*entryCount {
				t.Errorf("the verification returned %+v and %v; expected one object with %d copies", report, err, entryCount)
			}
		}
	})
}
