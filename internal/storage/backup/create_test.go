package backup

import (
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/storage/layout"
	"ringlog/internal/tenant"
)

func TestBackupCopiesOnlyNewAndLostObjects(t *testing.T) {
	f := newFixture(t)
	first, _ := f.requireBackup()
	if _, uploadCount := f.requireBackup(); uploadCount != 0 {
		t.Errorf("the backup of an unchanged bucket uploaded %d objects", uploadCount)
	}
	f.publishEntries("other")
	if _, uploadCount := f.requireBackup(); uploadCount != 2 {
		t.Errorf("expected the upload of one data object and one root, actual %d objects", uploadCount)
	}
	f.requireRestorableBackups()

	lostKey := first.Objects[0].getStoredKey()
	requireErrorIs(t, f.destination.Delete(t.Context(), lostKey), nil)
	requireErrorContains(t, f.pruneBackups(1), lostKey)
	latest, _ := f.requireBackup()
	requireErrorIs(t, f.pruneBackups(1), nil)
	f.requireRestorableBackups()

	flipBit(t, f.destination, formatInventoryKey(latest.Number), 40)
	requireErrorIs(t, f.pruneBackups(1), errCorrupt)
	f.requireBackup()
	requireErrorIs(t, f.pruneBackups(1), nil)
	f.requireRestorableBackups()
}

func TestBackupFollowsACompactionThatDeletesItsObjects(t *testing.T) {
	for _, suffix := range []string{".data", ".page"} {
		f := newFixture(t)
		area, _ := layout.FindArea(catalog.ManifestKey("acme"))
		current, err := readSnapshot(t.Context(), f.source, area, catalog.ManifestKey("acme"))
		requireErrorIs(t, err, nil)
		if suffix == ".data" {
			suffix = current.dataObjects[0].Key()
		}
		runBeforeRequest(f.source, bucket.OperationGet, suffix, f.replaceObjects)
		f.requireBackup()
		f.requireRestorableBackups()
	}
}

func TestSnapshotOfChangingSettingsHasOneVersion(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	registry := tenant.NewRegistry(f.source)
	token, _, err := registry.CreateToken(ctx, "acme", []tenant.Scope{tenant.ScopeRead}, "")
	requireErrorIs(t, err, nil)
	runBeforeRequest(f.source, bucket.OperationGet, "settings/page-", func() { requireErrorIs(t, registry.RevokeToken(ctx, token.ID), nil) })
	area, _ := layout.FindArea("settings/")
	_, err = readSnapshot(ctx, f.source, area, "settings/root.json")
	requireErrorIs(t, err, errDocumentChanged)
}

func TestKilledBackupOrPruneDamagesNoBackup(t *testing.T) {
	f := newFixture(t)
	f.requireBackup()
	for range 2 {
		f.replaceObjects()
		f.publishEntries("acme", "acme", "other")
		for _, command := range []func() error{
			func() error { _, err := f.writeBackup(newReporter(t)); return err },
			func() error { return f.pruneBackups(1) },
		} {
			// Each run gets one write, so the command finishes only if it continues the work of the last.
			for err, runCount := errInjected, 0; err != nil; runCount++ {
				if requireErrorIs(t, err, errInjected); runCount > 100 {
					t.Fatal("the repetitions make no progress")
				}
				failWritesAfter(f.destination, 1)
				err = command()
				f.requireRestorableBackups()
			}
		}
		inventory, err := readInventory(t.Context(), f.destination, Newest)
		if actual := len(readObjects(t, f.destination)); err != nil || actual != len(inventory.Objects)+1 {
			t.Fatalf("expected an inventory and its %d objects, actual %d objects and error %v", len(inventory.Objects), actual, err)
		}
	}
}

func TestPruneSparesTheObjectsOfARunningBackup(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.requireBackup()
		f.replaceObjects()
	}
	runBeforeRequest(f.destination, bucket.OperationPutIf, inventoryPrefix, func() { requireErrorIs(t, f.pruneBackups(1), nil) })
	f.requireBackup()
	if count := f.requireRestorableBackups(); count != 2 {
		t.Errorf("expected 2 backups, actual %d", count)
	}
}

func TestPausedBackupCommitsNoOutdatedInventory(t *testing.T) {
	// After the second other backup, the prune frees the number of the paused one.
	for otherCount := 1; otherCount <= 2; otherCount++ {
		f := newFixture(t)
		runBeforeRequest(f.destination, bucket.OperationPutIf, inventoryPrefix, func() {
			for range otherCount {
				f.replaceObjects()
				f.requireBackup()
			}
			requireErrorIs(t, f.pruneBackups(1), nil)
		})
		if inventory, _ := f.requireBackup(); inventory.Number != uint64(otherCount+1) || f.requireRestorableBackups() != 2 {
			t.Errorf("after %d other backups, the paused one has number %d", otherCount, inventory.Number)
		}
	}
}

