package backup

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/ring"
	"ringlog/internal/ruler"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
)

// writeRules stores one rule group of tenantID, and returns the key of its document.
func writeRules(t *testing.T, store bucket.Bucket, tenantID string) string {
	key := catalog.FormatTenantKey(ruler.DocumentPrefix, tenantID)
	rules := document.NewVersionedJSON[ruler.Namespaces](store, key, envelope.Format{Magic: "RRG", Version: 1})
	_, err := rules.Change(t.Context(), func(document.Snapshot[ruler.Namespaces], bool) (*ruler.Namespaces, error) {
		return &ruler.Namespaces{"namespace": {{Name: "group"}}}, nil
	})
	requireErrorIs(t, err, nil)
	return key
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

func TestDeletionSourceNeedsNoToken(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	requireErrorIs(t, tenant.NewRegistry(f.source).SuspendTenant(ctx, "other"), nil)
	restored, _ := f.requireBackup()
	restored.ClusterID = "original"
	checkSource := func(source bucket.Bucket, isTrusted bool) error {
		_, err := readLaterDeletions(ctx, source, inventoryReader{f.destination, restored}, isTrusted)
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
