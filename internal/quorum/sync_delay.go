package quorum

import (
	"time"

	"ringlog/internal/model"
)

const (
	// batchSyncDelay is about the time in which the batches of all nodes reach a replica.
	batchSyncDelay = 8 * time.Millisecond
	lazySyncDelay  = 40 * time.Millisecond
	// Every lazyRankPeriod-th record has no lazy replica, so that the two fastest are found again.
	lazyRankPeriod = 16
)

// getSyncDelay returns replica.Header.SyncDelay for the copy of record that goes to rank.
//
// Nobody waits for the third copy, so it can share the sync of a later record. That saves up to a third of all syncs. If one of the
// other two replicas fails or slows down, the record is late by lazySyncDelay, and that replica becomes the lazy one.
func (s *partitionState) getSyncDelay(record *Record, id model.ID, rank int) time.Duration {
	switch {
	case record.IsBatched:
		return batchSyncDelay
	case rank == s.lazyRank && id.Sequence%lazyRankPeriod != 0:
		return lazySyncDelay
	}
	return 0
}
