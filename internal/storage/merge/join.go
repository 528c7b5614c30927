package merge

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
)

// Rounds leave a small object every few seconds, and a search of a day would make requests for each. A join copies the
// blocks of several into one object, grouped by service, without decoding their lines. The blocks of a joined object
// overlap, so it cannot be merged. A split, which is the reverse, is needed only by a rebuild or a forced compaction.

// Operation says how a Job rewrites its inputs.
type Operation uint8

const (
	// OperationMerge writes sorted runs.
	OperationMerge Operation = iota
	// OperationJoin writes one joined object for each input, or several if their indexes are full. The sections must be checked,
	// and need not be sorted.
	OperationJoin
	// OperationSplit writes one unchecked object for each block.
	OperationSplit
)

// copyMemoryFactor covers the sections of an input, the writer's pending frames, and its object.
const copyMemoryFactor = 3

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
	for len(refs) > 0 {
		writer := block.NewObjectWriter(nil, m.budget.GetWriterOptions(true))
		for isFull := false; len(refs) > 0 && !isFull; refs = refs[1:] {
			if err := cmp.Or(writer.AppendBlock(refs[0], fetch), m.memory.reserveLabels(writer.GetLabelBytes()), m.slot.Checkpoint(ctx)); err != nil {
				return err
			}
			isFull = !isJoin || writer.IsIndexFull()
		}
		if _, err := m.uploadObject(ctx, writer, catalog.Object{IsChecked: isJoin, IsJoined: isJoin, IsPublishedOnTime: isOnTime}); err != nil {
			return err
		}
	}
	return nil
}
