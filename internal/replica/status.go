package replica

import (
	"maps"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
)

// Status describes a replica to the ring controller and to operators.
type Status struct {
	Vote
	RingVersion uint64
	// IsAwaitingRelease delays the first readiness of the node.
	IsAwaitingRelease bool
	// LacksRequiredLink means that the replica requires a peer that only it cannot reach.
	LacksRequiredLink bool
	// OldestPlacement is the least placement of any unpublished data, or math.MaxUint64 if there is none.
	OldestPlacement uint64
	// PublishedThrough bounds the published timestamps, except those of the tenants in FuturePublishedThrough.
	PublishedThrough       int64
	FuturePublishedThrough map[string]int64
	// PeerSilence is, by rank, the time since the last summary which showed that the peer receives those of this replica.
	PeerSilence [model.ReplicaCount]time.Duration
	// HasDisconnectedPeer means that a peer may not see this node's WAL position.
	HasDisconnectedPeer bool
	RecordCount         int
	// DamagedCount is the part of RecordCount that the replica cannot read.
	DamagedCount int
	RecordBytes  int64
	NoticeCount  int
}

// GetStatus returns the replica's status.
func (r *Replica) GetStatus() Status {
	status := Status{
		Vote: r.GetVote(), OldestPlacement: math.MaxUint64,
		RecordCount: len(r.records), DamagedCount: r.damagedIDs.Len(), RecordBytes: r.recordBytes, NoticeCount: len(r.notices),
	}
	if len(r.placementCounts) > 0 {
		status.OldestPlacement = slices.Min(slices.Collect(maps.Keys(r.placementCounts)))
	}
	now := r.environment.Now()
	status.RingVersion, status.IsAwaitingRelease = r.ringVersion, r.isAwaitingRelease(now)
	status.LacksRequiredLink = r.lacksRequiredLink(now)
	status.PublishedThrough, status.FuturePublishedThrough = r.state.Watermark.SplitAt(now)
	for _, p := range r.peers {
		status.PeerSilence[p.rank] = min(now.Sub(p.connectedTime), now.Sub(r.resumeTime))
		status.HasDisconnectedPeer = status.HasDisconnectedPeer || !p.isConnected(now) && !r.isRetired()
	}
	return status
}
