package repair

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/storage/merge"
)

// DescribeRebuild returns the consequences of Rebuild for key, or an error if key cannot be rebuilt.
func DescribeRebuild(key string) (string, error) {
	if partition, isLedger := catalog.ParseLedgerKey(key); isLedger {
		return fmt.Sprintf("a rebuild restores the ledger of partition %d from its version marker. If that is damaged too, the stored "+
			"level-0 objects are published again, and the deleted ones count as missing unless all replicas of the partition are ready", partition), nil
	}
	if tenant, isRoot := catalog.ParseManifestKey(key); isRoot {
		return fmt.Sprintf("a rebuild rewrites all stored objects of tenant %q, and searches then answer without the lines of any "+
			"data object that is missing from the bucket", tenant), nil
	}
	if tenant, hasPrefix := strings.CutPrefix(key, "manifests/"); hasPrefix && model.ValidateTenantID(tenant) == nil {
		return "", status.Errorf(status.InvalidArgument, "the manifest of tenant %q has the key %s", tenant, catalog.ManifestKey(tenant))
	}
	return "", status.Errorf(status.InvalidArgument, "%.200q is neither manifests/TENANT nor ledgers/PARTITION", key)
}

// Rebuild replaces the missing, outdated or corrupt manifest or ledger key. It is safe to repeat, to interrupt, and to run
// beside other writers. A manifest is rebuilt from all of the tenant's data objects, among which are replaced and
// uncommitted ones, so they are then compacted to the final form, which has no duplicates.
func (r *Repairer) Rebuild(ctx context.Context, key string) error {
	if _, err := DescribeRebuild(key); err != nil {
		return err
	}
	if partition, isLedger := catalog.ParseLedgerKey(key); isLedger {
		return r.rebuildLedger(ctx, partition)
	}
	tenant, _ := catalog.ParseManifestKey(key)
	if err := r.RebuildManifest(ctx, tenant); err != nil {
		return err
	}
	return errors.Join(
		r.abandonMissingSections(ctx, tenant),
		catalog.RetryConflicts(func() error { return r.config.Publisher.PublishDeferredTenant(ctx, tenant) }),
		r.config.Collector.CollectTenant(ctx, tenant, catalog.CollectPreviousEpochs, r.config.DeletionDelay),
		r.config.CompactTenant(ctx, tenant))
}

// abandonMissingSections gives up the deferred sections that are missing, as a rebuild does with every data object, unless
// a stored level-0 object has them.
func (r *Repairer) abandonMissingSections(ctx context.Context, tenant string) error {
	if _, _, err := r.config.Publisher.RepairDeferred(ctx, tenant, nil); err != nil {
		return err
	}
	missing, err := r.store.ListMissingSections(ctx, tenant)
	if err != nil {
		return err
	}
	return r.store.CoverSections(ctx, tenant, missing)
}

// RebuildManifest is the first step of Rebuild. It deletes nothing, and leaves the duplicates to compaction.
func (r *Repairer) RebuildManifest(ctx context.Context, tenant string) error {
	return catalog.RetryConflicts(func() error {
		return r.store.RebuildManifest(ctx, tenant, func(ctx context.Context, object *catalog.Object, targetKey string) error {
			if err := r.describeObject(ctx, object); err != nil {
				return err
			}
			return r.copyObject(ctx, object, targetKey)
		})
	})
}

// describeObject sets the section and the key bounds of object from its footer and its index.
func (r *Repairer) describeObject(ctx context.Context, object *catalog.Object) error {
	key := object.Key()
	footer, err := merge.ReadTenantFooter(ctx, r.store.Bucket(), key, object.Size)
	if err != nil {
		return err
	}
	if len(footer.Sections) != 1 || footer.Sections[0].Tenant != object.Section.Tenant {
		return fmt.Errorf("object %s: %w: expected one section, of tenant %q", key, block.ErrCorrupt, object.Section.Tenant)
	}
	object.Section = footer.Sections[0]
	object.IsJoined = footer.IsJoined
	return merge.DescribeBlocks(object, merge.NewBucketReader(ctx, r.store.Bucket(), key))
}

// copyObject copies the stored object to targetKey, or returns block.ErrCorrupt. The source is deleted afterwards, so a copy of a
// corrupt response would destroy an intact object.
func (r *Repairer) copyObject(ctx context.Context, object *catalog.Object, targetKey string) error {
	data, reservation, err := r.readWholeObject(ctx, object.Key(), object.Size)
	if err != nil {
		return err
	}
	defer reservation.Release()
	if err := merge.VerifyChecksums(object, block.NewBytesReader(data, 0)); err != nil {
		return err
	}
	return r.store.Bucket().Put(ctx, targetKey, data)
}

// readWholeObject reserves size bytes, and reads the object. After a nil error, the caller releases the reservation.
func (r *Repairer) readWholeObject(ctx context.Context, key string, size int64) ([]byte, *memory.Reservation, error) {
	reservation, err := r.config.Memory.Reserve(ctx, memory.Request{Class: memory.Compaction, Bytes: size})
	if err != nil {
		return nil, nil, err
	}
	data := make([]byte, size)
	if err := r.store.Bucket().ReadRange(ctx, key, 0, data); err != nil {
		reservation.Release()
		return nil, nil, err
	}
	return data, reservation, nil
}
