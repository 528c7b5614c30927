package replica

import (
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
)

// A node that is told to stop may never see its disk again, so its replicas move their records to the bucket:
//
//	Stop            refuses further records, and flushes those that the replica holds
//	IsStopComplete  becomes true when nothing is left to do
//	Seal            ends all voting, and returns the StopMarker if the replica qualifies
//
// Until Seal, a stopping replica is like one with a full disk: it refuses writes and answers reads, which needs no
// new rule. From Seal on it is like a crashed one, whose last state is known. That state never changes, so a reader of
// the marker learns what a summary or a status of the replica would say at the time of the read. Such a reader must
// therefore follow the rules for those: Generation and Seen serve T1, and Generation serves T4. The node's next start
// withdraws the marker before it reads the ring, so it obeys every ring that was written before the marker was read
// (T5). Only a ready replica has a marker, so a marker never vouches for an old or empty disk (I6, T6). The exception is
// a replica that had a marker at its start and has not caught up since: none of its votes has counted, so it extends that one.
//
// A marker is never a read vote: it cannot tell a querier of a newer ring (I2).

// ErrStopping refuses a record that arrives after Stop.
var ErrStopping = errors.New("the node is stopping")

// stopCooperationTime is how long a stopping replica leaves flushing to the first-ranked replica, and waits for its
// peers to copy its notices. Both only avoid duplicates in the bucket.
const stopCooperationTime = 2 * time.Second

// StopMarker states that an incarnation of a replica had caught up, will never vote again, and held no record: all
// that it has voted for is in the level-0 objects Notices, in manifests, or in Dropped.
type StopMarker struct {
	Generation uint64                     `json:"generation"`
	Seen       [model.ReplicaCount]uint64 `json:"seen"`
	Notices    model.IDSet                `json:"notices,omitempty"`
	// PublishedThrough bounds the timestamps for which queries need a manifest once Notices are published (T3).
	PublishedThrough int64 `json:"published_through"`
	// PeerPositions is as in State (T6).
	PeerPositions [model.ReplicaCount]GenerationPosition `json:"peer_positions,omitzero"`
	// FuturePublishedThrough holds the later bounds of tenants with future timestamps.
	FuturePublishedThrough map[string]int64 `json:"future_published_through,omitempty"`
	// WithdrawalVersion is as in GrantSummary. A marker withdraws every request of its node.
	WithdrawalVersion uint64 `json:"withdrawal_version,omitzero"`
	// Dropped holds the records that the incarnation may have voted for, but has dropped; see abort.go.
	Dropped model.IDSet `json:"dropped,omitempty"`
}

func (m *StopMarker) getWatermark() Watermark {
	return Watermark{Base: m.PublishedThrough, Tenants: m.FuturePublishedThrough}
}

// ApplyTo returns state with what the stopped replica knew. isComplete is false if a disk with state and notices lacks an
// object of the marker. Otherwise that disk lists all that the replica has voted for, even if it is an older copy (T6).
func (m *StopMarker) ApplyTo(state State, notices []*Notice) (updated State, isComplete bool) {
	var noticeIDs model.IDSet
	for _, notice := range notices {
		noticeIDs.Add(notice.Object.ID)
	}
	state.Watermark = state.Watermark.merge(m.getWatermark())
	for rank, generation := range m.Seen {
		state.Seen[rank] = max(state.Seen[rank], generation)
	}
	return state, len(state.selectUnpublished(m.Notices.Subtract(noticeIDs))) == 0
}

// stopState is the state of a replica from Stop on.
type stopState struct {
	// stopTime is zero before Stop.
	stopTime        time.Time
	cancelStopFlush func()
	isSealed        bool
}

func (s *stopState) isStopping() bool { return !s.stopTime.IsZero() }

// isStoppingAlone reports whether the replica no longer waits for its peers.
func (s *stopState) isStoppingAlone(now time.Time) bool {
	return s.isStopping() && now.Sub(s.stopTime) >= stopCooperationTime
}

// Stop refuses further records, and flushes every record that the replica holds or is storing, with or without peers.
func (r *Replica) Stop() {
	if !r.isStopping() {
		r.stopTime = r.environment.Now()
		r.isSummaryDue = true
		r.advance()
	}
}

