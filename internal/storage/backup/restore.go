package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/ring"
	"ringlog/internal/write/firstarrival"
)

// RestoreOptions selects what Restore copies. The zero value selects the newest backup, which must be intact.
type RestoreOptions struct {
	// BackupNumber may be Newest, which continues an unfinished restore of an older backup.
	BackupNumber uint64
	// AllowsDamage omits missing and corrupt data objects. Their manifests still list them, so the queries that need one fail.
	// It also accepts an Inventory with OmittedRoots.
	AllowsDamage bool
	// DeletionSource, unless it is nil, is a cluster's bucket or a destination of backups whose deletions the result also has.
	// The default is the result of findLaterDeletions, unless UndoesDeletions is set.
	DeletionSource  bucket.Bucket
	UndoesDeletions bool
	// IsDeletionSourceTrusted accepts a DeletionSource whose descent from the backup's cluster nothing proves or disproves.
	IsDeletionSourceTrusted bool
}

// restoreSourceFormat describes a backup by its number, its cluster, its start time and its content. Two destinations may
// have backups that differ only in the last.
const restoreSourceFormat = "backup %d of cluster %s from %s with digest %s"

// Restore copies a backup from source to the empty bucket target, and makes that a new cluster, whose ID it returns. It only
// reads source. No node starts on target before it has succeeded, and a call after a failure continues the copy.
func Restore(ctx context.Context, source, target *bucket.Client, options RestoreOptions, reporter *Reporter,
) (_ Summary, clusterID string, _ error) {
	if err := checkSeparate(ctx, source, target); err != nil {
		return Summary{}, "", err
	}
	stored, err := identity.ReadStatus(ctx, target)
	if err != nil {
		return Summary{}, "", err
	}
	if stored.IsRestoring && options.BackupNumber == Newest {
		// identity.Restore refuses a source of another form.
		_, _ = fmt.Sscanf(stored.RestoreSource, restoreSourceFormat, &options.BackupNumber, new(string), new(string), new(string))
	}
	inventory, err := readInventory(ctx, source, options.BackupNumber)
	if err != nil {
		return Summary{}, "", err
	}
	if err := inventory.checkComplete(); err != nil && !options.AllowsDamage {
		return Summary{}, "", addDamageAdvice(err)
	}
	var later *laterDeletions
	if restored, isTrusted := (inventoryReader{source, inventory}), options.IsDeletionSourceTrusted; options.DeletionSource != nil {
		if later, err = readLaterDeletions(ctx, options.DeletionSource, Newest, restored, isTrusted); err != nil {
			return Summary{}, "", fmt.Errorf("read the deletions of --deletions-from: %w", err)
		}
	} else if !options.UndoesDeletions {
		if later, err = findLaterDeletions(ctx, restored, target, isTrusted, reporter); err != nil {
			return Summary{}, "", err
		}
	}
	sourceName := fmt.Sprintf(restoreSourceFormat, inventory.Number, inventory.ClusterID, inventory.StartTime.Format(time.RFC3339),
		inventory.computeDigest())
	isStored, err := inventory.locateEntries(ctx, source)
	if err != nil {
		return Summary{}, "", err
	}
	// The command that has finished the restore may have had other options.
	completeFinishedRestore := func(clusterID string) error {
		if err := checkNoNodeHasRun(ctx, target, clusterID); err != nil {
			return err
		}
		dataEntries := slices.DeleteFunc(slices.Clone(inventory.Objects), func(entry Entry) bool { return !isDataKey(entry.Key) })
		copied, err := copyEntries(ctx, source, target, dataEntries, options.AllowsDamage, reporter)
		if err == nil {
			err = checkUploaded(ctx, target, copied, reporter)
		}
		if err != nil || later == nil {
			return err
		}
		return restoreDeletions(ctx, target, later, reporter)
	}
	if !stored.IsRestoring && stored.RestoreSource == sourceName {
		return inventory.getSummary(), stored.ID, completeFinishedRestore(stored.ID)
	}
	if err := checkAllStored(inventory, isStored); err != nil && !options.AllowsDamage {
		return Summary{}, "", addDamageAdvice(err)
	}
	checkUnused := func(bool) error { return checkEmpty(ctx, target) }
	isPrepared := false
	clusterID, err = identity.Restore(ctx, target, sourceName, checkUnused, func(store bucket.Bucket, clusterID string) error {
		copied, err := copyEntries(ctx, source, store, inventory.Objects, options.AllowsDamage, reporter)
		if err == nil {
			err = finishTarget(ctx, store, clusterID, inventory.ClusterVersion, copied, reporter)
		}
		if err == nil {
			err = failOmittedRoots(ctx, store, inventory, reporter)
		}
		if err == nil {
			err = restoreDeletions(ctx, store, later, reporter)
		}
		if err == nil {
			err = requireTokenConfirmation(ctx, store, reporter)
		}
		isPrepared = err == nil
		return err
	})
	if err == nil && !isPrepared {
		err = completeFinishedRestore(clusterID)
	}
	return inventory.getSummary(), clusterID, err
}

func addDamageAdvice(err error) error {
	return fmt.Errorf("%w; restore another --backup to an empty target, or see --allow-damage in 'ringlog admin restore --help'", err)
}

// checkNoNodeHasRun lets the repetition of a finished restore or move succeed only while no node has changed target.
func checkNoNodeHasRun(ctx context.Context, target bucket.Bucket, clusterID string) error {
	lease, err := ring.ReadLease(ctx, target)
	if err == nil && lease.ETag != "" {
		err = fmt.Errorf("the target is not empty: cluster %s has run on it since its restore; use an empty bucket or prefix", clusterID)
	}
	return err
}

// copyEntries copies those of entries that target lacks from a backup, and returns all but the omitted ones.
func copyEntries(ctx context.Context, source, target bucket.Bucket, entries []Entry, allowsDamage bool, reporter *Reporter,
) ([]Entry, error) {
	writer, err := openBucketWriter(ctx, target, reporter)
	if err != nil {
		return nil, err
	}
	var omittedKeys sync.Map
	err = transferEntries(ctx, entries, func(ctx context.Context, entry Entry) error {
		if _, isFound := writer.findObject(entry.Key, entry.Size); isFound {
			return nil
		}
		data, err := readStoredObject(ctx, source, entry)
		switch {
		case err == nil:
			_, err = writer.putObject(ctx, entry.Key, data)
		case isDamage(err) && allowsDamage && isDataKey(entry.Key):
			omittedKeys.Store(entry.Key, true)
			reporter.Printf("Warning: %v. Searches that need %s fail until you run 'ringlog admin abandon-object'.", err, entry.Key)
			return nil
		case isDamage(err) && allowsDamage && strings.HasPrefix(entry.Key, firstarrival.KeyPrefix):
			omittedKeys.Store(entry.Key, true)
			reporter.Printf("Warning: %v. Resends of some pushes without timestamps are stored again.", err)
			return nil
		case isDamage(err):
			return addDamageAdvice(err)
		}
		return err
	})
	return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool {
		_, isOmitted := omittedKeys.Load(entry.Key)
		return isOmitted
	}), err
}

func isDataKey(key string) bool {
	tenant, isTenantKey := catalog.ParseKeyTenant(key)
	return isTenantKey && catalog.IsDataKey(tenant, key)
}
