package compactor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestCopyInKeyOrderKeepsEveryEntry(t *testing.T) {
	for _, hasRoot := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			key := catalog.ManifestKey(damagedTenant)
			requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
			outdated := f.readObject(key)
			requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
			requireNoError(t, f.flusher.DeletePublishedLevel0(t.Context(), 0))
			requireNoError(t, f.bucket.Delete(t.Context(), key))
			if hasRoot {
				requireNoError(t, f.bucket.Put(t.Context(), key, outdated))
			}
			if report := f.completeCopyAndPublish(); !slices.Equal(report.RebuiltTenants, []string{damagedTenant}) {
				t.Fatalf("the rebuilt tenants are %v, expected %s", report.RebuiltTenants, damagedTenant)
			}
			f.requireEntries(1)
		})
	}
}

func TestCorruptManifestOfACopyIsNamed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.corruptDocument("manifests/")
		report, err := f.newCompactor().CompleteCopy(t.Context())
		if err != nil || len(report.Damage) != 1 {
			t.Fatalf("CompleteCopy returned %+v and %v, expected one damaged tenant", report, err)
		}
		requireErrorNaming(t, report.Damage[0].Err, catalog.ManifestKey(damagedTenant))
	})
}

func TestOutdatedRootOfACopyKeepsItsMissingObjectListed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := catalog.ManifestKey(damagedTenant)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		outdated, missingKeys := f.readObject(key), f.listDataKeys()
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		requireNoError(t, f.flusher.DeletePublishedLevel0(t.Context(), 0))
		requireNoError(t, f.bucket.Put(t.Context(), key, outdated))
		requireNoError(t, f.bucket.Delete(t.Context(), missingKeys[0]))
		for range 2 {
			report, err := f.newCompactor().CompleteCopy(t.Context())
			if err != nil || !slices.Equal(report.MissingKeys, missingKeys) {
				t.Fatalf("CompleteCopy returned %+v and %v, expected the missing keys %v", report, err, missingKeys)
			}
		}
	})
}

func TestCorruptObjectOfACopyWithoutARootIsUnresolved(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		requireNoError(t, f.bucket.Delete(t.Context(), catalog.ManifestKey(damagedTenant)))
		corruptKeys := f.listDataKeys()
		f.corruptObject(corruptKeys[0], 40)
		report, err := f.newCompactor().CompleteCopy(t.Context())
		if err != nil || !slices.Equal(report.UnresolvedKeys, corruptKeys) {
			t.Fatalf("CompleteCopy returned %+v and %v, expected the unresolved keys %v", report, err, corruptKeys)
		}
	})
}

func TestOutdatedLedgerOfACopyWithoutLevel0ObjectsIsRepaired(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		key := f.listKeys("ledgers/")[0]
		outdated := f.readObject(key)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		requireNoError(t, f.flusher.DeletePublishedLevel0(t.Context(), 0))
		requireNoError(t, f.bucket.Put(t.Context(), key, outdated))
		_, err := f.newCompactor().CompleteCopy(t.Context())
		requireNoError(t, err)
		partition, _ := catalog.ParseLedgerKey(key)
		_, err = f.newCompactor().store.ReadLedger(t.Context(), partition)
		requireNoError(t, err)
	})
}

// The copy has the root of the first publication, and lacks its pages until after the salvage.
func TestCopyWithAMissingPageNeedsARebuildAndKeepsTheNewerObjects(t *testing.T) {
	key := catalog.ManifestKey(damagedTenant)
	for _, outdatedKeys := range [][]string{{key}, {key, "versions/" + key}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.publishRecords(f.newRecord(push{damagedTenant, 5, 100, 60 * day}))
			pageKeys := slices.DeleteFunc(f.listKeys("tenants/"), func(key string) bool { return !strings.HasSuffix(key, ".page") })
			outdated := map[string][]byte{}
			for _, key := range slices.Concat(outdatedKeys, pageKeys) {
				outdated[key] = f.readObject(key)
			}
			restoreObjects := func(keys []string) {
				for _, key := range keys {
					requireNoError(t, f.bucket.Put(t.Context(), key, outdated[key]))
				}
			}
			requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
			requireNoError(t, f.flusher.DeletePublishedLevel0(t.Context(), 0))
			restoreObjects(outdatedKeys)
			requireNoError(t, f.bucket.Delete(t.Context(), pageKeys[0]))
			if report := f.completeCopyAndPublish(); len(report.Damage) != 1 || len(report.RebuiltTenants) > 0 {
				t.Errorf("the report is %+v, expected one damaged tenant and no rebuilt one", report)
			}
			restoreObjects(pageKeys)
			_, err := f.newCompactor().store.ReadManifest(t.Context(), damagedTenant)
			requireErrorNaming(t, err, key)
			requireNoError(t, f.flusher.Rebuild(t.Context(), key))
			f.requireEntries(1)
		})
	}
}

func TestAdoptedObjectWithRemovedLinesCountsOnce(t *testing.T) {
	for name, remove := range removals {
		t.Run(name, func(t *testing.T) {
			runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
				f.publishRecords(f.newLines("old", 1000, 3*time.Hour), f.newLines("new", 10, time.Hour))
				manifest := require.Value(f.flusher.store.ReadManifest(t.Context(), billedTenant))
				data := f.readObject(f.listDataKeys()[0])
				remove(f)
				// The copy has the removed object, in an epoch that is still open.
				unlisted := catalog.Object{Section: model.Section{Tenant: billedTenant}}
				for object := range manifest.ScanObjects(t.Context(), catalog.Filter{TimeRange: model.AllTime}) {
					unlisted.ID = object.ID
				}
				unlisted.ID.Epoch += 100
				requireNoError(t, f.bucket.Put(t.Context(), unlisted.Key(), data))
				_, err := f.flusher.CompleteCopy(t.Context())
				requireNoError(t, err)
				requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
				f.requireExactUsage()
			})
		})
	}
}
