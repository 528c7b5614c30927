package backup

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/ruler"
	"ringlog/internal/tenant"
)

func TestBackupGivesTheNextOwnerNoRulesOfThePreviousOne(t *testing.T) {
	for _, isDeletedBeforeBackup := range []bool{false, true} {
		f, ctx := newFixture(t), t.Context()
		registry, keys := tenant.NewRegistry(f.source), map[string]string{}
		for _, id := range []string{"acme", "other"} {
			keys[id] = catalog.FormatTenantKey(ruler.DocumentPrefix, id)
			rules := document.NewVersionedJSON[ruler.Namespaces](f.source, keys[id], envelope.Format{Magic: "RRG", Version: 1})
			_, err := rules.Change(ctx, func(document.Snapshot[ruler.Namespaces], bool) (*ruler.Namespaces, error) {
				return &ruler.Namespaces{"namespace": {{Name: "group"}}}, nil
			})
			requireErrorIs(t, err, nil)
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
