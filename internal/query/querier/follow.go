package querier

import (
	"context"
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
)

const (
	// maxVisibilityDelay bounds the time from an entry's Arrival to the acknowledgment of its push, plus the difference
	// between the clocks of two nodes.
	maxVisibilityDelay = 15 * time.Second
	// followBatchBytes bounds the uncompressed bytes that a Follower reads at once.
	followBatchBytes = 2 << 20
	followQueryKind  = "tail"
)

// StoredEntry is an entry that a log query's pipeline keeps, as it is stored.
type StoredEntry struct {
	Key model.StreamKey
	*model.Entry
}

// Follower reads, at least once, each entry of a log query that is pushed after Follow began, whatever its timestamp.
//
// ReadRecords finds nearly all of them, as records that the previous listing did not have. A record can be flushed,
// and even published, before it is read, so ReadObjects scans each new object for entries that arrived recently. One
// goroutine may call ReadRecords while another calls ReadObjects, so that a slow bucket does not delay the records.
type Follower struct {
	querier  *Querier
	tenant   string
	pipeline pipelineName
	selector model.Selector
	// An entry that arrived before startTime and has a timestamp up to historyEnd was stored too early to be followed.
	startTime  time.Time
	historyEnd int64

	// The next fields belong to ReadRecords. Every record that was acknowledged before recordsReadAt is either read or in
	// an object. cursor is that of the last listing that was read completely; readRecords has those of the last listing.
	cursor        quorum.Cursor
	readRecords   map[quorum.RecordKey]bool
	recordsReadAt time.Time

	// The remaining fields belong to ReadObjects. Every entry that was acknowledged before objectsReadAt is read.
	readObjects   map[string]bool
	objectsReadAt time.Time
	// marks holds the highest marks for which the manifest was read. Data enters it only when a mark increases.
	marks catalog.Marks
}

// FollowProgress tells ReadObjects where the entries are that a call of ReadRecords did not read. A later value
// replaces an earlier one.
type FollowProgress struct {
	objects       []quorum.ListedObject
	marks         catalog.Marks
	recordsReadAt time.Time
}

