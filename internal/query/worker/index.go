package worker

import (
	"context"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
)

// maxWholeSectionBytes is the size up to which a section is fetched whole with its index, which saves the round trips of
// its scan.
const maxWholeSectionBytes = 64 << 10

// indexKey identifies a parsed index. The tenant is part of it, because only parsing checks whose section it is.
type indexKey struct {
	objectKey, tenant string
}

// indexOverheadBytes approximates the memory of an indexKey.
const indexOverheadBytes = 128

const (
	// maxIndexFetchBytes bounds the stored indexes of one round trip.
	maxIndexFetchBytes = maxScanBufferBytes
	// ordinaryBlockKeyBytes is the size of a block's first and last key that indexExpansion covers.
	ordinaryBlockKeyBytes = 1 << 10
)

// IndexVisitor receives the index of t.Sections[position]. To keep blocks of index it calls ShortenKeys, and to keep
// index itself Task.TryRetainIndex.
type IndexVisitor func(position int, index *block.Index) error

// indexLoader is a call of VisitIndexes.
type indexLoader struct {
	*Task
	needsPostings func(*block.Index) bool
	visit         IndexVisitor
	// pending holds the indexes that wait for their postings. They and those have pendingBytes.
	pending      []pendingIndex
	pendingBytes int64
}

type pendingIndex struct {
	position int
	index    *block.Index
}

// GetMaxIndexBytes returns the limit on the memory of the terms of one index, and on that of one summary.
func (t *Task) GetMaxIndexBytes() int64 { return t.worker.config.Memory.GetMaxBytes(memory.Scan) / 2 }

// VisitIndexes calls visit for each of t.Sections, in any order. An index includes its postings if needsPostings is true
// for it, and if they fit in memory. The task holds few indexes at once, because nothing bounds their total size.
func (t *Task) VisitIndexes(ctx context.Context, needsPostings func(*block.Index) bool, visit IndexVisitor) error {
	positions, err := t.selectSections(ctx, block.ScanOptions{})
	if err != nil {
		return err
	}
	return t.visitIndexes(ctx, positions, needsPostings, visit)
}

// selectSections returns the positions of the sections whose sketches do not rule out the entries that options select.
func (t *Task) selectSections(ctx context.Context, options block.ScanOptions) ([]int, error) {
	var positions []int
	filter := block.NewSectionFilter(options)
	for position, section := range t.Sections {
		if filter == nil || filter.MaySelect(t.getSketchList(section)) {
			positions = append(positions, position)
		}
		if err := t.Checkpoint(ctx); err != nil {
			return nil, err
		}
	}
	return t.omitByIDSketches(ctx, block.NewIDSearch(options), positions)
}

// visitIndexes is VisitIndexes for the sections with positions.
func (t *Task) visitIndexes(ctx context.Context, positions []int, needsPostings func(*block.Index) bool, visit IndexVisitor) error {
	loader := indexLoader{Task: t, needsPostings: needsPostings, visit: visit}
	t.retainedIndexBytes = 0
	var missing []int
	for _, position := range positions {
		if index, isCached := t.worker.indexes.Get(indexKey{t.Sections[position].Key, t.header.Tenant}); !isCached {
			missing = append(missing, position)
		} else if err := loader.addIndex(ctx, position, index); err != nil {
			return err
		}
	}
	for len(missing) > 0 {
		count, err := loader.loadIndexes(ctx, missing)
		if err != nil {
			return err
		}
		missing = missing[count:]
	}
	return loader.loadPostings(ctx)
}

// loadIndexes adds the indexes of the first count of positions, which it fetches in one round trip.
func (l *indexLoader) loadIndexes(ctx context.Context, positions []int) (count int, err error) {
	var reads []block.Read
	for size := int64(0); count < len(positions) && size < maxIndexFetchBytes; count++ {
		section := l.Sections[positions[count]]
		extent := block.GetIndexExtent(section.Summary)
		if section.Summary.Length <= maxWholeSectionBytes {
			extent = block.Extent{Offset: section.Summary.Offset, Length: section.Summary.Length}
		}
		reads = append(reads, block.Read{Object: section.Key, Offset: extent.Offset, Data: make([]byte, extent.Length)})
		size += extent.Length
	}
	if err := l.Fetch(ctx, reads); err != nil {
		return 0, err
	}
	for readIndex, read := range reads {
		position := positions[readIndex]
		summary := l.Sections[position].Summary
		index, err := block.ParseIndex(summary, read.Data[max(int64(len(read.Data))-summary.IndexLength, 0):], l.GetMaxIndexBytes())
		if err != nil {
			return 0, fmt.Errorf("object %s: %w", read.Object, err)
		}
		l.cacheIndex(read.Object, index)
		if err := l.addIndex(ctx, position, index); err != nil {
			return 0, err
		}
	}
	return count, nil
}

func (t *Task) cacheIndex(objectKey string, index *block.Index) {
	t.worker.indexes.Set(indexKey{objectKey, t.header.Tenant}, index, int64(index.GetMemoryBytes()+indexOverheadBytes))
}

