package tail

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
)

// clockTolerance is how long before the start of a Follower the Arrival of a later push may lie, on another node's clock.
const clockTolerance = 5 * time.Second

// followedRecords is the state of Follower.ReadRecords. A replica that lags can list a record again at any time, so this
// state only saves reads.
type followedRecords struct {
	// initial holds the records that precede the Follower.
	initial quorum.Cursor
	// concurrent holds the other records of the first listing, which were not replicated. The search for the first entries may
	// have missed them. They get no startTolerance, since their pushes began before the Follower on any clock.
	concurrent quorum.Cursor
	// startTolerance is clockTolerance if initial was listed, and otherwise 0.
	startTolerance time.Duration
	// cursor and listedAt are those of the last listing whose replicated records were all read.
	cursor   quorum.Cursor
	listedAt time.Time
	// read has the records of the last listing that are read.
	read map[quorum.RecordKey]bool
	// withheld has the unread records of the last listing that are not replicated, each with a time before its acknowledgment.
	withheld map[quorum.RecordKey]time.Time
}

// skipListing takes the replicated records of the first listing as read, and withholds the others.
func (r *followedRecords) skipListing(listing *quorum.Listing, listedAt time.Time) {
	r.withheld = map[quorum.RecordKey]time.Time{}
	for _, record := range listing.Records {
		if record.IsReplicated() {
			addRecordID(r.initial, record.GetKey())
		} else {
			addRecordID(r.concurrent, record.GetKey())
			r.withheld[record.GetKey()] = listedAt
		}
	}
	r.finishListing(listing.Cursor, listedAt)
}

func (r *followedRecords) isConcurrent(record *quorum.ListedRecord) bool {
	return r.concurrent[record.Partition].Contains(record.ID)
}

// ReadRecords passes the entries of the records that it has not read before to visit. After an error that is neither final
// nor from visit, it can be called again.
func (f *Follower) ReadRecords(ctx context.Context, visit Visitor) error {
	listedAt := getSlowestTime(f.querier)
	cursor := f.GetCursor(f.GetPosition())
	if err := cursor.checkTime(f.querier); err != nil {
		return err
	}
	listing, err := f.listSources(ctx, f.records.cursor)
	if err != nil {
		return err
	}
	f.updateProgress(func(progress *followProgress) {
		progress.marks = mergeMarks(progress.marks, listing.Marks)
		if progress.objects == nil {
			progress.objects = map[string]quorum.ListedObject{}
		}
		for _, object := range listing.Objects {
			progress.objects[catalog.Level0Key(object.Partition, object.ID)] = object
		}
	})
	var staleError error
	unread := f.records.batchUnread(&listing, f.getProgress().replayedSources, min(f.getPageBytes(), logs.PageBytes))
	for len(unread) > 0 {
		batches := unread[:countConcurrentBatches(unread, f.getPageBytes())]
		unread = unread[len(batches):]
		if f.shouldWaitForReplay() {
			return nil
		}
		// After a stale error, the next listing has the records again, or the object that replaced them.
		if err := f.readBatches(ctx, batches, visit); plan.IsStale(err) {
			staleError = err
		} else if err != nil {
			return err
		}
	}
	if staleError == nil {
		readAt := f.records.finishListing(listing.Cursor, listedAt)
		f.updateProgress(func(progress *followProgress) {
			progress.recordsReadAt = readAt
			progress.addReadRecords(f.records.cursor)
		})
	}
	return staleError
}

// maxReadRanges bounds followProgress.readRecords for one partition. Forgetting a record can only cause a replay.
const maxReadRanges = 1024

