package merge

import (
	"cmp"
	"context"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
)

// exclusionPass applies exclusions to one section.
type exclusionPass struct {
	localMerge
	stored     Section
	exclusions block.Exclusions
	refs       []block.Ref
	// excludedCounts has an element for each of refs, and excludedCount is their sum.
	excludedCounts []int64
	excludedCount  int64
}

// CountExcludedEntries counts the entries of stored that exclusions contains.
func (m *Merger) CountExcludedEntries(ctx context.Context, stored Section, exclusions block.Exclusions) (int64, error) {
	return m.runExclusionPass(ctx, stored, exclusions, func(*exclusionPass) error { return nil })
}

// RemoveExcludedEntries counts the entries of object that exclusions contains. If there is one, it uploads the others as at most
// one object. That has the flags of object, which hold for any subset of its entries. It does not read an object of which
// nothing remains, so that may be damaged.
func (m *Merger) RemoveExcludedEntries(ctx context.Context, transaction *catalog.Transaction, object catalog.Object, exclusions block.Exclusions,
) (remaining []catalog.Object, excludedCount int64, err error) {
	if exclusions.ContainsRange(object.Section.TimeRange) {
		return nil, object.Section.EntryCount, nil
	}
	stored := Section{Key: object.Key(), Summary: object.Section, IsDense: object.IsDense}
	excludedCount, err = m.runExclusionPass(ctx, stored, exclusions, func(pass *exclusionPass) error {
		writer, err := pass.writeRemainingEntries(ctx)
		if err != nil {
			return err
		}
		pass.newObject = transaction.NewObject
		_, err = pass.uploadObject(ctx, writer, catalog.Object{
			// The new ID has no position in the old sorted run.
			SortedRun: max(m.environment.Random(), 1), CreatedAt: m.environment.Now().Unix(), PlacementKey: object.PlacementKey,
			IsSealed: object.IsSealed, IsChecked: object.IsChecked, IsJoined: object.IsJoined,
			HasEarlierCopies: object.HasEarlierCopies, IsPublishedOnTime: object.IsPublishedOnTime,
		})
		remaining = pass.output.Objects
		return err
	})
	entryCount := excludedCount
	for _, written := range remaining {
		entryCount += written.Section.EntryCount
	}
	if err == nil && excludedCount > 0 && entryCount != object.Section.EntryCount {
		err = fmt.Errorf("object %s has %d entries, but %d were kept or excluded", object.Key(), object.Section.EntryCount, entryCount)
	}
	return remaining, excludedCount, err
}

// runExclusionPass calls rewrite, with memory and a CPU slot, if stored has an excluded entry.
func (m *Merger) runExclusionPass(ctx context.Context, stored Section, exclusions block.Exclusions, rewrite func(*exclusionPass) error,
) (excludedCount int64, err error) {
	defer recovery.RecoverTo(&err)
	tenant, maxBytes := stored.Summary.Tenant, m.config.Memory.GetMaxBytes(memory.Compaction)
	mergeBytes := m.budget.allocateMerge([]Input{{stored}}, m.budget.GetWriterOptions(stored.IsDense), 1).totalBytes
	request := memory.Request{Class: memory.Compaction, Tenant: tenant, Bytes: min(mergeBytes+stored.Summary.Length, maxBytes)}
	err = m.config.Memory.RunWithRestart(ctx, request, func(reservation *memory.Reservation) (err error) {
		defer reservation.Release()
		pass := exclusionPass{localMerge: localMerge{Merger: m, memory: newMergeMemory(reservation, request.Bytes, maxBytes)}, stored: stored, exclusions: exclusions}
		if pass.slot, err = m.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Compaction, Tenant: tenant}); err != nil {
			return err
		}
		defer pass.slot.Release()
		err = pass.scanBlocks(ctx)
		if excludedCount = pass.excludedCount; err != nil || excludedCount == 0 {
			return err
		}
		return rewrite(&pass)
	})
	return excludedCount, err
}

// scanBlocks sets p.refs and the counts. It reads the lines only of the blocks with a matching stream.
func (p *exclusionPass) scanBlocks(ctx context.Context) error {
	readBucket := NewBucketReader(ctx, p.store.Bucket(), p.stored.Key)
	read := func(offset int64, dst []byte) error {
		return p.slot.RunBlocking(ctx, func() error { return readBucket(offset, dst) })
	}
	blocks, err := p.stored.readBlocks(read)
	if err != nil {
		return err
	}
	p.stored.Blocks = blocks
	for index := range blocks {
		p.refs = append(p.refs, block.Ref{Object: p.stored.Key, Info: &blocks[index]})
		p.excludedCounts = append(p.excludedCounts, blocks[index].EntryCount)
		p.excludedCount += blocks[index].EntryCount
	}
	if err := p.memory.reserveLabels(block.SumKeyBytes(blocks)); err != nil {
		return err
	}
	scanner := block.NewScanner(block.ScanOptions{
		TimeRange: model.AllTime, Exclusions: p.exclusions, SkipLines: true, SkipMetadata: true, SkipIdentity: true, SkipTimes: true,
		Checkpoint: func() error { return p.slot.Checkpoint(ctx) },
	})
	defer scanner.Close()
	return scanner.ScanBlocks(p.refs, block.NewFetchFunc(func(string) block.ReadFunc { return read }), func(rows *block.Rows) error {
		for _, span := range rows.Spans {
			p.excludedCounts[rows.Block] -= int64(span.To - span.From)
			p.excludedCount -= int64(span.To - span.From)
		}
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
	writer := block.NewObjectWriter(nil, p.budget.GetWriterOptions(p.stored.IsDense))
	yield := func() error { return cmp.Or(p.memory.reserveLabels(writer.GetLabelBytes()), p.slot.Checkpoint(ctx)) }
	for index, ref := range p.refs {
		var err error
		if p.excludedCounts[index] == 0 && p.stored.IsDense && ref.Info.Codec == block.CodecShred {
			err = writer.AppendBlock(ref, fetch)
		} else if p.excludedCounts[index] < ref.Info.EntryCount {
			source := block.NewRefSource([]block.Ref{ref}, fetch)
			entries := block.Merge([]block.Source{source}, block.ScanOptions{TimeRange: model.AllTime, Exclusions: p.exclusions})
			_, err = WriteEntries(writer, entries, 0, yield)
			entries.Close()
		}
		if err := cmp.Or(err, writer.EndSortedRun(), yield()); err != nil {
			return nil, err
		}
	}
	return writer, nil
}
