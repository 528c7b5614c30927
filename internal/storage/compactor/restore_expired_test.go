package compactor

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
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

// expireAndLengthen applies retention to tenant, removes the expired entries from f.entries, and ends the retention. It
// closes no epoch.
func (f *fixture) expireAndLengthen(tenant string, retention time.Duration) {
	f.retention = retention
	requireNoError(f.t, f.flusher.RunTask(f.t.Context(), Task{Tenants: []string{tenant}, DeletionDelay: time.Hour}))
	initialCount := len(f.entries[tenant])
	maps.DeleteFunc(f.entries[tenant], func(_ string, timestamp int64) bool { return timestamp < time.Now().Add(-retention).UnixNano() })
	if count := len(f.entries[tenant]); count == 0 || count == initialCount {
		f.t.Fatalf("%d of %d entries remain, expected some to expire", count, initialCount)
	}
	f.retention = 0
}

func TestRestoreRemovesOnlyTheExpiredEntriesOfObsoleteObjects(t *testing.T) {
	for _, scenario := range []string{"level-0 and data objects", "deferred section", "corrupt section of another tenant", "corrupt ledger"} {
		t.Run(scenario, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.publishRecords(f.newRecord(push{damagedTenant, 1, 1, time.Minute}))
				object := f.flushRecords(1, f.newRecord(push{damagedTenant, 3, 100, 4 * day}), f.newRecord(push{"tenant-1", 3, 100, 4 * day}))
				requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{object}))
				// The next commit drops object from the sources of the root.
				f.publishRecords(f.newRecord(push{damagedTenant, 1, 1, time.Minute}))
				f.expireAndLengthen(damagedTenant, day+day/2)
				key := catalog.Level0Key(1, object.ID)
				switch section := object.Sections[0]; scenario {
				case "deferred section":
					data := block.AppendSectionFooter(slices.Clone(f.readObject(key)[:section.Length]), section)
					f.putObjects(map[string][]byte{catalog.DeferredKey(damagedTenant, 1, object.ID): data})
				case "corrupt section of another tenant":
					f.corruptObject(key, object.Sections[1].Offset+40)
				case "corrupt ledger":
					f.corruptObject("ledgers/1", 5)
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
				f.expireAndLengthen(damagedTenant, day+day/2)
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
		f.expireAndLengthen(damagedTenant, day+day/2)
		maps.Copy(f.entries[damagedTenant], unpublishedEntries)
		f.completeCopyAndPublish()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestRestoreReturnsNoEntryThatAnEarlierReleaseHasExpired(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		transaction, err := f.flusher.store.Begin(t.Context(), damagedTenant)
		requireNoError(t, err)
		// Earlier releases commit an expiry without Change.Expiry.
		_, err = transaction.Commit(t.Context(), catalog.Change{Remove: f.listObjects(damagedTenant)})
		requireNoError(t, err)
		f.completeCopyAndPublish()
		knownbug.Expect(t, "A restore can return lines that an earlier release has expired", func() error {
			if entries := f.readEntries(damagedTenant); len(entries) > 0 {
				return fmt.Errorf("%d expired entries have returned", len(entries))
			}
			return nil
		})
	})
}

func TestRestoreRemovesTheExpiredEntriesOfAJoinedObject(t *testing.T) {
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
		f.expireAndLengthen(largeTenant, time.Since(cutoff))
		f.completeCopyAndPublish()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestRebuildReturnsNoExpiredEntry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
		f.expireAndLengthen(damagedTenant, day+day/2)
		requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
		knownbug.Expect(t, "A rebuild can return expired lines", func() error {
			if count := len(f.readEntries(damagedTenant)) - len(f.entries[damagedTenant]); count > 0 {
				return fmt.Errorf("%d expired entries have returned", count)
			}
			return nil
		})
	})
}

func TestRootThatWasSetBackLosesNoEntryToItsExpiry(t *testing.T) {
	for name, expiryLead := range map[string]time.Duration{"rebuild": 0, "restore": 0, "restore after a wrong clock": 365 * day} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
				expiredEntries := maps.Clone(f.entries[damagedTenant])
				survivor := f.flushRecords(1, f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
				time.Sleep(time.Second)
				transaction, err := f.flusher.store.Begin(t.Context(), damagedTenant)
				requireNoError(t, err)
				expiryTime := time.Now().Add(expiryLead)
				expiry := catalog.Expiry{MinTimestamp: expiryTime.UnixNano(), Time: expiryTime.UnixMicro()}
				_, err = transaction.Commit(t.Context(), catalog.Change{Remove: f.listObjects(damagedTenant), Expiry: &expiry})
				requireNoError(t, err)
				outdated := f.readObjects("manifests/", "versions/manifests/")
				requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{survivor}))
				f.putObjects(outdated)
				if f.flusher = f.newCompactor(); name == "rebuild" {
					requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
				} else {
					f.completeCopyAndPublish()
				}
				checkEntries := func() error {
					if actual, expected := len(f.readEntries(damagedTenant)), len(f.entries[damagedTenant])-len(expiredEntries); actual < expected {
						return fmt.Errorf("the tenant has %d entries, expected at least the %d that never expired", actual, expected)
					}
					return nil
				}
				if name == "restore" {
					knownbug.Expect(t, "A restore can omit lines that outlived a shorter retention", checkEntries)
				} else {
					requireNoError(t, checkEntries())
				}
			})
		})
	}
}

func TestRecordedExpiryCoversNoListedEntry(t *testing.T) {
	for _, isPublishedLater := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
			survivor := f.flushRecords(1, f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
			removed := f.listObjects(damagedTenant)
			publishSurvivor := func() { requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{survivor})) }
			if !isPublishedLater {
				publishSurvivor()
			}
			transaction, err := f.flusher.store.Begin(t.Context(), damagedTenant)
			requireNoError(t, err)
			expiry := catalog.Expiry{MinTimestamp: time.Now().UnixNano(), Time: time.Now().UnixMicro()}
			_, err = transaction.Commit(t.Context(), catalog.Change{Remove: removed, Expiry: &expiry})
			requireNoError(t, err)
			if isPublishedLater {
				publishSurvivor()
			}
			manifest, err := f.flusher.store.ReadManifest(t.Context(), damagedTenant)
			requireNoError(t, err)
			if expiries := manifest.GetExpiries(); len(expiries) != 1 || expiries.MayCover(survivor.Sections[0].TimeRange) {
				t.Errorf("with isPublishedLater %t, the expiries are %v, expected one below %v", isPublishedLater, expiries, survivor.Sections[0].TimeRange)
			}
		})
	}
}
