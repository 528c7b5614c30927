package compactor

import (
	"bytes"
	"context"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/repair"
)

func (f *fixture) flushUndecodableRecord() (record, model.Level0Object) {
	damaged := f.newRecord(push{"acme", 1, 1, time.Minute})
	damaged.data[len(damaged.data)/2] ^= 1
	tenants := groupRecords([]record{damaged})
	tenants[0].Records = []*replica.Record{{Header: replica.Header{TimeRange: model.TimeRange{Min: 5, Max: 7}, EntryCount: 1}}}
	object, err := f.flusher.Flush(f.t.Context(), 2, model.ID{Sequence: 100}, tenants)
	requireNoError(f.t, err)
	return damaged, object
}

func TestUndecodableRecordIsKeptAndNamedByEachCompaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		damaged, object := f.flushUndecodableRecord()
		key := catalog.Level0Key(2, object.ID)
		for range 2 {
			requireErrorNaming(t, f.newCompactor().CompactAll(t.Context(), 0), key)
		}
		f.requirePublished(object, false)
		if !bytes.Contains(f.readObject(key), damaged.data) {
			t.Errorf("object %s does not have the record", key)
		}
	})
}

func TestPartitionWithAnUndecodableRecordCanRetire(t *testing.T) {
	for name, publishRemainder := range map[string]func(context.Context, *Compactor) error{
		"running replicas": func(ctx context.Context, c *Compactor) error { return c.UnblockDrain(ctx, 2, nil) },
		"stopped replicas": func(ctx context.Context, c *Compactor) error { return c.RecoverPartition(ctx, 2, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx := t.Context()
				damaged, object := f.flushUndecodableRecord()
				requireNoError(t, publishRemainder(ctx, f.newCompactor()))
				requireNoError(t, f.flusher.Publish(ctx, []model.Level0Object{object}))
				key := catalog.DeferredKey("acme", 2, object.ID)
				requireErrorNaming(t, f.newCompactor().CompactAll(ctx, 0), key)
				f.runInBackground(time.Hour, f.newCompactor())
				manifest, err := f.flusher.store.ReadManifest(ctx, "acme")
				requireNoError(t, err)
				requireErrorNaming(t, manifest.CheckCompleteness(), key)
				if !bytes.Contains(f.readObject(key), damaged.data) {
					t.Errorf("object %s does not have the record", key)
				}

				deferred, err := repair.FindDamagedObject(ctx, f.flusher.store, key, nil)
				requireNoError(t, err)
				requireNoError(t, deferred.Abandon(ctx))
				f.requireQueryable("acme", true)
			})
		})
	}
}
