package compactor

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

func TestPublicationOverManyDaysWritesOneObjectForEachDay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const dayCount, streamCount, entryCount = 200, 8, 300
		imported := f.newRecord(push{largeTenant, streamCount, entryCount, dayCount * day})
		objects := []model.Level0Object{f.flushRecords(1, imported), f.flushRecords(2, imported)}
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		f.requireEntries(1)
		if actual, limit := len(f.listObjects(largeTenant)), dayCount+1; actual > limit {
			t.Errorf("the publication wrote %d objects, expected at most %d", actual, limit)
		}
		if actual := testutil.ToFloat64(f.flusher.metrics.published.Duplicates); actual != streamCount*entryCount {
			t.Errorf("the publication counted %v duplicates, expected %d", actual, streamCount*entryCount)
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func (f *fixture) delayUploads(uploadDuration time.Duration) {
	f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
			time.Sleep(uploadDuration)
		}
		return apply()
	})
}

// publishBesideCollections publishes 40 days of entries, with uploads that take uploadDuration each, beside a collection every minute.
func (f *fixture) publishBesideCollections(uploadDuration time.Duration) error {
	object := f.flushRecords(1, f.newRecord(push{largeTenant, 2, 100, 40 * day}))
	f.delayUploads(uploadDuration)
	result := make(chan error, 1)
	go func() { result <- f.flusher.Publish(f.t.Context(), []model.Level0Object{object}) }()
	for collector := f.newCompactor(); len(result) == 0; time.Sleep(time.Minute) {
		requireNoError(f.t, collector.CollectGarbage(f.t.Context()))
	}
	return <-result
}

func TestPublicationThatOutlastsManyCollectionsIsCommitted(t *testing.T) {
	for _, sequence := range []uint64{0, model.LargeTenantSequence} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.sequence = sequence
			requireNoError(t, f.publishBesideCollections(7*time.Second))
			f.requireEntries(1)
		})
	}
}

func TestPublicationThatUploadsNothingBetweenTwoCollectionsIsCommitted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.publishBesideCollections(150*time.Second))
		f.requireEntries(1)
	})
}

func TestUploadsOfAStoppedWriterAreCollected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		transaction, err := f.flusher.store.Begin(t.Context(), largeTenant)
		requireNoError(t, err)
		listGarbage := func() (keys []string) {
			time.Sleep(time.Minute)
			requireNoError(t, f.flusher.store.CollectGarbage(t.Context(), largeTenant, catalog.CollectPreviousEpochs, func(key string) error {
				keys = append(keys, key)
				return nil
			}))
			return keys
		}
		const uploadCount = 4
		for range uploadCount {
			object := transaction.NewObject()
			requireNoError(t, f.bucket.Put(t.Context(), object.Key(), []byte("data")))
			if keys := listGarbage(); len(keys) > 0 {
				t.Fatalf("the collection reported %v while their writer uploads", keys)
			}
		}
		if keys := listGarbage(); len(keys) != uploadCount {
			t.Errorf("the collection reported %v, expected %d keys", keys, uploadCount)
		}
	})
}

func TestPublicationOfManySparseDaysUploadsConcurrently(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const dayCount, uploadDuration = 1000, 50 * time.Millisecond
		object := f.flushRecords(1, f.newRecord(push{"archive", 1, 2 * dayCount, dayCount * day}))
		f.delayUploads(uploadDuration)
		startTime := time.Now()
		requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{object}))
		if actual, limit := time.Since(startTime), dayCount*uploadDuration/5; actual > limit {
			t.Errorf("the publication took %v, expected at most %v", actual, limit)
		}
		f.requireEntries(1)
	})
}
