package compactor

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/repair"
)

// completeCopyAndPublish does what admin restore and the nodes of the restored cluster do, and returns the first result.
func (f *fixture) completeCopyAndPublish() repair.CopyReport {
	f.t.Helper()
	report, err := f.newCompactor().CompleteCopy(f.t.Context())
	requireNoError(f.t, err)
	_, err = f.newCompactor().CompleteCopy(f.t.Context())
	requireNoError(f.t, err)
	f.flusher = f.newCompactor()
	requireNoError(f.t, f.flusher.PublishAll(f.t.Context()))
	requireNoError(f.t, f.flusher.DeletePublishedLevel0(f.t.Context(), 0))
	return report
}

func TestCopyKeepsEveryEntryWhateverTheAgeOfItsLedger(t *testing.T) {
	for name, outdatedPrefixes := range map[string][]string{
		"consistent":                  nil,
		"newer than the manifests":    {"manifests/", "versions/manifests/"},
		"newer than all other copies": {"manifests/", "versions/"},
		"older than its marker":       {"ledgers/", "manifests/", "versions/manifests/"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(2, 2)))
				objects := f.flushTenants(2, 2)
				outdated := map[string][]byte{}
				for _, prefix := range outdatedPrefixes {
					for _, key := range f.listKeys(prefix) {
						outdated[key] = f.readObject(key)
					}
				}
				requireNoError(t, f.flusher.Publish(t.Context(), objects))
				for key, data := range outdated {
					requireNoError(t, f.bucket.Put(t.Context(), key, data))
				}

				f.completeCopyAndPublish()
				f.requireEntries(2)
				requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
				f.requireFinalForm()
			})
		})
	}
}

// Only the level-0 objects of this copy have the entries of the last publication.
func TestCopyKeepsEveryEntryIfOnlyItsLedgerHasAPublication(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(2, 2)))
		objects := f.flushTenants(2, 2)
		copied := map[string][]byte{}
		for _, key := range f.listKeys("") {
			copied[key] = f.readObject(key)
		}
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		for _, key := range f.listKeys("") {
			if strings.Contains(key, "ledgers/") {
				continue
			}
			if data, isCopied := copied[key]; isCopied {
				requireNoError(t, f.bucket.Put(t.Context(), key, data))
			} else {
				requireNoError(t, f.bucket.Delete(t.Context(), key))
			}
		}

		f.completeCopyAndPublish()
		f.requireEntries(1)
	})
}

func TestCorruptLedgerOfACopyIsRebuilt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
		f.flushTenants(1, 2)
		f.corruptObject("ledgers/1", 5)
		f.completeCopyAndPublish()
		f.requireEntries(2)
	})
}

func TestCorruptPublishedObjectOfACopyFailsNoQuery(t *testing.T) {
	for _, isFooterCorrupt := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			objects := f.flushTenants(1, 2)
			requireNoError(t, f.flusher.Publish(t.Context(), objects))
			key, offset := catalog.Level0Key(1, objects[0].ID), objects[0].Sections[0].Offset+40
			if isFooterCorrupt {
				f.corruptObject(key, 10) // The footer's copy.
				offset = int64(len(f.readObject(key)) - 1)
			}
			f.corruptObject(key, offset)
			report := f.completeCopyAndPublish()
			if !slices.Equal(report.CorruptKeys, []string{key}) || slices.Contains(report.UnresolvedKeys, key) != isFooterCorrupt {
				t.Fatalf("report is %+v, expected the corrupt key %s, unresolved: %t", report, key, isFooterCorrupt)
			}
			f.requireQueryable(damagedTenant, true)
			f.requireEntries(1)
		})
	}
}

func TestCorruptUnpublishedSectionOfACopyFailsOnlyItsTenant(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		object := f.flushTenants(2, 2)[0]
		f.corruptObject(catalog.Level0Key(1, object.ID), object.Sections[0].Offset+40)
		f.completeCopyAndPublish()
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable(damagedTenant, false)
		requireErrorNaming(t, f.flusher.PublishDeferred(t.Context()), catalog.DeferredKey(damagedTenant, 1, object.ID))
		f.requireQueryable("tenant-1", true)
		delete(f.entries, damagedTenant)
		f.requireEntries(1)
	})
}

