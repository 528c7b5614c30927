package compactor

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// readObjects returns the objects under prefixes.
func (f *fixture) readObjects(prefixes ...string) map[string][]byte {
	objects := map[string][]byte{}
	for _, prefix := range prefixes {
		for _, key := range f.listKeys(prefix) {
			objects[key] = f.readObject(key)
		}
	}
	return objects
}

func (f *fixture) putObjects(objects map[string][]byte) {
	for key, data := range objects {
		requireNoError(f.t, f.bucket.Put(f.t.Context(), key, data))
	}
}

// expireAndCollect applies retention to tenant, removes the expired entries from f.entries and the bucket, and ends the retention.
func (f *fixture) expireAndCollect(tenant string, retention time.Duration) {
	f.expireWithoutFence(tenant, retention)
	f.fenceAndCollect(tenant)
}

// fenceAndCollect runs the last steps of an erasure on another node than f.flusher, whose deletion queue it does not know.
func (f *fixture) fenceAndCollect(tenant string) {
	node := f.newCompactor()
	requireNoError(f.t, node.DeletePublishedLevel0(f.t.Context(), 0))
	requireNoError(f.t, node.fenceAndCollect(f.t.Context(), tenant))
}

func (f *fixture) expireWithoutFence(tenant string, retention time.Duration) {
	f.retention = retention
	requireNoError(f.t, f.flusher.RunTask(f.t.Context(), Task{Tenants: []string{tenant}, DeletionDelay: time.Hour}))
	initialCount := len(f.entries[tenant])
	maps.DeleteFunc(f.entries[tenant], func(_ string, timestamp int64) bool { return timestamp < time.Now().Add(-retention).UnixNano() })
	if count := len(f.entries[tenant]); count == 0 || count == initialCount {
		f.t.Fatalf("%d of %d entries remain, expected some to expire", count, initialCount)
	}
	f.retention = 0
}

func TestSalvageReturnsNoCollectedEntry(t *testing.T) {
	for _, scenario := range []string{"level-0 and data objects", "deferred section", "corrupt section of another tenant", "corrupt ledger"} {
		t.Run(scenario, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.publishRecords(f.newRecord(push{damagedTenant, 1, 1, time.Minute}))
				object := f.flushRecords(1, f.newRecord(push{damagedTenant, 3, 100, 4 * day}), f.newRecord(push{"tenant-1", 3, 100, 4 * day}))
				requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{object}))
				key := catalog.Level0Key(1, object.ID)
				switch section := object.Sections[0]; scenario {
				case "deferred section":
					data := block.AppendSectionFooter(slices.Clone(f.readObject(key)[section.Offset:][:section.Length]), section)
					f.putObjects(map[string][]byte{catalog.DeferredKey(damagedTenant, 1, object.ID): data})
					requireNoError(t, f.flusher.PublishDeferred(t.Context()))
				case "corrupt section of another tenant":
					f.corruptObject(key, object.Sections[1].Offset+40)
				}
				// The next commit drops object from the sources of the root.
				f.publishRecords(f.newRecord(push{damagedTenant, 1, 1, time.Minute}))
				f.expireAndCollect(damagedTenant, day+day/2)
				if keys := f.listKeys("level0/"); len(keys) > 0 {
					t.Errorf("the fence has left %v", keys)
				}
				if scenario == "corrupt ledger" {
					f.corruptObject("ledgers/1", 5)
					f.corruptObject("versions/ledgers/1", 5)
					requireNoError(t, f.flusher.Rebuild(t.Context(), "ledgers/1"))
				}
				f.completeCopyAndPublish()
				requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
				f.requireFinalForm()
			})
		})
	}
}

func TestRestoreKeepsOldEntriesThatArrivedAfterAnExpiry(t *testing.T) {
	for name, lostPrefix := range map[string]string{"level-0 object": "tenants/", "data objects": "level0/"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
				f.expireAndCollect(damagedTenant, day+day/2)
				outdated := f.readObjects("manifests/", "versions/manifests/", lostPrefix)
				time.Sleep(time.Second)
				run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: "backfill"}}), Entries: []model.Entry{
					{Timestamp: time.Now().Add(-3 * day).UnixNano(), Arrival: time.Now().UnixMicro(), Line: []byte("late")},
				}}
				f.entries[damagedTenant][describeEntry(run.Key, run.Entries[0])] = run.Entries[0].Timestamp
				f.publishRecords(record{damagedTenant, block.AppendRecord(nil, []model.Run{run})})
				for _, key := range f.listKeys(lostPrefix) {
					requireNoError(t, f.bucket.Delete(t.Context(), key))
				}
				f.putObjects(outdated)
				f.completeCopyAndPublish()
				requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
				f.requireFinalForm()
			})
		})
	}
}

