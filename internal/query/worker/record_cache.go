package worker

import (
	"cmp"
	"context"
	"errors"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/quorum"
)

// A large tenant's newest seconds are records, and every search of the tenant scans all of them. Reading a record from the
// WAL and decompressing it costs ten times as much as searching its lines, so searches share that work through the cache.
//
// A record is immutable, and the scanner applies deletions to a cached record as to any other. A task may scan a cached record
// after its flush: the task's snapshot lists it, and sources may overlap.

// minCachedRecordBytes is the size of a task's recent records from which it caches them.
const minCachedRecordBytes = 2 << 20

type recordKey struct {
	tenant string
	record quorum.RecordKey
}

// cachesRecord reports whether the task adds listed to the cache.
func (t *Task) cachesRecord(listed *quorum.ListedRecord) bool {
	return t.recentRecordBytes >= minCachedRecordBytes && t.isRecent(listed)
}

func (t *Task) isRecent(listed *quorum.ListedRecord) bool {
	return listed.TimeRange.Max >= t.minRecentTimestamp
}

// measureRecentRecords sets t.minRecentTimestamp and t.recentRecordBytes.
func (t *Task) measureRecentRecords() {
	t.minRecentTimestamp = time.Now().Add(-maxCachedSectionAge).UnixNano()
	for index := range t.Records {
		if t.isRecent(&t.Records[index]) {
			t.recentRecordBytes += t.Records[index].RawBytes
		}
	}
}

// ScanRecord is scanner.ScanRecord for Records[index]. It treats a missing or damaged record as VisitRecord does.
func (t *Task) ScanRecord(ctx context.Context, scanner *block.Scanner, index int, visit func(*block.Rows) error) (isRead bool, err error) {
	listed, cache := &t.Records[index], t.worker.records
	key := recordKey{t.header.Tenant, listed.GetKey()}
	if shared, isCached := cache.getValue(key); isCached {
		err := scanner.ScanSharedRecord(shared, visit)
		if errors.Is(err, block.ErrCorrupt) {
			cache.entries.Invalidate(key)
			return true, t.explainRecordError(listed, err)
		}
		return true, cmp.Or(err, t.Checkpoint(ctx))
	}
	err = t.VisitRecord(ctx, index, func(record []byte) error {
		isRead = true
		if !t.cachesRecord(listed) {
			return scanner.ScanRecord(record, visit)
		}
		shared, err := block.NewSharedRecord(record, func() error { return t.Checkpoint(ctx) })
		if err != nil {
			return err
		}
		cache.setValue(key, shared, shared.GetMemoryBytes()+listed.RawBytes)
		return scanner.ScanSharedRecord(shared, visit)
	})
	return isRead, err
}
