package merge

import (
	"cmp"
	"context"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/probe"
)

// exclusionPass applies exclusions to one section.
type exclusionPass struct {
	localMerge
	stored     Section
	exclusions block.Exclusions
	refs       []block.Ref
	// isUnchanged tells for each of refs whether it has no excluded entry.
	isUnchanged []bool
}

// HasExcludedEntries reports whether exclusions contains an entry of stored.
func (m *Merger) HasExcludedEntries(ctx context.Context, stored Section, exclusions block.Exclusions) (bool, error) {
	return m.findExcludedEntries(ctx, stored, exclusions, func(*exclusionPass) error { return nil })
}

// RemoveExcludedEntries reports whether exclusions contains an entry of object. If so, it uploads the other entries as at most
// one object. That has the flags of object, which hold for any subset of its entries.
func (m *Merger) RemoveExcludedEntries(ctx context.Context, transaction *catalog.Transaction, object catalog.Object, exclusions block.Exclusions,
) (remaining []catalog.Object, hasExcluded bool, err error) {
	if exclusions.ContainsRange(object.Section.TimeRange) {
		return nil, true, nil
	}
	hasExcluded, err = m.findExcludedEntries(ctx, NewInput([]catalog.Object{object})[0], exclusions, func(pass *exclusionPass) error {
		writer, err := pass.writeRemainingEntries(ctx)
		if err != nil {
			return err
		}
		pass.newObject = transaction.NewObject
		// The new ID has no position in the old sorted run.
		object.SortedRun = m.newSortedRunID()
		object.SummaryOffset = 0
		object.SummaryLength = 0
		_, err = pass.uploadObject(ctx, writer, object)
		remaining = pass.output.Objects
		return err
	})
	return remaining, hasExcluded, err
}

// findExcludedEntries calls rewrite, with memory and a CPU slot, if stored has an excluded entry.
func (m *Merger) findExcludedEntries(ctx context.Context, stored Section, exclusions block.Exclusions, rewrite func(*exclusionPass) error,
) (hasExcluded bool, err error) {
	tenant := stored.Summary.Tenant
	mergeBytes := m.budget.allocateMerge([]Input{{stored}}, getWriterOptions(stored.IsDense), 1).totalBytes
	reservation, err := m.config.Memory.Reserve(ctx, memory.Request{
		Class: memory.Compaction, Tenant: tenant, Bytes: max(mergeBytes, copyMemoryFactor*min(stored.Summary.Length, m.budget.JoinBytes)),
	})
	if err != nil {
		return false, err
	}
	defer reservation.Release()
	pass := exclusionPass{localMerge: localMerge{Merger: m}, stored: stored, exclusions: exclusions}
	if pass.slot, err = m.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Compaction, Tenant: tenant}); err != nil {
		return false, err
	}
	defer pass.slot.Release()
	if err := pass.scanBlocks(ctx); err != nil || !slices.Contains(pass.isUnchanged, false) {
		return false, err
	}
	return true, rewrite(&pass)
}

// scanBlocks sets p.refs and p.isUnchanged. It reads the lines only of the blocks with a matching stream.
func (p *exclusionPass) scanBlocks(ctx context.Context) error {
	read := NewBucketReader(ctx, p.store.Bucket(), p.stored.Key)
	if err := p.slot.RunBlocking(ctx, func() (err error) {
		p.stored.Blocks, err = p.stored.readBlocks(read)
		return err
	}); err != nil {
		return err
	}
	p.refs = probe.AppendRefs(nil, p.stored.Key, p.stored.Blocks)
	p.isUnchanged = make([]bool, len(p.refs))
	scanner := block.NewScanner(block.ScanOptions{
		TimeRange: model.AllTime, Exclusions: p.exclusions, SkipLines: true, SkipMetadata: true, SkipIdentity: true, SkipTimes: true,
		Checkpoint: func() error { return p.slot.Checkpoint(ctx) },
	})
	defer scanner.Close()
	fetch := block.NewFetchFunc(func(string) block.ReadFunc { return read })
	var selected []uint32
	return scanner.ScanBlocks(p.refs, func(reads []block.Read) error {
		return p.slot.RunBlocking(ctx, func() error { return fetch(reads) })
	}, func(rows *block.Rows) error {
		selected = rows.ListRows(selected)
		p.isUnchanged[rows.Block] = len(selected) == rows.CountRows()
		return nil
	})
}

// writeRemainingEntries copies the unchanged blocks, and encodes the others again. It keeps their order.
func (p *exclusionPass) writeRemainingEntries(ctx context.Context) (*block.ObjectWriter, error) {
	if err := p.slot.RunBlocking(ctx, func() error {
		_, err := p.stored.loadData(ctx, p.store)
		return err
	}); err != nil {
		return nil, err
	}
	fetch := block.NewFetchFunc(func(string) block.ReadFunc { return block.NewBytesReader(p.stored.Data, p.stored.Summary.Offset) })
	yield := func() error { return p.slot.Checkpoint(ctx) }
	writer := block.NewObjectWriter(nil, getWriterOptions(p.stored.IsDense))
	for index, ref := range p.refs {
		var err error
		if p.isUnchanged[index] && p.stored.IsDense && ref.Info.Codec == block.CodecShred {
			err = writer.AppendBlock(ref, fetch)
		} else {
			entries := block.Merge([]block.Source{block.NewRefSource([]block.Ref{ref}, fetch)}, block.ScanOptions{TimeRange: model.AllTime, Exclusions: p.exclusions})
			_, err = WriteEntries(writer, entries, math.MaxInt64, yield)
			entries.Close()
		}
		if err := cmp.Or(err, writer.EndSortedRun(), yield()); err != nil {
			return nil, err
		}
	}
	return writer, nil
}
