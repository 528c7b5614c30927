package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/storage/table"
)

const (
	// A scan holds up to maxScanBufferBytes of stored frames.
	maxScanBufferBytes = 8 << 20
	// indexExpansion approximates the ratio of a parsed index to a stored one.
	indexExpansion = 4
	// initialResultBytes is reserved for the result of every task.
	initialResultBytes = 256 << 10
	// unaccountedLabelBytes is the memory for the labels of one entry that needs no reservation.
	unaccountedLabelBytes = 512 << 10
)

// Task is one request of a coordinator. It belongs to one goroutine.
type Task struct {
	Sections []*snapshot.Section
	// Records is grouped by partition, and has no holders.
	Records []quorum.ListedRecord

	worker *Worker
	header wire.Header
	slot   *sched.Slot
	memory *memory.TaskReservation
	// exclusions and purgedObjects are the compiled deletions of header.
	exclusions    block.Exclusions
	purgedObjects map[string]bool
	// The reservation is for the stored input, the largest decoded block, the labels of one entry and the result.
	inputBytes, blockBytes, labelBytes, resultBytes int64
	// indexBytes is the peak of the parsed indexes that the task holds. It keeps retainedIndexBytes until it ends.
	indexBytes, retainedIndexBytes int64
	restartCount                   int
	missingRecords                 []int
	// recentRecordBytes is the uncompressed size of the records that end at or after minRecentTimestamp.
	recentRecordBytes, minRecentTimestamp int64
	// unreadableRecord is the first error of a record that this replica holds.
	unreadableRecord error
	// cachedObjects holds the keys of the objects that the task may have read from, or added to, the disk cache.
	cachedObjects map[string]bool
	// hasSeenCorruption makes Fetch read only the bucket.
	hasSeenCorruption bool
	// overflow is nil unless the result is oversized.
	overflow *memory.Overflow
	hasher   table.Hasher

	scanned                     wire.Statistics
	bucketRequests, bucketBytes atomic.Int64
}

func (w *Worker) newTask(header wire.Header, sources wire.Sources) (_ *Task, err error) {
	t := &Task{worker: w, header: header, resultBytes: initialResultBytes, cachedObjects: map[string]bool{}}
	if t.Sections, err = sources.DecodeSections(header.Tenant); err != nil {
		return nil, err
	}
	for _, records := range sources.Records {
		if t.Records, err = quorum.AppendListedRecords(t.Records, records.Partition, records.List); err != nil {
			return nil, err
		}
	}
	t.measureRecentRecords()
	var storedBytes int64
	for index := range t.Records {
		storedBytes = max(storedBytes, t.Records[index].Size)
		t.blockBytes = max(t.blockBytes, min(t.Records[index].RawBytes, 2*block.DefaultBlockBytes))
	}
	for _, section := range t.Sections {
		storedBytes = max(storedBytes, min(storedBytes+section.Summary.Length, maxScanBufferBytes))
		t.inputBytes += indexExpansion * section.Summary.IndexLength
	}
	t.inputBytes += header.QueryBytes + storedBytes
	return t, nil
}

// errRestart makes Task.run release the task's resources, and run it again with getMemoryBytes.
var errRestart = errors.New("the task must restart with more memory")

// run calls compute until it has had enough memory for long enough. After corrupt data, which may have come from the disk cache, it
// repeats it once without reading that cache.
func (t *Task) run(ctx context.Context, compute func(context.Context) error) error {
	config := &t.worker.config
	t.memory = config.Memory.NewTaskReservation(t.getMemoryClass(), t.header.Tenant, t.header.Priority, t.header.IsOfHeavyQuery(time.Now()))
	for {
		err := t.memory.Run(ctx, t.getMemoryBytes(), func(ctx context.Context) (err error) {
			request := t.header.GetSlotRequest()
			request.ScansBacklog = len(t.Records) > 0 && t.Records[len(t.Records)-1].ID.IsLargeTenantObject()
			if t.slot, err = config.Scheduler.Acquire(ctx, request); err != nil {
				return err
			}
			if err := t.compileDeletions(); err != nil {
				return err
			}
			t.missingRecords = nil
			return compute(ctx)
		})
		isCorrupt := errors.Is(err, block.ErrCorrupt)
		if isCorrupt {
			t.evictCachedObjects()
		}
		if !errors.Is(err, errRestart) && !errors.Is(err, memory.ErrPreempted) && (!isCorrupt || t.hasSeenCorruption) {
			return cmp.Or(err, t.unreadableRecord)
		}
		t.hasSeenCorruption = t.hasSeenCorruption || isCorrupt
		t.scanned = wire.Statistics{} // A discarded run must not count toward the tenant's limit or usage.
		t.releaseResources()
		if err := t.waitForOverflow(ctx); err != nil {
			return err
		}
	}
}

func (t *Task) evictCachedObjects() {
	for key := range t.cachedObjects {
		t.worker.config.DiskCache.Remove(key)
	}
}

