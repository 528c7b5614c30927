package publish

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// finishDescriptors records each descriptor of one partition whose packs are published, together with the objects that it
// replaces (I7). If a pack is lost instead, it records only the descriptor, and adoption then publishes those objects.
func (p *publication) finishDescriptors(ctx context.Context, descriptors []model.Level0Object) error {
	partition := descriptors[0].Partition
	stored, err := p.store.ListPartitionLevel0(ctx, partition)
	if err != nil {
		return err
	}
	var storedIDs, finished model.IDSet
	for _, info := range stored {
		storedIDs.Add(info.ID)
	}
	// The ledger is read second, since a pack that is published meanwhile may be deleted.
	published, err := p.store.ReadLedger(ctx, partition)
	if err != nil {
		return err
	}
	// One descriptor may replace the packs of another.
	for previousCount := 0; previousCount != len(descriptors); {
		previousCount = len(descriptors)
		descriptors = slices.DeleteFunc(descriptors, func(object model.Level0Object) bool {
			unpublished := object.Descriptor.Packs.Subtract(published).Subtract(finished)
			if len(unpublished.Intersect(storedIDs)) > 0 {
				return false
			}
			if len(unpublished) == 0 {
				finished = finished.Union(object.Descriptor.Replaced)
			}
			finished = finished.Union(model.NewIDSet(object.ID))
			return true
		})
	}
	if err := p.finishSource(ctx, catalog.Source{Partition: partition, IDs: finished}); err != nil || len(descriptors) == 0 {
		return err
	}
	// The caller has no notices of the remaining packs, for example because a rebuild has removed them from the ledger.
	packs, err := p.readLevel0Objects(ctx, slices.DeleteFunc(stored, func(info catalog.Level0Info) bool {
		return !slices.ContainsFunc(descriptors, func(object model.Level0Object) bool { return object.Descriptor.Packs.Contains(info.ID) })
	}))
	if err := errors.Join(err, p.Publish(ctx, packs)); err != nil {
		return err
	}
	return p.finishDescriptors(ctx, descriptors)
}