func TestRestoreKeepsTheUnpublishedEntriesThatAnExpiryHasMissed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		unpublished := f.newRecord(push{damagedTenant, 3, 100, 4 * day})
		unpublishedEntries := maps.Clone(f.entries[damagedTenant])
		f.flushRecords(1, unpublished)
		f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
		f.expireAndCollect(damagedTenant, day+day/2)
		maps.Copy(f.entries[damagedTenant], unpublishedEntries)
		f.completeCopyAndPublish()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

// An obsolete object with expired entries looks like one that an outdated manifest lacks.
func TestSalvageOfACopyFromBeforeTheFenceKeepsEveryEntry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
		allEntries := maps.Clone(f.entries[damagedTenant])
		f.expireWithoutFence(damagedTenant, day+day/2)
		f.entries[damagedTenant] = allEntries
		f.completeCopyAndPublish()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestSalvageReturnsNoCollectedEntryOfAJoinedObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		f.flusher.budget.ObjectBytes = 32 << 20
		f.sequence = model.LargeTenantSequence
		cutoff := time.Now().Add(-6 * time.Second)
		for range 2 {
			f.publishRecords(f.newRecord(push{largeTenant, 30, 300, 12 * time.Second}))
		}
		time.Sleep(4 * time.Hour)
		requireNoError(t, f.flusher.Maintain(t.Context()))
		if objects := f.listObjects(largeTenant); len(objects) != 1 || !objects[0].IsJoined {
			t.Fatalf("the tenant has %d objects, expected a joined one", len(objects))
		}
		f.expireAndCollect(largeTenant, time.Since(cutoff))
		f.completeCopyAndPublish()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestRebuildReturnsNoCollectedEntry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
		f.expireAndCollect(damagedTenant, day+day/2)
		requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
		f.requireEntries(1)
	})
}

// A writer that begins after FenceCommits has an open epoch, and can still read the obsolete objects with expired entries.
func TestFenceDeletesUploadsThatBeganDuringIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
		expiredData := f.readObject(f.listObjects(damagedTenant)[0].Key())
		f.expireWithoutFence(damagedTenant, day+day/2)
		f.interceptOnce(bucket.OperationList, "level0/deferred/"+damagedTenant, func(apply func() error) error {
			transaction, err := f.flusher.store.Begin(t.Context(), damagedTenant)
			if err != nil {
				return err
			}
			uploaded := transaction.NewObject()
			return errors.Join(f.bucket.Put(t.Context(), uploaded.Key(), expiredData), apply())
		})
		f.fenceAndCollect(damagedTenant)
		requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
		f.requireEntries(1)
	})
}

func TestRootThatWasSetBackLosesNoEntryToItsExpiry(t *testing.T) {
	for _, name := range []string{"rebuild", "restore"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
				expiredEntries := maps.Clone(f.entries[damagedTenant])
				survivor := f.flushRecords(1, f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
				time.Sleep(time.Second)
				transaction, err := f.flusher.store.Begin(t.Context(), damagedTenant)
				requireNoError(t, err)
				_, err = transaction.Commit(t.Context(), catalog.Change{Remove: f.listObjects(damagedTenant)})
				requireNoError(t, err)
				outdated := f.readObjects("manifests/", "versions/manifests/")
				requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{survivor}))
				f.putObjects(outdated)
				if f.flusher = f.newCompactor(); name == "rebuild" {
					requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
				} else {
					f.completeCopyAndPublish()
				}
				if actual, expected := len(f.readEntries(damagedTenant)), len(f.entries[damagedTenant])-len(expiredEntries); actual < expected {
					t.Errorf("the tenant has %d entries, expected at least the %d that never expired", actual, expected)
				}
			})
		})
	}
}

// Each writer pauses after its upload, while the fence deletes that.
func TestI7FenceLosesNoEntryOfAPausedWriter(t *testing.T) {
	for name, runWriter := range map[string]func(f *fixture, unpublished []model.Level0Object) error{
		"publication": func(f *fixture, unpublished []model.Level0Object) error {
			return f.flusher.Publish(f.t.Context(), unpublished)
		},
		"merge": func(f *fixture, _ []model.Level0Object) error {
			return f.flusher.RunTask(f.t.Context(), Task{Tenants: []string{damagedTenant}, DeletionDelay: time.Hour})
		},
		"rebuild": func(f *fixture, _ []model.Level0Object) error {
			return f.flusher.Rebuild(f.t.Context(), catalog.ManifestKey(damagedTenant))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				for range 2 {
					requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
				}
				unpublished, isFenced := f.flushTenants(1, 1), false
				f.interceptOnce(bucket.OperationPutIf, "manifests/", func(apply func() error) error {
					f.fenceAndCollect(damagedTenant)
					isFenced = true
					return apply()
				})
				requireNoError(t, runWriter(f, unpublished))
				if !isFenced {
					t.Fatal("the writer has not committed")
				}
				requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
				f.requireFinalForm()
			})
		})
	}
}
