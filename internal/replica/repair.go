package replica

import (
	"time"

	"ringlog/internal/model"
)

const (
	// deliveryTimeout is how long a record may be on its way to a replica before it counts as missing there.
	deliveryTimeout = time.Second
	// maxFetchIDs bounds the records and notices of one fetch.
	maxFetchIDs = 256
)

// Fetched is a peer's answer to Environment.Fetch.
type Fetched struct {
	Records []FetchedRecord
	Notices []*Notice
	// Corrupt holds the headers of the records whose read has failed with envelope.ErrCorrupt.
	Corrupt []Header `cbor:",omitempty"`
}

// FetchedRecord is a record with its payload.
type FetchedRecord struct {
	Header  Header
	Payload []byte
}

// peerRepair tracks the copying from one peer.
type peerRepair struct {
	isFetching     bool
	fetchRetryTime time.Time
	// suspectIDs were on this peer alone at suspectTime. overdueIDs were so a deliveryTimeout earlier too.
	suspectIDs, overdueIDs model.IDSet
	suspectTime            time.Time
}

// advanceRepair copies every notice that this replica lacks, every record that only one reachable replica or only lost
// ones hold, and every record that is damaged here.
func (r *Replica) advanceRepair(now time.Time) {
	if r.isRetired() {
		return
	}
	for _, source := range r.peers {
		if !source.isReachable(now) || source.isFetching || now.Before(source.fetchRetryTime) {
			continue
		}
		missing := r.selectUnknown(source.summary.Records)
		switch other := r.getOtherPeer(source); {
		case source.isLost && other.isLost:
			// Queries read only this replica, so the peers' copies do not count.
		case other.isReachable(now):
			missing = missing.Subtract(other.liveIDs)
		case now.Sub(r.resumeTime) < peerTimeout:
			missing = nil // The other peer has not had time to answer.
		}
		if now.Sub(source.suspectTime) >= deliveryTimeout {
			source.overdueIDs, source.suspectIDs, source.suspectTime = source.suspectIDs, missing, now
		}
		missingNotices := r.selectUnknown(source.summary.Notices).Subtract(r.noticesInProgress)
		repairableRecords := r.damagedIDs.Intersect(source.summary.Records)
		// The records of a catch-up or a grant need not wait for deliveryTimeout.
		missingRecords := missing.Intersect(source.overdueIDs.Union(source.target))
		if source == r.request.grantor {
			missingRecords = missingRecords.Union(r.selectUnknown(r.request.target).Intersect(source.summary.Records))
		}
		if r.isStopping() && r.isReady {
			missingRecords = nil // They would only have to be flushed again.
		}
		r.fetch(source, missingNotices, repairableRecords, missingRecords, r.selectMissingDamaged(source))
	}
}

// FindUncopiedPeer returns the rank of a peer that has offered data which this replica lacks, or that has not had time to answer
// since the start. It ignores a peer that has been silent for absentPeerTimeout. Queries read only the survivor of a lost
// partition, so they wait for its copy (I8).
func (r *Replica) FindUncopiedPeer() (rank int, isFound bool) {
	now := r.environment.Now()
	for _, p := range r.peers {
		if now.Sub(p.receiveTime) >= absentPeerTimeout {
			continue
		}
		if p.summary == nil || len(r.selectUnknown(p.summary.Records.Union(p.summary.Notices))) > 0 {
			return p.rank, true
		}
	}
	return 0, false
}

// fetch requests the first maxFetchIDs of idSets from source, and stores what it returns.
func (r *Replica) fetch(source *peer, idSets ...model.IDSet) {
	var ids []model.ID
	for _, idSet := range idSets {
		for id := range idSet.All() {
			if len(ids) == maxFetchIDs {
				break
			}
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return
	}
	source.isFetching = true
	r.environment.Fetch(source.rank, ids, func(fetched Fetched) {
		// The extra call, after the loops, ends a fetch that returned nothing.
		finish := joinCallbacks(len(fetched.Records)+len(fetched.Notices)+1, func(storedCount int) {
			source.isFetching = false
			if storedCount == 0 {
				source.fetchRetryTime = r.environment.Now().Add(retryInterval)
			}
			r.advance()
		})
		for _, notice := range fetched.Notices {
			r.storeNotice(notice, finish)
		}
		for _, record := range fetched.Records {
			if err := r.storeRecord(record.Header, record.Payload, func(err error) { finish(err == nil) }); err != nil {
				finish(false)
			}
		}
		finish(r.storePlaceholders(source, fetched.Corrupt) > 0)
	})
}
