package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
)

// flushTimeout is how long peers leave records to a flush that has not finished.
const flushTimeout = time.Minute

// ErrBatchTooLarge is wrapped by the result of a flush that uploaded nothing, because its records together need too much
// memory. The header of a record gives only an estimate.
var ErrBatchTooLarge = errors.New("the records are too large for one flush")

// UndecodableRecordsError is the result of a flush that uploaded nothing, because it can decode only some of its records.
// The records in IDs need an object of their own.
type UndecodableRecordsError struct {
	IDs   model.IDSet
	Cause error
}

func (e *UndecodableRecordsError) Error() string { return e.Cause.Error() }
func (e *UndecodableRecordsError) Unwrap() error { return e.Cause }

// PublishedRecordsError is the result of a flush or a slice of which only the records in IDs are published. A flush has then left no
// object.
type PublishedRecordsError struct{ IDs model.IDSet }

func (e *PublishedRecordsError) Error() string {
	return fmt.Sprintf("only %d of the records are published", e.IDs.Len())
}

// RequestFlush calls done once every record that the replica holds now is in the bucket, whichever replica uploads it.
// cancel withdraws the request. It counts as a method of the replica.
func (r *Replica) RequestFlush(done func()) (cancel func()) {
	return r.requestFlush(r.recordIDs.Union(r.damagedIDs), done)
}

func (r *Replica) requestFlush(ids model.IDSet, done func()) (cancel func()) {
	cancel = r.flusher.addRequest(ids, done)
	r.isSummaryDue = true
	r.advance()
	return cancel
}

// advanceFlush starts a flush when the records that this replica is responsible for are large, old, fenced or
// requested. A record is the responsibility of the first-ranked replica that holds it and can reach the bucket.
func (r *Replica) advanceFlush(now time.Time) {
	r.flusher.completeRequests(r.recordIDs, r.damagedIDs)
	if len(r.recordIDs) == 0 {
		return
	}
	if !r.flusher.canStart(now, r.config.Policy.FlushConcurrency) || !r.hasPeerInformation(now) {
		r.passFlushTurn()
		return
	}
	candidates := r.listFlushCandidates(now)
	_, slicedIDs := r.summarizeSlices(now)
	candidates.available = candidates.available.Subtract(slicedIDs)
	if batch := r.selectFlushBatch(now, &candidates); batch != nil {
		r.startFlush(now, batch)
	}
}

func (r *Replica) listFlushCandidates(now time.Time) flushCandidates {
	candidates := flushCandidates{
		available: r.state.selectUnpublished(r.recordIDs).Subtract(r.flusher.running), requested: r.flusher.summarize(now).Requested,
	}
	for _, p := range r.peers {
		if !p.isConnected(now) {
			continue
		}
		// A notice from scanBucket has no Covers, and the peer's version does not replace it. Its records are flushed again.
		if !r.hasAllNoticesOf(p) {
			candidates.available = candidates.available.Subtract(p.summary.Covered)
		}
		candidates.requested = candidates.requested.Union(p.summary.Flush.Requested)
		if p.summary.Flush.IsFailing {
			continue
		}
		candidates.available = candidates.available.Subtract(p.summary.Flush.Running)
		candidates.peers = append(candidates.peers, p)
	}
	return candidates
}

func (r *Replica) allocateNoticeID(isLarge bool) model.ID {
	if isLarge {
		r.largeNoticeCount++
		return model.ID{Writer: r.config.Writer, Sequence: model.LargeTenantSequence + r.largeNoticeCount}
	}
	r.noticeCount++
	return model.ID{Writer: r.config.Writer, Sequence: r.noticeCount}
}

func (r *Replica) startFlush(now time.Time, batch []*Record) {
	notice := &Notice{Placement: math.MaxUint64}
	for _, record := range batch {
		notice.Covers.Add(record.ID)
		notice.Placement = min(notice.Placement, record.Placement)
	}
	if batch[0].isLarge {
		r.passFlushTurn()
	}
	started := r.flusher.start(notice.Covers, now.Add(flushTimeout))
	r.isSummaryDue = true
	finish := func(isStored bool) {
		r.flusher.finish(started, r.environment.Now(), isStored)
		r.isSummaryDue = true
		r.advance()
	}
	// Each attempt has its own ID, since an upload whose reply was lost may still apply.
	r.environment.Flush(r.allocateNoticeID(batch[0].isLarge), batch, func(object model.Level0Object, err error) {
		if published, isPublished := errors.AsType[*PublishedRecordsError](err); isPublished {
			r.markRecordsPublished(batch, published.IDs)
			finish(true)
			return
		}
		if undecodable, isUndecodable := errors.AsType[*UndecodableRecordsError](err); isUndecodable {
			r.flusher.finish(started, r.environment.Now(), true) // A peer would do no better.
			r.flushHeldRecords(undecodable.IDs)
			r.flushHeldRecords(notice.Covers.Subtract(undecodable.IDs))
			r.advance()
			return
		}
		if errors.Is(err, ErrBatchTooLarge) && len(batch) > 1 {
			r.flusher.finish(started, r.environment.Now(), true) // A peer would do no better.
			r.flushHeldRecords(collectRecordIDs(batch[:len(batch)/2]))
			r.isSummaryDue = true
			r.advance()
			return
		}
		if err != nil {
			// A flush also fails if a slice has released one of its records.
			finish(batch[0].isLarge && r.state.selectUnpublished(notice.Covers).Len() < len(batch))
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