func TestCopyKeepsEveryEntryIfManifestAndMarkerAreOutdated(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(2, 2)))
			outdated := map[string][]byte{}
			for _, key := range append(f.listKeys("manifests/"), append(f.listKeys("versions/manifests/"), f.listKeys("tenants/")...)...) {
				outdated[key] = f.readObject(key)
			}
			requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(2, 2)))
			requireNoError(t, f.flusher.DeletePublishedLevel0(t.Context(), 0))
			maxCopies := 1
			if isCompacted {
				requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
				maxCopies = 2
			}
			for key, data := range outdated {
				requireNoError(t, f.bucket.Put(t.Context(), key, data))
			}

			f.completeCopyAndPublish()
			f.requireEntries(maxCopies)
			requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
			f.requireFinalForm()
		})
	}
}

// A backup that is repeated onto one copy keeps every replaced object.
func TestCopyAdoptsNoObjectOfAClosedEpoch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(2, 1)))
		key := f.listKeys("tenants/")[0]
		replaced := f.readObject(key)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(2, 1)))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		requireNoError(t, f.bucket.Put(t.Context(), key, replaced))
		requireNoError(t, f.flusher.store.CollectGarbage(t.Context(), damagedTenant, catalog.CollectAllEpochs, func(string) error { return nil }))
		f.completeCopyAndPublish()
		f.requireEntries(1)
	})
}

func TestRestoreOfAnInterruptedBackupKeepsTheEntriesOfTheEarlierOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{damagedTenant, 3, 2, time.Minute}))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.flushTenants(1, 1)
		copiedData := f.readObjects("tenants/", "level0/")
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		missingKey := f.listObjects(damagedTenant)[0].Key()
		requireNoError(t, f.bucket.Delete(t.Context(), missingKey))
		f.putObjects(copiedData)
		// It closes the epoch of the earlier backup's object.
		requireNoError(t, f.flusher.store.CollectGarbage(t.Context(), damagedTenant, catalog.CollectAllEpochs, func(string) error { return nil }))

		report := f.completeCopyAndPublish()
		if !slices.Equal(report.MissingKeys, []string{missingKey}) {
			t.Errorf("report is %+v, expected the missing key %s", report, missingKey)
		}
		requireNoError(t, f.flusher.collector.CollectTenant(t.Context(), damagedTenant, catalog.CollectAllEpochs, 0))
		damaged, err := repair.FindDamagedObject(t.Context(), f.flusher.store, missingKey, nil)
		requireNoError(t, err)
		requireNoError(t, damaged.Abandon(t.Context()))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestRestoreOfABackupWithoutItsLastPagesKeepsTheEntriesOfItsLevel0Objects(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 40 * day}))
		for _, key := range f.listKeys("tenants/") {
			requireNoError(t, f.bucket.Delete(t.Context(), key))
		}
		f.completeCopyAndPublish()
		requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
		f.requireEntries(1)
	})
}

// storeCorruptUnlistedObject compacts damagedTenant, and stores one of the replaced objects again, with a corrupt block.
func (f *fixture) storeCorruptUnlistedObject() (key string, intact []byte) {
	f.t.Helper()
	requireNoError(f.t, f.flusher.Publish(f.t.Context(), f.flushTenants(2, 1)))
	key = f.listKeys("tenants/")[0]
	intact = f.readObject(key)
	requireNoError(f.t, f.flusher.Publish(f.t.Context(), f.flushTenants(2, 1)))
	requireNoError(f.t, f.flusher.DeletePublishedLevel0(f.t.Context(), 0))
	requireNoError(f.t, f.flusher.CompactAll(f.t.Context(), 0))
	transaction, err := f.flusher.store.Begin(f.t.Context(), damagedTenant)
	requireNoError(f.t, err)
	object := transaction.NewObject()
	key = object.Key()
	requireNoError(f.t, f.bucket.Put(f.t.Context(), key, intact))
	f.corruptObject(key, 40)
	return key, intact
}

