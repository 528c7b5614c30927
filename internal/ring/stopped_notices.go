package ring

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// ReadStoppedNotices returns the level-0 objects that the stop markers of the replicas of partition id name.
func (r *Ring) ReadStoppedNotices(ctx context.Context, store bucket.Bucket, id model.PartitionID) (notices model.IDSet, err error) {
	partition, isListed := r.GetPartition(id)
	if !isListed {
		return nil, nil
	}
	for _, node := range partition.Replicas {
		holder, err := ReadHolder(ctx, store, node)
		if err != nil {
			return nil, err
		}
		if marker := holder.GetStopMarker(partition); marker != nil {
			notices = notices.Union(marker.Notices)
		}
	}
	return notices, nil
}
