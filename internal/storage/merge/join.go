package merge

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
)

// Slices are small and span all services, so a search of a day would make requests for each. A join copies the blocks of many
// into a few objects, sorted by service, without encoding their lines again. The blocks of a joined object overlap, so it cannot
// be merged. A split, which is the reverse, is needed only by a rebuild or a forced compaction.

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

// estimateCopyMemory covers the sections of inputs, the writer's pending frames, and its object.
func (b *Budget) estimateCopyMemory(inputs []Input) int64 {
	return SumInputBytes(inputs) + 2*min(SumInputBytes(inputs), b.JoinedObjectBytes)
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
	fetch := block.NewFetchFunc(func(key string) block.ReadFunc { return readers[key] })
	isJoin := m.Operation == OperationJoin
	isOnTime := !slices.ContainsFunc(sections, func(stored Section) bool { return !stored.IsPublishedOnTime })
	inputBytes := SumInputBytes(m.Inputs)
	objectBytes := inputBytes / (1 + (inputBytes-1)/m.budget.JoinedObjectBytes)
	for len(refs) > 0 {
		writer := block.NewObjectWriter(nil, m.budget.GetWriterOptions(true))
		for isFull := false; len(refs) > 0 && !isFull; refs = refs[1:] {
			if err := cmp.Or(writer.AppendBlock(refs[0], fetch), m.memory.reserveLabels(writer.GetLabelBytes()), m.slot.Checkpoint(ctx)); err != nil {
				return err
			}
			isFull = !isJoin || writer.IsIndexFull() || writer.Size() >= objectBytes
		}
		if _, err := m.uploadObject(ctx, writer, catalog.Object{IsChecked: isJoin, IsJoined: isJoin, IsPublishedOnTime: isOnTime}); err != nil {
			return err
		}
	}
	return nil
}
