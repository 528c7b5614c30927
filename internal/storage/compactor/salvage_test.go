package compactor

import (
	"slices"
	"testing"

	"ringlog/internal/catalog"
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
		requireErrorNaming(t, report.Damage[0], catalog.ManifestKey(damagedTenant))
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
