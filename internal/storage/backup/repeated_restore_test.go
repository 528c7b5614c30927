package backup

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/bucket"
)

func TestRepeatedRestoreCopiesOrNamesAnOmittedObject(t *testing.T) {
	t.Parallel()
	cluster, backups, target := startCluster(t), startBucket(t), startBucket(t)
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	inventory, err := readInventory(t.Context(), backups, Newest)
	requireErrorIs(t, err, nil)
	key := inventory.Objects[0].getStoredKey()
	flipBit(t, backups, key, 0)
	requireErrorIs(t, backups.restoreBackup(target.Client, RestoreOptions{AllowsDamage: true}), nil)
	requireErrorContains(t, backups.restoreBackup(target.Client, RestoreOptions{}), key)
	flipBit(t, backups, key, 0)
	requireErrorIs(t, backups.restoreBackup(target.Client, RestoreOptions{}), nil)
	requireEntryCount(t, target, cluster.lines.entryCount)
}

func TestStalledRestoreNamesTheDamageThatAnotherOneAllowed(t *testing.T) {
	t.Parallel()
	cluster, backups, target := startCluster(t), startBucket(t), startBucket(t)
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	inventory, err := readInventory(t.Context(), backups, Newest)
	requireErrorIs(t, err, nil)
	omitted := inventory.Objects[0]
	// The deletion has the effect of a restore that has omitted the object.
	finishRestore := sync.OnceValue(func() error {
		target.beforeWrite.Store(nil)
		return errors.Join(backups.restoreBackup(target.openPath("logs"), RestoreOptions{}),
			target.Delete(t.Context(), omitted.Key), backups.Delete(t.Context(), omitted.getStoredKey()))
	})
	target.beforeWrite.Store(new(func(path string) {
		if strings.Contains(path, "/versions/") {
			_ = finishRestore() // The result is checked below.
		}
	}))
	err = backups.restoreBackup(target.Client, RestoreOptions{})
	requireErrorIs(t, finishRestore(), nil)
	requireErrorContains(t, err, omitted.getStoredKey())
}

func TestRestoreDoesNotContinueFromAnotherDestination(t *testing.T) {
	t.Parallel()
	cluster, first, second, target := startCluster(t), startBucket(t), startBucket(t), startBucket(t)
	requireErrorIs(t, cluster.createBackup(first.Client), nil)
	cluster.lines.replaceObjects()
	requireErrorIs(t, cluster.createBackup(second.Client), nil)
	earlier, earlierErr := readInventory(t.Context(), first, 1)
	later, laterErr := readInventory(t.Context(), second, 1)
	later.StartTime = earlier.StartTime
	data, err := encodeCompressedJSON(later)
	requireErrorIs(t, errors.Join(earlierErr, laterErr, err, second.Put(t.Context(), formatInventoryKey(1), data)), nil)

	target.beforeWrite.Store(new(func(path string) {
		if strings.Contains(path, "/ring/") {
			target.remainingWrites.Store(0)
		}
	}))
	requireErrorIs(t, first.restoreBackup(target.Client, RestoreOptions{}), bucket.ErrRejected)
	target.beforeWrite.Store(nil)
	target.remainingWrites.Store(1 << 30)
	requireErrorContains(t, second.restoreBackup(target.Client, RestoreOptions{}), "unfinished restore of backup 1")
	requireErrorIs(t, first.restoreBackup(target.Client, RestoreOptions{}), nil)
}
