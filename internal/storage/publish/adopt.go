package publish

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/storage/merge"
)

const (
	// maxAdoptedSections bounds the footers in memory, at about 400 bytes for each section.
	maxAdoptedSections = 1 << 15
	// Each cut within the packs of a partition costs a commit for every tenant. A batch may therefore have a further section of a pack
	// for each mergeBytesPerPackSection of Budget.MergeBytes, which is about as many as a replica collects.
	mergeBytesPerPackSection = 1 << 10
)

// PublishAll publishes every level-0 object in the bucket from its footer. Before a forced compaction it is cheaper
// than publishing each partition, because a tenant's sections of all partitions meet in one merge, which usually gives
// the final form. It deletes nothing before the configured delay.
func (p *Publisher) PublishAll(ctx context.Context) error {
	return p.AdoptLevel0(ctx, time.Time{}, time.Time{})
}

// DeletePublishedLevel0 deletes, after deletionDelay, every stored level-0 object that a ledger lists, except those with a
// missing or corrupt deferred section, which it repairs if it can.
func (p *Publisher) DeletePublishedLevel0(ctx context.Context, deletionDelay time.Duration) error {
	return p.deleteSelectedLevel0(ctx, deletionDelay, func(listed catalog.Level0Set) catalog.Level0Set { return listed })
}

// PublishedListing holds the published level-0 objects that were stored at a monotonic time.
type PublishedListing struct {
	objects  catalog.Level0Set
	listedAt time.Time
}

// DeleteOverdueLevel0 is DeletePublishedLevel0 for the objects that an earlier call has listed over a deletion delay ago. The others
// are usually in the queue of their publisher, and each deletion costs a read of the version markers of all tenants.
func (p *Publisher) DeleteOverdueLevel0(ctx context.Context, lastListing *atomic.Pointer[PublishedListing]) error {
	return p.deleteSelectedLevel0(ctx, p.config.DeletionDelay, func(listed catalog.Level0Set) catalog.Level0Set {
		previous, now := lastListing.Load(), p.environment.MonotonicNow()
		if previous != nil && now.Sub(previous.listedAt) <= p.config.DeletionDelay {
			return nil
		}
		lastListing.Store(&PublishedListing{listed, now})
		if previous == nil {
			return listed // A restart has emptied the queue.
		}
		overdue := catalog.Level0Set{}
		for partition, ids := range listed {
			if ids = ids.Intersect(previous.objects[partition]); len(ids) > 0 {
				overdue[partition] = ids
			}
		}
		return overdue
	})
}

func (p *Publisher) deleteSelectedLevel0(ctx context.Context, deletionDelay time.Duration,
	selectObjects func(listed catalog.Level0Set) catalog.Level0Set,
) error {
	var failures parallel.ErrorSummary
	listed := catalog.Level0Set{}
	failures.Add(p.store.VisitLevel0(ctx, func(published, _ []catalog.Level0Info) error {
		for _, info := range published {
			listed.AddID(info.Partition, info.ID)
		}
		return nil
	}))
	if listed = selectObjects(listed); len(listed) == 0 {
		return failures.Err()
	}
	// A section is deferred before the ledger lists its object, so this follows the reads of the ledgers.
	kept, err := p.repairAllDeferred(ctx, listed)
	if err != nil {
		return errors.Join(err, failures.Err())
	}
	for _, source := range listed.ListSources() {
		var keys []string
		for id := range source.IDs.Subtract(kept[source.Partition]).All() {
			keys = append(keys, catalog.Level0Key(source.Partition, id))
		}
		// The writer of the ledger may have failed before it raised the version marker.
		err := p.store.MarkPublished(ctx, source.Partition, source.IDs)
		if err == nil {
			err = p.config.Collector.DeleteAfter(ctx, keys, deletionDelay)
		}
		failures.Add(err)
	}
	return failures.Err()
}

// AdoptLevel0 publishes the unpublished level-0 objects that were stored up to cutoff, or up to packCutoff for packs. With the zero
// time, for a forced compaction, it consults no clock and writes the final form where it can.
func (p *Publisher) AdoptLevel0(ctx context.Context, cutoff, packCutoff time.Time) error {
	isForced := cutoff.IsZero()
	isSelected := func(info catalog.Level0Info) bool {
		return isForced || !info.Modified.After(cutoff) && (!info.ID.IsPack() || !info.Modified.After(packCutoff))
	}
	var failures parallel.ErrorSummary
	var batch []model.Level0Object
	var sectionCount, packSectionCount, flushCount int
	publishBatch := func(isLast bool) {
		err := p.publishAndRecord(ctx, batch, isForced, isForced && isLast)
		if err == nil {
			p.config.AdoptionCounter.Add(float64(len(batch)))
		}
		failures.Add(err)
		batch, sectionCount, packSectionCount, flushCount = nil, 0, 0, 0
	}
	failures.Add(p.store.VisitLevel0(ctx, func(_, unpublished []catalog.Level0Info) error {
		orphans := slices.DeleteFunc(unpublished, func(info catalog.Level0Info) bool { return !isSelected(info) })
		for chunk := range slices.Chunk(orphans, merge.MaxParallelReads) {
			objects, err := p.readLevel0Objects(ctx, chunk)
			failures.Add(err)
			for _, object := range objects {
				batch, sectionCount = append(batch, object), sectionCount+len(object.Sections)
				if object.ID.IsPack() {
					packSectionCount = min(packSectionCount+len(object.Sections), int(p.budget.MergeBytes/mergeBytesPerPackSection))
				} else {
					flushCount++
				}
			}
			if sectionCount-packSectionCount >= maxAdoptedSections || flushCount >= merge.MaxInputs {
				publishBatch(false)
			}
		}
		if sectionCount >= maxAdoptedSections {
			publishBatch(false)
		}
		return nil
	}))
	publishBatch(true)
	return failures.Err()
}

// ListUnpublished returns the partition's level-0 objects that its ledger does not list, as their footers describe
// them. It recovers the notices of a partition whose replicas have lost them.
func (p *Publisher) ListUnpublished(ctx context.Context, partition model.PartitionID) ([]model.Level0Object, error) {
	unpublished, err := p.store.ListUnpublished(ctx, partition)
	if err != nil {
		return nil, err
	}
	return p.readLevel0Objects(ctx, unpublished)
}

// readLevel0Objects returns the objects whose footers it can read, and an error for the others.
func (p *Publisher) readLevel0Objects(ctx context.Context, stored []catalog.Level0Info) ([]model.Level0Object, error) {
	objects := make([][]model.Level0Object, len(stored))
	err := p.environment.RunTasks(len(stored), merge.MaxParallelReads, func(index int) error {
		info := stored[index]
		sections, err := merge.RecoverFooter(ctx, p.store.Bucket(), info.Key, info.Size)
		if err == nil {
			objects[index] = []model.Level0Object{{Partition: info.Partition, ID: info.ID, Sections: sections}}
		} else if errors.Is(err, bucket.ErrNotFound) {
			// Another node has published and deleted the object since it was listed.
			return nil
		}
		return err
	})
	return slices.Concat(objects...), err
}