// advanceStop keeps all records requested, including those whose write was in progress at Stop.
func (r *Replica) advanceStop(now time.Time) {
	if !r.isStopping() {
		return
	}
	if r.cancelStopFlush != nil {
		r.cancelStopFlush()
	}
	r.cancelStopFlush = r.flusher.addRequest(slices.Clone(r.recordIDs), func() {})
	for _, p := range r.peers {
		p.isIgnored = r.isStoppingAlone(now)
	}
}

// CountUnflushedRecords returns the number of records that the replica holds or is storing.
func (r *Replica) CountUnflushedRecords() int { return len(r.records) + r.storingRecordCount }

func (r *Replica) hasRecords() bool { return r.CountUnflushedRecords() > 0 }

// IsStopComplete reports whether a stopping replica has flushed everything, and its peers have had time to learn so.
func (r *Replica) IsStopComplete() bool {
	now := r.environment.Now()
	lacksNotices := func(p *peer) bool { return p.isConnected(now) && len(r.noticeIDs.Subtract(p.summary.Notices)) > 0 }
	return r.isStopping() && !r.hasRecords() && !slices.ContainsFunc(r.peers, lacksNotices)
}

// Seal ends the replica's part in the protocol: it starts no I/O, and its votes no longer count. The result is nil
// unless the replica has flushed everything, and has caught up or has Config.PreviousMarker.
// Seal must return before the marker is written.
func (r *Replica) Seal() *StopMarker {
	r.isSealed = true
	r.withdrawRequest()
	previous := r.config.PreviousMarker
	if r.hasRecords() || !r.isReady && (previous == nil || r.isDisqualified) {
		return nil
	}
	marker := &StopMarker{Generation: r.config.Generation, Seen: r.state.Seen, Notices: slices.Clone(r.noticeIDs), PeerPositions: r.getPeerPositions()}
	marker.WithdrawalVersion, marker.Dropped = r.withdrawalVersion, r.droppedIDs
	watermark := r.state.Watermark
	if !r.isReady {
		marker.Notices = marker.Notices.Union(r.state.selectUnpublished(previous.Notices))
		watermark = watermark.merge(previous.getWatermark())
		for rank, generation := range previous.Seen {
			marker.Seen[rank] = max(marker.Seen[rank], generation)
		}
	}
	objects := make([]model.Level0Object, len(r.notices))
	for index, notice := range r.notices {
		objects[index] = notice.Object
	}
	now := r.environment.Now()
	timeOfDay := r.correctTime(now)
	marker.PublishedThrough, marker.FuturePublishedThrough = watermark.includeObjects(objects, timeOfDay).SplitAt(timeOfDay)
	return marker
}

// ObserveGenerations passes the generation that the ring lists for each replica's node, by rank. The caller does so for
// each ring, and for the first one before the replica votes.
func (r *Replica) ObserveGenerations(generations [model.ReplicaCount]uint64) {
	r.mergeSeen(generations)
	r.isListedInRing = generations[r.config.Rank] == r.config.Generation
}

// readStopMarker lets the marker of a silent peer replace its summary in catch-up.
//
// A stopped peer cannot store this replica's generation, as T1 requires. The ring does so instead: the marker is read
// only after the ring lists the generation, and the peer's next incarnation reads the ring after that read.
func (r *Replica) readStopMarker(p *peer, now time.Time) {
	if !r.isListedInRing || p.hasStopMarker || p.isReachable(now) || p.isReadingMarker || now.Before(p.markerRetryTime) {
		return
	}
	p.isReadingMarker = true
	r.environment.ReadStopMarker(p.rank, func(marker *StopMarker) {
		p.isReadingMarker = false
		p.markerRetryTime = r.environment.Now().Add(heartbeatInterval)
		if marker == nil || r.isReady || marker.Generation < r.state.Seen[p.rank] {
			return
		}
		p.hasStopMarker = true
		r.releasePeer(p, marker.WithdrawalVersion)
		r.detectRollback(marker.PeerPositions[r.config.Rank])
		r.mergeSeen(marker.Seen)
		r.restoreAborts(marker.Dropped)
		r.markPublished(nil, marker.getWatermark())
		if len(r.selectUnknown(marker.Notices)) > 0 {
			r.requiredScanNumber++
		}
		r.advance()
	})
}
