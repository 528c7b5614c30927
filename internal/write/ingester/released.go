package ingester

import (
	"cmp"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// releasedRecordLifetime is the least time for which a released record stays in releasedRecords.
const releasedRecordLifetime = 5 * time.Second

// releasedRecords holds the records that a replica has just dropped. Their WAL segments usually outlive them, so a query
// that listed them before a flush can still read them and need not plan again. The zero value is empty.
type releasedRecords struct {
	newer, older map[model.ID]*replica.Record
	lastRotation time.Time
}

func (r *releasedRecords) add(record *replica.Record) {
	if r.newer == nil {
		r.newer = map[model.ID]*replica.Record{}
	}
	r.newer[record.ID] = record
}

func (r *releasedRecords) get(id model.ID) *replica.Record { return cmp.Or(r.newer[id], r.older[id]) }

func (r *releasedRecords) removeExpired(now time.Time) {
	if now.Sub(r.lastRotation) >= releasedRecordLifetime {
		*r = releasedRecords{older: r.newer, lastRotation: now}
	}
}
