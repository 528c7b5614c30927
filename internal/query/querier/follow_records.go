package querier

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/quorum"
)

// followedRecords is a batch of records. isStale is set if it could not be read from its holders.
type followedRecords struct {
	*recordBatch
	isStale bool
}

// ReadRecords passes the entries of the records that it has not read before to visit. After an error it can be
// called again.
func (f *Follower) ReadRecords(ctx context.Context, visit FollowVisitor) error {
	listedAt := f.querier.config.Clock.Now()
	listing, err := f.listSources(ctx, f.cursor)
	if err != nil {
		return err
	}
	isComplete := true
	err = readBatches(ctx, f, f.batchUnreadRecords(&listing), f.readRecordBatch, func(batch *followedRecords, entries []StoredEntry) error {
		if batch.isStale {
			// The next listing has these records again, or the object that replaced them.
			isComplete = false
			return nil
		}
		entries = slices.DeleteFunc(entries, func(entry StoredEntry) bool { return entry.Arrival < f.firstArrival })
		digests := pushDigests{}
		digests.addEntries(entries)
		// A distributor sends a record to a second partition if the first is slow.
		repeated := f.pushes.selectRepeated(digests)
		if err := visit(slices.DeleteFunc(entries, func(entry StoredEntry) bool { return repeated[entry.Arrival] }), false); err != nil {
			return err
		}
		f.pushes.addDigests(batch.Partition, digests)
		for _, record := range batch.records {
			f.readRecords[record.GetKey()] = true
		}
		return nil
	})
	if err != nil {
		return err
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isComplete {
		f.cursor = listing.Cursor
		f.progress.recordsReadAt = listedAt
	}
	f.progress.marks = listing.Marks
	if f.progress.objects == nil {
		f.progress.objects = map[string]followedObject{}
	}
	for _, object := range listing.Objects {
		key := catalog.Level0Key(object.Partition, object.ID)
		if _, isListed := f.progress.objects[key]; !isListed {
			f.progress.objects[key] = followedObject{object, listing.Marks}
		}
	}
	return nil
}

// batchUnreadRecords returns the records of listing that are not read yet, oldest first, and forgets those that it lacks.
func (f *Follower) batchUnreadRecords(listing *quorum.Listing) (batches []*followedRecords) {
	var unread []*quorum.ListedRecord
	previouslyRead := f.readRecords
	f.readRecords = make(map[quorum.RecordKey]bool, len(listing.Records))
	for index := range listing.Records {
		if record := &listing.Records[index]; previouslyRead[record.GetKey()] {
			f.readRecords[record.GetKey()] = true
		} else {
			unread = append(unread, record)
		}
	}
	slices.SortStableFunc(unread, func(a, b *quorum.ListedRecord) int { return cmp.Compare(a.TimeRange.Min, b.TimeRange.Min) })
	for _, grouped := range f.querier.batchRecordsBySize(listing.Ring, unread, followBatchBytes) {
		batches = append(batches, &followedRecords{recordBatch: grouped})
	}
	return batches
}

func (f *Follower) readRecordBatch(ctx context.Context, running *query, batch *followedRecords) ([]StoredEntry, error) {
	parameters := f.newParameters()
	parameters.Records = batch.recordBatch
	collected, err := collectEntriesProcedure.call(ctx, running, batch.Holders, parameters)
	batch.isStale = isStaleError(err)
	if batch.isStale {
		// A flush is not a failure that the query metrics should count.
		return nil, nil
	}
	return convertCandidates(collected.Collection.Candidates), err
}