func TestCorruptUnlistedObjectOfACopyIsNamedAndFailsNoQuery(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key, _ := f.storeCorruptUnlistedObject()
		report := f.completeCopyAndPublish()
		if !slices.Equal(report.CorruptKeys, []string{key}) || !slices.Equal(report.UnresolvedKeys, []string{key}) {
			t.Fatalf("report is %+v, expected the corrupt and unresolved key %s", report, key)
		}
		f.requireEntries(1)
	})
}

func TestCorruptCopyOfARebuildIsRepairedByItsSource(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key, intact := f.storeCorruptUnlistedObject()
		_, writerAndSequence, _ := strings.Cut(path.Base(key), "-")
		requireErrorNaming(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)), writerAndSequence)
		for _, object := range f.listObjects(damagedTenant) {
			if strings.HasSuffix(object.Key(), writerAndSequence) {
				requireNoError(t, f.bucket.Put(t.Context(), object.Key(), intact))
			}
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireEntries(1)
	})
}

func TestCorruptSectionDelaysOnlyItsTenantInARecovery(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		object := f.flushTenants(2, 3)[0]
		key := catalog.Level0Key(1, object.ID)
		backup := f.readObject(key)
		f.corruptObject(key, object.Sections[1].Offset+40)
		requireNoError(t, f.flusher.RecoverLevel0(t.Context()))
		f.requireQueryable("tenant-0", true)
		f.requireQueryable("tenant-1", false)
		f.requireQueryable("tenant-2", true)

		requireNoError(t, f.bucket.Put(t.Context(), catalog.DeferredKey("tenant-1", 1, object.ID), backup))
		requireNoError(t, f.flusher.PublishDeferred(t.Context()))
		f.requireQueryable("tenant-1", true)
		f.requireEntries(2)
	})
}

func TestCorruptFooterDelaysOnlyItsTenantsInARecovery(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := catalog.Level0Key(1, f.flushTenants(2, 2)[0].ID)
		f.corruptObject(key, int64(len(f.readObject(key))-1))
		// The copy in the header describes every section, so not even the object's tenants wait.
		requireNoError(t, f.flusher.RecoverLevel0(t.Context()))
		f.requireEntries(1)
	})
}

func TestAbandoningTheCorruptSectionOfACopyResumesQueries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		object := f.flushTenants(2, 2)[0]
		f.corruptObject(catalog.Level0Key(1, object.ID), object.Sections[0].Offset+40)
		f.completeCopyAndPublish()
		damaged, err := repair.FindDamagedObject(t.Context(), f.flusher.store, catalog.DeferredKey(damagedTenant, 1, object.ID), nil)
		requireNoError(t, err)
		requireNoError(t, damaged.Abandon(t.Context()))
		f.requireQueryable(damagedTenant, true)
		requireNoError(t, f.flusher.DeletePublishedLevel0(t.Context(), 0))
		if keys := f.listKeys("level0/1/"); len(keys) > 0 {
			t.Fatalf("%v are still stored", keys)
		}
	})
}

func TestCorruptObjectOfACopyCanBeCopiedAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		object := f.flushTenants(2, 2)[0]
		restore := f.corruptObject(catalog.Level0Key(1, object.ID), object.Sections[0].Offset+40)
		f.completeCopyAndPublish()
		if keys := f.listKeys("level0/1/"); len(keys) != 1 {
			t.Fatalf("%v are stored, expected only the corrupt object", keys)
		}
		restore()
		requireNoError(t, f.flusher.DeletePublishedLevel0(t.Context(), 0))
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}

