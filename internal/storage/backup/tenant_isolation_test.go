package backup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/goldentest"
	"ringlog/internal/knownbug"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/layout"
)

func TestDamagedTenantLeavesABackupOfTheOthers(t *testing.T) {
	rootKey := catalog.ManifestKey("acme")
	for name, testCase := range map[string]struct {
		damageSource func(cluster servedCluster, dataKey string)
		// rebuiltCount is the number of entries of both tenants after the rebuild of the restored manifest.
		rebuiltCount int64
	}{
		"missing object": {func(c servedCluster, dataKey string) { requireErrorIs(c.t, c.Delete(c.t.Context(), dataKey), nil) }, 3},
		"corrupt root with a deferred section": {func(c servedCluster, _ string) {
			flipBit(c.t, c, rootKey, 10)
			c.lines.flushEntry("acme")
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, backups, target, ctx := startCluster(t), startBucket(t), startBucket(t), t.Context()
			cluster.lines.publishEntries("acme")
			area, _ := layout.FindArea(rootKey)
			objects, err := area.LoadSnapshot(ctx, cluster, rootKey)
			requireErrorIs(t, err, nil)
			testCase.damageSource(cluster, objects[0].Key())
			cluster.lines.flushEntry("other")
			if err := cluster.lines.PublishFlushed(ctx, nil); err != nil {
				requireErrorIs(t, err, compactor.ErrSectionsDeferred)
			}
			_, err = Create(ctx, cluster.Client, backups.Client, func(context.Context, string) error { return nil }, newReporter(t))
			requireErrorContains(t, err, `tenant "acme"`)
			_, err = Verify(ctx, backups, Newest, newReporter(t))
			requireErrorContains(t, err, rootKey)
			requireErrorContains(t, backups.restoreBackup(target.Client, RestoreOptions{}), rootKey)

			requireErrorIs(t, backups.restoreBackup(target.Client, RestoreOptions{AllowsDamage: true}), nil)
			restored := newTestSource(t, target)
			_, err = restored.store.ReadManifest(ctx, "acme")
			requireErrorContains(t, err, rootKey)
			requireErrorIs(t, restored.Rebuild(ctx, rootKey), nil)
			requireErrorIs(t, restored.CompactAll(ctx, 0), nil)
			requireEntryCount(t, target, testCase.rebuiltCount)
		})
	}
}

func TestPruneKeepsTheLastBackupOfAnOmittedRoot(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	rulesKey := writeRules(t, f.source, "other")
	f.requireBackup()
	f.requireBackup()
	for _, key := range []string{catalog.ManifestKey("acme"), rulesKey} {
		flipBit(t, f.source, key, 10)
		for range 2 {
			_, err := f.writeBackup(newReporter(t))
			requireErrorContains(t, err, "is incomplete")
		}
	}
	plan, err := PlanPrune(ctx, f.destination, 1)
	requireErrorIs(t, err, nil)
	if expected := []uint64{2, 4, 6}; !slices.Equal(plan.KeptNumbers, expected) {
		t.Fatalf("the plan keeps the backups %v, expected %v", plan.KeptNumbers, expected)
	}
	requireErrorIs(t, plan.DeleteObjects(ctx), nil)
	_, err = Verify(ctx, f.destination, 2, newReporter(t))
	requireErrorIs(t, err, nil)
}

func TestIncompleteInventoryFormat(t *testing.T) {
	inventory := Inventory{Format: incompleteInventoryFormat, Number: 3, ClusterVersion: 2, OmittedRoots: []string{"manifests/acme"}}
	encoded, err := encodeCompressedJSON(inventory)
	requireErrorIs(t, err, nil)
	actual, err := decodeInventory(goldentest.Read(t, "v2-inventory.json.gz", encoded))
	requireErrorIs(t, err, nil)
	requireErrorContains(t, actual.checkComplete(), "manifests/acme")
}

// Each read of a data object for the backup follows a compaction that deletes the tenant's replaced objects.
func TestBackupFinishesBesideFasterCompactions(t *testing.T) {
	f := newFixture(t)
	var compaction sync.Mutex
	type backupKey struct{}
	f.source.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		if ctx.Value(backupKey{}) != nil && operation == bucket.OperationGet && strings.Contains(key, "acme") && strings.HasSuffix(key, ".data") {
			compaction.Lock()
			defer compaction.Unlock()
			f.replaceObjects()
		}
		return apply()
	})
	knownbug.Expect(t, "Compaction can outrun a backup", "is incomplete.*object not found", func() error {
		_, err := writeBackup(context.WithValue(t.Context(), backupKey{}, true), f.source, f.destination, Inventory{Format: inventoryFormat}, newReporter(t))
		return err
	})
}
