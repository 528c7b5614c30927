package compactor

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/merge"
)

// newLongKeyRecord returns a record of new streams with one entry and a compressible key of about 1 KB each. The keys of
// all such records interleave.
func (f *fixture) newLongKeyRecord(streamCount int) record {
	if f.entries[largeTenant] == nil {
		f.entries[largeTenant] = map[string]int64{}
	}
	runs, suffix := make([]model.Run, streamCount), len(f.entries[largeTenant])
	for stream := range runs {
		entry := model.Entry{Timestamp: time.Now().UnixNano() - 1, Line: []byte("a line")}
		key := model.AppendStreamKey(nil, model.Labels{{Name: "url", Value: fmt.Sprintf("%0950d-%d", stream, suffix)}})
		runs[stream] = model.Run{Key: key, Entries: []model.Entry{entry}}
		f.entries[largeTenant][describeEntry(key, entry)] = entry.Timestamp
	}
	return record{largeTenant, block.AppendRecord(nil, runs)}
}

// requireSmallIndexes checks that no index of largeTenant needs more than its limit.
func (f *fixture) requireSmallIndexes() {
	f.t.Helper()
	for _, object := range f.listObjects(largeTenant) {
		index, err := block.ReadIndex(object.Section, merge.NewBucketReader(f.t.Context(), f.bucket, object.Key()))
		requireNoError(f.t, err)
		if size := int64(index.GetMemoryBytes()); size > f.flusher.budget.IndexBytes || !index.HasLabelValues("url") {
			f.t.Fatalf("the index of %s has %d bytes, expected at most %d, with all values", object.Key(), size, f.flusher.budget.IndexBytes)
		}
	}
}

func TestMergesOfManyLabelsAreHalvedAndEndObjectsByTheirIndex(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, firstSequence := range map[string]uint64{"publishing": 0, "slices": model.LargeTenantSequence} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				time.Sleep(time.Hour)
				f.sequence = firstSequence
				budget := f.flusher.budget
				budget.ObjectBytes, budget.IndexBytes, budget.KeyBytes, budget.DenseBlockBytes = 32<<20, 1<<20, 1, 128<<10
				const objectCount = 12
				var objects []model.Level0Object
				for range objectCount {
					objects = append(objects, f.flushRecords(1, f.newLongKeyRecord(300)))
				}
				requireNoError(t, f.flusher.Publish(t.Context(), objects))
				f.requireEntries(1)
				f.requireSmallIndexes()
				if count := len(merge.GroupSortedRuns(f.listObjects(largeTenant))); count < objectCount/block.MinMergeSources {
					t.Errorf("publishing wrote %d sorted runs, expected at least %d", count, objectCount/block.MinMergeSources)
				}
				requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
				f.requireFinalForm()
				f.requireSmallIndexes()
			})
		})
	}
}

func TestFlushOfTooManyLabelsAsksForFewerRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.flusher.budget.KeyBytes, f.flusher.budget.IndexBytes = 2<<20, 1
		var records []record
		for range 10 {
			records = append(records, f.newLongKeyRecord(200))
		}
		if _, err := f.flusher.Flush(t.Context(), 2, model.ID{Sequence: 1}, groupRecords(records)); !errors.Is(err, replica.ErrBatchTooLarge) {
			t.Fatalf("the flush returned %v, expected %v", err, replica.ErrBatchTooLarge)
		}
		f.publishRecords(records[:5]...)
		f.publishRecords(records[5:]...)
		f.requireEntries(1)
	})
}

func TestMergeOfManyLabelsWaitsForItsMemory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		manager := memory.NewManager(256 << 20)
		defer manager.Close()
		f.flusher = f.newCompactorWithConfig(Config{Memory: manager})
		f.flusher.budget.ObjectBytes = 32 << 20
		object := f.flushRecords(1, f.newLongKeyRecord(1000))
		// The estimate from the section's summary fits in what remains, but the decoded labels do not.
		held, err := manager.Reserve(t.Context(), memory.Request{Class: memory.Publish, Bytes: manager.GetMaxBytes(memory.Publish) - 4<<20})
		requireNoError(t, err)
		result := make(chan error, 1)
		go func() { result <- f.flusher.Publish(t.Context(), []model.Level0Object{object}) }()
		time.Sleep(time.Minute)
		if len(result) > 0 {
			t.Error("the merge ended without the memory for its labels")
		}
		held.Release()
		requireNoError(t, <-result)
		f.requireEntries(1)
	})
}

func TestFinalBlocksFitTheMemoryOfASmallNode(t *testing.T) {
	for limitBytes, expectedBytes := range map[int64]int64{256 << 20: 2 << 20, memory.DefaultLimitBytes: int64(block.FinalOptions.BlockBytes)} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			manager := memory.NewManager(limitBytes)
			defer manager.Close()
			f.flusher = f.newCompactorWithConfig(Config{Memory: manager})
			f.flusher.budget.ObjectBytes = 32 << 20
			time.Sleep(time.Hour)
			f.sequence = model.LargeTenantSequence
			f.publishRecords(f.newRecord(push{largeTenant, 1, 10_000, time.Second}))
			object := f.listObjects(largeTenant)[0]
			blocks, err := block.ReadBlockList(object.Section, merge.NewBucketReader(t.Context(), f.bucket, object.Key()))
			requireNoError(t, err)
			if expected := min(expectedBytes, object.Section.RawBytes); blocks[0].RawBytes>>16 != expected>>16 {
				t.Errorf("the first block has %d bytes at a limit of %d, expected about %d", blocks[0].RawBytes, limitBytes, expected)
			}
		})
	}
}
