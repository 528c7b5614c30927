package replica

import (
	"slices"

	"ringlog/internal/model"
)

// A damaged record that no peer holds, not even as a placeholder (damage.go), was never acknowledged, and keeping it would
// fail queries forever. Its holder may have voted for it, though, so it drops the record only once both peers have promised
// never to vote for it.
//
// The promise guards against the votes of the peers' generations in State.AbortedSeen. Once both peers have restarted,
// every vote of this replica shows those votes to be superseded (T1), and the promise is forgotten.
//
// A peer may lose its promise with its disk. The holder therefore repeats the records that it has dropped to a peer that
// catches up, and in its stop marker.

// abortUnknown promises never to vote for those of a peer's damaged records that this replica has not voted for.
func (r *Replica) abortUnknown(damagedIDs model.IDSet) {
	unknown := r.selectUnknown(damagedIDs).Subtract(r.damagedIDs)
	isPromised := len(unknown.Subtract(r.state.Aborted)) == 0 && r.state.AbortedSeen == r.state.Seen
	if !r.isReady || len(unknown) == 0 || isPromised {
		return
	}
	r.state.Aborted = r.state.Aborted.Union(unknown)
	r.state.AbortedSeen = r.state.Seen
	r.isStateDirty = true
}

// restoreAborts promises again never to vote for the records that a peer has dropped.
func (r *Replica) restoreAborts(droppedIDs model.IDSet) {
	if len(droppedIDs.Subtract(r.state.Aborted)) > 0 {
		r.state.Aborted, r.state.AbortedSeen, r.isStateDirty = r.state.Aborted.Union(droppedIDs), r.state.Seen, true
	}
}

// dropAborted drops the damaged records ids, which the peers have aborted. They stay in the WAL until State.Damaged is saved
// without them, because restoreDamage would make placeholders of them.
func (r *Replica) dropAborted(ids model.IDSet) {
	r.droppedIDs = r.droppedIDs.Union(ids)
	r.unlistRecords(ids, func(record *Record) { r.unreleasedRecords = append(r.unreleasedRecords, record) })
}

// releaseAborted releases the first recordCount of unreleasedRecords.
func (r *Replica) releaseAborted(recordCount int) {
	for _, record := range r.unreleasedRecords[:recordCount] {
		r.environment.ReleaseRecord(record)
	}
	r.unreleasedRecords = slices.Delete(r.unreleasedRecords, 0, recordCount)
}

// forgetObsoleteAborts follows each change of State.Seen, so that both are saved together.
func (r *Replica) forgetObsoleteAborts() {
	if !slices.ContainsFunc(r.peers, func(p *peer) bool { return r.state.Seen[p.rank] == r.state.AbortedSeen[p.rank] }) {
		r.state.Aborted = nil
		r.state.AbortedSeen = [model.ReplicaCount]uint64{}
	}
}

// selectAborted returns the damaged records of p about which its current generation has a durable promise. It omits
// those that another replica may hold: this one may have copied them since, or have lost its vote with its disk.
func (r *Replica) selectAborted(p *peer) model.IDSet {
	if r.savedState.AbortedSeen[p.rank] != r.savedState.Seen[p.rank] {
		return nil
	}
	aborted := r.savedState.Aborted.Intersect(p.summary.Damaged).Subtract(r.recordIDs).Subtract(r.damagedIDs)
	switch other := r.getOtherPeer(p); {
	case other.isLost:
		return aborted
	case other.summary == nil:
		return nil // p may still have the other peer's abort from before its copy.
	default:
		return aborted.Subtract(other.summary.Records).Subtract(other.summary.Damaged)
	}
}

// selectAbortedByPeers returns those of the damaged records ids that both peers have aborted. With shouldSkipLostPeers, it
// omits a silent peer that was declared lost. It first waits for the peers' notices, because one that was recovered from the
// bucket does not say which records it covers.
func (r *Replica) selectAbortedByPeers(ids model.IDSet, shouldSkipLostPeers bool) model.IDSet {
	for _, p := range r.peers {
		if shouldSkipLostPeers && p.isLost && !p.isReachable(r.environment.Now()) {
			continue
		}
		if len(ids) == 0 || p.summary == nil || p.summary.Vote.Seen[r.config.Rank] != r.config.Generation {
			return nil
		}
		if len(r.selectUnknown(p.summary.Notices)) > 0 {
			return nil
		}
		ids = ids.Intersect(p.summary.Aborted)
	}
	return ids
}
