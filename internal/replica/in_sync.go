package replica

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
)

// A replica is in sync if it has every acknowledged record, and every further acknowledgement needs its vote. It can then
// answer reads and drain the partition alone. An acknowledgement still needs two disks.
//
// While replica C is absent, A becomes in sync by a grant of B, and B likewise by one of A:
//
//	offer      B is ready, has missed C for peerTimeout, and does not require C
//	request    A is ready, and misses C too
//	grant      B requires A: its votes count only together with those of A (T17)
//	copy       A copies all that B held at the grant (T18), and is then in sync
//	withdraw   C is back. A stops being in sync, and then ends its request (T21)
//	release    B stops requiring A, once it has the ring that A had at the withdrawal (T26)
//
// Summaries carry every step, and timeouts affect only progress. Nothing is stored, so an old disk cannot bring a grant back
// (T24). A restarted replica cannot know what it has granted, so it requires both peers until it learns otherwise (T23).
//
// A process that is cut off stays in sync after another has taken its node ID over and has withdrawn for it. Whoever relies
// on one replica alone therefore checks in the bucket that its generation is still the latest (T31).

// RequestID identifies a request for a grant (T20). The zero value means none.
type RequestID struct {
	Generation, Sequence uint64
}

// GrantSummary is the state of the grants between the sender and the receiver of a Summary.
type GrantSummary struct {
	// IsOffered means that the sender would grant a request of the receiver. Granted is the one that it has granted.
	IsOffered bool      `cbor:",omitzero"`
	Granted   RequestID `cbor:",omitzero"`
	// Request is the sender's request to the receiver. HasGrant means that some generation of the receiver has granted it.
	Request  RequestID `cbor:",omitzero"`
	HasGrant bool      `cbor:",omitzero"`
	// WithdrawalVersion is at least each ring version under which the sender's node was in sync by an earlier request.
	WithdrawalVersion uint64 `cbor:",omitzero"`
}

// syncRequest is a replica's own request. Invariant: isInSync implies hasGrant, which implies a grantor.
type syncRequest struct {
	grantor            *peer
	id                 RequestID
	hasGrant, isInSync bool
	// target holds the IDs that grantor held at the grant, and has not since dropped.
	target model.IDSet
	// isAlone is set while the replica is in sync and misses both peers.
	isAlone bool
}

// peerGrant is what a replica has, or may have, granted to one peer.
type peerGrant struct {
	grantedID RequestID
	// releaseVersion is the ring version that the last release of the peer has needed, or math.MaxUint64 while it is required.
	releaseVersion atomic.Uint64
	// votingTime is when a summary last showed that the peer is ready and connected.
	votingTime time.Time
}

func (g *peerGrant) isRequired() bool { return g.releaseVersion.Load() == math.MaxUint64 }

func (g *peerGrant) setRequired() { g.releaseVersion.Store(math.MaxUint64) }

// SetRingVersion passes the version of the ring that the caller applies, under the same lock, before the next event.
func (r *Replica) SetRingVersion(version uint64) {
	if r.ringVersion == 0 && !r.isFirstGeneration() {
		r.withdrawalVersion = version // The ring was read after the previous process had lost the node ID (T5).
	}
	r.ringVersion = max(r.ringVersion, version)
}

// GetRingVersion returns the version of the last ring that was applied to the replica.
func (r *Replica) GetRingVersion() uint64 { return r.ringVersion }

// GetRequired returns the peers that the replica requires, or has released only under a ring after ringVersion.
// Unlike the other methods, it is safe for concurrent use.
func (r *Replica) GetRequired(ringVersion uint64) (required RankSet) {
	for _, p := range r.peers {
		if p.releaseVersion.Load() > ringVersion {
			required |= 1 << p.rank
		}
	}
	return required
}

