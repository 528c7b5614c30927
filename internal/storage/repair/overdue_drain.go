package repair

import (
	"context"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
)

// UnblockDrain repairs the damage that keeps the running replicas of partition from publishing: it rebuilds a damaged ledger from its
// marker, and defers corrupt sections. It reads every unpublished object. Without damage that confirmDamage accepts, it writes nothing.
func (r *Repairer) UnblockDrain(ctx context.Context, partition model.PartitionID, confirmDamage DamageConfirmer) error {
	if err := r.repairLedger(ctx, partition, confirmDamage); err != nil {
		return err
	}
	unpublished, err := r.store.ListUnpublished(ctx, partition)
	if err != nil {
		return err
	}
	var failures parallel.ErrorSummary
	hasDeferred := false
	// One object at a time leaves the memory to the node's own publications.
	for info := range slices.Chunk(unpublished, 1) {
		corrupt, err := r.findCorruptObjects(ctx, info)
		if len(corrupt) > 0 && len(corrupt[0].Sections) > 0 && r.isDamageConfirmed(ctx, info[0].Key, confirmDamage) {
			r.config.Logger.Warn("deferring the unpublished sections of a corrupt object, so that its partition can retire", "key", info[0].Key)
			hasDeferred, err = true, r.deferUncommittedSections(ctx, corrupt[0])
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failures.Add(err)
	}
	if hasDeferred {
		r.publishIntactDeferred(ctx)
	}
	return failures.Err()
}

// deferUncommittedSections is DeferObject without the sections that a publication would skip, so the queries of their tenants never fail.
func (r *Repairer) deferUncommittedSections(ctx context.Context, object model.Level0Object) error {
	uncommitted := make([][]model.Section, len(object.Sections))
	_ = r.environment.RunTasks(len(object.Sections), maxParallelTenants, func(index int) error {
		transaction, err := r.store.Begin(ctx, object.Sections[index].Tenant)
		if err != nil || !transaction.GetSourceIDs(object.Partition).Contains(object.ID) {
			uncommitted[index] = object.Sections[index : index+1]
		}
		return nil
	})
	object.Sections = slices.Concat(uncommitted...)
	return r.config.Publisher.DeferObject(ctx, object)
}