// addReadRecords adds those records of cursor that a slice may publish without a level-0 object.
func (p *followProgress) addReadRecords(cursor quorum.Cursor) {
	previous := p.readRecords
	p.readRecords = make(quorum.Cursor, len(cursor))
	for partition, ids := range cursor {
		ids = slices.DeleteFunc(slices.Clone(ids), func(idRange model.IDRange) bool { return idRange.To <= model.LargeTenantSequence })
		if len(previous[partition]) <= maxReadRanges {
			ids = ids.Union(previous[partition])
		}
		p.readRecords[partition] = ids
	}
}

// countConcurrentBatches returns the length of the longest prefix of batches within maxBytes and concurrentBatchCount, but at least 1.
// A tail holds their entries without a reservation while it waits for its client.
func countConcurrentBatches(batches [][]plan.Source, maxBytes int64) int {
	batches = batches[:min(len(batches), concurrentBatchCount)]
	var weight int64
	for index, sources := range batches {
		for _, source := range sources {
			weight += source.GetWeight()
		}
		if weight > maxBytes {
			return max(index, 1)
		}
	}
	return len(batches)
}

// batchUnread returns the replicated records of listing that are not read yet, oldest first, and forgets those that it lacks.
// Only a batch of one record exceeds maxBatchBytes.
func (r *followedRecords) batchUnread(listing *quorum.Listing, replayed map[plan.SourceKey]bool, maxBatchBytes int64) (batches [][]plan.Source) {
	var unread []*quorum.ListedRecord
	previouslyRead, previouslyWithheld := r.read, r.withheld
	r.read, r.withheld = make(map[quorum.RecordKey]bool, len(listing.Records)), map[quorum.RecordKey]time.Time{}
	for index := range listing.Records {
		record := &listing.Records[index]
		key, isReplayed := record.GetKey(), replayed[plan.Source{Record: record}.GetKey()]
		absenceTime, wasWithheld := previouslyWithheld[key]
		switch {
		case previouslyRead[key] || r.initial[record.Partition].Contains(record.ID) || isReplayed:
			r.read[key] = true
		case record.IsReplicated():
			unread = append(unread, record)
		case wasWithheld:
			r.withheld[key] = absenceTime
		default:
			r.withheld[key] = r.listedAt
		}
	}
	slices.SortStableFunc(unread, func(a, b *quorum.ListedRecord) int { return cmp.Compare(a.TimeRange.Min, b.TimeRange.Min) })
	type openBatch struct {
		index  int
		weight int64
	}
	type batchKey struct {
		partition    model.PartitionID
		isConcurrent bool
	}
	open := map[batchKey]*openBatch{}
	for _, record := range unread {
		key := batchKey{record.Partition, r.isConcurrent(record)}
		source, current := plan.Source{Record: record}, open[key]
		if current == nil || current.weight+source.GetWeight() > maxBatchBytes {
			current = &openBatch{index: len(batches)}
			open[key] = current
			batches = append(batches, nil)
		}
		batches[current.index] = append(batches[current.index], source)
		current.weight += source.GetWeight()
	}
	return batches
}

// readBatches reads batches concurrently, and visits those that it could read in their order.
func (f *Follower) readBatches(ctx context.Context, batches [][]plan.Source, visit Visitor) error {
	pages, failures := make([]logs.ArrivalPage, len(batches)), make([]error, len(batches))
	var group sync.WaitGroup
	for index, sources := range batches {
		filter := f.getFilter()
		if !f.records.isConcurrent(sources[0].Record) {
			filter.Start -= f.records.startTolerance.Microseconds()
		}
		group.Go(func() {
			defer recovery.RecoverTo(&failures[index])
			pages[index], failures[index] = f.querier.Logs.ReadSources(ctx, f.request, filter, sources)
		})
	}
	group.Wait()
	for index, err := range failures {
		if plan.IsStale(err) {
			continue
		}
		if err == nil {
			err = f.visitPage(ctx, &pages[index], nil, visit)
		}
		if err != nil {
			return err
		}
		for _, source := range batches[index] {
			f.records.read[source.Record.GetKey()] = true
		}
	}
	return cmp.Or(failures...)
}
