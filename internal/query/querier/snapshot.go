package querier

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/wait"
	"ringlog/internal/write/ingester"
)

const (
	// maxIdleReplans bounds the replans of one scan that find no record or section moved. A tenant on many partitions has
	// flushes all the time, so only the query's timeout bounds the others.
	maxIdleReplans = 40
	// replanBackoff is the added delay before each of the first maxIdleReplans replans.
	replanBackoff = 5 * time.Millisecond
	// maxConcurrentLedgerReads bounds the bucket requests of one replan.
	maxConcurrentLedgerReads = 32
)

// section is a tenant's data in one object.
type section struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Summary model.Section
	// firstKey and lastKey bound the stream keys. They are nil for a level-0 object.
	firstKey, lastKey []byte
	// sortedRun is that of a tenant object, or 0.
	sortedRun uint64
}

// recordKey identifies a record in the cluster.
type recordKey struct {
	partition model.PartitionID
	id        model.ID
}

func getRecordKey(record *ingester.ListedRecord) recordKey {
	return recordKey{record.Partition, record.ID}
}

// snapshot is an immutable set of sources that covers every entry of a scope that was acknowledged before the query
// began.
type snapshot struct {
	ring    *ring.Ring
	records []*ingester.ListedRecord
	// sections is keyed by object key.
	sections map[string]*section
	// level0Partitions holds the partitions of the level-0 sections, by object key.
	level0Partitions map[string]model.PartitionID
}

// sourceTracker holds the latest snapshot of one scope of a query. It is safe for concurrent use.
type sourceTracker struct {
	query *query
	scope cell

	// mutex guards the remaining fields, and is held during a replan.
	mutex                        sync.Mutex
	latest                       *snapshot
	replanCount, idleReplanCount int
}

// trackSources takes the first snapshot of scope.
func (q *query) trackSources(ctx context.Context, scope cell) (*sourceTracker, error) {
	tracker := &sourceTracker{query: q, scope: scope, latest: &snapshot{}}
	var err error
	if !scope.TimeRange.IsEmpty() {
		tracker.latest, err = tracker.takeSnapshot(ctx)
	}
	return tracker, err
}

func (t *sourceTracker) getSnapshot() *snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest
}

// runWithReplans calls work with the latest snapshot, and with a new one after each failure that a replan may fix.
func (t *sourceTracker) runWithReplans(ctx context.Context, work func(*snapshot) error) error {
	for {
		taken := t.getSnapshot()
		err := work(taken)
		if err == nil {
			return nil
		}
		if err := t.handleFailure(ctx, taken, err); err != nil {
			return err
		}
	}
}

// handleFailure returns nil if the work that failed with cause on the snapshot used can be repeated on getSnapshot.
// Otherwise it returns the query's error.
func (t *sourceTracker) handleFailure(ctx context.Context, used *snapshot, cause error) error {
	stale, isStale := errors.AsType[*staleError](cause)
	if !isStale {
		return cause
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.latest != used {
		return nil
	}
	if t.idleReplanCount == maxIdleReplans {
		return status.Errorf(status.Unavailable, "the query failed after %d replans: %s", t.replanCount, stale.Message)
	}
	if !wait.Sleep(ctx, time.Duration(min(t.replanCount, maxIdleReplans))*replanBackoff) {
		return context.Cause(ctx)
	}
	t.replanCount++
	t.query.metrics.replans.Inc()

	if _, isLevel0 := used.level0Partitions[stale.ObjectKey]; isLevel0 {
		if err := t.query.readLedgers(ctx, used); err != nil {
			return err
		}
	} else if stale.ObjectKey != "" {
		t.query.config.Catalog.Invalidate(t.query.tenant)
	}
	next, err := t.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	if next.sections[stale.ObjectKey] != nil {
		t.query.config.Logger.Error("a listed object is missing", "tenant", t.query.tenant, "key", stale.ObjectKey)
		return status.Errorf(status.Internal, "object %s holds data in the query's range, but is missing from the bucket",
			stale.ObjectKey)
	}
	if hasMovedSource := next.dropNewRecords(used); !hasMovedSource {
		t.idleReplanCount++
	}
	t.latest = next
	return nil
}

// dropNewRecords removes the records that arrived since previous. They are not needed, and without them each replan
// has fewer records that a flush could remove, so that a slow query does not replan at every flush.
//
// If a section of previous is gone, a record that previous lacks may be old: s may come from replicas that have not
// yet heard that it was flushed to that section. Then every record of the section's partition is kept, or of all
// partitions for a tenant object. hasMovedSource reports whether a record or a section of previous is gone.
func (s *snapshot) dropNewRecords(previous *snapshot) (hasMovedSource bool) {
	hasLostSection := map[model.PartitionID]bool{}
	for key := range previous.sections {
		if s.sections[key] != nil {
			continue
		}
		partition, isLevel0 := previous.level0Partitions[key]
		if !isLevel0 {
			return true
		}
		hasLostSection[partition] = true
	}
	isNeeded := make(map[recordKey]bool, len(previous.records))
	for _, record := range previous.records {
		isNeeded[getRecordKey(record)] = true
	}
	s.records = slices.DeleteFunc(s.records, func(record *ingester.ListedRecord) bool {
		return !isNeeded[getRecordKey(record)] && !hasLostSection[record.Partition]
	})
	// Without a lost section, the remaining records are a subset of those of previous.
	return len(hasLostSection) > 0 || len(s.records) < len(previous.records)
}

// readLedgers caches the ledgers of the level-0 sections of used.
func (q *Querier) readLedgers(ctx context.Context, used *snapshot) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLedgerReads)
	for _, partition := range slices.Compact(slices.Sorted(maps.Values(used.level0Partitions))) {
		group.Go(func() error {
			published, err := q.config.Catalog.ReadLedger(ctx, partition)
			if err == nil {
				// The update is atomic, so that a concurrent query's older ledger cannot replace this one.
				q.ledgers.Compute(partition, func(known model.IDSet, _ bool) (model.IDSet, otter.ComputeOp) {
					return known.Union(published), otter.WriteOp
				})
			}
			return err
		})
	}
	return group.Wait()
}

