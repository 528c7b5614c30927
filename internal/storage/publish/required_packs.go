package publish

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// PublishAllWithPacks is PublishAll and then PublishRequiredPacks.
func (p *Publisher) PublishAllWithPacks(ctx context.Context) error {
	if err := p.PublishAll(ctx); err != nil {
		return err
	}
	return p.PublishRequiredPacks(ctx)
}

// PublishRequiredPacks returns nil if the manifests cover every object that a ledger listed before the call. It must follow a
// PublishAll that a packing may overlap, since that skips the replaced objects, and has not listed their packs.
func (p *Publisher) PublishRequiredPacks(ctx context.Context) error {
	required, err := p.store.ListRequiredPacks(ctx)
	for _, source := range required.ListSources() {
		err = errors.Join(err, p.PublishPartitionPacks(ctx, source.Partition))
	}
	return err
}

// PublishPartitionPacks is PublishRequiredPacks for one partition. It does not wait for the packs of later flushes. It repeats
// only if another node has added a pack to the ledger first, because a further pack may have replaced that one.
func (p *Publisher) PublishPartitionPacks(ctx context.Context, partition model.PartitionID) error {
	var attempted model.IDSet
	var failure error
	for {
		required, err := p.store.ReadRequiredPacks(ctx, partition)
		if err != nil || len(required) == 0 {
			return err
		}
		for id := range required.Intersect(attempted).All() {
			return cmp.Or(failure, document.NewDamageError(catalog.Level0Key(partition, id),
				"is missing, but its ledger requires it: restore it, or run ringlog admin abandon-object"))
		}
		var committedCount int
		if committedCount, failure = p.publishStoredPacks(ctx, partition, required); failure == nil && committedCount == required.Len() {
			return nil
		}
		attempted = required
	}
}

// publishStoredPacks publishes those of ids that are stored and not in the ledger, and returns their number.
func (p *Publisher) publishStoredPacks(ctx context.Context, partition model.PartitionID, ids model.IDSet) (int, error) {
	stored, err := p.store.ListPartitionLevel0(ctx, partition)
	if err != nil {
		return 0, err
	}
	objects, readError := p.readLevel0Objects(ctx, slices.DeleteFunc(stored, func(info catalog.Level0Info) bool { return !ids.Contains(info.ID) }))
	pass := publication{Publisher: p, isForced: true, failed: catalog.Level0Set{}}
	if objects, _, err = pass.divideByLedgers(ctx, objects); err != nil {
		return 0, err
	}
	return len(objects), errors.Join(readError, pass.publishObjects(ctx, objects))
}
