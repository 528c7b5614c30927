package repair

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/verify"
)

// DamagedObject is a live data object that is missing or corrupt.
type DamagedObject struct {
	// Damage is the error of its verification.
	Damage error
	// Content describes the lines that abandoning it loses.
	Content string

	key   string
	store *catalog.Store
	// removeReference makes the catalog stop referring to the object.
	removeReference func(context.Context) error
}

// FindDamagedObject verifies the object key by the reads of one node, which may be faulty. It fails with status.NotFound if the
// object is not live, with status.Conflict if it is intact, and with the bucket's error if that is unknown.
// expectedLevel0 is as in verify.Options.
func FindDamagedObject(ctx context.Context, store *catalog.Store, key string, expectedLevel0 map[model.PartitionID]model.IDSet,
) (*DamagedObject, error) {
	object := &DamagedObject{key: key, store: store}
	var err error
	if partition, id, isLevel0 := catalog.ParseLevel0Key(key); isLevel0 {
		err = object.inspectLevel0(ctx, partition, id, expectedLevel0[partition].Contains(id))
	} else if tenant, partition, id, isDeferred := catalog.ParseDeferredKey(key); isDeferred {
		err = object.inspectDeferred(ctx, tenant, partition, id)
	} else {
		err = object.inspectTenantObject(ctx)
	}
	switch {
	case err != nil:
		return nil, err
	case object.Damage == nil:
		return nil, status.Errorf(status.Conflict, "object %s is intact, so it cannot be abandoned", key)
	case !errors.Is(object.Damage, bucket.ErrNotFound) && !errors.Is(object.Damage, block.ErrCorrupt):
		return nil, object.Damage
	}
	return object, nil
}

// Abandon removes the object from the catalog, and deletes it. The deletion makes nodes with an older ledger read the new one.
// A node that has cached a data object would not notice its deletion, so the cached manifests are invalidated.
func (o *DamagedObject) Abandon(ctx context.Context) error {
	if err := o.removeReference(ctx); err != nil {
		return err
	}
	if err := o.store.Bucket().Delete(ctx, o.key); err != nil {
		return err
	}
	if tenant, _, _, isDeferred := catalog.ParseDeferredKey(o.key); isDeferred {
		return o.coverDeferrals(ctx, tenant)
	}
	if tenant, isTenantKey := catalog.ParseKeyTenant(o.key); isTenantKey {
		return o.store.InvalidateOnAllNodes(ctx, tenant)
	}
	return nil
}

// coverDeferrals lets the queries of tenant resume if it has no deferred section left. The publication of deferred sections
// does that otherwise, but finds only the tenants that have one.
func (o *DamagedObject) coverDeferrals(ctx context.Context, tenant string) error {
	manifest, err := o.store.ReadManifest(ctx, tenant)
	if catalog.IsDamage(err) {
		return nil // Its rebuild covers them.
	}
	if err != nil {
		return err
	}
	return manifest.CoverDeferrals(ctx, func(stored []catalog.Level0Info) (bool, error) { return len(stored) == 0, nil })
}

func (o *DamagedObject) newNotLiveError() error {
	return status.Errorf(status.NotFound, "%.200q is not the key of a live data object", o.key)
}

func (o *DamagedObject) inspectLevel0(ctx context.Context, partition model.PartitionID, id model.ID, hasNotice bool) error {
	missing, err := o.store.ReadMissingLevel0(ctx, partition)
	if err != nil {
		return err
	}
	hasNotice = hasNotice || missing.Contains(id)
	o.Damage = o.verifyContent(ctx, o.key, nil)
	// The ledger is read second, since an object that is published meanwhile may be deleted.
	isPublished, err := o.store.IsPublished(ctx, partition, id)
	if err != nil {
		return err
	}
	// Without a notice, a missing object may not exist yet. Listing its ID in the ledger would lose it later.
	if isPublished || !hasNotice && errors.Is(o.Damage, bucket.ErrNotFound) {
		return o.newNotLiveError()
	}
	o.Content = o.describeLevel0Lines(ctx, partition, id, "every tenant")
	o.removeReference = func(ctx context.Context) error { return o.store.MarkPublished(ctx, partition, model.NewIDSet(id)) }
	return nil
}

