package compactor

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched/cpuload"
)

// pacingFactor is how much longer a paced merge sleeps than it computes, which limits it to a quarter of a core.
const pacingFactor = 3

// mergeJob describes the merge of stored sections of one tenant into one sorted run for each day.
type mergeJob struct {
	transaction *catalog.Transaction
	inputs      []mergeInput
	// keyRange and timeRange select the entries to keep.
	keyRange  block.KeyRange
	timeRange model.TimeRange
	// isDense and isSealed become the fields of catalog.Object with these names.
	isDense, isSealed bool
	memory            *semaphore.Weighted
	// concurrency is the number of such merges that should fit in memory together. 0 means 1.
	concurrency  int
	isPaced      bool
	publishPacer publishPacer
	// workers, if not nil, runs the merge in parts. Otherwise it runs on the calling goroutine.
	workers *workerPool
}

// MergeOutput is the result of a merge, or of a part of one.
type MergeOutput struct {
	// Objects holds every object whose upload was attempted. Those of one day are in sorted order.
	Objects        []catalog.Object
	DuplicateCount int64
}

// merger is the state of a mergeJob that runs on this node.
type merger struct {
	*Compactor
	mergeJob
	newObject func() catalog.Object
	reader    sectionReader
	buffer    []byte
	// computingSince is when the merger last acquired a processor.
	computingSince time.Time
	output         MergeOutput
}

// writeMerge runs job on this node, and uploads objects from newObject. After an error it deletes them.
func (c *Compactor) writeMerge(ctx context.Context, job mergeJob, newObject func() catalog.Object) (MergeOutput, error) {
	m := merger{Compactor: c, mergeJob: job, newObject: newObject}
	if err := m.writeOutputs(ctx); err != nil {
		c.discardObjects(ctx, m.output.Objects)
		return MergeOutput{}, err
	}
	return m.output, nil
}

func (m *merger) writeOutputs(ctx context.Context) error {
	if m.isPaced {
		if err := m.pacedMerges.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.pacedMerges.Release(1)
	}
	allocation := m.budget.allocateMerge(m.inputs, getWriterOptions(m.isDense), m.concurrency)
	if err := m.memory.Acquire(ctx, allocation.totalBytes); err != nil {
		return err
	}
	defer m.memory.Release(allocation.totalBytes)
	m.buffer = make([]byte, 0, allocation.outputBytes)
	defer func() { m.buffer = nil }()
	m.reader = sectionReader{
		bucket: m.bucket, readAheadBytes: allocation.readAheadBytes, keyRange: m.keyRange,
		runRead: func(read func() error) error { return m.runBlocking(ctx, read) },
	}
	m.acquireProcessor(ctx)
	defer m.releaseProcessor()

	days, err := m.findDays(ctx)
	if err != nil {
		return err
	}
	for _, day := range days {
		if err := m.writeSortedRun(ctx, getDayRange(day).Intersect(m.timeRange)); err != nil {
			return err
		}
	}
	return nil
}

// acquireProcessor ignores cancellation, so that every release has an acquisition. No holder keeps one for long.
func (m *merger) acquireProcessor(ctx context.Context) {
	_ = m.processors.Acquire(context.WithoutCancel(ctx), 1)
	m.computingSince = time.Now()
	cpuload.ReportParallelism(m.computingCount.Add(1))
}

func (m *merger) releaseProcessor() {
	m.computingCount.Add(-1)
	m.processors.Release(1)
}

// runBlocking runs operation, which may wait for the bucket, without a processor. It also paces the merge.
func (m *merger) runBlocking(ctx context.Context, operation func() error) error {
	pause, mayPause := pacingFactor*time.Since(m.computingSince), m.forcedPassCount.Load() == 0
	if mayPause && m.publishPacer.shouldPause(time.Now(), cpuload.GetWriteCount(), m.loadMeter.GetLoad()) {
		// A publication runs many merges. Keeping the processor paces them together.
		if err := m.environment.Sleep(ctx, pause); err != nil {
			return err
		}
	}
	m.releaseProcessor()
	defer m.acquireProcessor(ctx)
	if mayPause && m.isPaced {
		if err := m.environment.Sleep(ctx, pause); err != nil {
			return err
		}
	}
	cpuload.Yield(m.computingCount.Load() + 1)
	return operation()
}

