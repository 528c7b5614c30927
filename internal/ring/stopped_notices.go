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

// ListStoppedNotices returns the level-0 objects that stop markers name, for the partitions that the ring has not retired.
func (s *Survey) ListStoppedNotices() map[model.PartitionID]model.IDSet {
	notices := map[model.PartitionID]model.IDSet{}
	for _, holder := range s.holders {
		if !holder.HasStopMarkers() {
			continue
		}
		for id, marker := range holder.getStop().Markers {
			if s.Ring != nil && id < s.Ring.NextPartitionID {
				if _, isListed := s.Ring.GetPartition(id); !isListed {
					continue
				}
			}
			notices[id] = notices[id].Union(marker.Notices)
		}
	}
	return notices
}

// collectStoppedNotices returns the StoppedNotices of the registration that follows s, for the partitions of r, which may be nil.
func (s storedRegistration) collectStoppedNotices(r *Ring) map[model.PartitionID]model.IDSet {
	if r == nil {
		return nil
	}
	collected := map[model.PartitionID]model.IDSet{}
	for _, partition := range r.GetNodePartitions(s.Node.ID) {
		notices := s.StoppedNotices[partition.ID]
		if s.Stop.HasMarker(partition.ID) {
			notices = s.Stop.Markers[partition.ID].Notices
		}
		if len(notices) > 0 {
			collected[partition.ID] = notices
		}
	}
	return collected
}
