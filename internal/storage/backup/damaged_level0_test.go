package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/ring"
	"ringlog/internal/storage/compactor"
)

// The unpublished object has only an entry of tenant "acme". An incomplete backup would still have the other tenant.
func TestDamagedLevel0ObjectLeavesABackupOfTheOtherTenants(t *testing.T) {
	t.Parallel()
	createBackup := func(isTruncated bool) error {
		cluster, backups, ctx := startCluster(t), startBucket(t), t.Context()
		requireErrorIs(t, ring.Reset(ctx, cluster, "ID", incompleteBackupFeature.Version), nil)
		key := catalog.Level0Key(1, cluster.lines.flushEntry("acme").ID)
		if isTruncated {
			requireErrorIs(t, cluster.Put(ctx, key, []byte(readObjects(t, cluster)[key][:4])), nil)
		}
		_, createErr := Create(ctx, cluster.Client, backups.Client, func(ctx context.Context, _ string) error {
			if err := cluster.lines.PublishFlushed(ctx, nil); !errors.Is(err, compactor.ErrSectionsDeferred) {
				return err
			}
			return nil
		}, newReporter(t))
		numbers, err := listInventories(ctx, backups)
		requireErrorIs(t, err, nil)
		if len(numbers) == 0 {
			requireErrorContains(t, createErr, key)
			return fmt.Errorf("the destination has no inventory: %w", createErr)
		}
		return nil
	}
	requireErrorIs(t, createBackup(false), nil)
	knownbug.Expect(t, "A damaged unpublished level-0 object fails the whole backup", func() error { return createBackup(true) })
}
