package replica

import (
	"time"

	"ringlog/internal/model"
)

// absentPeerTimeout is how long a restarted replica waits for both peers before one is enough.
const absentPeerTimeout = 10 * time.Second

// catchUp is the state of a replica that is not ready yet.
type catchUp struct {
	// needsBucketScan is set when two replicas have lost their disks, and with them perhaps every copy of a notice.
	needsBucketScan, hasScannedBucket, isScanningBucket bool
	scanRetryTime                                       time.Time
}

// peerCatchUp tracks the catch-up from one generation of a peer.
type peerCatchUp struct {
	// hasSeenGeneration is set once the peer has durably stored this replica's generation. target holds the IDs that
	// the peer held then and has not since dropped as published.
	hasSeenGeneration bool
	target            model.IDSet
}

// hasCompleteDisk reports whether the disk holds everything that this replica has voted for.
func (r *Replica) hasCompleteDisk() bool { return r.state.CaughtUpEpoch == r.config.Disk.Epoch }

func (r *Replica) becomeReady() {
	r.isReady, r.isSummaryDue, r.isStateDirty = true, true, true
	r.state.CaughtUpEpoch = r.config.Disk.Epoch
	for _, p := range r.peers {
		p.target = nil
	}
}

// updateCatchUpTarget applies a new summary of p. It also finds out from it whether this disk was rolled back, and
// whether a second disk was lost.
func (r *Replica) updateCatchUpTarget(p *peer) {
	if r.isReady {
		return
	}
	if r.config.Disk.wasRolledBack(p.summary.ReceiverPosition) && r.hasCompleteDisk() {
		r.state.CaughtUpEpoch, r.isStateDirty = "", true
	}
	if !r.hasCompleteDisk() && (!p.summary.HasCompleteDisk || r.getOtherPeer(p).isLost) {
		r.needsBucketScan = true
	}
	if p.hasSeenGeneration {
		p.target = p.target.Intersect(p.liveIDs)
	} else if p.summary.Vote.Seen[r.config.Rank] == r.config.Generation {
		p.hasSeenGeneration, p.target = true, p.liveIDs
	}
}

// advanceCatchUp makes a restarted replica ready once both peers have durably seen its generation, and everything
// that either held then is on two replicas or is published (I6). With a complete disk, one peer is enough after
// absentPeerTimeout.
func (r *Replica) advanceCatchUp(now time.Time) {
	if r.isReady || r.isRetired() {
		return
	}
	syncedCount := 0
	for _, p := range r.peers {
		remaining := r.selectUnknown(p.target)
		if other := r.getOtherPeer(p); other.hasSeenGeneration {
			remaining = remaining.Subtract(other.liveIDs)
		}
		if p.hasSeenGeneration && len(remaining) == 0 {
			syncedCount++
		} else if !p.isLost && !r.canSkipPeer(p, now) {
			return
		}
	}
	if syncedCount == 0 {
		return
	}
	if r.needsBucketScan && !r.hasScannedBucket {
		r.scanBucket(now)
		return
	}
	r.becomeReady()
}

// canSkipPeer reports whether catch-up may end without p, which is silent or does not store this generation.
func (r *Replica) canSkipPeer(p *peer, now time.Time) bool {
	return r.hasCompleteDisk() && (now.Sub(p.receiveTime) >= absentPeerTimeout || now.Sub(r.startTime) >= 2*absentPeerTimeout)
}

// SetLost marks, by rank, the replicas whose data an operator has declared lost. Catch-up does not wait for them.
func (r *Replica) SetLost(isLost [model.ReplicaCount]bool) {
	for _, p := range r.peers {
		p.isLost = isLost[p.rank]
	}
}

// scanBucket replaces what two lost disks may have held: the watermark, and a notice for each unpublished level-0
// object in the bucket.
func (r *Replica) scanBucket(now time.Time) {
	if r.isScanningBucket || now.Before(r.scanRetryTime) {
		return
	}
	r.isScanningBucket = true
	r.markPublished(nil, Watermark{Base: now.Add(model.FutureTimestampBound).UnixNano()})
	r.environment.ListUnpublished(func(objects []model.Level0Object, err error) {
		stepCount := len(objects) + 1 // Storing each notice, and the listing itself.
		finish := joinCallbacks(stepCount, func(successCount int) {
			r.isScanningBucket, r.hasScannedBucket = false, successCount == stepCount
			r.scanRetryTime = r.environment.Now().Add(retryInterval)
			r.advance()
		})
		for _, object := range objects {
			// The placement of the object's records is unknown, so it counts as the oldest.
			r.storeNotice(&Notice{Object: object}, finish)
		}
		finish(err == nil)
	})
}
