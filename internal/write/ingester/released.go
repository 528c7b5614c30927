package ingester

import (
	"cmp"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// releasedRecordLifetime is the least time for which a released record stays in releasedRecords.
const releasedRecordLifetime = 2 * time.Second

// releasedRecords holds the records that a replica has just dropped, and delays the release of their WAL entries. A query
// that listed them before a flush can thus still read them, and need not plan again. The zero value is empty.
type releasedRecords struct {
	newer, older map[model.ID]*replica.Record
	// A record that was stored twice has two locations.
	newerLocations, olderLocations []model.WALLocation
	lastRotation                   time.Time
}

func (r *releasedRecords) add(record *replica.Record) {
	if r.newer == nil {
		r.newer = map[model.ID]*replica.Record{}
	}
	r.newer[record.ID] = record
	r.newerLocations = append(r.newerLocations, record.Location)
}

func (r *releasedRecords) get(id model.ID) *replica.Record { return cmp.Or(r.newer[id], r.older[id]) }

// removeExpired returns the WAL entries that the caller must release.
func (r *releasedRecords) removeExpired(now time.Time) []model.WALLocation {
	if now.Sub(r.lastRotation) < releasedRecordLifetime {
		return nil
	}
	expired := r.olderLocations
	*r = releasedRecords{older: r.newer, olderLocations: r.newerLocations, lastRotation: now}
	return expired
}
