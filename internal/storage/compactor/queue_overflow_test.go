package compactor

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"ringlog/internal/storage/garbage"
)

func TestObjectsThatTheDeletionQueueRefusesAreCollectedSoon(t *testing.T) {
	const interval, queueCapacity = time.Hour, 100
	runWithFixture(t, func(t *testing.T, f *fixture) {
		compactor := f.newCompactorWithConfig(Config{CompactionInterval: interval, DeletionDelay: time.Minute})
		compactor.collector = garbage.NewCollector(compactor.store, queueCapacity, compactor.metrics.deletedObjects)
		// Two collections take at most 3 intervals: first those after the start, then those after the overflow.
		var background sync.WaitGroup
		background.Go(func() { f.runInBackground(6*interval+10*time.Minute, compactor) })
		time.Sleep(3 * interval)
		for range 2 {
			f.publishRecords(f.newRecord(push{"acme", 3, 3, time.Hour}))
		}
		// The queue of f.flusher is never processed, so only a collection deletes the replaced objects.
		requireNoError(t, f.flusher.CompactAll(t.Context(), time.Minute))
		for index := range queueCapacity + 1 {
			requireNoError(t, compactor.collector.DeleteAfter(t.Context(), []string{fmt.Sprintf("absent/%d", index)}, time.Minute))
		}
		background.Wait()
		requireNoError(t, f.flusher.DeletePublishedLevel0(t.Context(), 0))
		f.requireFinalForm()
	})
}
