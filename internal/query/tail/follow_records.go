package tail

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
)

// ReadRecords passes the entries of the records that it has not read before to visit. After an error it can be
// called again.
func (f *Follower) ReadRecords(ctx context.Context, visit Visitor) error {
	listedAt := f.querier.Clock.Now()
	listing, err := f.listSources(ctx, f.cursor)
	if err != nil {
		return err
	}
	isComplete := true
	for batches := range slices.Chunk(f.batchUnreadRecords(&listing), concurrentBatchCount) {
		err := f.readBatches(ctx, batches, visit)
		if plan.IsStale(err) {
			// The next listing has these records again, or the object that replaced them.
			isComplete = false
		} else if err != nil {
			return err
		}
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
func (f *Follower) batchUnreadRecords(listing *quorum.Listing) (batches [][]plan.Source) {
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
	type openBatch struct {
		index  int
		weight int64
	}
	open := map[model.PartitionID]*openBatch{}
	for _, record := range unread {
		source, current := plan.Source{Record: record}, open[record.Partition]
		if current == nil || current.weight+source.GetWeight() > logs.PageBytes {
			current = &openBatch{index: len(batches)}
			open[record.Partition] = current
			batches = append(batches, nil)
		}
		batches[current.index] = append(batches[current.index], source)
		current.weight += source.GetWeight()
	}
	return batches
}

// readBatches reads batches concurrently, and visits those that it could read in their order.
func (f *Follower) readBatches(ctx context.Context, batches [][]plan.Source, visit Visitor) error {
	results, failures := make([][]logs.StoredEntry, len(batches)), make([]error, len(batches))
	var group sync.WaitGroup
	for index, sources := range batches {
		group.Go(func() {
			defer recovery.RecoverTo(&failures[index])
			failures[index] = f.querier.Logs.ReadSources(ctx, f.request, sources, func(entries []logs.StoredEntry) error {
				results[index] = append(results[index], entries...)
				return nil
			})
		})
	}
	group.Wait()
	for index, err := range failures {
		if err == nil {
			err = f.visitBatch(batches[index], results[index], visit)
		}
		if err != nil && !plan.IsStale(err) {
			return err
		}
	}
	return cmp.Or(failures...)
}

// visitBatch passes on the entries of records, which are of one partition, and marks those as read.
func (f *Follower) visitBatch(records []plan.Source, entries []logs.StoredEntry, visit Visitor) error {
	entries = slices.DeleteFunc(entries, func(entry logs.StoredEntry) bool { return entry.Arrival < f.firstArrival })
	digests := pushDigests{}
	digests.addEntries(entries)
	// A distributor sends a record to a second partition if the first is slow.
	repeated := f.pushes.selectRepeated(digests)
	if err := visit(slices.DeleteFunc(entries, func(entry logs.StoredEntry) bool { return repeated[entry.Arrival] }), false); err != nil {
		return err
	}
	f.pushes.addDigests(records[0].Record.Partition, digests)
	for _, source := range records {
		f.readRecords[source.Record.GetKey()] = true
	}
	return nil
}
