package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
)

// A tenant chooses the filters of its deletions, so their evaluation can take any time, and memory.Compaction serves its waiters in
// arrival order. A pass therefore evaluates them once, in a scan that holds little memory and gives it up between chunks of blocks.
// Even one block can take minutes, so the costly scans of all tenants take turns, and give up their memory within a block too.
const (
	// scanChunkBytes is the raw size at which a chunk takes no further block.
	scanChunkBytes = 4 << 20
	// scanSliceDuration is the time after which a scan starts no further chunk with its reservation.
	scanSliceDuration = time.Second
	// costlyChunkTime is the compute time after which a scan abandons its chunk, and counts as costly.
	costlyChunkTime = 2 * time.Second
)

var errCostlyScan = errors.New("the scan of a chunk has exceeded costlyChunkTime")

// exclusionPass applies exclusions to one section.
type exclusionPass struct {
	*Merger
	stored     Section
	exclusions block.Exclusions
	// results has an element for each scanned block, and excludedCount is the sum of their counts.
	results       []blockResult
	excludedCount int64
	isScanned     bool
	isCostly      bool
	// matches belongs to the first block without a result, if isCostly is set.
	matches matchLog
}

type blockResult struct {
	excludedCount int64
	// keptRows is nil unless the block has both excluded and other entries.
	keptRows []bool
}

// exclusionStep is a part of an exclusionPass that holds memory and a CPU slot.
type exclusionStep struct {
	localMerge
	stored Section
	read   block.ReadFunc
	refs   []block.Ref
}

func estimateScanMemory(stored Section) int64 {
	return estimateInputMemory(Input{stored}, scanChunkBytes)
}

// GetExclusionConcurrency returns how many of objects one tenant may scan at once, so that half of the memory remains for others.
func (m *Merger) GetExclusionConcurrency(objects []catalog.Object) int {
	scanBytes := int64(1)
	for _, object := range objects {
		scanBytes = max(scanBytes, estimateScanMemory(Section{Summary: object.Section, IsDense: object.IsDense}))
	}
	return int(max(1, min(int64(len(objects)), m.config.Memory.GetMaxBytes(memory.Compaction)/2/scanBytes)))
}

// CountExcludedEntries counts the entries of stored that exclusions contains.
func (m *Merger) CountExcludedEntries(ctx context.Context, stored Section, exclusions block.Exclusions) (int64, error) {
	pass := exclusionPass{Merger: m, stored: stored, exclusions: exclusions}
	err := pass.scanSection(ctx)
	return pass.excludedCount, err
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
	pass := exclusionPass{Merger: m, stored: stored, exclusions: exclusions}
	if err := pass.scanSection(ctx); err != nil || pass.excludedCount == 0 {
		return nil, 0, err
	}
	excludedCount = pass.excludedCount
	mergeBytes := m.budget.allocateMerge([]Input{{stored}}, m.budget.GetWriterOptions(stored.IsDense), 1).totalBytes
	err = pass.runStep(ctx, mergeBytes+stored.Summary.Length, func(step *exclusionStep) error {
		writer, err := pass.writeRemainingEntries(ctx, step)
		if err != nil {
			return err
		}
		step.newObject = transaction.NewObject
		_, err = step.uploadObject(ctx, writer, catalog.Object{
			// The new ID has no position in the old sorted run.
			SortedRun: max(m.environment.Random(), 1), CreatedAt: m.environment.Now().Unix(), PlacementKey: object.PlacementKey,
			IsSealed: object.IsSealed, IsChecked: object.IsChecked, IsJoined: object.IsJoined, IsSpare: object.IsSpare,
			HasOnlyLaterCopies: object.HasOnlyLaterCopies, HasEarlierCopies: object.HasEarlierCopies, IsPublishedOnTime: object.IsPublishedOnTime,
		})
		remaining = step.output.Objects
		return err
	})
	entryCount := excludedCount
	for _, written := range remaining {
		entryCount += written.Section.EntryCount
	}
	if err == nil && entryCount != object.Section.EntryCount {
		err = fmt.Errorf("object %s has %d entries, but %d were kept or excluded", object.Key(), object.Section.EntryCount, entryCount)
	}
	return remaining, excludedCount, err
}

// runStep reserves up to estimatedBytes and a CPU slot, reads the list of blocks, and calls run, perhaps repeatedly.
func (p *exclusionPass) runStep(ctx context.Context, estimatedBytes int64, run func(*exclusionStep) error) (err error) {
	defer recovery.RecoverTo(&err)
	tenant, maxBytes := p.stored.Summary.Tenant, p.config.Memory.GetMaxBytes(memory.Compaction)
	request := memory.Request{Class: memory.Compaction, Tenant: tenant, Bytes: min(estimatedBytes, maxBytes)}
	return p.config.Memory.RunWithRestart(ctx, request, func(reservation *memory.Reservation) (err error) {
		defer reservation.Release()
		step := exclusionStep{stored: p.stored, localMerge: localMerge{
			Merger: p.Merger, Job: Job{Class: sched.Compaction}, memory: newMergeMemory(reservation, request.Bytes, maxBytes),
		}}
		if step.slot, err = p.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Compaction, Tenant: tenant}); err != nil {
			return err
		}
		defer step.slot.Release()
		readBucket := NewBucketReader(ctx, p.store.Bucket(), p.stored.Key)
		step.read = func(offset int64, dst []byte) error {
			return step.slot.RunBlocking(ctx, func() error { return readBucket(offset, dst) })
		}
		if step.stored.Blocks, err = step.stored.readBlocks(step.read); err != nil {
			return err
		}
		for index := range step.stored.Blocks {
			step.refs = append(step.refs, block.Ref{Object: p.stored.Key, Info: &step.stored.Blocks[index]})
		}
		if err := step.memory.reserveLabels(block.SumKeyBytes(step.stored.Blocks)); err != nil {
			return err
		}
		return run(&step)
	})
}

