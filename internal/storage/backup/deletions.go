package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ringlog/internal/audit"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/ring"
	"ringlog/internal/ruler"
	"ringlog/internal/tenant"
)

// laterDeletions is what a restore takes from RestoreOptions.DeletionSource.
type laterDeletions struct {
	settings *tenant.LaterSettings
	// uncertainTenants may have a delete request that settings has forgotten.
	uncertainTenants []string
}

// untrustedSourceError refuses a source that has later deletions, but may lack some. isTrusted overrides it.
type untrustedSourceError struct{ error }

func newUntrustedSourceError(format string, arguments ...any) error {
	return untrustedSourceError{fmt.Errorf(format, arguments...)}
}

// readLaterDeletions reads the deletions of backup number in source or, without one, those of the cluster whose bucket that is.
// It refuses a source that does not continue restored. With isTrusted, that needs no proof.
func readLaterDeletions(ctx context.Context, source bucket.Bucket, number uint64, restored inventoryReader, isTrusted bool,
) (*laterDeletions, error) {
	cluster, err := identity.ReadStatus(ctx, source)
	if err != nil && !catalog.IsDamage(err) {
		return nil, err
	}
	if cluster.MoveTarget != "" && !isTrusted {
		return nil, newUntrustedSourceError(
			"cluster %s has moved to %q, so this bucket lacks its later deletions; name that bucket or its backups "+
				"in --deletions-from, or pass --force if neither remains", cluster.ID, cluster.MoveTarget)
	}
	sourceTime, isDescendant := time.Now(), isTrusted
	if inventory, err := readInventory(ctx, source, number); err == nil {
		source, cluster.ID, sourceTime = inventoryReader{source, inventory}, inventory.ClusterID, inventory.StartTime
		isDescendant = isDescendant || hasSharedObject(restored.inventory, inventory)
	} else if !errors.Is(err, errNoBackup) {
		return nil, err
	}
	if cluster.ID == "" {
		stored, err := ring.Read(ctx, source, ring.Stored{})
		if err != nil && !catalog.IsDamage(err) {
			return nil, err
		}
		if stored.Ring != nil {
			cluster.ID = stored.Ring.ClusterID
		}
	}
	earlier, later := tenant.NewRegistry(restored), tenant.NewRegistry(source)
	if err := errors.Join(earlier.Refresh(ctx), later.Refresh(ctx)); err != nil {
		return nil, err
	}
	clusterID, deletions := restored.inventory.ClusterID, &laterDeletions{}
	// The RestoreSource of a move and of a restore names the previous cluster.
	isDescendant = isDescendant || strings.Contains(cluster.RestoreSource, " of cluster "+clusterID+" ")
	// The backup's own cluster is no earlier branch, and may have committed a request long after its creation.
	var backupTime time.Time
	if cluster.ID != clusterID {
		backupTime = restored.inventory.StartTime.Add(time.Second) // StartTime is rounded down.
	}
	if deletions.settings, err = tenant.NewLaterSettings(earlier, later, backupTime, cluster.ID == clusterID, isDescendant); err != nil {
		return nil, err
	}
	if unexplained := deletions.settings.ListUnexplainedRequests(); len(unexplained) > 0 && !isTrusted {
		id := slices.Min(slices.Collect(maps.Keys(unexplained)))
		return nil, newUntrustedSourceError(
			"it lacks delete request %s of tenant %q, and has no record of its cancellation, as after a repair of "+
				"the settings, the restore of an earlier backup, or a cancellation by an earlier release; name another "+
				"source, or pass --force to omit each such request and suspend its tenant", unexplained[id][0], id)
	}
	if canceled := deletions.settings.ListPossiblyCanceledRequests(); len(canceled) > 0 && !isTrusted {
		id := slices.Min(slices.Collect(maps.Keys(canceled)))
		return nil, newUntrustedSourceError(
			"its delete request %s of tenant %q is older than the backup, which lacks it, so it may have been canceled; "+
				"name another source, or pass --force to omit each such request and suspend its tenant", canceled[id][0], id)
	}
	for _, entry := range restored.inventory.Objects {
		id, isTenantKey := catalog.ParseKeyTenant(entry.Key)
		if isTenantKey && deletions.settings.MayLackRequest(id, sourceTime.Sub(restored.inventory.StartTime)) {
			deletions.uncertainTenants = append(deletions.uncertainTenants, id)
		}
	}
	slices.Sort(deletions.uncertainTenants)
	deletions.uncertainTenants = slices.Compact(deletions.uncertainTenants)
	return deletions, nil
}

