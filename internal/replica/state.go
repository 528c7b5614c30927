package replica

import (
	"time"

	"ringlog/internal/model"
)

// retryInterval is the delay after a failed disk write or fetch.
const retryInterval = 500 * time.Millisecond

// positionSaveInterval bounds how long a peer's new WAL position stays unsaved.
const positionSaveInterval = 2 * time.Second

// maxPublishedRanges bounds State.Published. Forgetting that an ID is published can only cause a duplicate in
// storage, if a replica that still holds the record returns later.
const maxPublishedRanges = 4096

// State is what a replica keeps on disk besides records and notices. Its sets and maps are replaced, never modified,
// so copies may share them.
type State struct {
	// Seen holds, by rank, the latest known generation of each replica's node.
	Seen [model.ReplicaCount]uint64
	// CaughtUpEpoch is the Disk.Epoch under which the replica last caught up.
	CaughtUpEpoch string
	// MarkerEpoch is the Disk.Epoch of the last start after a stop marker. That disk has every record that is not in the bucket.
	MarkerEpoch string `cbor:",omitempty"`
	// PeerPositions holds, by rank, the readyPosition of each peer. It is updated when the state is saved.
	PeerPositions [model.ReplicaCount]GenerationPosition `cbor:",omitzero"`
	// Published and OlderPublished hold IDs of records and notices whose entries are in manifests.
	Published, OlderPublished model.IDSet
	Watermark                 Watermark
	// LastPublishedNotices holds the notice IDs of the last addition to Published that had any. The ledger lists them.
	LastPublishedNotices model.IDSet `cbor:",omitempty"`
	// Aborted holds IDs of records for which the replica never votes, so that a peer may drop its damaged copy.
	Aborted model.IDSet
	// AbortedSeen is Seen at the last time that a peer needed Aborted.
	AbortedSeen [model.ReplicaCount]uint64 `cbor:",omitzero"`
	// Damaged holds the headers of the damaged records, including placeholders. It is updated when the state is saved.
	Damaged []Header `cbor:",omitempty"`
}

func (s *State) isPublished(id model.ID) bool {
	return s.Published.Contains(id) || s.OlderPublished.Contains(id)
}

// selectUnpublished returns the IDs in ids that are not marked as published.
func (s *State) selectUnpublished(ids model.IDSet) model.IDSet {
	return ids.Subtract(s.Published).Subtract(s.OlderPublished)
}

// selectPublished returns the IDs in ids that are marked as published.
func (s *State) selectPublished(ids model.IDSet) model.IDSet {
	return ids.Subtract(s.selectUnpublished(ids))
}

func (r *Replica) mergeSeen(seen [model.ReplicaCount]uint64) {
	for rank, generation := range seen {
		if generation > r.state.Seen[rank] {
			r.state.Seen[rank] = generation
			r.isStateDirty = true
			r.forgetObsoleteAborts()
		}
	}
}

// markPublished adds ids and their watermark to the state. They are dropped when the state is saved.
func (r *Replica) markPublished(ids model.IDSet, watermark Watermark) {
	if !r.state.Watermark.isAtLeast(watermark) {
		r.state.Watermark, r.isStateDirty = r.state.Watermark.merge(watermark), true
	}
	if len(r.state.selectUnpublished(ids)) == 0 {
		return
	}
	if notices := r.state.selectUnpublished(ids).Intersect(r.noticeIDs); len(notices) > 0 {
		r.state.LastPublishedNotices = notices
	}
	if len(r.state.Published) > maxPublishedRanges {
		r.state.Published, r.state.OlderPublished = nil, r.state.Published
	}
	r.state.Published, r.isStateDirty = r.state.Published.Union(ids), true
	r.publishCount++
}

// markRecordsPublished is markPublished for those of records that are in ids.
func (r *Replica) markRecordsPublished(records []*Record, ids model.IDSet) {
	var objects []model.Level0Object
	for record := range filterRecords(records, ids) {
		objects = append(objects, model.Level0Object{ID: record.ID, Sections: []model.Section{{Tenant: record.Tenant, TimeRange: record.TimeRange}}})
	}
	r.markPublished(ids, r.state.Watermark.includeObjects(objects, r.correctTime(r.environment.Now())))
}

func (r *Replica) saveState(now time.Time) {
	positions := r.getPeerPositions()
	arePositionsDue := positions != r.state.PeerPositions && now.Sub(r.stateSaveTime) >= positionSaveInterval && !r.isRetired()
	if !r.isStateDirty && !arePositionsDue || r.isSavingState || now.Before(r.stateRetryTime) {
		return
	}
	r.state.Damaged, r.state.PeerPositions, r.stateSaveTime = r.listDamagedHeaders(), positions, now
	state := r.state
	droppedCount := len(r.unreleasedRecords)
	r.isStateDirty, r.isSavingState = false, true
	r.environment.SaveState(state, func(err error) {
		r.isSavingState = false
		if err != nil {
			r.saveErrorTime = r.environment.Now()
			r.isStateDirty, r.stateRetryTime = true, r.saveErrorTime.Add(retryInterval)
			return
		}
		r.savedState, r.isSummaryDue = state, true
		r.dropPublished()
		r.releaseAborted(droppedCount)
		r.advance()
	})
}
