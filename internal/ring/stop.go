package ring

import (
	"cmp"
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
	// FirstGeneration, unless it is 0, starts a sequence of generations that have all ended with a stop, and this one ends it.
	FirstGeneration uint64 `json:"first_generation,omitzero"`
	// Markers has the replicas that had caught up and flushed everything.
	Markers map[model.PartitionID]*replica.StopMarker `json:"markers,omitempty"`
	// IsFlushed means that every record of the disk is in a level-0 object. Earlier releases never set it.
	IsFlushed bool `json:"flushed,omitzero"`
	// WriteStop sets StartToken with IsFlushed. A stop that a later start records again keeps it, which shows that no start has voted since.
	StartToken string `json:"start_token,omitzero"`
}

// NewStop returns the stop of a process whose last ring is r, which may be nil. sealed holds each replica's result of Seal.
func NewStop(r *Ring, sealed map[model.PartitionID]*replica.StopMarker) Stop {
	if r == nil {
		return Stop{}
	}
	markers := maps.Clone(sealed)
	maps.DeleteFunc(markers, func(_ model.PartitionID, marker *replica.StopMarker) bool { return marker == nil })
	return Stop{RingVersion: r.Version, NextPartitionID: r.NextPartitionID, Markers: markers, IsFlushed: len(markers) == len(sealed)}
}

// IsComplete reports whether s, which may be nil, shows that the bucket has all records of the node's disk.
func (s *Stop) IsComplete() bool { return s != nil && s.RingVersion > 0 && s.IsFlushed }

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
		if stop.IsFlushed {
			stop.StartToken = start.Token
		}
		if withdrawn := current.WithdrawnStop; withdrawn != nil && stop.RingVersion == 0 {
			stop = *withdrawn // Without a ring, the process has started no replica.
		} else if withdrawn != nil {
			stop.FirstGeneration = withdrawn.FirstGeneration
		}
		current.Stop, current.WithdrawnStop = cmp.Or(current.getHolder().inheritedStop, &stop), nil
		return &current, nil
	})
	return err
}

// RestoreStop writes the stop that start has withdrawn again, and returns it. The result is nil if start has not
// registered or has withdrawn none. The process must have served no request, and must serve none later.
func RestoreStop(ctx context.Context, store bucket.Bucket, start Start) (*Stop, error) {
	written, err := start.updateRegistration(ctx, store, func(current storedRegistration) (*storedRegistration, error) {
		if current.StartToken != start.Token || current.WithdrawnStop == nil {
			return nil, nil
		}
		current.Stop, current.WithdrawnStop = current.WithdrawnStop, nil
		return &current, nil
	})
	if err != nil || written.StartToken != start.Token {
		return nil, err
	}
	return written.Stop, nil
}

// getStop returns the stop whose markers are valid, or nil.
func (h Holder) getStop() *Stop { return cmp.Or(h.Stop, h.inheritedStop) }

// HasStopMarkers reports whether the holder has recorded its stop, or keeps that of an earlier process valid.
func (h Holder) HasStopMarkers() bool { return h.getStop() != nil }

// withdrawStop returns the holder's stop, or nil, as a stop of the later generation that has not voted yet.
func (h Holder) withdrawStop(generation uint64) *Stop {
	if !h.HasStopMarkers() {
		return nil
	}
	stop := *h.getStop()
	stop.FirstGeneration = cmp.Or(stop.FirstGeneration, h.Node.Generation)
	stop.Markers = maps.Clone(stop.Markers)
	for id, marker := range stop.Markers {
		renumbered := *marker
		renumbered.Generation = generation
		stop.Markers[id] = &renumbered
	}
	return &stop
}

// GetStopMarker returns the marker of the holder's replica of partition, or nil.
func (h Holder) GetStopMarker(partition Partition) *replica.StopMarker {
	return h.getStop().GetMarker(h.Node, partition)
}

// GetMarker returns the marker of node's replica of partition, or nil. s is a stop of node's generation, or nil.
func (s *Stop) GetMarker(node Node, partition Partition) *replica.StopMarker {
	rank := partition.GetRank(node.ID)
	if s == nil || rank < 0 {
		return nil
	}
	// A replica that was assigned to this generation after its last ring needed no catch-up, and never held a record.
	assigned := partition.Generations[rank]
	if partition.ID >= s.NextPartitionID && assigned >= cmp.Or(s.FirstGeneration, node.Generation) && assigned <= node.Generation {
		return &replica.StopMarker{Generation: node.Generation, Seen: partition.Generations}
	}
	return s.Markers[partition.ID]
}

// GetValidStopMarker is holder.GetStopMarker, but returns nil if r lists a process that conflicts with holder.
func (r *Ring) GetValidStopMarker(holder Holder, partition Partition) *replica.StopMarker {
	if r.HasGenerationConflict(holder.Node) {
		return nil
	}
	return holder.GetStopMarker(partition)
}
