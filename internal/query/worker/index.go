package worker

import (
	"context"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/query/snapshot"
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

// LoadIndexes returns the index of each of t.Sections. It includes the postings of those for which needsPostings is true.
func (t *Task) LoadIndexes(ctx context.Context, needsPostings func(*block.Index) bool) ([]*block.Index, error) {
	indexes := make([]*block.Index, len(t.Sections))
	for position, section := range t.Sections {
		indexes[position], _ = t.worker.indexes.Get(indexKey{section.Key, t.header.Tenant})
	}
	err := t.updateIndexes(ctx, indexes, func(section *snapshot.Section, index *block.Index) block.Extent {
		switch {
		case index != nil:
			return block.Extent{}
		case section.Summary.Length <= maxWholeSectionBytes:
			return block.Extent{Offset: section.Summary.Offset, Length: section.Summary.Length}
		}
		return block.GetIndexExtent(section.Summary)
	}, func(section *snapshot.Section, _ *block.Index, data []byte) (*block.Index, error) {
		return block.ParseIndex(section.Summary, data[max(int64(len(data))-section.Summary.IndexLength, 0):])
	})
	if err == nil {
		err = t.reserveLargestBlock(indexes)
	}
	if err != nil {
		return nil, err
	}
	return indexes, t.updateIndexes(ctx, indexes, func(_ *snapshot.Section, index *block.Index) block.Extent {
		if needsPostings(index) {
			return index.GetPostingsExtent()
		}
		return block.Extent{}
	}, func(_ *snapshot.Section, index *block.Index, data []byte) (*block.Index, error) {
		return index.WithPostings(data)
	})
}

func (t *Task) reserveLargestBlock(indexes []*block.Index) error {
	for _, index := range indexes {
		blocks := index.GetBlocks()
		for position := range blocks {
			t.blockBytes = max(t.blockBytes, blocks[position].RawBytes)
		}
	}
	return t.growReservation()
}

// updateIndexes fetches the extents that locate returns, except empty ones for an existing index, and replaces each of their
// indexes with the result of parse.
func (t *Task) updateIndexes(
	ctx context.Context, indexes []*block.Index, locate func(*snapshot.Section, *block.Index) block.Extent,
	parse func(*snapshot.Section, *block.Index, []byte) (*block.Index, error),
) error {
	var reads []block.Read
	var positions []int
	for position, section := range t.Sections {
		if extent := locate(section, indexes[position]); extent.Length > 0 || indexes[position] == nil {
			reads = append(reads, block.Read{Object: section.Key, Offset: extent.Offset, Data: make([]byte, extent.Length)})
			positions = append(positions, position)
		}
	}
	if err := t.Fetch(ctx, reads); err != nil {
		return err
	}
	for readIndex, position := range positions {
		section := t.Sections[position]
		index, err := parse(section, indexes[position], reads[readIndex].Data)
		if err != nil {
			return fmt.Errorf("object %s: %w", section.Key, err)
		}
		indexes[position] = index
		t.worker.indexes.Set(indexKey{section.Key, t.header.Tenant}, index, int64(index.GetMemoryBytes()+indexOverheadBytes))
		if err := t.Checkpoint(ctx); err != nil {
			return err
		}
	}
	return nil
}

// SelectBlocks returns, for each of t.Sections, the blocks that may have an entry that options select, in their order.
func (t *Task) SelectBlocks(ctx context.Context, options block.ScanOptions) ([][]block.Ref, error) {
	options.Checkpoint = func() error { return t.Checkpoint(ctx) }
	indexes, err := t.LoadIndexes(ctx, func(index *block.Index) bool { return index.NeedsPostings(options) })
	if err != nil {
		return nil, err
	}
	refs := make([][]block.Ref, len(indexes))
	for position, index := range indexes {
		blocks := index.SelectBlocks(options)
		for blockIndex := range blocks {
			refs[position] = append(refs[position], block.Ref{Object: t.Sections[position].Key, Info: &blocks[blockIndex]})
		}
		if err := t.Checkpoint(ctx); err != nil {
			return nil, err
		}
	}
	return refs, nil
}
