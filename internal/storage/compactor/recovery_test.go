package compactor

import (
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/repair"
)

func TestCorruptSectionOfAStoppedPartitionFailsOnlyItsTenant(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(2, 3)
		key := catalog.Level0Key(1, objects[0].ID)
		backup := f.readObject(key)
		f.corruptObject(key, objects[0].Sections[1].Offset+40)
		requireNoError(t, f.flusher.RecoverPartition(t.Context(), 1, model.NewIDSet(objects[0].ID, objects[1].ID)))
		f.requireQueryable("tenant-0", true)
		f.requireQueryable("tenant-1", false)
		f.requireQueryable("tenant-2", true)

		requireNoError(t, f.bucket.Put(t.Context(), catalog.DeferredKey("tenant-1", 1, objects[0].ID), backup))
		requireNoError(t, f.flusher.PublishDeferred(t.Context()))
		f.requireQueryable("tenant-1", true)
		f.requireEntries(2)
	})
}

func TestRecoveryWaitsUntilAMissingObjectIsRestoredOrAbandoned(t *testing.T) {
	for _, evidence := range []string{"stop marker", "failed publication"} {
		for _, remedy := range []string{"restore", "abandon"} {
			t.Run(evidence+" "+remedy, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					ctx, objects := t.Context(), f.flushTenants(2, 2)
					key := catalog.Level0Key(1, objects[0].ID)
					backup := f.readObject(key)
					requireNoError(t, f.bucket.Delete(ctx, key))
					if evidence == "stop marker" {
						requireErrorNaming(t, f.flusher.RecoverPartition(ctx, 1, model.NewIDSet(objects[0].ID)), key)
					} else {
						requireErrorNaming(t, f.flusher.Publish(ctx, objects), key)
					}
					requireErrorNaming(t, f.flusher.RecoverLevel0(ctx), key)
					requireErrorNaming(t, f.flusher.RecoverPartition(ctx, 1, nil), key)
					requireErrorNaming(t, f.flusher.CheckPublished(ctx, 1, nil, nil), key)
					requireNoError(t, f.flusher.RecoverPartition(ctx, 2, nil))

					if remedy == "restore" {
						requireNoError(t, f.bucket.Put(ctx, key, backup))
						requireNoError(t, f.flusher.CheckPublished(ctx, 1, nil, model.NewIDSet(objects[0].ID)))
						defer f.requireEntries(1)
					} else {
						damaged, err := repair.FindDamagedObject(ctx, f.flusher.store, key, nil)
						requireNoError(t, err)
						requireNoError(t, damaged.Abandon(ctx))
					}
					requireNoError(t, f.flusher.RecoverLevel0(ctx))
					requireNoError(t, f.flusher.RecoverPartition(ctx, 1, model.NewIDSet(objects[0].ID)))
				})
			})
		}
	}
}

func TestNoticeOfAStoredOrCollectedObjectDelaysNoRecovery(t *testing.T) {
	for _, deletedKey := range []string{"none", "ledgers/", "versions/ledgers/"} {
		t.Run(deletedKey, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, collected := t.Context(), f.flushTenants(1, 2)[0]
				requireNoError(t, f.flusher.CompactAll(ctx, 0))
				notices := catalog.Level0Set{1: model.NewIDSet(collected.ID)}
				notices.AddID(2, f.flushRecords(2, f.newRecord(push{damagedTenant, 5, 40, day})).ID)
				for _, key := range f.listKeys(deletedKey) {
					requireNoError(t, f.bucket.Delete(ctx, key))
				}
				keys, err := f.newCompactor().RecordMissingNotices(ctx, notices)
				if err != nil || len(keys) > 0 {
					t.Fatalf("RecordMissingNotices returned %v and %v, expected no key", keys, err)
				}
				requireNoError(t, f.newCompactor().RecoverLevel0(ctx))
				f.requireEntries(1)
			})
		})
	}
}

func TestCorruptLedgerDoesNotStopTheRetirementOfItsPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
		notices := model.NewIDSet(f.flushTenants(1, 2)[0].ID)
		key := f.listKeys("ledgers/")[0]
		f.corruptObject(key, 3)
		// The controller retires no partition of the placement while this fails for one.
		requireNoError(t, f.flusher.RecoverPartition(t.Context(), 1, notices))
		f.requireEntries(1)
	})
}

func TestRecoveryRebuildsNoLedgerWithoutAnIntactMarker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
		notices := model.NewIDSet(f.flushTenants(1, 2)[0].ID)
		f.corruptObject("ledgers/1", 5)
		f.corruptObject("versions/ledgers/1", 5)
		requireErrorNaming(t, f.flusher.RecoverPartition(t.Context(), 1, notices), "ledgers/1")
	})
}

func TestTruncationDelaysOnlyTheTenantsOfTheIncompleteSections(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, object := t.Context(), f.flushTenants(2, 3)[0]
		key := catalog.Level0Key(1, object.ID)
		backup := f.readObject(key)
		requireNoError(t, f.bucket.Put(ctx, key, backup[:object.Sections[1].Offset+10]))
		requireNoError(t, f.flusher.RecoverLevel0(ctx))
		f.requireQueryable("tenant-0", true)
		for _, tenant := range []string{"tenant-1", "tenant-2"} {
			f.requireQueryable(tenant, false)
			manifest, err := f.flusher.store.ReadManifest(ctx, tenant)
			requireNoError(t, err)
			requireErrorNaming(t, manifest.CheckCompleteness(), catalog.DeferredKey(tenant, 1, object.ID))
		}

		requireNoError(t, f.bucket.Put(ctx, key, backup))
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable("tenant-2", true)
		f.requireEntries(2)
	})
}

func TestRecoveryWaitsForAnObjectWithoutAnIntactCopyOfItsFooter(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := catalog.Level0Key(1, f.flushTenants(2, 2)[0].ID)
		f.corruptObject(key, 10)
		restoreFooter := f.corruptObject(key, int64(len(f.readObject(key))-1))
		requireErrorNaming(t, f.flusher.RecoverLevel0(t.Context()), key)
		restoreFooter()
		requireNoError(t, f.flusher.RecoverLevel0(t.Context()))
		f.requireEntries(1)
	})
}
