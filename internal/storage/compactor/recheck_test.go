package compactor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/memory"
	"ringlog/internal/model"
)

// A publication holds memory of class Prefetch until its tenants are committed, and other groups queue for the rest. It would
// deadlock if it joined that queue.
func TestPublicationChecksAConflictWhileOtherGroupsWaitForItsMemory(t *testing.T) {
	for _, isResent := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			manager := memory.NewManager(memory.DefaultLimitBytes)
			defer manager.Close()
			finishedRun := push{largeTenant, 10, 1000, time.Second}
			own := f.newRecord(finishedRun)
			concurrent := own
			if !isResent {
				concurrent = f.newRecord(finishedRun)
			}
			object := f.flushRecords(2, own)
			f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
				f.publishRecords(concurrent)
				go func() {
					otherGroup, _ := manager.Reserve(t.Context(), memory.Request{Class: memory.Prefetch, Bytes: manager.GetMaxBytes(memory.Prefetch)})
					otherGroup.Release()
				}()
				synctest.Wait()
				return apply()
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			requireNoError(t, f.newCompactorWithConfig(Config{Memory: manager}).Publish(ctx, []model.Level0Object{object}))
			f.requireChecked()
		})
	}
}