// The root keeps its record of a deferral, and only the version marker, which a backup omits, shows that it is covered.
func TestRestoredTenantWaitsForNoEarlierDeferral(t *testing.T) {
	f, markerKey := newFixture(t), "versions/"+catalog.ManifestKey("other")
	flipBit(t, f.source, markerKey, 10)
	f.publishEntries("other")
	flipBit(t, f.source, markerKey, 10)
	requireErrorIs(t, f.PublishFlushed(t.Context(), nil), nil)
	f.requireBackup()
	f.requireRestorableBackups()
}

func TestBackupStoresNoCorruptRead(t *testing.T) {
	f, rootKey := newFixture(t), catalog.ManifestKey("other")
	area, _ := layout.FindArea(rootKey)
	objects, err := area.LoadSnapshot(t.Context(), f.source, rootKey)
	requireErrorIs(t, err, nil)
	object := objects[0]
	for offset := range object.Size {
		if offset >= object.SummaryOffset && offset < object.SummaryOffset+object.SummaryLength {
			continue // A summary is derived from the entries, and no verification decodes it.
		}
		flipBit(t, f.source, object.Key(), offset)
		_, err := f.writeBackup(newReporter(t))
		requireErrorContains(t, err, object.Key())
		flipBit(t, f.source, object.Key(), offset)
	}
}

func TestBackupOfADamagedTenantFailsAndNamesIt(t *testing.T) {
	rootKey := catalog.ManifestKey("acme")
	for name, damageSource := range map[string]func(f *fixture, dataKey string){
		"missing object": func(f *fixture, dataKey string) { requireErrorIs(t, f.source.Delete(t.Context(), dataKey), nil) },
		"corrupt object": func(f *fixture, dataKey string) { flipBit(t, f.source, dataKey, 10) },
		"missing root":   func(f *fixture, _ string) { requireErrorIs(t, f.source.Delete(t.Context(), rootKey), nil) },
		"deferred section": func(f *fixture, _ string) {
			flipBit(t, f.source, rootKey, 10)
			f.publishEntries("acme")
			flipBit(t, f.source, rootKey, 10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			area, _ := layout.FindArea(rootKey)
			objects, err := area.LoadSnapshot(t.Context(), f.source, rootKey)
			requireErrorIs(t, err, nil)
			damageSource(f, objects[0].Key())
			_, err = f.writeBackup(newReporter(t))
			requireErrorContains(t, err, `tenant "acme"`)
			inventory, err := readInventory(t.Context(), f.destination, Newest)
			requireErrorIs(t, err, nil)
			requireErrorContains(t, inventory.checkComplete(), rootKey)
		})
	}
}

func TestPublicationForABackupFailsForALostLevel0Object(t *testing.T) {
	f := newFixture(t)
	lost := f.flushEntry("acme")
	key := catalog.Level0Key(lost.Partition, lost.ID)
	requireErrorIs(t, f.source.Delete(t.Context(), key), nil)
	requireErrorContains(t, f.PublishFlushed(t.Context(), catalog.Level0Set{lost.Partition: model.NewIDSet(lost.ID)}), key)
}

func TestInventoryFormat(t *testing.T) {
	inventory := Inventory{Format: inventoryFormat, Number: 3, ClusterID: "ID", StartTime: time.Unix(1_700_000_000, 0).UTC(), Objects: []Entry{
		{Key: "manifests/acme", Size: 5, SHA256: strings.Repeat("0f", 32), BackupNumber: 2},
	}}
	encoded, err := encodeCompressedJSON(inventory)
	requireErrorIs(t, err, nil)
	actual, err := decodeInventory(goldentest.Read(t, "v1-inventory.json.gz", encoded))
	expectedKey := "objects/2/manifests/acme." + inventory.Objects[0].SHA256
	if err != nil || actual.getSummary() != inventory.getSummary() || actual.Objects[0].getStoredKey() != expectedKey {
		t.Errorf("expected %+v, actual %+v with error %v", inventory, actual, err)
	}
	decodeChanged := func() error {
		encoded, _ := encodeCompressedJSON(inventory)
		_, err := decodeInventory(encoded)
		return err
	}
	for _, key := range []string{"cluster/id.json", "tenants/../../other", "unknown/key"} {
		inventory.Objects[0].Key = key
		requireErrorContains(t, decodeChanged(), key)
	}
	inventory.Format = locatedInventoryFormat + 1
	requireErrorIs(t, decodeChanged(), envelope.ErrUnsupportedVersion)
}
