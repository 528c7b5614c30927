package backup

import (
	"maps"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/ring"
	"ringlog/internal/storage/compactor"
)

func TestShortListingsChangeNoPrune(t *testing.T) {
	for directoryCount := range 4 {
		f, ctx := newFixture(t), t.Context()
		f.requireBackup()
		f.replaceObjects()
		inventory, _ := f.requireBackup()
		short := buckettest.ShortListings{Bucket: f.destination, DirectoryCount: directoryCount}
		plan, err := PlanPrune(ctx, short, 1)
		requireErrorIs(t, err, nil)
		requireErrorIs(t, plan.DeleteObjects(ctx), nil)
		expected := map[Entry]bool{}
		for _, entry := range inventory.Objects {
			expected[entry] = true
		}
		if actual, err := listStoredObjects(ctx, f.destination); err != nil || !maps.Equal(actual, expected) {
			t.Fatalf("%d objects remain, with the error %v; expected the %d of the kept backup", len(actual), err, len(expected))
		}
	}
}

// Only the ring names the partition of the unpublished object.
func TestShortListingsHideNoLevel0ObjectFromARecovery(t *testing.T) {
	m := newTestMove(t)
	requireErrorIs(t, m.Delete(t.Context(), "ledgers/1"), nil)
	requireErrorIs(t, m.Delete(t.Context(), "versions/ledgers/1"), nil)
	m.requireRecoveryOfUnpublishedObject(buckettest.ShortListings{Bucket: m})
}

func (m *testMove) requireRecoveryOfUnpublishedObject(short buckettest.ShortListings) {
	t := m.t
	requireErrorIs(t, runCompactor(short, func(storage *compactor.Compactor) error { return storage.RecoverLevel0(t.Context()) }), nil)
	manifest, err := m.lines.store.ReadManifest(t.Context(), "acme")
	if err != nil || !manifest.GetSourceIDs(m.unpublished.Partition).Contains(m.unpublished.ID) {
		t.Errorf("the manifest lacks the level-0 object, or has the error %v", err)
	}
}

func TestShortListingsChangeNoRestore(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	inventory, _ := f.requireBackup()
	source, target := buckettest.ShortListings{Bucket: f.destination}, buckettest.ShortListings{Bucket: buckettest.NewMemory()}
	isStored, err := inventory.locateEntries(ctx, source)
	requireErrorIs(t, err, nil)
	requireErrorIs(t, checkAllStored(inventory, isStored), nil)
	copied, err := copyEntries(ctx, source, target, inventory.Objects, false, newReporter(t))
	requireErrorIs(t, err, nil)
	requireErrorIs(t, finishTarget(ctx, target, "restored", 1, copied, newReporter(t)), nil)
	requireEntryCount(t, target.Bucket, f.entryCount)
}

func TestShortListingsHideNoLevel0ObjectAfterARebuildOfTheRing(t *testing.T) {
	m, ctx := newTestMove(t), t.Context()
	requireErrorIs(t, m.Delete(ctx, "ledgers/1"), nil)
	requireErrorIs(t, m.Delete(ctx, "versions/ledgers/1"), nil)
	short := buckettest.ShortListings{Bucket: m}
	state, err := ring.ReadRecoveryState(ctx, m, nil)
	requireErrorIs(t, err, nil)
	// The stop markers name no object, as after the loss of all disks.
	requireErrorIs(t, RecordMissingObjects(ctx, short, &ring.RecoveryState{}, newReporter(t)), nil)
	_, err = state.Rebuild(ctx, m.ring.ClusterID)
	requireErrorIs(t, err, nil)
	m.requireRecoveryOfUnpublishedObject(short)
}

func TestShortListingsHideNoLevel0ObjectWithoutTheRing(t *testing.T) {
	source := buckettest.NewMemory()
	store := catalog.NewStore(catalog.Config{Bucket: source})
	lines := &testSource{Compactor: compactor.New(compactor.Config{Store: store}), t: t, store: store}
	object := lines.flushEntry("acme")
	short := buckettest.ShortListings{Bucket: source}
	if last, _, err := catalog.FindLastPartition(t.Context(), short); last != 1 {
		t.Errorf("the last partition is %d, with the error %v; expected 1", last, err)
	}
	requireErrorIs(t, runCompactor(short, func(storage *compactor.Compactor) error { return storage.RecoverLevel0(t.Context()) }), nil)
	if manifest, err := store.ReadManifest(t.Context(), "acme"); err != nil || !manifest.GetSourceIDs(object.Partition).Contains(object.ID) {
		t.Errorf("the manifest lacks the level-0 object, or has the error %v", err)
	}
}
