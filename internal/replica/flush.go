package replica

import (
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
)

const (
	// flushTimeout is how long peers leave records to a flush that has not finished.
	flushTimeout = time.Minute
	// probeBytes bounds a flush after a failure. All three replicas retry during an outage of the bucket, and may
	// succeed together when it ends.
	probeBytes = 64 << 10
	// decodedEntryBytes estimates the memory of a decoded entry and its stream key, without the line.
	decodedEntryBytes = 128
)

// UndecodableRecordsError is the result of a flush that uploaded nothing, because it can decode only some of its records.
// The records in IDs need an object of their own.
type UndecodableRecordsError struct {
	IDs   model.IDSet
	Cause error
}

func (e *UndecodableRecordsError) Error() string { return e.Cause.Error() }
func (e *UndecodableRecordsError) Unwrap() error { return e.Cause }

// RequestFlush calls done once every record that the replica holds now is in the bucket, whichever replica uploads it.
// cancel withdraws the request. It counts as a method of the replica.
func (r *Replica) RequestFlush(done func()) (cancel func()) {
	cancel = r.flusher.addRequest(r.recordIDs.Union(r.damagedIDs), done)
	r.isSummaryDue = true
	r.advance()
	return cancel
}

// advanceFlush starts a flush when the records that this replica is responsible for are large, old, fenced or
// requested. A record is the responsibility of the first-ranked replica that holds it and can reach the bucket.
func (r *Replica) advanceFlush(now time.Time) {
	r.flusher.completeRequests(r.recordIDs, r.damagedIDs)
	if len(r.recordIDs) == 0 || !r.flusher.canStart(now, r.config.Policy.FlushConcurrency) || !r.hasPeerInformation(now) {
		return
	}
	owned := r.state.selectUnpublished(r.recordIDs).Subtract(r.flusher.running)
	requested := r.flusher.summarize(now).Requested
	var precedingPeers []*peer
	for _, p := range r.peers {
		if !p.isConnected(now) {
			continue
		}
		owned, requested = owned.Subtract(p.summary.Covered), requested.Union(p.summary.Flush.Requested)
		if p.summary.Flush.IsFailing {
			continue
		}
		owned = owned.Subtract(p.summary.Flush.Running)
		if p.rank < r.config.Rank {
			owned, precedingPeers = owned.Subtract(p.summary.Records), append(precedingPeers, p)
		}
	}
	if batch := r.selectFlushBatch(now, owned, requested, precedingPeers); batch != nil {
		r.startFlush(now, batch)
	}
}

// selectFlushBatch returns the next records in owned if they are due, and otherwise nil.
func (r *Replica) selectFlushBatch(now time.Time, owned, requested model.IDSet, precedingPeers []*peer) []*Record {
	remainingBytes := r.config.Policy.FlushBytes
	if r.flusher.hasFailed() {
		remainingBytes = min(remainingBytes, probeBytes)
	}
	var batch []*Record
	isDue := len(owned.Intersect(requested)) > 0
	if !isDue && !r.mayHaveDueRecords(now, remainingBytes) {
		return nil
	}
	for record := range r.iterateRecords(owned) {
		if slices.ContainsFunc(precedingPeers, func(p *peer) bool { return p.receiveTime.Sub(record.storeTime) < deliveryTimeout }) {
			continue // The record may still be on its way to that peer.
		}
		batch = append(batch, record)
		remainingBytes -= record.estimateFlushBytes()
		if remainingBytes <= 0 {
			return batch
		}
		isDue = isDue || record.Placement < r.fence || now.Sub(record.storeTime) >= r.config.Policy.FlushAge
	}
	if !isDue {
		return nil
	}
	return batch
}

// iterateRecords yields the records in ids: oldest first if they are a large part of all records, and otherwise in ID
// order, which spares a replica that is responsible for few records a scan of the whole backlog.
func (r *Replica) iterateRecords(ids model.IDSet) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		if ids.Len() < len(r.recordQueue)/8 {
			for id := range ids.All() {
				if !yield(r.records[id]) {
					return
				}
			}
			return
		}
		for _, record := range r.recordQueue {
			if ids.Contains(record.ID) && !yield(record) {
				return
			}
		}
	}
}

// mayHaveDueRecords reports whether the records, of any owner, reach flushBytes or include an old or a fenced one. It
// saves a scan of all records at each event.
func (r *Replica) mayHaveDueRecords(now time.Time, flushBytes int64) bool {
	for placement := range r.placementCounts {
		if placement < r.fence {
			return true
		}
	}
	return r.flushBytes >= flushBytes || now.Sub(r.recordQueue[0].storeTime) >= r.config.Policy.FlushAge
}

// estimateFlushBytes returns what the record counts toward Policy.FlushBytes.
func (r *Record) estimateFlushBytes() int64 {
	return int64(r.Size) + int64(r.RawBytes) + decodedEntryBytes*int64(r.EntryCount)
}

func (r *Replica) startFlush(now time.Time, batch []*Record) {
	notice := &Notice{Placement: math.MaxUint64}
	for _, record := range batch {
		notice.Covers.Add(record.ID)
		notice.Placement = min(notice.Placement, record.Placement)
	}
	started := r.flusher.start(notice.Covers, now.Add(flushTimeout))
	r.isSummaryDue = true
	finish := func(isStored bool) {
		r.flusher.finish(started, r.environment.Now(), isStored)
		r.isSummaryDue = true
		r.advance()
	}
	// Each attempt has its own ID, since an upload whose reply was lost may still apply.
	r.noticeSequence++
	r.environment.Flush(model.ID{Writer: r.config.Writer, Sequence: r.noticeSequence}, batch, func(object model.Level0Object, err error) {
		if undecodable, isUndecodable := errors.AsType[*UndecodableRecordsError](err); isUndecodable {
			r.flusher.finish(started, r.environment.Now(), true) // A peer would do no better.
			r.flushHeldRecords(undecodable.IDs)
			r.flushHeldRecords(notice.Covers.Subtract(undecodable.IDs))
			r.advance()
			return
		}
		if err != nil {
			finish(false)
			return
		}
		notice.Object = object
		r.storeNotice(notice, finish)
	})
}

// flushHeldRecords starts one flush of those records in ids that no notice has replaced yet.
func (r *Replica) flushHeldRecords(ids model.IDSet) {
	if batch := slices.Collect(r.iterateRecords(ids.Intersect(r.recordIDs))); len(batch) > 0 {
		r.startFlush(r.environment.Now(), batch)
	}
}
