package compactor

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
func (c *Compactor) RecoverLevel0(ctx context.Context) error {
	err := c.publishOrDefer(ctx, c.PublishAll, func(visit func([]catalog.Level0Info) error) error {
		return c.store.VisitLevel0(ctx, func(_, unpublished []catalog.Level0Info) error { return visit(unpublished) })
	})
	if err != nil {
		return err
	}
	missing, err := c.store.ListMissingLevel0(ctx)
	if err != nil {
		return err
	}
	return c.checkLedgers(ctx, missing)
}

// RecoverPartition is RecoverLevel0 for a partition with stopped or lost replicas. notices holds the objects that their stop
// markers name.
func (c *Compactor) RecoverPartition(ctx context.Context, partition model.PartitionID, notices model.IDSet) error {
	publishObjects := func(ctx context.Context) error {
		objects, err := c.ListUnpublished(ctx, partition)
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(objects, maxRecoveryObjects) {
			if err := c.Publish(ctx, batch); err != nil {
				return err
			}
		}
		return nil
	}
	err := c.publishOrDefer(ctx, publishObjects, func(visit func([]catalog.Level0Info) error) error {
		unpublished, err := c.store.ListUnpublished(ctx, partition)
		if err != nil {
			return err
		}
		return visit(unpublished)
	})
	if err != nil {
		return err
	}
	return c.CheckPublished(ctx, partition, notices, nil)
}

// publishOrDefer calls publishObjects. If that fails, it defers the corrupt objects of visitUnpublished, and calls it again.
func (c *Compactor) publishOrDefer(ctx context.Context, publishObjects func(context.Context) error,
	visitUnpublished func(visit func([]catalog.Level0Info) error) error,
) error {
	publishError := publishObjects(ctx)
	if publishError == nil {
		return nil
	}
	hasDeferred := false
	err := visitUnpublished(func(unpublished []catalog.Level0Info) error {
		corrupt, err := c.findCorruptObjects(ctx, unpublished)
		if err != nil {
			return err
		}
		hasDeferred = hasDeferred || slices.ContainsFunc(corrupt, func(object model.Level0Object) bool { return len(object.Sections) > 0 })
		return c.deferObjects(ctx, corrupt)
	})
	if err != nil || !hasDeferred {
		return errors.Join(publishError, err)
	}
	// It fails for the corrupt sections, and the background job repeats it for the others.
	if err := c.PublishDeferred(ctx); err != nil {
		c.config.Logger.Warn("the recovery leaves deferred sections unpublished", "error", err)
	}
	return publishObjects(ctx)
}

// CheckPublished fails unless the partition's ledger lists notices and the objects that are recorded as missing, apart from those
// in stored. The ledger is read last, since an object that is published meanwhile may be deleted.
func (c *Compactor) CheckPublished(ctx context.Context, partition model.PartitionID, notices, stored model.IDSet) error {
	missing, err := c.store.ReadMissingLevel0(ctx, partition)
	if err != nil {
		return err
	}
	return c.checkLedgers(ctx, catalog.Level0Set{partition: notices.Union(missing).Subtract(stored)})
}

// checkLedgers fails unless the ledgers list expected. It records the other objects as missing, so that the evidence outlasts
// the stop markers.
func (c *Compactor) checkLedgers(ctx context.Context, expected catalog.Level0Set) error {
	unpublished, err := c.store.SelectUnpublished(ctx, expected)
	if err != nil || len(unpublished) == 0 {
		return err
	}
	err = fmt.Errorf("object %s is missing, and no ledger lists it: restore it, or run ringlog admin abandon-object", unpublished.ListKeys()[0])
	return errors.Join(err, c.RecordMissing(ctx, unpublished))
}

// RecordMissingNotices makes RecoverLevel0 wait for those of notices that are not published, since a stored one may be lost before
// the nodes start. It returns the keys of all objects for which RecoverLevel0 waits, and that are not stored now.
func (c *Compactor) RecordMissingNotices(ctx context.Context, notices catalog.Level0Set) (missingKeys []string, _ error) {
	unpublished, err := c.store.SelectUnpublished(ctx, notices)
	if err == nil {
		err = c.RecordMissing(ctx, unpublished)
	}
	if err != nil {
		return nil, err
	}
	for _, source := range unpublished.ListSources() {
		// A damaged marker stops the recovery by itself.
		if err := c.store.RecordMissingLevel0(ctx, source.Partition, source.IDs); err != nil && !catalog.IsDamage(err) {
			return nil, err
		}
	}
	awaited, err := c.store.ListMissingLevel0(ctx)
	if err == nil {
		awaited, err = c.store.SelectUnpublished(ctx, awaited)
	}
	if err != nil {
		return nil, err
	}
	missingKeys = awaited.ListKeys()
	err = c.store.VisitStoredLevel0(ctx, func(stored []catalog.Level0Info) error {
		for _, info := range stored {
			if awaited[info.Partition].Contains(info.ID) {
				missingKeys = slices.DeleteFunc(missingKeys, func(key string) bool { return key == info.Key })
			}
		}
		return nil
	})
	return missingKeys, err
}
