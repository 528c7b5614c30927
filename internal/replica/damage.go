package replica

import (
	"errors"
	"slices"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// A record is damaged from a failed read until a read succeeds. The error may be transient, so the replica reads its
// damaged records again every retryInterval, and drops one only after such a read has failed, and only if
//
//   - both peers have aborted it, so that it was never acknowledged (abort.go);
//   - its checksum is wrong, and the replica is retired or each peer that has not aborted it was declared lost; or
//   - an operator accepts its loss.
//
// A replica that has lost its disk may have voted for a record that is damaged on a peer. After an I/O error, its
// catch-up waits for a read that succeeds. If the record is corrupt, it stores a placeholder: a damaged record without a
// payload. Two replicas then list the record, so every query that needs it fails, and neither of them aborts it.

// damageCheck paces the reads of the damaged records.
type damageCheck struct {
	// droppedIDs holds the aborted records that this incarnation has dropped, although it may have voted for them.
	droppedIDs model.IDSet
	// unreleasedRecords holds the dropped records that the saved state may still list, oldest first.
	unreleasedRecords []*Record
	isCheckingDamage  bool
	damageCheckTime   time.Time
}

// IsPlaceholder reports whether the replica has never stored the record's payload. Location is then zero.
func (r *Record) IsPlaceholder() bool { return r.isPlaceholder }

// MarkDamaged reports that record could not be read. The replica fetches another copy from a peer.
func (r *Replica) MarkDamaged(record *Record) {
	if r.records[record.ID] == record && !r.damagedIDs.Contains(record.ID) {
		r.recordIDs = r.recordIDs.Subtract(model.NewIDSet(record.ID))
		r.damagedIDs.Add(record.ID)
		r.hasNewRecords, r.isStateDirty = true, true
	}
}

// GetDamagedIDs returns the IDs of the damaged records, including placeholders.
func (r *Replica) GetDamagedIDs() model.IDSet { return slices.Clone(r.damagedIDs) }

func (r *Replica) markIntact(record *Record) {
	r.damagedIDs = r.damagedIDs.Subtract(model.NewIDSet(record.ID))
	r.recordIDs.Add(record.ID)
	r.hasNewRecords, r.isStateDirty = true, true
}

func (r *Replica) addPlaceholder(header Header) {
	record := &Record{Header: header, storeTime: r.environment.Now(), isPlaceholder: true}
	r.addRecord(record)
	r.MarkDamaged(record)
}

// restoreDamage applies State.Damaged to the restored records.
func (r *Replica) restoreDamage() {
	for _, header := range r.state.Damaged {
		if record := r.records[header.ID]; record != nil {
			r.MarkDamaged(record)
		} else if !r.isStored(header.ID) {
			r.addPlaceholder(header)
		}
	}
}

func (r *Replica) listDamagedHeaders() (headers []Header) {
	for record := range r.iterateRecords(r.damagedIDs) {
		headers = append(headers, record.Header)
	}
	return headers
}

// storePlaceholders applies Fetched.Corrupt, for the records that the catch-up still needs.
func (r *Replica) storePlaceholders(source *peer, headers []Header) (storedCount int) {
	if r.isReady || r.isSealed {
		return 0
	}
	missing := r.selectMissingDamaged(source)
	for _, header := range headers {
		if missing.Contains(header.ID) && !r.isStored(header.ID) {
			r.addPlaceholder(header)
			storedCount++
		}
	}
	if storedCount > 0 {
		r.reportLossOnce("one replica has lost its disk, and a record that it may have held is corrupt on the other holder")
	}
	return storedCount
}

// advanceDamageCheck reads the damaged records again.
func (r *Replica) advanceDamageCheck(now time.Time) {
	if len(r.damagedIDs) == 0 || r.isCheckingDamage || now.Before(r.damageCheckTime) {
		return
	}
	r.isCheckingDamage = true
	records := slices.Collect(r.iterateRecords(r.damagedIDs))
	r.environment.VerifyRecords(records, func(results []error) {
		r.isCheckingDamage, r.damageCheckTime = false, r.environment.Now().Add(retryInterval)
		var unreadableIDs, corruptIDs model.IDSet
		for index, record := range records {
			switch {
			case r.isSealed || r.records[record.ID] != record:
			case results[index] == nil:
				r.markIntact(record)
			case errors.Is(results[index], envelope.ErrCorrupt):
				corruptIDs.Add(record.ID)
			default:
				unreadableIDs.Add(record.ID)
			}
		}
		r.dropAborted(r.selectAbortedByPeers(unreadableIDs.Union(corruptIDs), false))
		r.dropUnrecoverable(corruptIDs.Intersect(r.damagedIDs))
		r.advance()
	})
}

// dropUnrecoverable drops those of corruptIDs that no peer will ever supply.
func (r *Replica) dropUnrecoverable(corruptIDs model.IDSet) {
	if !r.isRetired() {
		corruptIDs = r.selectAbortedByPeers(corruptIDs, true)
	}
	if len(corruptIDs) > 0 {
		r.dropAborted(corruptIDs)
		r.environment.ReportPossibleLoss("a replica has dropped corrupt records, because it is retired or a peer was declared lost")
	}
}

// AbandonDamagedRecords is an operator's acceptance of the loss of the damaged records that no peer has in any form. It
// returns their number, which is 0 while a peer that may have them is silent. They count as published, so that every
// replica drops them.
func (r *Replica) AbandonDamagedRecords() int {
	abandoned, now := r.state.selectUnpublished(r.damagedIDs), r.environment.Now()
	for _, p := range r.peers {
		if p.isReachable(now) {
			abandoned = abandoned.Subtract(p.liveIDs)
		} else if !p.isLost && !r.isRetired() {
			return 0
		}
	}
	if len(abandoned) == 0 || r.isSealed {
		return 0
	}
	r.markPublished(abandoned, Watermark{})
	r.environment.ReportPossibleLoss("an operator has accepted the loss of records that no replica can read")
	r.advance()
	return abandoned.Len()
}
