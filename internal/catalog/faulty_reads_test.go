package catalog

import (
	"context"
	"slices"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

var (
	testRootKey   = ManifestKey(testTenant)
	testMarkerKey = markerPrefix + testRootKey
)

// newFaultyStore returns the store of a node whose reads of corruptKeys all have the same bit flipped.
func newFaultyStore(healthy *Store, corruptKeys ...string) *Store {
	return newTestStore(buckettest.FaultyReads{Bucket: healthy.bucket, InjectFault: func(key string, data []byte) error {
		if slices.Contains(corruptKeys, key) {
			data[len(data)/2] ^= 1
		}
		return nil
	}}, smallPageLimits)
}

func newStoreWithManifest(t *testing.T) *Store {
	store := newTestStore(buckettest.NewMemory(), smallPageLimits)
	replaceObjects(t, store)
	return store
}

func uploadSection(t *testing.T, store *Store, sequence uint64) Level0Set {
	id := model.ID{Sequence: sequence}
	require.NoError(t, store.bucket.Put(t.Context(), DeferredKey(testTenant, 1, id), []byte("section")))
	return Level0Set{1: model.NewIDSet(id)}
}

func requireCompleteness(t *testing.T, store *Store, expected bool) *Manifest {
	t.Helper()
	manifest, err := store.ReadManifest(t.Context(), testTenant)
	require.NoError(t, err)
	if err := manifest.CheckCompleteness(); (err == nil) != expected {
		t.Fatalf("CheckCompleteness returned %v; expected a complete manifest: %v", err, expected)
	}
	return manifest
}

func TestDeferralThatIsNotStoredFails(t *testing.T) {
	store := newStoreWithManifest(t)
	faulty := newFaultyStore(store, testRootKey, testMarkerKey)
	if faulty.RecordSections(t.Context(), testTenant, uploadSection(t, store, 1)) == nil {
		t.Error("RecordSections succeeded with a corrupt root and a corrupt marker")
	}
	require.NoError(t, store.bucket.Delete(t.Context(), testRootKey))
	if faulty.RecordSections(t.Context(), testTenant, uploadSection(t, store, 1)) == nil {
		t.Error("RecordSections succeeded with a missing root and a corrupt marker")
	}
}

func TestCoverThatIsNotStoredFails(t *testing.T) {
	store := newStoreWithManifest(t)
	sections := uploadSection(t, store, 1)
	require.NoError(t, store.RecordSections(t.Context(), testTenant, sections))
	if newFaultyStore(store, testMarkerKey).CoverSections(t.Context(), testTenant, sections) == nil {
		t.Error("CoverSections succeeded with a corrupt marker")
	}
}

func TestMissingMarkerHidesNoDeferredSection(t *testing.T) {
	store := newStoreWithManifest(t)
	require.NoError(t, store.RecordSections(t.Context(), testTenant, uploadSection(t, store, 1)))
	require.NoError(t, store.bucket.Delete(t.Context(), testMarkerKey))
	requireCompleteness(t, store, false)
	replaceObjects(t, store) // The commit creates the marker again.
	manifest := requireCompleteness(t, store, false)
	require.NoError(t, manifest.CoverDeferrals(t.Context(), func([]Level0Info) (bool, error) { return true, nil }))
	requireCompleteness(t, store, true)
}

func TestTenantWithOnlyADeferredSectionIsNotNew(t *testing.T) {
	memory := buckettest.NewMemory()
	store := newTestStore(memory, smallPageLimits)
	require.NoError(t, store.RecordSections(t.Context(), testTenant, uploadSection(t, store, 1)))
	require.NoError(t, memory.Delete(t.Context(), testRootKey))
	require.NoError(t, memory.Delete(t.Context(), testMarkerKey))
	if _, err := newTestStore(memory, smallPageLimits).GetManifest(t.Context(), testTenant, nil); !IsDamage(err) {
		t.Errorf("GetManifest returned %v, expected damage", err)
	}
}

func TestDeferralInTheRootDuringACoverStaysUncovered(t *testing.T) {
	store := newStoreWithManifest(t)
	faulty := newFaultyStore(store, testMarkerKey)
	require.NoError(t, faulty.RecordSections(t.Context(), testTenant, uploadSection(t, store, 1)))
	require.NoError(t, requireCompleteness(t, store, false).CoverDeferrals(t.Context(), func([]Level0Info) (bool, error) {
		return true, faulty.RecordSections(t.Context(), testTenant, uploadSection(t, store, 2))
	}))
	manifest := requireCompleteness(t, store, false)
	require.NoError(t, manifest.CoverDeferrals(t.Context(), func([]Level0Info) (bool, error) { return true, nil }))
	requireCompleteness(t, store, true)
}

func TestCorruptReadDoesNotLowerTheLatestTimestamp(t *testing.T) {
	store := newStoreWithManifest(t)
	expected, err := store.FindLatestTimestamp(t.Context(), nil)
	require.NoError(t, err)
	if actual, err := newFaultyStore(store, testRootKey).FindLatestTimestamp(t.Context(), nil); err != nil || actual < expected {
		t.Errorf("FindLatestTimestamp returned %d and %v, expected at least %d", actual, err, expected)
	}
}

func TestCorruptReadHidesNoMissingLevel0Object(t *testing.T) {
	store := newStoreWithManifest(t)
	require.NoError(t, store.RecordMissingLevel0(t.Context(), 1, model.NewIDSet(model.ID{Sequence: 1})))
	if missing, err := newFaultyStore(store, markerPrefix+formatLedgerKey(1)).ListMissingLevel0(t.Context()); err == nil {
		t.Errorf("ListMissingLevel0 returned %v without an error", missing)
	}
}

func TestRebuildAndCoverInvalidateTheCachesOfOtherNodes(t *testing.T) {
	for name, change := range map[string]func(*Store) error{
		"rebuild": func(store *Store) error { return store.RebuildManifest(t.Context(), testTenant, nil) },
		"cover": func(store *Store) error {
			replaceObjects(t, store)
			return store.CoverSections(t.Context(), testTenant, uploadSection(t, store, 1))
		},
	} {
		writer, marks := newStoreWithManifest(t), Marks{"ring": 1}
		writer.raiseMark = func(context.Context) error {
			marks["ring"]++
			return nil
		}
		reader := newTestStore(writer.bucket, smallPageLimits)
		cached, err := reader.GetManifest(t.Context(), testTenant, marks)
		require.NoError(t, err)
		require.NoError(t, change(writer))
		current, err := reader.GetManifest(t.Context(), testTenant, marks)
		require.NoError(t, err)
		if current.Version() == cached.Version() {
			t.Errorf("%s: GetManifest still returns version %d", name, cached.Version())
		}
	}
}