// addIndex visits index, now or after its postings are loaded.
func (l *indexLoader) addIndex(ctx context.Context, position int, index *block.Index) error {
	postingsBytes := index.GetPostingsExtent().Length
	if postingsBytes == 0 || postingsBytes > l.GetMaxIndexBytes() || !l.needsPostings(index) {
		return l.visitIndex(ctx, position, index)
	}
	l.pending = append(l.pending, pendingIndex{position, index})
	if l.pendingBytes += int64(index.GetMemoryBytes()) + postingsBytes; l.pendingBytes >= l.GetMaxIndexBytes()/2 {
		return l.loadPostings(ctx)
	}
	return nil
}

// loadPostings fetches the postings of the pending indexes in one round trip, and visits those.
func (l *indexLoader) loadPostings(ctx context.Context) error {
	if err := l.reserveIndex(l.pendingBytes); err != nil {
		return err
	}
	reads := make([]block.Read, len(l.pending))
	for readIndex, pending := range l.pending {
		extent := pending.index.GetPostingsExtent()
		reads[readIndex] = block.Read{Object: l.Sections[pending.position].Key, Offset: extent.Offset, Data: make([]byte, extent.Length)}
	}
	if err := l.Fetch(ctx, reads); err != nil {
		return err
	}
	for readIndex, read := range reads {
		index, err := l.pending[readIndex].index.WithPostings(read.Data, l.GetMaxIndexBytes())
		if err != nil {
			return fmt.Errorf("object %s: %w", read.Object, err)
		}
		l.cacheIndex(read.Object, index)
		if err := l.visitIndex(ctx, l.pending[readIndex].position, index); err != nil {
			return err
		}
	}
	l.pending, l.pendingBytes = nil, 0
	return nil
}

func (l *indexLoader) visitIndex(ctx context.Context, position int, index *block.Index) error {
	blocks := index.GetBlocks()
	for blockIndex := range blocks {
		l.blockBytes = max(l.blockBytes, blocks[blockIndex].EstimateDecodedBytes())
	}
	if err := l.reserveIndex(int64(index.GetMemoryBytes())); err != nil {
		return err
	}
	if err := l.visit(position, index); err != nil {
		return err
	}
	return l.Checkpoint(ctx)
}

// reserveIndex accounts for size bytes of parsed indexes that the task holds for a moment.
func (t *Task) reserveIndex(size int64) error {
	if size += t.retainedIndexBytes; size > t.indexBytes {
		t.indexBytes = size + size/4
	}
	return t.growReservation()
}

// TryRetainIndex reports whether the task may keep index after its visit.
func (t *Task) TryRetainIndex(index *block.Index) bool {
	size := t.retainedIndexBytes + int64(index.GetMemoryBytes())
	if size > t.GetMaxIndexBytes()/2 {
		return false
	}
	t.retainedIndexBytes = size
	return true
}

func sumExcessKeyBytes(index *block.Index) int64 {
	blocks := index.GetBlocks()
	return max(block.SumKeyBytes(blocks)-ordinaryBlockKeyBytes*int64(len(blocks)), 0)
}

// SelectBlocksToScan returns, for each of t.Sections, the blocks that may have an entry that options select, in their order.
// It applies ShortenKeys, so the result suits a block.Scanner, and not block.Merge.
func (t *Task) SelectBlocksToScan(ctx context.Context, options block.ScanOptions) ([][]block.Ref, error) {
	return t.selectBlocks(ctx, options, func(index *block.Index, blocks []block.Info) error {
		ShortenKeys(index, blocks)
		return nil
	})
}

// ShortenKeys replaces the keys of blocks, which are copies of those of index, with short bounds if index has long keys. They
// then need no retainBlocks.
func ShortenKeys(index *block.Index, blocks []block.Info) {
	if sumExcessKeyBytes(index) == 0 {
		return
	}
	for position := range blocks {
		info := &blocks[position]
		info.FirstKey, info.LastKey = getKeyBounds(info)
	}
}

func getKeyBounds(info *block.Info) (minKey, maxKey model.StreamKey) {
	var bounds catalog.Object
	bounds.SetKeyBounds(info.FirstKey, info.LastKey)
	return bounds.MinKey, bounds.MaxKey
}

// selectBlocks calls retainBlocks with the selected blocks of each index that has any.
func (t *Task) selectBlocks(ctx context.Context, options block.ScanOptions, retainBlocks func(*block.Index, []block.Info) error,
) ([][]block.Ref, error) {
	options.Checkpoint = func() error { return t.Checkpoint(ctx) }
	refs := make([][]block.Ref, len(t.Sections))
	needsPostings := func(index *block.Index) bool { return index.NeedsPostings(options) }
	positions, err := t.selectSections(ctx, options)
	if err != nil {
		return nil, err
	}
	err = t.visitIndexes(ctx, positions, needsPostings, func(position int, index *block.Index) error {
		blocks := index.SelectBlocks(options)
		if len(blocks) == 0 {
			return nil
		}
		for blockIndex := range blocks {
			refs[position] = append(refs[position], block.Ref{Object: t.Sections[position].Key, Info: &blocks[blockIndex]})
		}
		return retainBlocks(index, blocks)
	})
	if err != nil {
		return nil, err
	}
	return refs, nil
}
