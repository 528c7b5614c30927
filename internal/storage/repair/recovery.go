package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// This file publishes the level-0 objects of partitions whose replicas cannot do so. Queries stop reading those partitions
// afterwards, so a publication fails while the bucket shows that an unpublished object is missing (I10).

// maxRecoveryObjects bounds the level-0 objects of one merge in RecoverPartition.
const maxRecoveryObjects = 512

// RecoverLevel0 is PublishAll for the recovery of a rebuilt ring, during which no tenant is served. It defers the sections
// of a corrupt object, so that only the tenant of a corrupt section waits for an operator.
func (r *Repairer) RecoverLevel0(ctx context.Context) error {
	err := r.publishOrDefer(ctx, r.config.Publisher.PublishAllWithPacks, func(visit func([]catalog.Level0Info) error) error {
		return r.store.VisitLevel0(ctx, func(_, unpublished []catalog.Level0Info) error { return visit(unpublished) })
	})
	if err != nil {
		return err
	}
	missing, err := r.store.ListMissingLevel0(ctx)
	if err != nil {
		return err
	}
	return r.checkLedgers(ctx, missing)
}

// RecoverPartition is RecoverLevel0 for a partition with stopped or lost replicas. notices holds the objects that their stop
// markers name. A placement is retired only when this succeeds for each of its partitions, so it also repairs a damaged ledger.
func (r *Repairer) RecoverPartition(ctx context.Context, partition model.PartitionID, notices model.IDSet) error {
	if err := r.repairLedger(ctx, partition, r.config.ConfirmDamage); err != nil {
		return err
	}
	// Packs can be many gigabytes, and this shares them among the nodes. publishObjects repeats what fails.
	_ = r.config.Publisher.PublishPartitionPacks(ctx, partition)
	publishObjects := func(ctx context.Context) error {
		objects, err := r.config.Publisher.ListUnpublished(ctx, partition)
		if err == nil {
			err = r.publishInBatches(ctx, objects)
		}
		if err != nil {
			return err
		}
		return r.config.Publisher.PublishPartitionPacks(ctx, partition)
	}
	err := r.publishOrDefer(ctx, publishObjects, func(visit func([]catalog.Level0Info) error) error {
		unpublished, err := r.store.ListUnpublished(ctx, partition)
		if err != nil {
			return err
		}
		return visit(unpublished)
	})
	if err != nil {
		return err
	}
	return r.CheckPublished(ctx, partition, notices, nil)
}

func (r *Repairer) repairLedger(ctx context.Context, partition model.PartitionID, confirmDamage DamageConfirmer) error {
	isRepaired, err := r.store.RepairLedger(ctx, partition, func(key string) bool { return r.isDamageConfirmed(ctx, key, confirmDamage) })
	if isRepaired && err == nil {
		r.config.Logger.Warn("a damaged ledger was rebuilt from its version marker", "partition", partition)
	}
	return err
}

// DamageConfirmer returns an error if the damage that this node reads in object key must not be repaired, since it may exist
// only in those reads. A nil DamageConfirmer confirms all damage.
type DamageConfirmer func(ctx context.Context, key string) error

func (r *Repairer) isDamageConfirmed(ctx context.Context, key string, confirmDamage DamageConfirmer) bool {
	if confirmDamage == nil {
		return true
	}
	err := confirmDamage(ctx, key)
	if err != nil {
		r.config.Logger.Warn("an object is not repaired, since its damage is unconfirmed", "key", key, "error", err)
	}
	return err == nil
}

