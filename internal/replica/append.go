package replica

import (
	"errors"

	"ringlog/internal/model"
)

// ErrFenced refuses a record whose placement no longer takes writes.
var ErrFenced = errors.New("the record's placement is fenced")

var errAborted = errors.New("the record arrived after another replica had lost its copy")

// Restore takes over the records that were found in the WAL, oldest first, and divides them into those that the replica
// needs and the others. It must be called once, before any other method. The WAL holds a repaired record twice; isReadable
// is called to choose between such copies.
func (r *Replica) Restore(records []*Record, isReadable func(*Record) bool) (kept, unneeded []*Record) {
	r.records = make(map[model.ID]*Record, len(records))
	for _, record := range records {
		if r.isStored(record.ID) {
			if earlier := r.records[record.ID]; earlier != nil && !isReadable(earlier) {
				earlier.Location, record.Location = record.Location, earlier.Location
			}
			unneeded = append(unneeded, record)
			continue
		}
		record.storeTime = r.startTime
		r.addRecord(record)
		kept = append(kept, record)
	}
	r.restoreDamage()
	return kept, unneeded
}

// Append stores a writer's record. Unless it returns an error, it calls done with the replica's vote once the record
// is durable, which may be before it returns, or with the cause of the failure.
func (r *Replica) Append(header Header, payload []byte, done func(Vote, error)) error {
	if header.Placement < r.fence {
		return ErrFenced
	}
	if r.isStopping() || r.isSealed {
		return ErrStopping
	}
	// The vote is taken when the record becomes part of the summaries. A restarted peer therefore either finds the
	// record in its catch-up target, or is shown as restarted by the vote (T1).
	return r.storeRecord(header, payload, func(err error) {
		if r.state.Aborted.Contains(header.ID) {
			err = errAborted
		}
		if header.Placement < r.fence {
			err = ErrFenced // A peer that was in sync may have drained the partition during the sync (T27).
		}
		done(r.GetVote(), err)
	})
}

// storeRecord may call done before it returns.
func (r *Replica) storeRecord(header Header, payload []byte, done func(error)) error {
	// A delayed append or repair must not return flushed entries to a WAL that has been erased since.
	if r.coveredIDs.Contains(header.ID) || r.savedState.isPublished(header.ID) {
		if r.damagedIDs.Contains(header.ID) {
			r.dropRecords(model.NewIDSet(header.ID))
		}
		done(nil)
		return nil
	}
	err := r.environment.AppendRecord(header, payload, func(location model.WALLocation, err error) {
		r.countPlacement(header.Placement, -1)
		r.storingRecordCount--
		if err == nil {
			r.finishStore(&Record{Header: header, Location: location, storeTime: r.environment.Now()})
		}
		done(err)
	})
	if err == nil {
		r.countPlacement(header.Placement, 1)
		r.storingRecordCount++
	}
	return err
}

func (r *Replica) finishStore(record *Record) {
	if r.damagedIDs.Contains(record.ID) {
		r.dropRecords(model.NewIDSet(record.ID))
	}
	if r.isStored(record.ID) {
		r.environment.ReleaseRecord(record)
		return
	}
	r.addRecord(record)
	r.hasNewRecords = true
}

// isStored reports whether the replica holds the record or notice id, or a later form of it.
func (r *Replica) isStored(id model.ID) bool {
	return r.recordIDs.Contains(id) || r.damagedIDs.Contains(id) || r.noticeIDs.Contains(id) || r.coveredIDs.Contains(id) ||
		r.savedState.isPublished(id)
}

// storeNotice saves a notice and then applies it. done receives whether the replica now holds it.
func (r *Replica) storeNotice(notice *Notice, done func(isStored bool)) {
	id := notice.Object.ID
	if r.isStored(id) || r.noticesInProgress.Contains(id) {
		done(r.isStored(id))
		return
	}
	r.noticesInProgress.Add(id)
	r.countPlacement(notice.Placement, 1)
	r.environment.SaveNotice(notice, func(err error) {
		r.noticesInProgress = r.noticesInProgress.Subtract(model.NewIDSet(id))
		r.countPlacement(notice.Placement, -1)
		if err == nil {
			r.addNotice(notice, r.environment.Now())
			r.dropPublished()
			r.isSummaryDue = true
		} else {
			r.saveErrorTime = r.environment.Now()
		}
		done(err == nil)
	})
}