func (t *Task) getMemoryClass() memory.Class {
	if len(t.Sections) == 0 {
		return memory.LocalScan
	}
	return memory.Scan
}

func (t *Task) releaseResources() {
	t.slot.Release()
	t.memory.Release()
	t.releaseOverflow()
}

// Checkpoint lets other work use the CPU. A handler calls it at least once per millisecond, and stops on an error.
func (t *Task) Checkpoint(ctx context.Context) error { return t.slot.Checkpoint(ctx) }

// RunBlocking releases the CPU slot while operation, such as a cache load, runs.
func (t *Task) RunBlocking(ctx context.Context, operation func() error) error {
	return t.slot.RunBlocking(ctx, operation)
}

// TryReserveResult returns the size, up to size, that a result can have without a wait for memory.
func (t *Task) TryReserveResult(size int64) int64 {
	if size > t.resultBytes && t.memory.TryGrow(t.getMemoryBytes()-t.resultBytes+size) {
		t.resultBytes = size
	}
	return min(size, t.resultBytes)
}

// ReserveResult accounts for a result that has grown to size bytes. The handler must return its error.
func (t *Task) ReserveResult(size int64) error {
	if size <= t.resultBytes {
		return nil
	}
	if err := wire.CheckResultSize(t.worker.config.Memory, size); err != nil {
		return err
	}
	t.resultBytes = size + size/4
	err := t.growReservation()
	if err != nil {
		t.resultBytes <<= t.restartCount
		t.restartCount++
	}
	return err
}

// ReserveLabels accounts for size bytes of labels that a pipeline has extracted from one entry. The handler must return its error.
func (t *Task) ReserveLabels(size int64) error {
	if size <= max(t.labelBytes, unaccountedLabelBytes) {
		return nil
	}
	t.labelBytes = size + size/4
	return t.growReservation()
}

func (t *Task) growReservation() error {
	if t.memory.TryGrow(t.getMemoryBytes()) {
		return nil
	}
	if t.memory.GetBytes() < t.worker.config.Memory.GetMaxBytes(t.getMemoryClass()) {
		return errRestart
	}
	// Waiting would not yield more. The task has the whole reserve of its class, which must do for its bounded input.
	if t.isOversized(t.memory.GetBytes()) {
		return t.growOverflow(t.memory.GetBytes())
	}
	return nil
}

func (t *Task) getMemoryBytes() int64 {
	return t.inputBytes + t.indexBytes + t.blockBytes + t.labelBytes + t.resultBytes
}

// GetGuaranteedResultBytes returns a size of a result that fits in the reserve of every class of tasks.
func (t *Task) GetGuaranteedResultBytes() int64 {
	return t.worker.config.Memory.GetGuaranteedBytes(memory.LocalScan) / 2
}

// AddScanStats counts the work of a scanner or a merge.
func (t *Task) AddScanStats(stats block.Stats) {
	t.scanned.Add(wire.Statistics{ProcessedBytes: stats.BytesProcessed, ProcessedLines: stats.LinesProcessed})
}

func (t *Task) getStatistics() wire.Statistics {
	total := t.scanned
	total.Add(wire.Statistics{BucketRequests: t.bucketRequests.Load(), BucketBytes: t.bucketBytes.Load(), QueueTime: t.slot.GetWaitTime()})
	return total
}

// VisitRecord calls visit with the payload of Records[index], which is valid only during the call.
//
// If the node does not hold the record, the reply says so, and the coordinator finds its entries elsewhere. If the record is
// damaged, the task fails when the handler returns: a replica finds damage only by reading, so it should read on.
func (t *Task) VisitRecord(ctx context.Context, index int, visit func(record []byte) error) error {
	listed, reader := &t.Records[index], t.worker.config.Records
	payload := bufferpool.Get(int(listed.Size))
	defer func() { bufferpool.Put(payload) }()
	var err error
	if reader != nil {
		read := func() { payload, err = reader.ReadRecord(listed.Partition, listed.ID, payload) }
		if err := t.slot.RunDiskRead(ctx, read); err != nil {
			return err
		}
	}
	switch {
	case reader == nil || err != nil && status.GetCode(err) == status.NotFound:
		t.missingRecords = append(t.missingRecords, index)
	case err != nil:
		t.unreadableRecord = cmp.Or(t.unreadableRecord, status.Errorf(status.Unavailable, "%w", t.explainRecordError(listed, err)))
	default:
		if err = visit(payload); errors.Is(err, block.ErrCorrupt) {
			return t.explainRecordError(listed, err)
		} else if err != nil {
			return err
		}
	}
	return t.Checkpoint(ctx)
}

func (t *Task) explainRecordError(listed *quorum.ListedRecord, err error) error {
	return fmt.Errorf("record %s of partition %d on node %s: %w", listed.ID, listed.Partition, t.worker.config.Server.GetPeer().ID, err)
}