func (r *Repairer) publishInBatches(ctx context.Context, objects []model.Level0Object) error {
	for batch := range slices.Chunk(objects, maxRecoveryObjects) {
		if err := r.config.Publisher.Publish(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// publishOrDefer calls publishObjects. If that fails, it replaces corrupt markers, defers the corrupt objects of visitUnpublished,
// and calls it again.
func (r *Repairer) publishOrDefer(ctx context.Context, publishObjects func(context.Context) error,
	visitUnpublished func(visit func([]catalog.Level0Info) error) error,
) error {
	publishError := publishObjects(ctx)
	if publishError == nil {
		return nil
	}
	hasDeferred, err := r.ReplaceCorruptMarkers(ctx, r.config.ConfirmDamage)
	if err != nil {
		return errors.Join(publishError, err)
	}
	err = visitUnpublished(func(unpublished []catalog.Level0Info) error {
		corrupt, err := r.findCorruptObjects(ctx, unpublished)
		if err != nil {
			return err
		}
		hasDeferred = hasDeferred || slices.ContainsFunc(corrupt, func(object model.Level0Object) bool { return len(object.Sections) > 0 })
		return r.deferObjects(ctx, corrupt)
	})
	if err != nil || !hasDeferred {
		return errors.Join(publishError, err)
	}
	r.publishIntactDeferred(ctx)
	return publishObjects(ctx)
}

func (r *Repairer) publishIntactDeferred(ctx context.Context) {
	// It fails for the corrupt sections, and the background job repeats it for the others.
	if err := r.config.Publisher.PublishDeferred(ctx); err != nil {
		r.config.Logger.Warn("the recovery leaves deferred sections unpublished", "error", err)
	}
}

// ReplaceCorruptMarkers lets the tenants whose deferrals could not be recorded wait for a rebuild, so that the others need not.
// Only a recovery or an overdue ring change does so: elsewhere, nothing waits for the unpublished objects.
// confirmDamage gets the key of the manifest.
func (r *Repairer) ReplaceCorruptMarkers(ctx context.Context, confirmDamage DamageConfirmer) (hasReplaced bool, _ error) {
	tenants, err := r.store.ListDeferredTenants(ctx)
	for _, tenant := range tenants {
		isReplaced, replaceError := r.store.ReplaceCorruptMarker(ctx, tenant, func() bool {
			return r.isDamageConfirmed(ctx, catalog.ManifestKey(tenant), confirmDamage)
		})
		if isReplaced && replaceError == nil {
			r.config.Logger.Warn("a corrupt version marker was replaced, and its manifest needs a rebuild", "key", catalog.ManifestKey(tenant))
			hasReplaced = true
		}
		// One tenant's unreadable document must not stop the deferral of other tenants' corrupt sections.
		if !catalog.IsUnreadable(replaceError) {
			err = errors.Join(err, replaceError)
		}
	}
	return hasReplaced, err
}

// CheckPublished fails unless the partition's ledger lists notices and the objects that are recorded as missing, apart from those
// in stored. The ledger is read last, since an object that is published meanwhile may be deleted.
func (r *Repairer) CheckPublished(ctx context.Context, partition model.PartitionID, notices, stored model.IDSet) error {
	missing, err := r.store.ReadMissingLevel0(ctx, partition)
	if err != nil {
		return err
	}
	return r.checkLedgers(ctx, catalog.Level0Set{partition: notices.Union(missing).Subtract(stored)})
}

// checkLedgers fails unless the ledgers list expected. It records the other objects as missing, so that the evidence outlasts
// the stop markers.
func (r *Repairer) checkLedgers(ctx context.Context, expected catalog.Level0Set) error {
	unpublished, err := r.store.SelectUnpublished(ctx, expected)
	if err != nil || len(unpublished) == 0 {
		return err
	}
	err = fmt.Errorf("object %s is missing, and no ledger lists it: restore it, or run ringlog admin abandon-object", unpublished.ListKeys()[0])
	return errors.Join(err, r.config.Publisher.RecordMissing(ctx, unpublished))
}

// RecordMissingNotices makes RecoverLevel0 wait for those of notices that are not published, since a stored one may be lost before
// the nodes start. It returns the keys of all objects for which RecoverLevel0 waits, and that are not stored now.
func (r *Repairer) RecordMissingNotices(ctx context.Context, notices catalog.Level0Set) (missingKeys []string, _ error) {
	unpublished, err := r.store.SelectUnpublished(ctx, notices)
	if err == nil {
		err = r.config.Publisher.RecordMissing(ctx, unpublished)
	}
	if err != nil {
		return nil, err
	}
	for _, source := range unpublished.ListSources() {
		// A damaged marker stops the recovery by itself.
		if err := r.store.RecordMissingLevel0(ctx, source.Partition, source.IDs); err != nil && !catalog.IsDamage(err) {
			return nil, err
		}
	}
	awaited, err := r.store.ListMissingLevel0(ctx)
	if err == nil {
		awaited, err = r.store.SelectUnpublished(ctx, awaited)
	}
	if err != nil {
		return nil, err
	}
	missingKeys = awaited.ListKeys()
	err = r.store.VisitStoredLevel0(ctx, func(stored []catalog.Level0Info) error {
		for _, info := range stored {
			if awaited[info.Partition].Contains(info.ID) {
				missingKeys = slices.DeleteFunc(missingKeys, func(key string) bool { return key == info.Key })
			}
		}
		return nil
	})
	return missingKeys, err
}
