package compactor

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/repair"
	"ringlog/internal/storage/verify"
)

const damagedTenant = "tenant-0"

// publishBesideDamage publishes the objects of three tenants and of a large one, and deletes those objects.
func (f *fixture) publishBesideDamage() {
	f.t.Helper()
	objects := f.flushTenants(20, 3)
	largeID := model.ID{Writer: f.writer, Sequence: model.LargeTenantSequence + f.sequence}
	large, err := f.flusher.Flush(f.t.Context(), 1, largeID, groupRecords([]record{f.newRecord(push{damagedTenant, 5, 40, 30 * day})}))
	requireNoError(f.t, err)
	publisher := f.newCompactor()
	requireNoError(f.t, publisher.Publish(f.t.Context(), append(objects, large)))
	requireNoError(f.t, publisher.PublishAll(f.t.Context()))
	requireNoError(f.t, publisher.DeletePublishedLevel0(f.t.Context(), 0))
	if keys := f.listKeys("level0/1/"); len(keys) > 0 {
		f.t.Fatalf("%v are not published", keys)
	}
}

func (f *fixture) requireQueryable(tenant string, expected bool) {
	f.t.Helper()
	if _, err := f.newCompactor().store.GetManifest(f.t.Context(), tenant, nil); (err == nil) != expected {
		f.t.Fatalf("GetManifest of %s returned %v; expected success: %v", tenant, err, expected)
	}
}

func TestDamagedManifestDelaysNoLevel0ObjectAndLosesNoSection(t *testing.T) {
	for _, prefix := range []string{"manifests/", "versions/manifests/", "page"} {
		for _, repair := range []string{"rebuild", "restore"} {
			t.Run(prefix+" "+repair, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.publishRecords(f.newRecord(push{damagedTenant, 5, 40, 30 * day}))
					var restores []func()
					for _, key := range f.listKeys("") {
						if key == prefix+damagedTenant || strings.HasSuffix(key, "."+prefix) {
							restores = append(restores, f.corruptObject(key, 5))
						}
					}
					f.publishBesideDamage()
					f.requireQueryable(damagedTenant, false)
					f.requireQueryable("tenant-1", true)
					if repair == "rebuild" {
						requireNoError(t, f.newCompactor().Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
					} else {
						for _, restore := range restores {
							restore()
						}
						f.requireQueryable(damagedTenant, false)
						f.runInBackground(time.Minute, f.newCompactor())
					}
					f.requireQueryable(damagedTenant, true)
					f.requireEntries(1)
					requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
					f.requireFinalForm()
				})
			})
		}
	}
}

func TestSectionThatIsDeferredAfterARebuildIsNotOmitted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := catalog.ManifestKey(damagedTenant)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		objects := f.flushTenants(1, 1)
		f.interceptOnce(bucket.OperationPut, "level0/deferred/", func(apply func() error) error {
			requireNoError(t, f.newCompactor().Rebuild(t.Context(), key))
			return apply()
		})
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		if _, err := f.flusher.store.GetManifest(t.Context(), damagedTenant, nil); !errors.Is(err, document.ErrDamaged) {
			t.Fatalf("GetManifest returned %v, expected ErrDamaged", err)
		}
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}

// corruptDocument publishes lines of damagedTenant, corrupts its object with prefix, and returns the function that restores that.
func (f *fixture) corruptDocument(prefix string) (restore func()) {
	f.t.Helper()
	requireNoError(f.t, f.flusher.Publish(f.t.Context(), f.flushTenants(1, 1)))
	return f.corruptObject(prefix+damagedTenant, 5)
}

func TestSectionThatIsPublishedAndDeletedBeforeItIsRecordedFailsNoQuery(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		restore := f.corruptDocument("manifests/")
		objects := f.flushTenants(1, 1)
		f.interceptOnce(bucket.OperationPut, "level0/deferred/", func(apply func() error) error {
			err := apply()
			restore()
			other := f.newCompactor()
			requireNoError(t, other.PublishDeferred(t.Context()))
			time.Sleep(2 * other.config.DeletionDelay)
			requireNoError(t, other.DeleteDueObjects(t.Context()))
			return err
		})
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		if keys := f.listKeys("level0/deferred/"); len(keys) > 0 {
			t.Fatalf("%v are not deleted", keys)
		}
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}

