package compactor

import (
	"testing"
	"time"

	"ringlog/internal/catalog"
)

// completeCopyAndPublish does what admin restore and the nodes of the restored cluster do, and returns the first result.
func (f *fixture) completeCopyAndPublish() CopyReport {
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
			key, offset := catalog.Level0Key(1, objects[0].ID), int64(40)
			if isFooterCorrupt {
				offset = int64(len(f.readObject(key)) - 1)
			}
			f.corruptObject(key, offset)
			if report := f.completeCopyAndPublish(); len(report.CorruptKeys) != 1 || report.CorruptKeys[0] != key {
				t.Fatalf("report is %+v, expected the corrupt key %s", report, key)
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
