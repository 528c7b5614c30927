package replica

import (
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
)

const (
	// heartbeatInterval is the time between summaries while nothing changes.
	heartbeatInterval = time.Second
	// peerTimeout is the silence after which a peer counts as unreachable for repair, flushing and publishing.
	peerTimeout = 3 * time.Second
)

// Summary is the whole state that a replica tells a peer. A later summary replaces an earlier one.
type Summary struct {
	// Vote.Seen holds only generations that the sender has stored durably.
	Vote Vote
	// Sequence orders the summaries of one generation.
	Sequence uint64
	// ReceiverSequence is the Sequence of the receiver's last summary that has reached the sender.
	ReceiverSequence uint64 `cbor:",omitzero"`
	// HasCompleteDisk is false from the loss of a disk until catch-up ends.
	HasCompleteDisk bool
	// MayHaveLostRecords is set if the disk is not complete, and the previous incarnation left no stop marker.
	MayHaveLostRecords bool `cbor:",omitempty"`
	// HasUnreadableRecords is set if the records that it may have lost may be in files that a later start can read.
	HasUnreadableRecords bool `cbor:",omitempty"`
	// Position is the sender's WAL position. ReceiverPosition is the receiver's, as of its last summary as a ready replica.
	Position         uint64
	ReceiverPosition GenerationPosition
	// IsReceiverReachable reports whether the sender has recently had a summary from the receiver.
	IsReceiverReachable bool
	// IsThirdReplicaReachable is the same for the replica that is neither the sender nor the receiver.
	IsThirdReplicaReachable bool `cbor:",omitempty"`

	// Records and Notices hold the IDs of what the sender has durably stored, and Damaged those of the records that
	// it can no longer read.
	Records, Damaged, Notices model.IDSet
	// Covered holds the IDs of the records that Notices cover.
	Covered model.IDSet
	// Published holds those IDs in the receiver's last summary that are published. Watermark bounds their timestamps.
	Published model.IDSet
	Watermark Watermark
	// Aborted holds those IDs in the receiver's last Damaged for which the sender will never vote.
	Aborted model.IDSet
	// Dropped is the sender's droppedIDs, unless the receiver has caught up.
	Dropped model.IDSet `cbor:",omitempty"`

	Grants GrantSummary `cbor:",omitzero"`

	Flush, Publish JobSummary
	// LargePublish is for replicas of cluster version 2.
	LargePublish JobSummary `cbor:",omitzero"`
	// FallbackTenants holds the large tenants whose records the sender leaves to flushes.
	FallbackTenants []string `cbor:",omitempty"`
	// FailingSliceTenants holds the large tenants whose slices the peers should not leave to the sender.
	FailingSliceTenants []string `cbor:",omitempty" since:"3"`
	// FlushTurn orders the replicas by their last flushes of large tenants.
	FlushTurn uint64 `cbor:",omitzero"`
	// IsBusy is the result of Config.IsBusy.
	IsBusy bool `cbor:",omitempty"`
	// IsOutlier is the result of Config.IsOutlier.
	IsOutlier bool `cbor:",omitempty" since:"3"`
}

// exchange is the state of sending summaries.
type exchange struct {
	summarySequence uint64
	summaryTime     time.Time
	// isSummaryDue sends summaries at once, and hasNewRecords at the next tick.
	isSummaryDue, hasNewRecords bool
}

// Receive processes a peer's summary.
func (r *Replica) Receive(summary Summary) {
	vote := summary.Vote
	index := slices.IndexFunc(r.peers, func(p *peer) bool { return p.rank == vote.Rank })
	if index < 0 || vote.Generation < r.state.Seen[vote.Rank] {
		return
	}
	sender, now := r.peers[index], r.environment.Now()
	isNewGeneration := sender.summary == nil || vote.Generation > sender.summary.Vote.Generation
	if !isNewGeneration && summary.Sequence <= sender.summary.Sequence {
		return
	}
	if isNewGeneration {
		sender.peerCatchUp = peerCatchUp{}
	}
	r.isSummaryDue = r.isSummaryDue || isNewGeneration || !sender.isReachable(now)

	sender.summary, sender.receiveTime = &summary, now
	sender.liveIDs = summary.Records.Union(summary.Covered).Union(summary.Notices)
	if summary.IsReceiverReachable {
		r.connectedTime, sender.connectedTime = now, now
	}
	if vote.IsReady {
		sender.readyPosition = GenerationPosition{vote.Generation, summary.Position}
	}
	if vote.IsReady && summary.IsReceiverReachable {
		sender.votingTime = now
	}
	vote.Seen[vote.Rank] = vote.Generation
	r.mergeSeen(vote.Seen)
	r.markPublished(summary.Published, summary.Watermark)
	r.restoreAborts(summary.Dropped)
	r.abortUnknown(summary.Damaged)
	r.updateCatchUpTarget(sender)
	r.updateCopyTarget(sender)
	r.advance()
}

func (r *Replica) sendSummaries(now time.Time) {
	if !r.isSummaryDue || r.isDisqualified {
		return
	}
	r.isSummaryDue, r.hasNewRecords, r.summaryTime = false, false, now
	r.summarySequence++
	summary := Summary{
		Vote: r.GetVote(), Sequence: r.summarySequence, HasCompleteDisk: r.hasCompleteDisk(), Position: r.position,
		Records: slices.Clone(r.recordIDs), Damaged: slices.Clone(r.damagedIDs), Notices: slices.Clone(r.noticeIDs),
		Covered: r.coveredIDs, Watermark: r.savedState.Watermark,
		Flush: r.flusher.summarize(now), Publish: r.publisher.summarize(now), MayHaveLostRecords: r.mayHaveLostRecords(),
		FlushTurn: r.flushTurn, IsBusy: r.isBusy, IsOutlier: r.isOutlier,
	}
	summary.Vote.Seen = r.savedState.Seen
	failingTenants, slicedIDs := r.summarizeSlices(now)
	summary.Flush.Running = summary.Flush.Running.Union(slicedIDs)
	summary.FallbackTenants, summary.FailingSliceTenants = slices.Sorted(maps.Keys(r.fallbackEnds)), failingTenants
	summary.HasUnreadableRecords = r.mayHaveUnreadableRecords()
	if now.Sub(r.saveErrorTime) < peerTimeout {
		// On a full disk, the replica neither learns of new objects nor drops the notices of published ones.
		summary.Publish.IsFailing = true
	}
	r.adaptSummaryToRounds(&summary)
	for _, p := range r.peers {
		summary := summary
		summary.ReceiverPosition = p.readyPosition
		summary.Grants = r.summarizeGrants(p, now)
		summary.IsReceiverReachable = p.isReachable(now)
		summary.IsThirdReplicaReachable = r.getOtherPeer(p).isReachable(now)
		if p.summary != nil {
			summary.ReceiverSequence = p.summary.Sequence
			summary.Aborted = r.selectAborted(p)
			summary.Published = r.savedState.selectPublished(p.liveIDs.Union(p.summary.Damaged))
		}
		if p.summary == nil || !p.summary.Vote.IsReady || p.summary.Vote.Generation < r.state.Seen[p.rank] {
			summary.Dropped = r.droppedIDs
		}
		if !r.IsDrained() || p.isReachable(now) && len(summary.Published) > 0 {
			r.environment.SendSummary(p.rank, summary)
		}
	}
}