// scanSection sets p.results and p.excludedCount.
func (p *exclusionPass) scanSection(ctx context.Context) (err error) {
	for err == nil && !p.isScanned {
		if err = p.scanSlice(ctx); errors.Is(err, errCostlyScan) {
			p.isCostly, err = true, nil
		}
	}
	return err
}

// scanSlice scans chunks for scanSliceDuration.
func (p *exclusionPass) scanSlice(ctx context.Context) error {
	if p.isCostly {
		if err := p.costlyScanLock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer p.costlyScanLock.Release(1)
	}
	return p.runStep(ctx, estimateScanMemory(p.stored), func(step *exclusionStep) (err error) {
		deadline := p.environment.MonotonicNow().Add(scanSliceDuration)
		for isDue := false; err == nil && !isDue && len(p.results) < len(step.refs); {
			err = p.scanNextChunk(ctx, step)
			isDue = p.matches.isSuspended || p.environment.MonotonicNow().After(deadline)
		}
		p.isScanned = len(p.results) >= len(step.refs)
		return err
	})
}

// scanNextChunk reads the lines only of the blocks with a matching stream.
func (p *exclusionPass) scanNextChunk(ctx context.Context, step *exclusionStep) error {
	refs := step.refs[len(p.results):]
	var results []blockResult
	for rawBytes := int64(0); len(results) < len(refs) && rawBytes < scanChunkBytes && (!p.isCostly || len(results) == 0); {
		info := refs[len(results)].Info
		results, rawBytes = append(results, blockResult{excludedCount: info.EntryCount}), rawBytes+info.RawBytes
	}
	exclusions := p.exclusions
	if p.isCostly {
		exclusions = p.matches.startReplay(exclusions, p.environment.MonotonicNow)
	}
	maxComputeTime := step.slot.GetComputeTime() + costlyChunkTime
	scanner := block.NewScanner(block.ScanOptions{
		TimeRange: model.AllTime, Exclusions: exclusions, SkipLines: true, SkipMetadata: true, SkipIdentity: true, SkipTimes: true,
		Checkpoint: func() error {
			if !p.isCostly && step.slot.GetComputeTime() > maxComputeTime {
				return errCostlyScan
			}
			return step.slot.Checkpoint(ctx)
		},
	})
	defer scanner.Close()
	if err := scanner.ScanBlocks(refs[:len(results)], block.NewFetchFunc(func(string) block.ReadFunc { return step.read }), func(rows *block.Rows) error {
		result := &results[rows.Block]
		for _, span := range rows.Spans {
			result.excludedCount -= int64(span.To - span.From)
		}
		if result.excludedCount > 0 {
			result.keptRows = make([]bool, refs[rows.Block].Info.EntryCount)
			for _, row := range rows.ListRows(nil) {
				result.keptRows[row] = true
			}
		}
		return nil
	}); err != nil || p.matches.isSuspended {
		return err
	}
	if p.matches.digest != p.matches.replayedDigest {
		return fmt.Errorf("the resumed scan of block %d of object %s has evaluated other lines", len(p.results), p.stored.Key)
	}
	p.matches = matchLog{}
	for _, result := range results {
		p.results, p.excludedCount = append(p.results, result), p.excludedCount+result.excludedCount
	}
	return nil
}

// writeRemainingEntries copies the unchanged blocks, and encodes the others again. It keeps their order.
func (p *exclusionPass) writeRemainingEntries(ctx context.Context, step *exclusionStep) (*block.ObjectWriter, error) {
	if err := step.slot.RunBlocking(ctx, func() error {
		_, err := step.stored.loadData(ctx, p.store)
		return err
	}); err != nil {
		return nil, err
	}
	fetch := block.NewFetchFunc(func(string) block.ReadFunc { return block.NewBytesReader(step.stored.Data, p.stored.Summary.Offset) })
	writer := block.NewObjectWriter(nil, p.budget.GetWriterOptions(p.stored.IsDense))
	yield := func() error {
		return cmp.Or(step.memory.reserveLabels(writer.GetLabelBytes()), step.slot.Checkpoint(ctx))
	}
	for index, ref := range step.refs {
		var err error
		if result := p.results[index]; result.excludedCount == 0 && p.stored.IsDense && ref.Info.Codec == block.CodecShred {
			err = writer.AppendBlock(ref, fetch)
		} else if result.excludedCount < ref.Info.EntryCount {
			options := block.ScanOptions{TimeRange: model.AllTime}
			if result.excludedCount > 0 {
				options.Exclusions, options.KeptRows = p.exclusions, result.keptRows
			}
			entries := block.Merge([]block.Source{block.NewRefSource([]block.Ref{ref}, fetch)}, options)
			_, err = WriteEntries(writer, entries, 0, yield)
			entries.Close()
		}
		if err := cmp.Or(err, writer.EndSortedRun(), yield()); err != nil {
			return nil, err
		}
	}
	return writer, nil
}