func (r *Replica) advanceGrants(now time.Time) {
	previous := [...]GrantSummary{r.summarizeGrants(r.peers[0], now), r.summarizeGrants(r.peers[1], now)}
	previousVote := r.GetVote()
	for _, p := range r.peers {
		r.updateRequirement(p)
	}
	for _, p := range r.peers {
		if r.canGrant(p, now) && r.hasCurrentSummary(p) && p.summary.Grants.Request != (RequestID{}) {
			p.setRequired()
			p.grantedID = p.summary.Grants.Request
		}
	}
	r.advanceRequest(now)
	r.flushOnlyCopies(now)
	if r.peers[0].grantedID != (RequestID{}) && r.peers[1].grantedID != (RequestID{}) {
		panic(fmt.Sprintf("rank %d has granted requests of both peers: %v and %v", r.config.Rank, r.peers[0].grantedID, r.peers[1].grantedID))
	}
	for index, p := range r.peers {
		r.isSummaryDue = r.isSummaryDue || r.summarizeGrants(p, now) != previous[index] || r.GetVote() != previousVote
	}
}

// hasCurrentSummary reports whether p sent its last summary after it had stopped accepting those of earlier generations of this
// replica, and so their grants (T23).
func (r *Replica) hasCurrentSummary(p *peer) bool {
	return p.summary != nil && p.summary.Vote.Seen[r.config.Rank] == r.config.Generation
}

func (r *Replica) isGrantHolder(p *peer) bool {
	return !p.isLost && r.hasCurrentSummary(p) && p.summary.Grants.HasGrant
}

// updateRequirement has all the ways in which a replica stops requiring p, except a stop marker.
func (r *Replica) updateRequirement(p *peer) {
	switch {
	case p.isLost:
		r.releasePeer(p, r.ringVersion) // No reader with this ring asks p, and p cannot confirm an earlier one.
	case r.isGrantHolder(p):
		// The other peer's claim to a grant may have come from a superseded process.
		if !p.hasStopMarker {
			p.setRequired()
		}
	case r.hasCurrentSummary(p) && p.summary.Grants.Request == (RequestID{}):
		r.releasePeer(p, p.summary.Grants.WithdrawalVersion)
	case p.grantedID == (RequestID{}) && r.isGrantHolder(r.getOtherPeer(p)):
		r.releasePeer(p, 0) // A replica has at most one grant at a time (T22).
	}
}

// releasePeer stops requiring p, if the replica enforces ringVersion.
func (r *Replica) releasePeer(p *peer, ringVersion uint64) {
	if p.isRequired() && r.ringVersion >= ringVersion {
		p.grantedID = RequestID{}
		p.releaseVersion.Store(ringVersion)
	}
}

func (p *peer) isVoting(now time.Time) bool { return !p.isLost && now.Sub(p.votingTime) < peerTimeout }

// isMissing is the opposite of isVoting, except for peerTimeout after a start or a pause, when both may be false.
func (r *Replica) isMissing(p *peer, now time.Time) bool {
	return p.isLost || !p.isVoting(now) && now.Sub(r.resumeTime) >= peerTimeout && !r.isTickOverdue(now)
}

// canPairWith reports whether this replica is ready (T19), and p is its only peer that may vote.
func (r *Replica) canPairWith(p *peer, now time.Time) bool {
	return r.isReady && !r.isRetired() && !p.isLost && r.isMissing(r.getOtherPeer(p), now)
}

// canGrant waits until the generations that have withdrawn are saved, so that a restart ignores the claims of their predecessors.
func (r *Replica) canGrant(p *peer, now time.Time) bool {
	return r.canPairWith(p, now) && !r.getOtherPeer(p).isRequired() && r.savedState.Seen == r.state.Seen
}

func (p *peer) offersGrant(now time.Time) bool {
	return p.isConnected(now) && p.summary.Grants.IsOffered
}

