package snapshot

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/status"
)

const (
	// maxIdleReplans bounds the replans of one scan that find no record or section moved. A tenant on many partitions has
	// flushes all the time, so only the query's timeout bounds the others.
	maxIdleReplans = 40
	// replanBackoff is the added delay before each of the first maxIdleReplans replans.
	replanBackoff = 5 * time.Millisecond
)

// StaleError means that a source of a snapshot could not be read, and that a newer snapshot may not need it.
type StaleError struct {
	// ObjectKey is the key of the object that the bucket does not have. It is empty if the source is a record.
	ObjectKey string `cbor:"1,keyasint"`
	Message   string `cbor:"2,keyasint"`
}

func (e *StaleError) Error() string { return e.Message }

// Tracker holds the latest snapshot of one Request. It is safe for concurrent use.
type Tracker struct {
	reader  *Reader
	request Request
	// view, if not nil, is the origin of latest, and takes the replans.
	view *View

	// mutex guards the remaining fields, and is held during a replan.
	mutex                        sync.Mutex
	latest                       *Snapshot
	replanCount, idleReplanCount int
}

// TrackSources takes the first snapshot of request.
func (r *Reader) TrackSources(ctx context.Context, request Request) (*Tracker, error) {
	tracker := &Tracker{reader: r, request: request, latest: &Snapshot{TimeRange: request.TimeRange}}
	var err error
	if !request.TimeRange.IsEmpty() {
		tracker.latest, err = r.takeSnapshot(ctx, request)
	}
	if err == nil {
		tracker.request.TimeRange = tracker.latest.TimeRange
		tracker.request.Limit, tracker.request.ListObjects = catalog.ListLimit{}, nil
		tracker.request.FirstListingStart = 0
	}
	return tracker, err
}

// GetSnapshot returns the latest snapshot.
func (t *Tracker) GetSnapshot() *Snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest
}

// RunWithReplans calls work with the latest snapshot, and with a new one after each failure that a replan may fix.
func (t *Tracker) RunWithReplans(ctx context.Context, work func(*Snapshot) error) error {
	for {
		sources := t.GetSnapshot()
		err := work(sources)
		if err == nil {
			return nil
		}
		if err := t.HandleFailure(ctx, sources, err); err != nil {
			return err
		}
	}
}

// HandleFailure returns nil if the work that failed with cause on the snapshot used can be repeated on GetSnapshot.
// Otherwise it returns the query's error.
func (t *Tracker) HandleFailure(ctx context.Context, used *Snapshot, cause error) error {
	stale, isStale := errors.AsType[*StaleError](cause)
	if !isStale {
		return cause
	}
	if t.view != nil {
		return t.view.replaceSources(ctx, stale, used.FindSection(stale.ObjectKey))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.latest != used {
		return nil
	}
	if t.idleReplanCount == maxIdleReplans {
		return status.Errorf(status.Unavailable, "the query failed after %d replans: %s", t.replanCount, stale.Message)
	}
	config := &t.reader.config
	if config.Catalog.Environment().Sleep(ctx, time.Duration(min(t.replanCount, maxIdleReplans))*replanBackoff) != nil {
		return context.Cause(ctx)
	}
	t.replanCount++
	config.CountReplan()

	if _, isLevel0 := used.level0Partitions[stale.ObjectKey]; isLevel0 {
		if err := t.reader.readLedgers(ctx, used); err != nil {
			return err
		}
	} else if stale.ObjectKey != "" {
		config.Catalog.Invalidate(t.request.Tenant)
		t.request.hasMissedObject = true
	}
	next, err := t.reader.takeSnapshot(ctx, t.request)
	if err != nil {
		return err
	}
	if stale.ObjectKey != "" && next.FindSection(stale.ObjectKey) != nil {
		return t.reportMissingObject(stale.ObjectKey)
	}
	records := slices.Clone(next.Records)
	if hasMovedSource := next.dropNewRecords(used); !hasMovedSource {
		t.idleReplanCount++
	}
	if t.request.HasOnlyRecords {
		next.Records = records
	}
	t.latest = next
	return nil
}

func (t *Tracker) reportMissingObject(key string) error {
	t.reader.config.Logger.Error("a listed object is missing", "tenant", t.request.Tenant, "key", key)
	return status.Errorf(status.Internal, "object %s holds data in the query's range, but is missing from the bucket", key)
}
