package ring

import (
	"context"
	"fmt"
	"maps"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// Stop records that a process has sealed all its replicas. It is part of the node's registration, so the conditional
// PUT of the next start withdraws it. replica/stop.go and controller/stopped.go explain why its uses are safe.
type Stop struct {
	// RingVersion and NextPartitionID are those of the process's last ring.
	RingVersion     uint64            `json:"ring_version"`
	NextPartitionID model.PartitionID `json:"next_partition_id"`
	// Markers has the replicas that had caught up and flushed everything.
	Markers map[model.PartitionID]*replica.StopMarker `json:"markers,omitempty"`
	// HasUnmarkedReplica means that the disk may hold records that are in no level-0 object.
	HasUnmarkedReplica bool `json:"has_unmarked_replica,omitzero"`
}

// NewStop returns the stop of a process whose last ring is r, which may be nil. sealed holds each replica's result of Seal.
func NewStop(r *Ring, sealed map[model.PartitionID]*replica.StopMarker) Stop {
	if r == nil {
		return Stop{}
	}
	markers := maps.Clone(sealed)
	maps.DeleteFunc(markers, func(_ model.PartitionID, marker *replica.StopMarker) bool { return marker == nil })
	return Stop{RingVersion: r.Version, NextPartitionID: r.NextPartitionID, Markers: markers, HasUnmarkedReplica: len(markers) < len(sealed)}
}

// IsComplete reports whether s, which may be nil, shows that the bucket has all records of the node's disk.
func (s *Stop) IsComplete() bool { return s != nil && s.RingVersion > 0 && !s.HasUnmarkedReplica }

// HasMarker reports whether s, which may be nil, has a marker for partition.
func (s *Stop) HasMarker(partition model.PartitionID) bool {
	return s != nil && s.Markers[partition] != nil
}

// WriteStop adds stop to the registration of start. It fails if another process has taken over the node ID.
func WriteStop(ctx context.Context, store bucket.Bucket, start Start, stop Stop) error {
	_, err := start.updateRegistration(ctx, store, func(current storedRegistration) (*storedRegistration, error) {
		if current.StartToken != start.Token {
			return nil, fmt.Errorf("object %s is missing or belongs to another start", getRegistrationKey(start.Node.ID))
		}
		if current.Stop != nil {
			return nil, nil
		}
		current.Stop = &stop
		return &current, nil
	})
	return err
}

// GetStopMarker returns the marker of the holder's replica of partition, or nil.
func (h Holder) GetStopMarker(partition Partition) *replica.StopMarker {
	rank := partition.GetRank(h.Node.ID)
	if h.Stop == nil || rank < 0 {
		return nil
	}
	// A replica that was assigned to this generation after its last ring needed no catch-up, and never held a record.
	if partition.ID >= h.Stop.NextPartitionID && partition.Generations[rank] == h.Node.Generation {
		return &replica.StopMarker{Generation: h.Node.Generation, Seen: partition.Generations}
	}
	return h.Stop.Markers[partition.ID]
}

// GetValidStopMarker is holder.GetStopMarker, but returns nil if r lists a rival of holder.
func (r *Ring) GetValidStopMarker(holder Holder, partition Partition) *replica.StopMarker {
	if r.ListsRival(holder.Node) {
		return nil
	}
	return holder.GetStopMarker(partition)
}