func TestLostDeferredSectionFailsQueriesUntilItIsGivenUp(t *testing.T) {
	for _, scenario := range []string{"missing, abandoned", "missing, rebuilt", "corrupt, abandoned"} {
		t.Run(scenario, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				restore := f.corruptDocument("manifests/")
				for range 2 {
					requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
				}
				// A stored level-0 object would repair the section.
				requireNoError(t, f.newCompactor().DeletePublishedLevel0(t.Context(), 0))
				key := f.listKeys("level0/deferred/")[0]
				if strings.HasPrefix(scenario, "missing") {
					requireNoError(t, f.bucket.Delete(t.Context(), key))
				} else {
					requireNoError(t, f.bucket.Put(t.Context(), key, []byte("corrupt")))
				}
				restore()
				f.runInBackground(time.Minute, f.newCompactor())
				f.requireQueryable(damagedTenant, false)
				if report, err := verify.Run(t.Context(), f.flusher.store, verify.Options{}); err != nil || !strings.Contains(fmt.Sprint(report.Problems), key) {
					t.Errorf("the verification returned %+v and %v, expected a problem with %s", report, err, key)
				}
				if strings.HasSuffix(scenario, "rebuilt") {
					requireNoError(t, f.newCompactor().Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
				} else {
					object, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
					requireNoError(t, err)
					requireNoError(t, object.Abandon(t.Context()))
				}
				f.requireQueryable(damagedTenant, true)
			})
		})
	}
}

func TestRestoredVersionMarkerOmitsNoDeferredSection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, isAbandoned := range []bool{false, true, false} {
			if len(f.listKeys("versions/manifests/")) == 0 {
				requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
			}
			restore := f.corruptObject("versions/manifests/"+damagedTenant, 5)
			previousKeys := f.listKeys("level0/deferred/")
			for range 2 {
				requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
			}
			restore()
			f.requireQueryable(damagedTenant, false)
			if isAbandoned {
				// The deferral then ends without a commit of sections.
				for _, key := range f.listKeys("level0/deferred/") {
					if !slices.Contains(previousKeys, key) {
						requireNoError(t, f.bucket.Delete(t.Context(), key))
					}
				}
			}
			f.runInBackground(time.Minute, f.newCompactor())
			f.requireQueryable(damagedTenant, true)
		}
	})
}

func TestDeferralBesideACorruptVersionMarkerHidesNoRollbackOfTheRoot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := catalog.ManifestKey(damagedTenant)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		oldRoot, _, err := f.bucket.Get(t.Context(), key, "")
		requireNoError(t, err)
		restore := f.corruptDocument("versions/manifests/")
		requireNoError(t, f.bucket.Put(t.Context(), key, oldRoot))
		for range 3 {
			requireNoError(t, f.newCompactor().Publish(t.Context(), f.flushTenants(1, 1)))
		}
		restore()
		if _, err := f.newCompactor().store.ReadManifest(t.Context(), damagedTenant); !errors.Is(err, document.ErrDamaged) {
			t.Fatalf("ReadManifest returned %v, expected ErrDamaged", err)
		}
		requireNoError(t, f.newCompactor().Rebuild(t.Context(), key))
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}

func TestCorruptObjectOfADamagedManifestIsAbandonedBeforeTheRebuild(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{damagedTenant, 5, 40, 30 * day}))
		corruptKey := f.listObjects(damagedTenant)[0].Key()
		requireNoError(t, f.bucket.Put(t.Context(), corruptKey, []byte("corrupt")))
		requireNoError(t, f.bucket.Delete(t.Context(), catalog.ManifestKey(damagedTenant)))
		for _, key := range f.listKeys("tenants/") {
			object, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
			if (err == nil) != (key == corruptKey) {
				t.Fatalf("FindDamagedObject of %s returned %v; only %s is corrupt", key, err, corruptKey)
			}
			if err == nil {
				requireNoError(t, object.Abandon(t.Context()))
			}
		}
		requireNoError(t, f.newCompactor().Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
		f.requireQueryable(damagedTenant, true)
	})
}