func (m *merger) openInputs(ctx context.Context, timeRange model.TimeRange) (sources []block.Source, err error) {
	err = m.runBlocking(ctx, func() (err error) {
		sources, err = m.reader.openInputs(ctx, m.inputs, timeRange)
		return err
	})
	return sources, err
}

// findDays returns, in order, every day in which the inputs have an entry to keep, and perhaps a few more.
func (m *merger) findDays(ctx context.Context) ([]int64, error) {
	days := map[int64]bool{}
	hasWideSection := false
	for _, input := range m.inputs {
		for _, stored := range input {
			if kept := stored.section.TimeRange.Intersect(m.timeRange); !kept.IsEmpty() {
				days[getDay(kept.Min)], days[getDay(kept.Max)] = true, true
				hasWideSection = hasWideSection || getDay(kept.Max)-getDay(kept.Min) > 1
			}
		}
	}
	if hasWideSection {
		// Each day costs a pass over the inputs, so the timestamps tell which of the days in between are needed.
		sources, err := m.openInputs(ctx, m.timeRange)
		if err != nil {
			return nil, err
		}
		entries := block.Merge(sources, block.ScanOptions{KeyRange: m.keyRange, TimeRange: m.timeRange, SkipLines: true, SkipMetadata: true})
		defer entries.Close()
		for entries.Next() {
			for _, entry := range entries.Run().Entries {
				days[getDay(entry.Timestamp)] = true
			}
		}
		if err := entries.Err(); err != nil {
			return nil, err
		}
	}
	return slices.Sorted(maps.Keys(days)), nil
}

// writeSortedRun uploads the entries of timeRange as objects of bounded size.
func (m *merger) writeSortedRun(ctx context.Context, timeRange model.TimeRange) error {
	sources, err := m.openInputs(ctx, timeRange)
	if err != nil {
		return err
	}
	entries := block.Merge(sources, block.ScanOptions{KeyRange: m.keyRange, TimeRange: timeRange})
	defer entries.Close()
	for hasMore := true; hasMore; {
		if hasMore, err = m.writeObject(ctx, entries); err != nil {
			return err
		}
	}
	m.output.DuplicateCount += entries.Stats().Duplicates
	return nil
}

// writeEntries is writer.WriteFrom(entries, targetBytes), with a call of yield after each block up to targetBytes.
func writeEntries(writer *block.ObjectWriter, entries *block.Iterator, targetBytes int64, yield func() error,
) (hasMore bool, err error) {
	for size := writer.Size(); size < targetBytes; {
		// With a target that is already reached, WriteFrom returns after one run or one copied block.
		if hasMore, err = writer.WriteFrom(entries, 1); !hasMore {
			return false, err
		}
		if writer.Size() > size {
			size = writer.Size()
			if err := yield(); err != nil {
				return false, err
			}
		}
	}
	return writer.WriteFrom(entries, targetBytes)
}

// writeObject uploads the next entries as one object, unless there are none.
func (m *merger) writeObject(ctx context.Context, entries *block.Iterator) (hasMore bool, err error) {
	writer := block.NewObjectWriter(m.buffer, getWriterOptions(m.isDense))
	hasMore, err = writeEntries(writer, entries, m.budget.objectBytes, func() error { return m.runBlocking(ctx, ctx.Err) })
	if err != nil {
		return false, err
	}
	object := m.newObject()
	info, err := writer.EndSection(object.Section.Tenant)
	if err != nil {
		return false, err
	}
	if m.buffer, _, err = writer.Finish(); err != nil || info.Section.EntryCount == 0 {
		return hasMore, err
	}
	object.Section, object.Size = info.Section, int64(len(m.buffer))
	object.SetKeyBounds(info.FirstKey, info.LastKey)
	m.output.Objects = append(m.output.Objects, object)
	return hasMore, m.runBlocking(ctx, func() error { return m.bucket.Put(ctx, object.Key(), m.buffer) })
}