func (o *DamagedObject) inspectDeferred(ctx context.Context, tenant string, partition model.PartitionID, id model.ID) error {
	if o.Damage = o.verifyContent(ctx, o.key, nil); errors.Is(o.Damage, bucket.ErrNotFound) {
		missing, err := o.store.ListMissingSections(ctx, tenant)
		if err != nil {
			return err
		}
		if !missing[partition].Contains(id) {
			return o.newNotLiveError()
		}
	}
	// A deferral through a faulty path stores a corrupt copy of an intact object, which would be deleted after this one.
	if source := catalog.Level0Key(partition, id); o.Damage != nil && o.verifyContent(ctx, source, nil) == nil {
		return status.Errorf(status.Conflict, "object %s is intact and has the lines of %s, so that cannot be abandoned; "+
			"'ringlog admin compact' copies them again", source, o.key)
	}
	o.Content = o.describeLevel0Lines(ctx, partition, id, fmt.Sprintf("tenant %q", tenant))
	o.removeReference = func(ctx context.Context) error {
		return o.store.CoverSections(ctx, tenant, catalog.Level0Set{partition: model.NewIDSet(id)})
	}
	return nil
}

func (o *DamagedObject) inspectTenantObject(ctx context.Context) error {
	tenant, isTenantKey := catalog.ParseKeyTenant(o.key)
	if !isTenantKey {
		return o.newNotLiveError()
	}
	err := o.inspectListedObject(ctx, tenant)
	if !catalog.IsDamage(err) || !catalog.IsDataKey(tenant, o.key) {
		return err
	}
	// A rebuild lists every stored object, and fails on a corrupt one.
	if o.Damage = o.verifyContent(ctx, o.key, nil); errors.Is(o.Damage, bucket.ErrNotFound) {
		return err
	}
	o.Content = fmt.Sprintf("an unknown number of lines of tenant %q, whose manifest is damaged", tenant)
	o.removeReference = func(context.Context) error { return nil }
	return nil
}

func (o *DamagedObject) inspectListedObject(ctx context.Context, tenant string) error {
	manifest, err := o.store.ReadManifest(ctx, tenant)
	if err != nil {
		return err
	}
	for listed, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: model.AllTime}) {
		if err != nil {
			return err
		}
		if listed.Key() != o.key {
			continue
		}
		o.Damage = o.verifyContent(ctx, o.key, &listed)
		o.Content = fmt.Sprintf("%d lines of tenant %q from %s to %s", listed.Section.EntryCount, tenant,
			formatTimestamp(listed.Section.TimeRange.Min), formatTimestamp(listed.Section.TimeRange.Max))
		if listed.IsSpare {
			o.Content = "no line, since it has only spare copies"
		}
		o.removeReference = func(ctx context.Context) error { return o.removeFromManifest(ctx, listed) }
		return nil
	}
	return o.newNotLiveError()
}

func formatTimestamp(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339)
}

func (o *DamagedObject) removeFromManifest(ctx context.Context, listed catalog.Object) error {
	transaction, err := o.store.Begin(ctx, listed.Section.Tenant)
	if err != nil {
		return err
	}
	// Garbage collection deletes the replaced pages of the manifest.
	change := catalog.Change{Remove: []catalog.Object{listed}, MeasureCredit: merge.ComputeMaxRemovalCredit, IsDataLoss: !listed.IsSpare}
	if _, err = transaction.Commit(ctx, change); errors.Is(err, catalog.ErrSuperseded) {
		return o.newNotLiveError()
	}
	return err
}

// verifyContent decodes the whole object key. listed is its entry in a manifest, or nil for a level-0 object.
func (o *DamagedObject) verifyContent(ctx context.Context, key string, listed *catalog.Object) error {
	ctx = bucket.WithRepeatedReads(ctx)
	stored, err := findStoredObject(ctx, o.store, key)
	if err != nil {
		return err
	}
	return verify.CheckObject(ctx, o.store, stored, listed)
}

// findStoredObject returns bucket.ErrNotFound if key is missing.
func findStoredObject(ctx context.Context, store *catalog.Store, key string) (bucket.ObjectInfo, error) {
	stored, isStored, err := bucket.FindObject(ctx, store.Bucket(), key)
	if err == nil && !isStored {
		err = fmt.Errorf("object %s: %w", key, bucket.ErrNotFound)
	}
	return stored, err
}
