package tail

import (
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
)

// A Follower withholds a record until two replicas hold it or it is flushed. The store may lose any other record, and with it
// the evidence that a retry is a copy of what was sent.
//
// A listing asks two replicas, so it can show one holder of an acknowledged record. That holder learns of the other copy from
// its peer's next summary. If the peer has died, repair makes a new copy. Other records do not wait meanwhile, but the position
// does, so that a replay or a resume still finds the withheld one.

// finishListing records that the replicated records of a listing are read. It returns the next followProgress.recordsReadAt.
func (r *followedRecords) finishListing(cursor quorum.Cursor, listedAt time.Time) (readAt time.Time) {
	r.cursor, r.listedAt, readAt = quorum.Cursor{}, listedAt, listedAt
	withheldIDs := quorum.Cursor{}
	for key, absenceTime := range r.withheld {
		addRecordID(withheldIDs, key)
		if absenceTime.Before(readAt) {
			readAt = absenceTime
		}
	}
	for partition, ids := range cursor {
		r.cursor[partition] = ids.Subtract(withheldIDs[partition])
	}
	return readAt
}

func addRecordID(cursor quorum.Cursor, key quorum.RecordKey) {
	ids := cursor[key.Partition]
	ids.Add(key.ID)
	cursor[key.Partition] = ids
}

// withheldEntries describes the records that a replay leaves to ReadRecords, or to the objects that will replace them.
type withheldEntries struct {
	// flushedIDs includes the records of the objects that were pending at the start. The replay stands for those objects, and
	// replicas that lack their notices list the records instead.
	flushedIDs   map[model.PartitionID]model.IDSet
	records      map[quorum.RecordKey]bool
	firstArrival int64
}

func newWithheldEntries(pending map[string]quorum.ListedObject) withheldEntries {
	flushedIDs := map[model.PartitionID]model.IDSet{}
	for _, object := range pending {
		flushedIDs[object.Partition] = flushedIDs[object.Partition].Union(object.FlushedIDs)
	}
	return withheldEntries{flushedIDs: flushedIDs, records: map[quorum.RecordKey]bool{}, firstArrival: math.MaxInt64}
}

// removeFromPage removes the entries that the store may still lose.
func (w *withheldEntries) removeFromPage(page *logs.ArrivalPage) {
	page.Entries = slices.DeleteFunc(page.Entries, func(entry logs.SourcedEntry) bool {
		record := entry.Source.Record
		if record == nil || record.IsReplicated() || w.flushedIDs[record.Partition].Contains(record.ID) {
			return false
		}
		w.records[record.GetKey()], w.firstArrival = true, min(w.firstArrival, entry.GetLastArrival())
		return true
	})
}

// mayBeIn reports whether source, of the replay's first snapshot, may have a withheld entry. A later snapshot can have a record
// in place of a section.
func (w *withheldEntries) mayBeIn(source plan.Source) bool {
	if source.Record == nil {
		return len(w.records) > 0
	}
	return w.records[source.Record.GetKey()]
}
