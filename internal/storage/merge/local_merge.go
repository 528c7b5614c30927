package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
	"ringlog/internal/sched/checkpoint"
)

// localMerge is the state of a Job that runs on this node.
type localMerge struct {
	*Merger
	Job
	newObject func() catalog.Object
	reader    sectionReader
	buffer    []byte
	slot      *sched.Slot
	output    Output
	memory    mergeMemory
	uploads   uploadBatch
}

// writeMerge runs job on this node, and uploads objects from newObject. After an error it deletes them.
func (m *Merger) writeMerge(ctx context.Context, job Job, newObject func() catalog.Object) (output Output, err error) {
	defer recovery.RecoverTo(&err) // A failed merge is repeated on other nodes, so a panic would end each in turn.
	allocation := m.budget.allocateMerge(job.Inputs, m.budget.GetWriterOptions(job.IsDense), job.concurrency)
	if job.Operation != OperationMerge {
		allocation.totalBytes = m.budget.estimateCopyMemory(job.Inputs)
	}
	request := memory.Request{Class: memory.Publish, Tenant: job.Inputs[0][0].Summary.Tenant, Bytes: allocation.totalBytes}
	switch job.Class {
	case sched.Round:
		request.Class = memory.Round
	case sched.Compaction:
		request.Class = memory.Compaction
	}
	maxBytes := min(m.budget.MergeBytes, m.config.Memory.GetMaxBytes(request.Class))
	err = m.config.Memory.RunWithRestart(ctx, request, func(reservation *memory.Reservation) error {
		local := localMerge{Merger: m, Job: job, newObject: newObject, memory: newMergeMemory(reservation, request.Bytes, maxBytes)}
		if err := local.writeOutputs(ctx, request.Tenant, allocation); err != nil {
			m.discardObjects(ctx, local.output.Objects)
			return err
		}
		output = local.output
		return nil
	})
	return output, err
}

// writeOutputs is one attempt of the merge. It releases its memory.
func (m *localMerge) writeOutputs(ctx context.Context, tenant string, allocation mergeAllocation) (err error) {
	defer recovery.RecoverTo(&err) // The caller deletes the uploads after a panic too.
	defer m.memory.reservation.Release()
	if m.slot, err = m.config.Scheduler.Acquire(ctx, sched.Request{Class: m.Class, Tenant: tenant}); err != nil {
		return err
	}
	defer m.slot.Release()
	m.reader = sectionReader{
		store: m.store, readAheadBytes: allocation.readAheadBytes, keyRange: m.keyRange, maxKeyBytes: m.budget.KeyBytes,
		runRead: func(read func() error) error { return m.slot.RunBlocking(ctx, read) },
	}
	if err := m.writeObjects(ctx, allocation); err != nil {
		return err
	}
	return m.sendUploadBatch(ctx)
}

func (m *localMerge) writeObjects(ctx context.Context, allocation mergeAllocation) error {
	if m.Operation != OperationMerge {
		return m.copyBlocks(ctx)
	}
	if m.slice != nil {
		return m.writeSlice(ctx)
	}
	writeDay := m.writeProbedRuns
	if len(m.probed) == 0 {
		writeDay, m.buffer = m.writeSortedRun, make([]byte, 0, allocation.outputBytes)
	}
	days, err := m.findDays(ctx)
	if err != nil {
		return err
	}
	for _, day := range days {
		if err := writeDay(ctx, GetDayRange(day).Intersect(m.TimeRange)); err != nil {
			return err
		}
	}
	return nil
}

func (m *localMerge) openInputs(ctx context.Context, timeRange model.TimeRange) (sources []block.Source, err error) {
	err = m.slot.RunBlocking(ctx, func() (err error) {
		sources, err = m.reader.openInputs(ctx, m.Inputs, timeRange)
		return err
	})
	return sources, err
}

// openEntries returns the merged entries of the inputs in timeRange. The caller closes the result unless there is an error.
func (m *localMerge) openEntries(ctx context.Context, timeRange model.TimeRange) (*block.Iterator, error) {
	sources, err := m.openInputs(ctx, timeRange)
	if err != nil {
		return nil, err
	}
	return block.Merge(sources, m.getScanOptions(timeRange)), nil
}

// openHeads returns the merged entries of the inputs in timeRange, without lines and metadata. The caller closes the
// result unless there is an error.
func (m *localMerge) openHeads(ctx context.Context, timeRange model.TimeRange) (*block.Iterator, error) {
	sources, err := m.openInputs(ctx, timeRange)
	if err != nil {
		return nil, err
	}
	options := m.getScanOptions(timeRange)
	options.SkipLines, options.SkipMetadata = true, true
	return block.Merge(sources, options), nil
}

func (m *localMerge) getScanOptions(timeRange model.TimeRange) block.ScanOptions {
	return block.ScanOptions{KeyRange: m.keyRange, TimeRange: timeRange, MaxKeyBytes: m.budget.KeyBytes}
}