func TestCopyKeepsTheIntactSectionsOfACorruptObjectInANewerLedger(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		object := f.flushTenants(1, 2)[0]
		requireNoError(t, f.flusher.store.MarkPublished(t.Context(), 1, model.NewIDSet(object.ID)))
		f.corruptObject(catalog.Level0Key(1, object.ID), object.Sections[0].Offset+40)
		f.completeCopyAndPublish()
		requireErrorNaming(t, f.flusher.PublishDeferred(t.Context()), catalog.DeferredKey(damagedTenant, 1, object.ID))
		f.requireQueryable("tenant-1", true)
		delete(f.entries, damagedTenant)
		f.requireEntries(1)
	})
}

func TestCorruptSectionInANewerLedgerFailsTheQueriesOfItsTenant(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
		object := f.flushTenants(1, 2)[0]
		requireNoError(t, f.flusher.store.MarkPublished(t.Context(), 1, model.NewIDSet(object.ID)))
		restore := f.corruptObject(catalog.Level0Key(1, object.ID), object.Sections[0].Offset+40)
		f.completeCopyAndPublish()
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable(damagedTenant, false)
		restore()
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}

func TestRestoreKeepsTheIntactDeferredCopyOfACorruptSection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		restore := f.corruptDocument("manifests/")
		object := f.flushTenants(1, 1)[0]
		requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{object}))
		restore()
		f.corruptObject(catalog.Level0Key(1, object.ID), object.Sections[0].Offset+40)
		f.completeCopyAndPublish()
		requireNoError(t, f.flusher.PublishDeferred(t.Context()))
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}

// publishUnderOutdatedManifests publishes twice, and then restores the manifests and markers of the first publication.
// It returns the keys of the data objects of the second.
func (f *fixture) publishUnderOutdatedManifests() []string {
	f.t.Helper()
	requireNoError(f.t, f.flusher.Publish(f.t.Context(), f.flushTenants(2, 1)))
	outdated := map[string][]byte{}
	for _, key := range slices.Concat(f.listKeys("manifests/"), f.listKeys("versions/manifests/"), f.listKeys("tenants/")) {
		outdated[key] = f.readObject(key)
	}
	requireNoError(f.t, f.flusher.Publish(f.t.Context(), f.flushTenants(2, 1)))
	requireNoError(f.t, f.flusher.DeletePublishedLevel0(f.t.Context(), 0))
	for key, data := range outdated {
		requireNoError(f.t, f.bucket.Put(f.t.Context(), key, data))
	}
	return slices.DeleteFunc(f.listDataKeys(), func(key string) bool { return outdated[key] != nil })
}

func (f *fixture) listDataKeys() []string {
	return slices.DeleteFunc(f.listKeys("tenants/"), func(key string) bool { return !strings.HasSuffix(key, ".data") })
}

func TestRepeatedRestoreAdoptsARepairedObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		repair := f.corruptObject(f.publishUnderOutdatedManifests()[0], 40)
		for range 2 {
			report, err := f.newCompactor().CompleteCopy(t.Context())
			requireNoError(t, err)
			if len(report.CorruptKeys) != 1 {
				t.Fatalf("report is %+v, expected one corrupt key", report)
			}
		}
		repair()
		f.completeCopyAndPublish()
		f.requireEntries(2)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireEntries(1)
	})
}

func TestFailedRestoresDoNotMultiplyTheCopies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishUnderOutdatedManifests()
		var uploadCounts []int
		for range 3 {
			initialCount := len(f.listDataKeys())
			var hasUploaded atomic.Bool
			f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
				if strings.HasPrefix(key, "manifests/") && operation != bucket.OperationGet && hasUploaded.Load() {
					return errors.New("injected failure of the commit")
				}
				if operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
					hasUploaded.Store(true)
				}
				return apply()
			})
			if _, err := f.newCompactor().CompleteCopy(t.Context()); err == nil {
				t.Fatal("CompleteCopy succeeded, expected its commit to fail")
			}
			f.bucket.SetHook(nil)
			uploadCounts = append(uploadCounts, len(f.listDataKeys())-initialCount)
		}
		if uploadCounts[2] > uploadCounts[0] {
			t.Errorf("the attempts uploaded %v data objects", uploadCounts)
		}
		f.completeCopyAndPublish()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireEntries(1)
	})
}
