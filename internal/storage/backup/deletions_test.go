package backup

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ruler"
	"ringlog/internal/slowtest"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
)

func openRules(store bucket.Bucket, tenantID string) document.Versioned[ruler.Namespaces] {
	return document.NewVersionedJSON[ruler.Namespaces](store, catalog.FormatTenantKey(ruler.DocumentPrefix, tenantID), envelope.Format{Magic: "RRG", Version: 1})
}

// writeRules stores one rule group of tenantID, and returns the key of its document.
func writeRules(t *testing.T, store bucket.Bucket, tenantID string) string {
	rules := openRules(store, tenantID)
	_, err := rules.Change(t.Context(), func(document.Snapshot[ruler.Namespaces], bool) (*ruler.Namespaces, error) {
		return &ruler.Namespaces{"namespace": {{Name: "group"}}}, nil
	})
	requireErrorIs(t, err, nil)
	return rules.Key
}

func TestBackupGivesTheNextOwnerNoRulesOfThePreviousOne(t *testing.T) {
	for _, isDeletedBeforeBackup := range []bool{false, true} {
		f, ctx := newFixture(t), t.Context()
		registry, keys := tenant.NewRegistry(f.source), map[string]string{}
		for _, id := range []string{"acme", "other"} {
			keys[id] = writeRules(t, f.source, id)
		}
		if isDeletedBeforeBackup {
			requireErrorIs(t, registry.DeleteTenant(ctx, "acme", time.Now(), true), nil)
		}
		runBeforeRequest(f.destination, bucket.OperationPut, keys["acme"], func() {
			requireErrorIs(t, registry.DeleteTenant(ctx, "acme", time.Now(), true), nil)
			erasure, err := registry.StartErasure(ctx, time.Now())
			requireErrorIs(t, err, nil)
			requireErrorIs(t, registry.FinishErasure(ctx, erasure), nil)
			requireErrorIs(t, registry.ResumeTenant(ctx, "acme", time.Now()), nil)
		})
		inventory, _ := f.requireBackup()
		for id, expected := range map[string]bool{"acme": false, "other": true} {
			if actual := slices.ContainsFunc(inventory.Objects, func(entry Entry) bool { return entry.Key == keys[id] }); actual != expected {
				t.Errorf("the backup has the rules of %s: %t, expected %t", id, actual, expected)
			}
		}
	}
}

// changeOwner does to the settings and the rules of acme what a deletion, its erasure and a resumption do.
func changeOwner(t *testing.T, store bucket.Bucket) {
	registry, ctx := tenant.NewRegistry(store), t.Context()
	requireErrorIs(t, registry.DeleteTenant(ctx, "acme", time.Now(), true), nil)
	erasure := require.Value(registry.StartErasure(ctx, time.Now()))
	emptied := require.Value(openRules(store, "acme").Change(ctx, func(document.Snapshot[ruler.Namespaces], bool) (*ruler.Namespaces, error) {
		return &ruler.Namespaces{}, nil
	}))
	requireErrorIs(t, errors.Join(registry.RecordRulesVersion(ctx, "acme", registry.GetLifecycle("acme").GetTenantDeletionID(), emptied.Version),
		registry.FinishErasure(ctx, erasure), registry.ResumeTenant(ctx, "acme", time.Now())), nil)
}

func TestBackupThatIsPausedAcrossAChangeOfTheOwnerRestoresConsistentRules(t *testing.T) {
	slowtest.SkipIfShort(t)
	for pausedIndex := int64(1); ; pausedIndex++ {
		f, ctx := newFixture(t), t.Context()
		writeRules(t, f.source, "acme")
		var requestCount atomic.Int64
		f.source.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
			if requestCount.Add(1) == pausedIndex {
				changeOwner(t, f.source)
			}
			return apply()
		})
		inventory, _ := f.requireBackup()
		if requestCount.Load() < pausedIndex {
			return
		}
		restored := buckettest.NewMemory()
		require.Value(copyEntries(ctx, f.destination, restored, inventory.Objects, false, newReporter(t)))
		countNamespaces := func() int {
			requireErrorIs(t, errors.Join(restoreDeletions(ctx, restored, nil, newReporter(t)), ruler.FinishRestore(ctx, restored)), nil)
			return len(require.Value(openRules(restored, "acme").ReadAndMark(ctx, document.Snapshot[ruler.Namespaces]{})).Value)
		}
		registry := tenant.NewRegistry(restored)
		requireErrorIs(t, registry.Refresh(ctx), nil)
		hasNextOwner := registry.GetLifecycle("acme").GetTenantDeletionID() != ""
		if count := countNamespaces(); (count == 0) != hasNextOwner {
			t.Errorf("request %d: the tenant has %d namespaces, and hasNextOwner = %t", pausedIndex, count, hasNextOwner)
		}
		// A later restore keeps the rules that the owner stores from now on.
		writeRules(t, restored, "acme")
		require.Equal(t, 1, countNamespaces())
	}
}

func TestDeletionSourceNeedsNoToken(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	requireErrorIs(t, tenant.NewRegistry(f.source).SuspendTenant(ctx, "other"), nil)
	restored, _ := f.requireBackup()
	restored.ClusterID = "original"
	checkSource := func(source bucket.Bucket, isTrusted bool) error {
		_, err := readLaterDeletions(ctx, source, Newest, inventoryReader{f.destination, restored}, isTrusted)
		return err
	}
	requireErrorContains(t, checkSource(f.source, false), "another cluster")
	requireErrorIs(t, checkSource(f.source, true), nil)

	// Only the ring names the cluster.
	requireErrorIs(t, ring.Reset(ctx, f.source, restored.ClusterID, version.FirstCluster), nil)
	requireErrorIs(t, checkSource(f.source, false), nil)

	// The later backups have another cluster ID, as after a move. Only the first shares a data object.
	f.requireBackup()
	requireErrorIs(t, checkSource(f.destination, false), nil)
	unrelated := newFixture(t)
	requireErrorIs(t, tenant.NewRegistry(unrelated.source).SuspendTenant(ctx, "other"), nil)
	unrelated.requireBackup()
	requireErrorContains(t, checkSource(unrelated.destination, false), "another cluster")
}
