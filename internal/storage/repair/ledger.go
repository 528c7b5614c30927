package repair

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// A registration names the level-0 objects of its node's last stop for as long as the node runs, and only the ledger shows that
// they were published. If a ledger is lost together with its marker, the bucket therefore cannot tell a collected object from
// a missing one, and every later recovery would wait for both.
//
// The replicas can tell. One that has caught up holds each entry as a record or a notice until a manifest has it (I5, I6). If all
// three have caught up and none holds the notice of an object, no query needs that object, and listing it in the ledger makes no
// replica drop anything. A quorum is not enough: the third replica may hold the only notice, and would take the ledger as proof
// that the records in it are published.

// rebuildLedger also restores what a lost version marker has named: the collected level-0 objects, and the missing ones.
func (r *Repairer) rebuildLedger(ctx context.Context, partition model.PartitionID) error {
	if err := catalog.RetryConflicts(func() error { return r.store.RebuildLedger(ctx, partition) }); err != nil {
		return err
	}
	return errors.Join(r.restorePublications(ctx, partition), r.recordMissingObjects(ctx, partition))
}

// restorePublications adds to the ledger the objects whose notices all replicas of partition have dropped.
func (r *Repairer) restorePublications(ctx context.Context, partition model.PartitionID) error {
	if r.config.ReportNotices == nil {
		return nil
	}
	reports := r.config.ReportNotices(ctx, partition)
	if len(reports) < model.ReplicaCount {
		return nil
	}
	var held, earlier model.IDSet
	for _, report := range reports {
		held, earlier = held.Union(report.Held), earlier.Union(report.Earlier)
	}
	unlisted, err := r.store.SelectUnpublished(ctx, catalog.Level0Set{partition: earlier.Subtract(held)})
	if err != nil || len(unlisted) == 0 {
		return err
	}
	// The fault may also have cost a manifest, so an object that is still stored is published again.
	stored, err := r.config.Publisher.ListUnpublished(ctx, partition)
	if err != nil {
		return err
	}
	stored = slices.DeleteFunc(stored, func(object model.Level0Object) bool { return !unlisted[partition].Contains(object.ID) })
	// A publication of the cluster fails while a collected object is in no ledger.
	collected := unlisted[partition]
	for _, object := range stored {
		collected = collected.Subtract(model.NewIDSet(object.ID))
	}
	if err := r.store.MarkPublished(ctx, partition, collected); err != nil {
		return err
	}
	return r.publishInBatches(ctx, stored)
}

// recordMissingObjects also names every unpublished pack, because the rebuilt ledger may no longer require it.
func (r *Repairer) recordMissingObjects(ctx context.Context, partition model.PartitionID) error {
	var notices catalog.Level0Set
	stored, err := r.store.ListUnpublished(ctx, partition)
	if err == nil && r.config.ListNotices != nil {
		notices, err = r.config.ListNotices(ctx)
	}
	if err != nil {
		return err
	}
	var packs model.IDSet
	for id := range notices[partition].All() {
		if id.IsPack() {
			packs.Add(id)
		}
	}
	for _, info := range stored {
		if info.ID.IsPack() {
			packs.Add(info.ID)
		}
	}
	if len(packs) > 0 {
		err = r.store.RecordMissingLevel0(ctx, partition, packs)
	}
	return errors.Join(err, r.config.Publisher.RecordMissing(ctx, catalog.Level0Set{partition: notices[partition]}))
}
