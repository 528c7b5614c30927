package backup

import (
	"context"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
)

func TestDamagedTenantLeavesABackupOfTheOthers(t *testing.T) {
	f := newFixture(t)
	flipBit(t, f.source, catalog.ManifestKey("acme"), 10)
	_, err := f.writeBackup(newReporter(t))
	requireErrorContains(t, err, `tenant "acme"`)
	knownbug.Expect(t, "One damaged tenant fails the backup of all", func() error {
		_, err := readInventory(t.Context(), f.destination, Newest)
		return err
	})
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
	knownbug.Expect(t, "Compaction can outrun a backup", func() error {
		_, err := writeBackup(context.WithValue(t.Context(), backupKey{}, true), f.source, f.destination, Inventory{Format: inventoryFormat}, newReporter(t))
		return err
	})
}