// Follow returns the result of request, which must be Backward, oldest first, and a Follower of what comes after it.
func (q *Querier) Follow(ctx context.Context, request LogRequest) ([]StoredEntry, *Follower, error) {
	if err := request.validate(); err != nil {
		return nil, nil, err
	}
	now := time.Now()
	f := &Follower{
		querier: q, tenant: request.Tenant, pipeline: pipelineName{Query: request.Query.String()},
		selector: request.Query.Log.Selector(), startTime: now, historyEnd: request.TimeRange.Min - 1,
		readRecords: map[quorum.RecordKey]bool{}, recordsReadAt: now, readObjects: map[string]bool{}, objectsReadAt: now,
	}
	// The listing precedes the search, so that an entry which arrives between them is read twice rather than never.
	var reservation listingReservation
	listing, err := q.listUnpublished(ctx, f.tenant, f.getScope().TimeRange, quorum.Cursor{}, &reservation)
	reservation.release()
	if err != nil {
		return nil, nil, err
	}
	f.marks, f.cursor = listing.Marks, listing.Cursor
	for index := range listing.Records {
		f.readRecords[listing.Records[index].GetKey()] = true
	}
	for _, object := range listing.Objects {
		f.readObjects[catalog.Level0Key(object.Partition, object.ID)] = true
	}
	var found []*candidate
	_, err = q.runQuery(ctx, followQueryKind, f.tenant, func(ctx context.Context, running *query) (err error) {
		logs := &logQuery{cellPlanner: cellPlanner{running, f.pipeline, f.selector}, direction: Backward}
		scope := newScope(f.selector, q.clampToRetention(f.tenant, request.TimeRange))
		if logs.sources, err = running.trackSources(ctx, scope); err == nil {
			found, err = logs.findFirst(ctx, scope, request.Limit)
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	slices.Reverse(found)
	if len(found) == request.Limit {
		f.historyEnd = found[0].Entry.Timestamp
	}
	return convertCandidates(found), f, nil
}

func convertCandidates(candidates []*candidate) []StoredEntry {
	entries := make([]StoredEntry, len(candidates))
	for index, found := range candidates {
		entries[index] = StoredEntry{found.Key, found.getEntry()}
	}
	return entries
}

func (f *Follower) getScope() cell {
	return newScope(f.selector, f.querier.clampToRetention(f.tenant, model.AllTime))
}

// ReadRecords passes the entries of the records that it has not read before to visit. After an error it can be
// called again.
func (f *Follower) ReadRecords(ctx context.Context, visit func([]StoredEntry)) (FollowProgress, error) {
	listedAt := time.Now()
	var reservation listingReservation
	listing, err := f.querier.listUnpublished(ctx, f.tenant, f.getScope().TimeRange, f.cursor, &reservation)
	reservation.release()
	if err != nil {
		return FollowProgress{}, err
	}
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
	isComplete := true
	describe := func(record *quorum.ListedRecord) (model.PartitionID, int64) {
		return record.Partition, getScanWeight(record.EntryCount, record.RawBytes, true)
	}
	for _, grouped := range makeBatches(unread, followBatchBytes, describe) {
		err := f.readRecordBatch(ctx, &snapshot.Snapshot{Ring: listing.Ring}, grouped.items, visit)
		if isStaleError(err) {
			// The next listing has these records again, or the object that replaced them.
			isComplete = false
		} else if err != nil {
			return FollowProgress{}, err
		}
	}
	if isComplete {
		f.recordsReadAt, f.cursor = listedAt, listing.Cursor
	}
	return FollowProgress{listing.Objects, listing.Marks, f.recordsReadAt}, nil
}

func (f *Follower) readRecordBatch(
	ctx context.Context, taken *snapshot.Snapshot, records []*quorum.ListedRecord, visit func([]StoredEntry),
) error {
	var staleCause error
	_, err := f.querier.runQuery(ctx, followQueryKind, f.tenant, func(ctx context.Context, running *query) error {
		for _, grouped := range running.batchRecords(taken, records) {
			parameters := f.newParameters()
			parameters.Records = grouped
			collected, err := collectEntriesProcedure.call(ctx, running, grouped.Holders, parameters)
			if isStaleError(err) {
				// A flush is not a failure that the query metrics should count.
				staleCause = err
				continue
			}
			if err != nil {
				return err
			}
			visit(convertCandidates(collected.Collection.Candidates))
			for _, record := range grouped.records {
				f.readRecords[record.GetKey()] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return staleCause
}

// newParameters returns parameters that select every matching entry. The caller sets and bounds the sources.
func (f *Follower) newParameters() *entryParameters {
	return &entryParameters{Pipeline: f.pipeline, Cell: f.getScope(), Direction: Forward, Limit: math.MaxInt32}
}

// ReadObjects passes to visit the entries of new objects that ReadRecords may have missed, and some that it has not.
// After an error it can be called again.
func (f *Follower) ReadObjects(ctx context.Context, progress FollowProgress, visit func([]StoredEntry)) error {
	oldestArrival := f.objectsReadAt.Add(-maxVisibilityDelay)
	listedKeys := make(map[string]bool, len(progress.objects))
	mustReadManifest := false
	for _, object := range progress.objects {
		key := catalog.Level0Key(object.Partition, object.ID)
		err := f.readSection(ctx, &snapshot.Section{Key: key, Summary: object.Section}, oldestArrival, visit)
		if isStaleError(err) {
			// A level-0 object is deleted only after it is published.
			f.querier.config.Catalog.Invalidate(f.tenant)
			mustReadManifest = true
		} else if err != nil {
			return err
		}
		listedKeys[key] = true
	}
	for name, value := range progress.marks {
		known, isKnown := f.marks[name]
		mustReadManifest = mustReadManifest || !isKnown || value > known
	}
	if mustReadManifest {
		if err := f.readManifest(ctx, progress.marks, oldestArrival, listedKeys, visit); err != nil {
			return err
		}
		f.readObjects = listedKeys
	}
	f.objectsReadAt = progress.recordsReadAt
	return nil
}

// readManifest reads the tenant's objects that were created since oldestArrival, and adds their keys to listedKeys.
func (f *Follower) readManifest(
	ctx context.Context, marks catalog.Marks, oldestArrival time.Time, listedKeys map[string]bool, visit func([]StoredEntry),
) error {
	tenantCatalog, scope := f.querier.config.Catalog, f.getScope()
	manifest, err := tenantCatalog.GetManifest(ctx, f.tenant, marks)
	var objects []catalog.Object
	if err == nil {
		objects, err = manifest.ListObjects(ctx, scope.TimeRange)
	}
	for index := 0; err == nil && index < len(objects); index++ {
		if object := &objects[index]; object.CreatedAt >= oldestArrival.Unix() && scope.overlapsKeys(object.MinKey, object.MaxKey) {
			listedKeys[object.Key()] = true
			err = f.readSection(ctx, &snapshot.Section{Key: object.Key(), Summary: object.Section}, oldestArrival, visit)
		}
	}
	if err != nil {
		// A compaction may have replaced an object or a page of the cached manifest.
		tenantCatalog.Invalidate(f.tenant)
		return err
	}
	for name, value := range marks {
		f.marks[name] = max(f.marks[name], value)
	}
	return nil
}

// readSection passes the entries that arrived since oldestArrival to visit, unless it has read the object before.
func (f *Follower) readSection(ctx context.Context, listed *snapshot.Section, oldestArrival time.Time, visit func([]StoredEntry)) error {
	if f.readObjects[listed.Key] {
		return nil
	}
	oldestMicroseconds, startMicroseconds := oldestArrival.UnixMicro(), f.startTime.UnixMicro()
	isOld := func(found *candidate) bool {
		return found.Entry.Arrival < oldestMicroseconds ||
			found.Entry.Arrival < startMicroseconds && found.Entry.Timestamp <= f.historyEnd
	}
	describe := func(selected selectedBlock) (struct{}, int64) {
		return struct{}{}, getScanWeight(selected.info.EntryCount, selected.info.RawBytes, true)
	}
	_, err := f.querier.runQuery(ctx, followQueryKind, f.tenant, func(ctx context.Context, running *query) error {
		scope := f.getScope()
		spans, err := running.callSelectBlocks(ctx, f.selector, scope, running.batchSections([]*snapshot.Section{listed})[0], true)
		if err != nil {
			return err
		}
		objects, err := unpackSpans(spans, scope)
		if err != nil {
			return err
		}
		for _, grouped := range makeBatches(flattenBlocks(objects), followBatchBytes, describe) {
			parameters := f.newParameters()
			parameters.Objects = groupBlocks(grouped.items)
			collected, err := collectEntriesProcedure.call(ctx, running, running.getCandidates(localWorker), parameters)
			if err != nil {
				return err
			}
			visit(convertCandidates(slices.DeleteFunc(collected.Collection.Candidates, isOld)))
		}
		return nil
	})
	f.readObjects[listed.Key] = err == nil
	return err
}
