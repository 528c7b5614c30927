package replica

import (
	"slices"
	"time"

	"ringlog/internal/model"
)

// absentPeerTimeout is how long a restarted replica waits for both peers before one is enough.
const absentPeerTimeout = 10 * time.Second

// catchUp is the state of a replica that is not ready yet.
type catchUp struct {
	// isListedInRing reports that the ring lists this generation of the node.
	isListedInRing bool
	isDisqualified bool
	readyTime      time.Time
	// hasLostTwoDisks means that every copy of a notice, and of the watermark, may be gone.
	hasLostTwoDisks bool
	hasReportedLoss bool
	// requiredScanNumber increases with each reason to look for notices in the bucket. finishedScanNumber is its value
	// at the start of the last successful scan.
	requiredScanNumber, finishedScanNumber int
	isScanningBucket                       bool
	scanRetryTime                          time.Time
}

// peerCatchUp tracks the catch-up from one generation of a peer.
type peerCatchUp struct {
	// hasSeenGeneration is set once the peer has durably stored this replica's generation. target holds the IDs that
	// the peer held then, intact or damaged, and has not since dropped.
	hasSeenGeneration bool
	target            model.IDSet
	// hasStopMarker replaces both: what the peer held is in the bucket.
	hasStopMarker bool
}

// hasCompleteDisk reports whether the disk holds everything that this replica has voted for.
func (r *Replica) hasCompleteDisk() bool { return r.state.CaughtUpEpoch == r.config.Disk.Epoch }

func (r *Replica) mayHaveLostRecords() bool {
	return !r.hasCompleteDisk() && r.config.PreviousMarker == nil && r.state.MarkerEpoch != r.config.Disk.Epoch
}

func (r *Replica) mayHaveUnreadableRecords() bool {
	return r.config.HasUnreadableFiles && r.mayHaveLostRecords()
}

// mayShareUnreadableRecords reports whether this replica and p may both lack a record that one of them has in an unreadable
// file. An I/O error is no loss, so neither catches up before an operator has repaired or removed the file.
func (r *Replica) mayShareUnreadableRecords(p *peer) bool {
	return p.summary != nil && !p.isLost &&
		(r.mayHaveUnreadableRecords() && p.summary.MayHaveLostRecords || r.mayHaveLostRecords() && p.summary.HasUnreadableRecords)
}

func (r *Replica) becomeReady() {
	r.isReady, r.isSummaryDue, r.isStateDirty = true, true, true
	r.state.CaughtUpEpoch = r.config.Disk.Epoch
	r.readyTime = r.environment.Now()
	r.releases.initial.include(r.state.Watermark.getMaxBound(), r.allocateReleaseMark())
	for _, p := range r.peers {
		p.target = nil
	}
}

// Disqualify reports that another process votes with this replica's generation. Neither a catch-up nor the creation of
// the partition covers those votes, so the replica and its disk no longer count (I6). It also sends no more summaries,
// which peers would attribute to the other process.
func (r *Replica) Disqualify() {
	r.isDisqualified = true
	r.isReady = false
	r.state.CaughtUpEpoch, r.state.MarkerEpoch = "", ""
	r.isStateDirty = true
}

// updateCatchUpTarget applies a new summary of p. It also finds out from it whether this disk was rolled back.
func (r *Replica) updateCatchUpTarget(p *peer) {
	if r.isReady {
		return
	}
	r.detectRollback(p.summary.ReceiverPosition)
	heldIDs := p.liveIDs.Union(p.summary.Damaged)
	if p.hasSeenGeneration {
		p.target = p.target.Intersect(heldIDs)
	} else if p.summary.Vote.Seen[r.config.Rank] == r.config.Generation {
		p.hasSeenGeneration, p.target = true, heldIDs
	}
}

// detectRollback compares the disk with a position of this node that a peer has seen.
func (r *Replica) detectRollback(observed GenerationPosition) {
	if r.config.Disk.wasRolledBack(observed) && (r.state.CaughtUpEpoch != "" || r.state.MarkerEpoch != "") {
		r.state.CaughtUpEpoch, r.state.MarkerEpoch, r.isStateDirty = "", "", true
	}
}

func (r *Replica) hasAllNoticesOf(p *peer) bool { return len(r.selectUnknown(p.summary.Notices)) == 0 }

// selectUncopied returns those of the IDs target, which p has held, that this replica has in no form.
func (r *Replica) selectUncopied(p *peer, target model.IDSet) model.IDSet {
	missing := r.selectUnknown(target)
	if r.hasAllNoticesOf(p) {
		// A notice from scanBucket has no Covers, but its object holds those records too.
		missing = missing.Subtract(p.summary.Covered)
	}
	return missing
}

// selectMissing returns the IDs in the target of p that the catch-up still has to copy.
func (r *Replica) selectMissing(p *peer) model.IDSet {
	if !p.hasSeenGeneration {
		return nil
	}
	missing := r.selectUncopied(p, p.target)
	if other := r.getOtherPeer(p); other.hasSeenGeneration {
		missing = missing.Subtract(other.liveIDs)
	}
	if r.mayHaveLostRecords() {
		return missing.Subtract(p.summary.Damaged.Intersect(r.damagedIDs))
	}
	return missing.Subtract(p.summary.Damaged)
}

