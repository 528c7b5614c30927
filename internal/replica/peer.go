package replica

import (
	"time"

	"ringlog/internal/model"
)

// peer is what a replica knows about one of its peers.
type peer struct {
	rank   int
	isLost bool
	// isIgnored keeps a stopping replica from leaving work to the peer.
	isIgnored bool
	// isReadingMarker and markerRetryTime pace the reads of the peer's stop marker.
	isReadingMarker bool
	markerRetryTime time.Time
	// summary is nil until the first one arrives. liveIDs is the union of its Records, Notices and Covered.
	summary     *Summary
	liveIDs     model.IDSet
	receiveTime time.Time
	// connectedTime is the receiveTime of the last summary with IsReceiverReachable.
	connectedTime time.Time
	// readyPosition is from the last summary in which the peer was ready. It is sent back, so that the peer can
	// detect a rollback of its disk (T6).
	readyPosition GenerationPosition
	peerRepair
	peerCatchUp
	peerGrant
}

func (p *peer) isReachable(now time.Time) bool {
	return p.summary != nil && now.Sub(p.receiveTime) < peerTimeout
}

// isConnected reports whether summaries flow in both directions, so that the replicas can share work.
func (p *peer) isConnected(now time.Time) bool {
	return !p.isIgnored && p.isReachable(now) && p.summary.IsReceiverReachable
}

func (r *Replica) getPeerPositions() (positions [model.ReplicaCount]GenerationPosition) {
	for _, p := range r.peers {
		positions[p.rank] = p.readyPosition
	}
	return positions
}

// restorePeerPositions applies positions that an earlier start has saved.
func (r *Replica) restorePeerPositions(positions [model.ReplicaCount]GenerationPosition) {
	for _, p := range r.peers {
		if positions[p.rank].isAfter(p.readyPosition) {
			p.readyPosition = positions[p.rank]
		}
	}
}

// GetPeerRecordIDs returns IDs that include each record which a peer had durably stored or flushed as of its last summary.
func (r *Replica) GetPeerRecordIDs() model.IDSet { return r.peers[0].liveIDs.Union(r.peers[1].liveIDs) }

func (r *Replica) getOtherPeer(p *peer) *peer {
	if r.peers[0] == p {
		return r.peers[1]
	}
	return r.peers[0]
}

// isolationTimeout is how long a replica without a connected peer leaves flushing and publishing to its peers.
const isolationTimeout = 15 * time.Second

// hasPeerInformation reports whether the replica can tell which work is its own: after a start or a pause, its peers
// may have done the work already, and while it is cut off from both, they are probably doing it.
//
// Summaries and requests wait in socket buffers during a pause, and may precede the next Tick. A summary is therefore current
// only if it answers one from after the pause. Otherwise a published record is flushed again, which returns its expired entries.
func (r *Replica) hasPeerInformation(now time.Time) bool {
	if r.isStoppingAlone(now) {
		return true
	}
	if r.isTickOverdue(now) {
		return false
	}
	hasConnectedPeer, hasCurrentSummaries := false, true
	for _, p := range r.peers {
		hasConnectedPeer = hasConnectedPeer || p.isConnected(now)
		hasCurrentSummaries = hasCurrentSummaries && p.isConnected(now) && !p.receiveTime.Before(r.resumeTime) &&
			p.summary.ReceiverSequence >= r.resumeSequence
	}
	if !hasConnectedPeer && !r.isRetired() {
		return now.Sub(r.connectedTime) >= isolationTimeout
	}
	return hasCurrentSummaries || now.Sub(r.resumeTime) >= peerTimeout
}