// takeSnapshot lists the ingesters first and the manifest second, which is the direction in which data moves.
func (t *sourceTracker) takeSnapshot(ctx context.Context) (*snapshot, error) {
	q := t.query
	listing, err := q.listUnpublished(ctx, q.tenant, t.scope.TimeRange, nil, &q.listing)
	if err != nil {
		return nil, err
	}
	taken := &snapshot{
		ring: listing.Ring, records: make([]*ingester.ListedRecord, len(listing.Records)),
		sections: map[string]*section{}, level0Partitions: map[string]model.PartitionID{},
	}
	for index := range listing.Records {
		taken.records[index] = &listing.Records[index]
	}

	// A published level-0 object is replaced by a manifest that is read after its ledger, which a mark ensures (T3).
	ledgerMarks := catalog.Marks{}
	level0Objects := slices.DeleteFunc(listing.Objects, func(object ingester.ListedObject) bool {
		published, _ := q.ledgers.GetIfPresent(object.Partition)
		if !published.Contains(object.ID) {
			return false
		}
		ledgerMarks[fmt.Sprintf("ledger/%d", object.Partition)] = uint64(published.Len())
		return true
	})
	var manifest *catalog.Manifest
	if len(ledgerMarks) > 0 || t.scope.TimeRange.Min <= listing.PublishedThrough {
		maps.Copy(ledgerMarks, listing.Marks)
		if manifest, err = t.addTenantObjects(ctx, taken, ledgerMarks); err != nil {
			return nil, err
		}
	}
	for _, object := range level0Objects {
		if manifest == nil || !manifest.GetSourceIDs(object.Partition).Contains(object.ID) {
			key := catalog.Level0Key(object.Partition, object.ID)
			taken.sections[key], taken.level0Partitions[key] = &section{Key: key, Summary: object.Section}, object.Partition
		}
	}
	return taken, nil
}

func (t *sourceTracker) addTenantObjects(
	ctx context.Context, taken *snapshot, marks catalog.Marks,
) (*catalog.Manifest, error) {
	const maxAttempts = 3
	tenant, tenantCatalog := t.query.tenant, t.query.config.Catalog
	for attempt := 1; ; attempt++ {
		manifest, err := tenantCatalog.GetManifest(ctx, tenant, marks)
		var objects []catalog.Object
		if err == nil {
			objects, err = manifest.ListObjects(ctx, t.scope.TimeRange)
		}
		if errors.Is(err, bucket.ErrNotFound) && attempt < maxAttempts {
			tenantCatalog.Invalidate(tenant)
			continue
		}
		if err != nil {
			return nil, status.Errorf(status.Unavailable, "reading the manifest of tenant %s: %w", tenant, err)
		}
		for index := range objects {
			if object := &objects[index]; t.scope.overlapsKeys(object.MinKey, object.MaxKey) {
				key := object.Key()
				taken.sections[key] = &section{
					Key: key, Summary: object.Section, firstKey: object.MinKey, lastKey: object.MaxKey, sortedRun: object.SortedRun,
				}
			}
		}
		return manifest, nil
	}
}
