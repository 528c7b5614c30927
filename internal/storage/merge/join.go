package merge

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// Slices are small and span all services, so a search of a day would make requests for each. A join writes the blocks
// of many to a few objects, sorted by service and time. It copies the large blocks. Small ones take a tenth more space,
// and a search of them three times as long, so it encodes neighbors again as one. The blocks of a joined object
// overlap, so it cannot be merged. A split, which is the reverse, is needed only by a rebuild or a forced compaction.

// Operation says how a Job rewrites its inputs.
type Operation uint8

const (
	// OperationMerge writes sorted runs.
	OperationMerge Operation = iota
	// OperationJoin writes joined objects for each input, each with a range of its services. The sections must be checked,
	// and need not be sorted.
	OperationJoin
	// OperationSplit writes one unchecked object for each block.
	OperationSplit
)

// getCombinedBlockBytes bounds the decoded blocks that a join encodes as one. A search of a few seconds reads all of
// them.
func (b *Budget) getCombinedBlockBytes() int64 {
	return int64(b.GetWriterOptions(true).BlockBytes) * 3 / 4
}

// estimateCopyMemory covers the sections of inputs, the writer's pending frames, and either the encoder or the finished
// object.
func (b *Budget) estimateCopyMemory(inputs []Input) int64 {
	objectBytes := min(SumInputBytes(inputs), b.JoinedObjectBytes)
	return SumInputBytes(inputs) + objectBytes +
		max(objectBytes, encoderBlockCount*min(sumDecodedBytes(inputs), b.getCombinedBlockBytes()))
}

// copyInputs runs a join or a split as one part for each input.
func (m *Merger) copyInputs(ctx context.Context, job Job) (Output, error) {
	parts := make([]Part, len(job.Inputs))
	for index := range parts {
		parts[index] = Part{Inputs: job.Inputs[index : index+1], Operation: job.Operation, Class: job.Class}
	}
	if job.Workers != nil {
		return m.runParts(ctx, job.Transaction, parts, job.Workers.CountSlots(), job.Workers.writePart)
	}
	return m.runParts(ctx, job.Transaction, parts, 1, m.writeLocalPart)
}

// copyBlocks uploads the blocks of the only input.
func (m *localMerge) copyBlocks(ctx context.Context) error {
	sections := slices.Clone(m.Inputs[0])
	blockLists := make([][]block.Info, len(sections))
	err := m.slot.RunBlocking(ctx, func() error {
		return m.environment.RunTasks(len(sections), MaxParallelReads, func(index int) (err error) {
			blockLists[index], err = sections[index].loadData(ctx, m.store)
			return err
		})
	})
	if err != nil {
		return err
	}
	var refs []block.Ref
	readers := map[string]block.ReadFunc{}
	for index, stored := range sections {
		readers[stored.Key] = block.NewBytesReader(stored.Data, stored.Summary.Offset)
		for _, info := range blockLists[index] {
			refs = append(refs, block.Ref{Object: stored.Key, Info: &info})
		}
	}
	slices.SortStableFunc(refs, func(a, b block.Ref) int {
		return cmp.Or(bytes.Compare(GetServicePrefix(a.Info.FirstKey), GetServicePrefix(b.Info.FirstKey)),
			cmp.Compare(a.Info.TimeRange.Max, b.Info.TimeRange.Max))
	})
	copier := blockCopier{
		localMerge: m, fetch: block.NewFetchFunc(func(key string) block.ReadFunc { return readers[key] }),
		template: catalog.Object{
			IsChecked: m.Operation == OperationJoin, IsJoined: m.Operation == OperationJoin,
			IsPublishedOnTime: !slices.ContainsFunc(sections, func(stored Section) bool { return !stored.IsPublishedOnTime }),
		},
	}
	if inputBytes := SumInputBytes(m.Inputs); m.Operation == OperationJoin {
		copier.objectBytes = inputBytes / (1 + (inputBytes-1)/m.budget.JoinedObjectBytes)
	}
	return copier.writeBlocks(ctx, refs)
}

// blockCopier writes the objects of a join or a split.
type blockCopier struct {
	*localMerge
	fetch    block.FetchFunc
	template catalog.Object
	// objectBytes is the size at which an object ends.
	objectBytes int64
	// writer is nil between two objects.
	writer *block.ObjectWriter
}

func (c *blockCopier) writeBlocks(ctx context.Context, refs []block.Ref) (err error) {
	var small []block.Ref
	var smallBytes int64
	for _, ref := range refs {
		size, maxBytes := ref.Info.EstimateDecodedBytes(), c.budget.getCombinedBlockBytes()
		if c.Operation != OperationJoin || size > maxBytes/2 {
			err = c.appendBlock(ctx, ref, c.fetch)
		} else {
			if smallBytes+size > maxBytes {
				err, small, smallBytes = c.combineBlocks(ctx, small), nil, 0
			}
			small, smallBytes = append(small, ref), smallBytes+size
		}
		if err != nil {
			return err
		}
	}
	if err := c.combineBlocks(ctx, small); err != nil || c.writer == nil {
		return err
	}
	return c.closeObject(ctx)
}

// combineBlocks appends the entries of refs in new blocks.
func (c *blockCopier) combineBlocks(ctx context.Context, refs []block.Ref) error {
	fetch := c.fetch
	if len(refs) > 1 {
		blocks, read, err := c.mergeBlocks(ctx, refs)
		if err != nil {
			return err
		}
		refs, fetch = nil, block.NewFetchFunc(func(string) block.ReadFunc { return read })
		for index := range blocks {
			refs = append(refs, block.Ref{Info: &blocks[index]})
		}
	}
	for _, ref := range refs {
		if err := c.appendBlock(ctx, ref, fetch); err != nil {
			return err
		}
	}
	return nil
}

// mergeBlocks returns a section in memory with the entries of refs.
func (c *blockCopier) mergeBlocks(ctx context.Context, refs []block.Ref) ([]block.Info, block.ReadFunc, error) {
	sources := make([]block.Source, len(refs))
	for index := range refs {
		sources[index] = block.NewRefSource(refs[index:index+1], c.fetch)
	}
	entries := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime})
	defer entries.Close()
	options := c.budget.GetWriterOptions(true)
	options.HasSearchPrefix = false
	writer := block.NewObjectWriter(nil, options)
	_, writeError := WriteEntries(writer, entries, 0, func() error { return c.slot.Checkpoint(ctx) })
	info, sectionError := writer.EndSection(c.Inputs[0][0].Summary.Tenant)
	data, _, err := writer.Finish()
	if err = cmp.Or(writeError, sectionError, err); err != nil {
		return nil, nil, err
	}
	c.output.DuplicateCount += entries.Stats().Duplicates
	read := block.NewBytesReader(data, 0)
	blocks, err := block.ReadBlockList(info.Section, read)
	return blocks, read, err
}

func (c *blockCopier) appendBlock(ctx context.Context, ref block.Ref, fetch block.FetchFunc) error {
	if c.writer == nil {
		c.writer = block.NewObjectWriter(nil, c.budget.GetWriterOptions(true))
	}
	if err := cmp.Or(c.writer.AppendBlock(ref, fetch), c.memory.reserveLabels(c.writer.GetLabelBytes()),
		c.slot.Checkpoint(ctx)); err != nil {
		return err
	}
	if c.writer.Size() >= c.objectBytes || c.writer.IsIndexFull() {
		return c.closeObject(ctx)
	}
	return nil
}

func (c *blockCopier) closeObject(ctx context.Context) error {
	_, err := c.uploadObject(ctx, c.writer, c.template)
	c.writer = nil
	return err
}
