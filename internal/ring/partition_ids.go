package ring

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// NewPartitionLister returns a catalog.Config.ListRingPartitions that reads the ring of store. A missing or damaged ring has no
// partitions, since the repairs of those states list level-0 objects too.
func NewPartitionLister(store bucket.Bucket) func(context.Context) ([]model.PartitionID, error) {
	return func(ctx context.Context) (ids []model.PartitionID, _ error) {
		stored, err := ReadUnverified(ctx, store, Stored{})
		if err != nil && !document.IsDamage(err) {
			return nil, err
		}
		if stored.Ring != nil {
			for _, partition := range stored.Ring.Partitions {
				ids = append(ids, partition.ID)
			}
		}
		return ids, nil
	}
}