// selectMissingDamaged returns the damaged records of p of which the catch-up needs a copy or a placeholder.
func (r *Replica) selectMissingDamaged(p *peer) model.IDSet {
	other := r.getOtherPeer(p)
	if len(p.summary.Damaged) == 0 || !other.hasSeenGeneration && !other.hasStopMarker && !other.isLost {
		return nil // The other peer may yet show an intact copy.
	}
	return r.selectMissing(p).Intersect(p.summary.Damaged)
}

// detectSecondLostDisk checks whether both this replica and p have lost their disks. A damaged record of p counts as such
// a loss: this replica may have flushed the other copy, and held the only notice.
func (r *Replica) detectSecondLostDisk(p *peer) {
	hasLostDisk := p.isLost || p.summary != nil && (!p.summary.HasCompleteDisk || len(p.summary.Damaged) > 0)
	if hasLostDisk && !r.hasCompleteDisk() && !r.hasLostTwoDisks {
		r.hasLostTwoDisks = true
		r.requiredScanNumber++
	}
	mayHaveLostRecords := p.isLost || p.summary != nil && p.summary.MayHaveLostRecords
	if mayHaveLostRecords && r.mayHaveLostRecords() {
		r.reportLossOnce("two of its replicas have lost their disks without a recorded stop")
	}
}

func (r *Replica) reportLossOnce(cause string) {
	if !r.hasReportedLoss {
		r.hasReportedLoss = true
		r.environment.ReportPossibleLoss(cause)
	}
}

// advanceCatchUp makes a restarted replica ready once both peers have durably seen its generation, and everything
// that either held then is on two replicas or is published (I6). With a complete disk, one peer is enough after
// absentPeerTimeout. A peer's stop marker counts as its answer.
func (r *Replica) advanceCatchUp(now time.Time) {
	if r.isReady || r.isRetired() || r.isDisqualified || slices.ContainsFunc(r.peers, r.mayShareUnreadableRecords) {
		return
	}
	for _, p := range r.peers {
		r.detectSecondLostDisk(p)
		r.readStopMarker(p, now)
	}
	syncedCount := 0
	for _, p := range r.peers {
		if p.hasStopMarker || p.hasSeenGeneration && len(r.selectMissing(p)) == 0 {
			syncedCount++
		} else if !r.canSkipPeer(p, now) {
			return
		}
	}
	if syncedCount == 0 {
		return
	}
	if r.finishedScanNumber < r.requiredScanNumber {
		r.scanBucket(now)
		return
	}
	r.becomeReady()
}

// canSkipPeer reports whether catch-up may end without p, which is silent or does not store this generation. A lost peer
// that runs may hold the only other copy of a record that this replica has lost, so it gets the same timeout.
func (r *Replica) canSkipPeer(p *peer, now time.Time) bool {
	if other := r.getOtherPeer(p); p.isLost {
		// A lost node joins again by a restart. Without one, what the other peer reports may be from before its loss.
		hasRestarted := r.state.Seen[p.rank] > r.config.CreationGenerations[p.rank]
		isRunning := p.isReachable(now) || hasRestarted && other.isReachable(now) && other.summary.IsThirdReplicaReachable
		return r.hasCompleteDisk() || !isRunning || r.isPeerOverdue(p, now)
	}
	return r.hasCompleteDisk() && r.isPeerOverdue(p, now)
}

func (r *Replica) isPeerOverdue(p *peer, now time.Time) bool {
	return now.Sub(p.receiveTime) >= absentPeerTimeout || now.Sub(r.startTime) >= 2*absentPeerTimeout
}

// SetLost marks, by rank, the replicas whose data an operator has declared lost. Catch-up can end without them.
func (r *Replica) SetLost(isLost [model.ReplicaCount]bool) {
	for _, p := range r.peers {
		p.isLost = isLost[p.rank]
	}
}

// scanBucket stores a notice for each unpublished level-0 object in the bucket. After the loss of two disks it also
// replaces the watermark, by a bound on all timestamps that can have been accepted so far. A clock that was ahead may
// have accepted any timestamp, so that also needs the manifests.
func (r *Replica) scanBucket(now time.Time) {
	if r.isScanningBucket || now.Before(r.scanRetryTime) {
		return
	}
	if r.hasLostTwoDisks {
		timeOfDay, err := r.environment.GetTimeOfDay()
		if err != nil {
			return
		}
		r.markPublished(nil, Watermark{Base: timeOfDay.Add(model.FutureTimestampBound).UnixNano()})
	}
	r.isScanningBucket = true
	scanNumber := r.requiredScanNumber
	r.environment.ListUnpublished(func(objects []model.Level0Object, err error) {
		stepCount := len(objects) + 2 // Storing each notice, the listing itself, and restoreWatermark.
		finish := joinCallbacks(stepCount, func(successCount int) {
			r.isScanningBucket = false
			if successCount == stepCount {
				r.finishedScanNumber = scanNumber
			}
			r.scanRetryTime = r.environment.Now().Add(retryInterval)
			r.advance()
		})
		for _, object := range objects {
			// The placement of the object's records is unknown, so it counts as the oldest.
			r.storeNotice(&Notice{Object: object}, finish)
		}
		finish(err == nil)
		r.restoreWatermark(finish)
	})
}

func (r *Replica) restoreWatermark(done func(isRestored bool)) {
	if !r.hasLostTwoDisks {
		done(true)
		return
	}
	r.environment.FindLatestTimestamp(func(timestamp int64, err error) {
		if err == nil {
			r.markPublished(nil, Watermark{Base: timestamp})
		}
		done(err == nil)
	})
}