// hasSharedObject reports whether both inventories list the same data object or audit object, which only a copy can cause.
func hasSharedObject(earlier, later Inventory) bool {
	checksums := map[string]string{}
	for _, entry := range earlier.Objects {
		if isDataKey(entry.Key) || strings.HasPrefix(entry.Key, audit.KeyPrefix) {
			checksums[entry.Key] = entry.SHA256
		}
	}
	return slices.ContainsFunc(later.Objects, func(entry Entry) bool {
		// An audit object has a random key, and may have grown between two backups.
		checksum, isShared := checksums[entry.Key]
		return isShared && (checksum == entry.SHA256 || strings.HasPrefix(entry.Key, audit.KeyPrefix))
	})
}

// omitPreviousOwnersRules removes from copied the rules of each tenant whose owner has changed since initial, which was read before
// the copy. The settings are copied last, so a restore would give those rules to the next owner.
func omitPreviousOwnersRules(ctx context.Context, initial *tenant.Registry, copied inventoryReader) ([]Entry, error) {
	final := tenant.NewRegistry(copied)
	if err := final.Refresh(ctx); err != nil {
		return nil, err
	}
	isOmitted := map[string]bool{}
	for _, id := range final.ListTenantsWithNewOwner(initial) {
		isOmitted[catalog.FormatTenantKey(ruler.DocumentPrefix, id)] = true
	}
	return slices.DeleteFunc(copied.inventory.Objects, func(entry Entry) bool { return isOmitted[entry.Key] }), nil
}

// inventoryReader gets the objects of a backup by their keys in the cluster's bucket.
type inventoryReader struct {
	bucket.Bucket
	inventory Inventory
}

func (r inventoryReader) Get(ctx context.Context, key string, _ bucket.ETag) ([]byte, bucket.ETag, error) {
	for _, entry := range r.inventory.Objects {
		if entry.Key == key {
			data, err := readStoredObject(ctx, r.Bucket, entry)
			return data, bucket.ETag(entry.SHA256), err
		}
	}
	return nil, "", fmt.Errorf("object %s of backup %d: %w", key, r.inventory.Number, bucket.ErrNotFound)
}

// restoreDeletions prepares the delete requests of a restored bucket. later may be nil.
func restoreDeletions(ctx context.Context, store bucket.Bucket, later *laterDeletions, reporter *Reporter) error {
	registry := tenant.NewRegistry(store)
	if later != nil {
		if err := registry.ReapplyDeletions(ctx, later.settings); err != nil {
			return err
		}
		for id, requestIDs := range later.settings.ListUnexplainedRequests() {
			if err := registry.SuspendTenant(ctx, id); err != nil {
				return err
			}
			reporter.Printf("Warning: tenant %q is suspended, because the later settings lack its delete requests %v without a record of their cancellation. "+
				"They are omitted. Run 'ringlog admin tenant resume' once its owner is ready to repeat those that were not canceled.", id, requestIDs)
		}
		for id, requestIDs := range later.settings.ListPossiblyCanceledRequests() {
			if err := registry.SuspendTenant(ctx, id); err != nil {
				return err
			}
			reporter.Printf("Warning: tenant %q is suspended, because the delete requests %v of the later settings may have been canceled before the backup. "+
				"They are omitted. Run 'ringlog admin tenant resume' once its owner is ready to repeat those that were not canceled.", id, requestIDs)
		}
		for _, id := range later.uncertainTenants {
			if err := registry.SuspendTenant(ctx, id); err != nil {
				return err
			}
			reporter.Printf("Warning: tenant %q is suspended, because the later settings may have forgotten a delete request whose lines "+
				"this backup has. Run 'ringlog admin tenant resume' once its owner is ready to repeat such requests.", id)
		}
	}
	if err := registry.RestartDeleteRequests(ctx, time.Now()); err != nil {
		return err
	}
	for id, rulesVersion := range registry.ListRulesVersions() {
		hadGroups, err := ruler.RemovePreviousOwnersRules(ctx, store, id, rulesVersion)
		if err != nil {
			return err
		}
		if hadGroups {
			reporter.Printf("The rules of tenant %q were copied before its deletion, and are removed.", id)
		}
	}
	return nil
}