// findDays returns, in order, every day in which the inputs have an entry to keep, and perhaps a few more.
func (m *localMerge) findDays(ctx context.Context) ([]int64, error) {
	days := map[int64]bool{}
	hasWideSection := false
	for _, input := range m.Inputs {
		for _, stored := range input {
			if kept := stored.Summary.TimeRange.Intersect(m.TimeRange); !kept.IsEmpty() {
				days[GetDay(kept.Min)], days[GetDay(kept.Max)] = true, true
				hasWideSection = hasWideSection || GetDay(kept.Max)-GetDay(kept.Min) > 1
			}
		}
	}
	if hasWideSection {
		// Each day costs a pass over the inputs, so the timestamps tell which of the days in between are needed.
		entries, err := m.openHeads(ctx, m.TimeRange)
		if err != nil {
			return nil, err
		}
		defer entries.Close()
		for entries.Next() {
			for _, entry := range entries.Run().Entries {
				days[GetDay(entry.Timestamp)] = true
			}
			if err := m.memory.reserveLabels(entries.GetKeyBytes()); err != nil {
				return nil, err
			}
		}
		if err := entries.Err(); err != nil {
			return nil, err
		}
	}
	return slices.Sorted(maps.Keys(days)), nil
}

// writeSortedRun uploads the entries of timeRange as objects of bounded size.
func (m *localMerge) writeSortedRun(ctx context.Context, timeRange model.TimeRange) error {
	entries, err := m.openEntries(ctx, timeRange)
	if err != nil {
		return err
	}
	defer entries.Close()
	for hasMore := true; hasMore; {
		if hasMore, err = m.writeObject(ctx, entries); err != nil {
			return err
		}
	}
	m.output.DuplicateCount += entries.Stats().Duplicates
	return nil
}

// WriteEntries is writer.WriteFrom(entries, targetBytes), with calls of yield after each run and within large blocks.
// With a targetBytes of 0 it writes all entries.
func WriteEntries(writer *block.ObjectWriter, entries *block.Iterator, targetBytes int64, yield func() error,
) (hasMore bool, err error) {
	writer.Checkpoints = checkpoint.NewCounter(yield)
	for targetBytes == 0 || writer.Size() < targetBytes {
		// With a target that is already reached, WriteFrom returns after one run or one copied block.
		if hasMore, err = writer.WriteFrom(entries, 1); !hasMore {
			return false, err
		}
		if err := yield(); err != nil {
			return false, err
		}
		if targetBytes > 0 && writer.IsIndexFull() {
			return true, nil
		}
	}
	return writer.WriteFrom(entries, targetBytes)
}

// writeObject uploads the next entries as one object, unless there are none.
func (m *localMerge) writeObject(ctx context.Context, entries *block.Iterator) (hasMore bool, err error) {
	options := m.budget.GetWriterOptions(m.IsDense)
	options.HasSearchPrefix = false // Only slices are cached with a search prefix.
	writer := block.NewObjectWriter(m.buffer, options)
	hasMore, err = WriteEntries(writer, entries, m.budget.ObjectBytes, func() error {
		return cmp.Or(m.memory.reserveLabels(entries.GetKeyBytes()+writer.GetLabelBytes()), m.slot.Checkpoint(ctx))
	})
	if err != nil {
		return false, err
	}
	m.buffer, err = m.uploadObject(ctx, writer, catalog.Object{IsChecked: m.IsDense && !m.IsSpare, IsSpare: m.IsSpare})
	return hasMore, err
}

// uploadObject finishes writer and uploads its object, unless that is empty. object holds the flags for its entry in the
// manifest. It returns the writer's buffer.
func (m *localMerge) uploadObject(ctx context.Context, writer *block.ObjectWriter, object catalog.Object) ([]byte, error) {
	allocated := m.newObject()
	info, err := writer.EndSection(allocated.Section.Tenant)
	if err != nil {
		return nil, err
	}
	data, _, err := writer.Finish()
	if err != nil || info.Section.EntryCount == 0 {
		return data, err
	}
	object.ID = allocated.ID
	object.Section = info.Section
	isCached := m.Class == sched.Round && object.IsDense ||
		m.Class == sched.Publish && m.store.IsRecent(object.Section.TimeRange.Max) && m.findOwnObjectID(&object)
	if err := DescribeBlocks(&object, block.NewBytesReader(data, 0)); err != nil {
		return nil, err
	}
	if object.IsChecked {
		if data, err = m.appendSummary(ctx, data, &object); err != nil {
			return nil, err
		}
	}
	object.Size = int64(len(data))
	m.output.Objects = append(m.output.Objects, object)
	return data, m.addUpload(ctx, upload{key: object.Key(), data: data, isCached: isCached, prefix: info.SearchPrefix})
}
