package compactor

import (
	"context"
	"errors"
	"slices"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const (
	// adoptionAge is the age from which an unpublished level-0 object is assumed to have lost its notice.
	adoptionAge = 3 * time.Hour
	// maxAdoptedSections bounds the footers in memory, at about 400 bytes for each section.
	maxAdoptedSections = 1 << 15
)

// PublishAll publishes every level-0 object in the bucket from its footer. Before a forced compaction it is cheaper
// than publishing each partition, because a tenant's sections of all partitions meet in one merge, which usually gives
// the final form. It deletes nothing before the configured delay.
func (c *Compactor) PublishAll(ctx context.Context) error { return c.adoptLevel0(ctx, 0) }

// visitLevel0 calls visit with the stored level-0 objects of each partition, divided by the partition's ledger. An
// error does not stop the other partitions.
func visitLevel0(ctx context.Context, store *catalog.Store,
	visit func(published, unpublished []catalog.Level0Info) error,
) error {
	var failures errorSummary
	failures.add(store.ListLevel0(ctx, func(stored []catalog.Level0Info) error {
		published, unpublished, err := divideByLedger(ctx, store, stored)
		if err == nil {
			err = visit(published, unpublished)
		}
		failures.add(err)
		return ctx.Err()
	}))
	return failures.get()
}

// divideByLedger divides level-0 objects of one partition by whether its ledger lists them.
func divideByLedger(ctx context.Context, store *catalog.Store, stored []catalog.Level0Info,
) (published, unpublished []catalog.Level0Info, err error) {
	if len(stored) == 0 {
		return nil, nil, nil
	}
	ledger, err := store.ReadLedger(ctx, stored[0].Partition)
	if err != nil {
		return nil, nil, err
	}
	for _, info := range stored {
		if ledger.Contains(info.ID) {
			published = append(published, info)
		} else {
			unpublished = append(unpublished, info)
		}
	}
	return published, unpublished, nil
}

func (c *Compactor) deletePublishedLevel0(ctx context.Context, deletionDelay time.Duration) error {
	return visitLevel0(ctx, c.store, func(published, _ []catalog.Level0Info) error {
		keys := make([]string, len(published))
		for index, info := range published {
			keys[index] = info.Key
		}
		return c.deleteAfter(ctx, keys, deletionDelay)
	})
}

// adoptLevel0 publishes the unpublished level-0 objects that are at least minAge old. With 0, which is for
// a forced compaction, it consults no clock and writes the final form where it can.
func (c *Compactor) adoptLevel0(ctx context.Context, minAge time.Duration) error {
	var failures errorSummary
	var batch []model.Level0Object
	var sectionCount int
	publishBatch := func(isLast bool) {
		err := c.publishUntilRecorded(ctx, batch, minAge == 0, minAge == 0 && isLast)
		if err == nil {
			c.metrics.adoptedObjects.Add(float64(len(batch)))
		}
		failures.add(err)
		batch, sectionCount = nil, 0
	}
	failures.add(visitLevel0(ctx, c.store, func(_, unpublished []catalog.Level0Info) error {
		orphans := slices.DeleteFunc(unpublished, func(info catalog.Level0Info) bool {
			return minAge > 0 && c.environment.Now().Sub(info.Modified) < minAge
		})
		for chunk := range slices.Chunk(orphans, maxParallelReads) {
			objects, err := c.readLevel0Objects(ctx, chunk)
			failures.add(err)
			for _, object := range objects {
				batch, sectionCount = append(batch, object), sectionCount+len(object.Sections)
			}
			if sectionCount >= maxAdoptedSections || len(batch) >= maxMergeInputs {
				publishBatch(false)
			}
		}
		return nil
	}))
	publishBatch(true)
	return failures.get()
}

// ListUnpublished returns the partition's level-0 objects that its ledger does not list, as their footers describe
// them. It recovers the notices of a partition whose replicas have lost them.
func (c *Compactor) ListUnpublished(ctx context.Context, partition model.PartitionID) ([]model.Level0Object, error) {
	stored, err := c.store.ListPartitionLevel0(ctx, partition)
	if err != nil {
		return nil, err
	}
	_, unpublished, err := divideByLedger(ctx, c.store, stored)
	if err != nil {
		return nil, err
	}
	return c.readLevel0Objects(ctx, unpublished)
}

// readLevel0Objects returns the objects whose footers it can read, and an error for the others.
func (c *Compactor) readLevel0Objects(ctx context.Context, stored []catalog.Level0Info) ([]model.Level0Object, error) {
	var failures errorSummary
	objects := make([][]model.Level0Object, len(stored))
	failures.runTasks(len(stored), maxParallelReads, func(index int) error {
		info := stored[index]
		sections, err := readFooter(ctx, c.bucket, info.Key, info.Size)
		if err == nil {
			objects[index] = []model.Level0Object{{Partition: info.Partition, ID: info.ID, Sections: sections}}
		} else if errors.Is(err, bucket.ErrNotFound) {
			// Another node has published and deleted the object since it was listed.
			return nil
		}
		return err
	})
	return slices.Concat(objects...), failures.get()
}
