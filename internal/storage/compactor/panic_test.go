package compactor

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/bucket"
)

func TestPanicInAMergeFailsOnlyThatMerge(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Hour)
		for range 3 {
			f.publishRecords(f.newRecord(push{largeTenant, 3, 2, time.Minute}))
		}
		// The inputs of a merge are opened on goroutines of their own.
		objectKey := f.listObjects(largeTenant)[0].Key()
		f.bucket.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
			if key == objectKey {
				panic("injected")
			}
			return apply()
		})
		if err := f.flusher.CompactAll(t.Context(), 0); err == nil {
			t.Error("compaction succeeded, expected an error")
		}
		f.bucket.SetHook(nil)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}
