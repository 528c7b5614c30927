package ring

import (
	"context"
	"maps"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// ReadStoppedNotices returns the level-0 objects that the latest stop marker of each replica of partition id names, also if a
// start has withdrawn it.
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
		} else {
			notices = notices.Union(holder.earlierNotices[id])
		}
	}
	return notices, nil
}

// ListStoppedNotices is ReadStoppedNotices for every partition that the ring has not retired.
func (s *RecoveryState) ListStoppedNotices() map[model.PartitionID]model.IDSet {
	notices := map[model.PartitionID]model.IDSet{}
	for _, holder := range s.holders {
		latest := map[model.PartitionID]model.IDSet{}
		maps.Copy(latest, holder.earlierNotices)
		if holder.HasStopMarkers() {
			for id, marker := range holder.getStop().Markers {
				latest[id] = marker.Notices
			}
		}
		for id, ids := range latest {
			if s.Ring != nil && id < s.Ring.NextPartitionID {
				if _, isListed := s.Ring.GetPartition(id); !isListed {
					continue
				}
			}
			notices[id] = notices[id].Union(ids)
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