func (r *Replica) advanceRequest(now time.Time) {
	if r.request.grantor != nil && r.shouldWithdraw(now) {
		r.withdrawRequest()
	}
	for _, p := range r.peers {
		if r.request.grantor == nil && !r.isStopping() && r.canPairWith(p, now) && p.offersGrant(now) {
			r.requestCount++
			r.request = syncRequest{grantor: p, id: RequestID{r.config.Generation, r.requestCount}}
		}
	}
	if r.request.hasGrant && !r.request.isInSync && len(r.selectUncopied(r.request.grantor, r.request.target)) == 0 {
		r.request.isInSync, r.request.target = true, nil
		r.publishCount++ // The grantor may have published records that this replica never held (T25).
	}
}

// flushOnlyCopies requests one flush when the replica loses its last peer. Until then, one disk holds the only reachable copy of
// each record, and tails withhold those that no peer has reported.
func (r *Replica) flushOnlyCopies(now time.Time) {
	isAlone := r.request.isInSync && r.isMissing(r.peers[0], now) && r.isMissing(r.peers[1], now)
	if isAlone && !r.request.isAlone {
		r.flusher.addRequest(slices.Clone(r.recordIDs), func() {})
	}
	r.request.isAlone = isAlone
}

// shouldWithdraw needs summaries that show the return of both peers: a pause of this process resets isMissing, and a survivor
// gets no second grant. A grantor that is declared lost still requires this replica if it runs, so that ends the request only
// if the copy is incomplete, or if the whole partition is lost.
func (r *Replica) shouldWithdraw(now time.Time) bool {
	isRefused := !r.request.hasGrant && !r.request.grantor.offersGrant(now)
	isObsolete := r.request.grantor.isLost && (!r.request.isInSync || r.getOtherPeer(r.request.grantor).isLost)
	return isRefused || isObsolete || r.peers[0].isVoting(now) && r.peers[1].isVoting(now) || !r.isReady || r.isStopping()
}

func (r *Replica) withdrawRequest() {
	if r.request.isInSync {
		r.withdrawalVersion = r.ringVersion
	}
	r.request = syncRequest{}
}

// updateCopyTarget applies a new summary of p. One without the grant may be of a generation that has lost its disk (T20).
func (r *Replica) updateCopyTarget(p *peer) {
	if p != r.request.grantor || p.summary.Grants.Granted != r.request.id || r.request.isInSync {
		return
	}
	heldIDs := p.liveIDs.Union(p.summary.Damaged)
	if r.request.hasGrant {
		heldIDs = heldIDs.Intersect(r.request.target)
	}
	r.request.hasGrant, r.request.target = true, heldIDs
}

func (r *Replica) summarizeGrants(p *peer, now time.Time) GrantSummary {
	summary := GrantSummary{IsOffered: r.canGrant(p, now), Granted: p.grantedID, WithdrawalVersion: r.withdrawalVersion}
	if p == r.request.grantor {
		summary.Request, summary.HasGrant = r.request.id, r.request.hasGrant
	}
	return summary
}

// releaseTimeout bounds the time for which isAwaitingRelease delays the readiness of a node.
const releaseTimeout = 10 * time.Second

// isAwaitingRelease reports whether the replica has just caught up, and a requirement that is about to end would still block
// writes: now, or once a rolling restart stops the next node.
func (r *Replica) isAwaitingRelease(now time.Time) bool {
	if !r.isReady || r.isRetired() || r.isFirstGeneration() || now.Sub(r.readyTime) >= releaseTimeout {
		return false
	}
	var missing RankSet
	required := r.GetVote().Required
	for _, p := range r.peers {
		if r.isMissing(p, now) || p.summary == nil {
			missing |= 1 << p.rank
		} else {
			required |= p.summary.Vote.Required
		}
	}
	return required&missing != 0 || missing == 0 && required != 0
}

// lacksRequiredLink reports whether a restarted replica requires a peer whose summaries only the third replica receives. A push
// through this node then needs that peer, and other nodes can take it.
func (r *Replica) lacksRequiredLink(now time.Time) bool {
	return !r.isFirstGeneration() && slices.ContainsFunc(r.peers, func(p *peer) bool {
		other := r.getOtherPeer(p)
		return p.isRequired() && !p.isReachable(now) && other.isConnected(now) && other.summary.IsThirdReplicaReachable
	})
}
