package worker

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/dustin/go-humanize"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// mergeReadAheadBytes is shared by the sections of a merge.
const mergeReadAheadBytes = 8 << 20

// MergeVisitor passes its arguments to Task.NewIterator.
type MergeVisitor func(sources []block.Source, options block.ScanOptions) error

// VisitStreamSources calls visit with the sources of a merge of records and Task.Sections. options.KeyRange must hold only the key
// that is its From. It fails with status.InvalidArgument if the open blocks exceed the limit on their keys or lines, or with
// status.Unavailable if there are also records, which a flush combines.
func (t *Task) VisitStreamSources(ctx context.Context, options block.ScanOptions, records [][]byte, visit MergeVisitor) error {
	options.MaxKeyBytes, options.HasOneKey = t.GetMaxResultBytes(), true
	sections, err := t.selectBlocks(ctx, options, func(index *block.Index, blocks []block.Info) error {
		if sumExcessKeyBytes(index) > 0 {
			releaseLongKeys(blocks, options.KeyRange.From)
		}
		return nil
	})
	if err == nil {
		err = visit(t.newMergeSources(ctx, sections, records), options)
	}
	if !errors.Is(err, block.ErrMemoryLimit) {
		return err
	}
	code, retryCondition := status.InvalidArgument, "a compaction"
	if len(records) > 0 {
		code, retryCondition = status.Unavailable, "the flush of that timestamp's pushes"
	}
	return status.Errorf(code, "the blocks with one stream and timestamp have more than %s of stream labels or %s of lines; "+
		"retry after %s, or raise the node's memory limit",
		humanize.IBytes(uint64(options.MaxKeyBytes)), humanize.IBytes(uint64(t.getMaxBodyBytes())), retryCondition)
}

// getMaxBodyBytes returns the limit on the decoded lines, metadata and columns of the open blocks of a merge.
func (t *Task) getMaxBodyBytes() int64 { return 2 * t.GetMaxResultBytes() }

// ReserveOpenBlocks accounts for the open blocks of iterator, and for otherBytes of working memory. A MergeVisitor must return its error.
func (t *Task) ReserveOpenBlocks(iterator *block.Iterator, otherBytes int64) error {
	if iterator.GetBodyBytes() > t.getMaxBodyBytes() {
		return block.ErrMemoryLimit
	}
	return t.ReserveWorkingMemory(otherBytes + iterator.GetKeyBytes() + iterator.GetBodyBytes())
}

// releaseLongKeys makes blocks, which are copies of those of an index, refer to none of its keys. It replaces each with mergedKey if
// they are equal, and otherwise with a short bound.
//
// A bound does not disturb a merge: of sorted blocks that may have mergedKey, only the first can begin before it.
func releaseLongKeys(blocks []block.Info, mergedKey model.StreamKey) {
	replaceKey := func(key, bound model.StreamKey) model.StreamKey {
		if bytes.Equal(key, mergedKey) {
			return mergedKey
		}
		return bound
	}
	for index := range blocks {
		info := &blocks[index]
		minKey, maxKey := getKeyBounds(info)
		info.FirstKey, info.LastKey = replaceKey(info.FirstKey, minKey), replaceKey(info.LastKey, maxKey)
	}
}

// newMergeSources returns the sources of a merge of records and of the selected blocks of each of Task.Sections.
func (t *Task) newMergeSources(ctx context.Context, sections [][]block.Ref, records [][]byte) (sources []block.Source) {
	for index, refs := range sections {
		sortedLength := max(len(refs), 1)
		if t.Sections[index].IsJoined {
			sortedLength = 1
		}
		for sorted := range slices.Chunk(refs, sortedLength) {
			source := block.NewRefSource(sorted, t.NewFetchFunc(ctx))
			source.SetReadAhead(mergeReadAheadBytes / int64(len(sections)))
			sources = append(sources, source)
		}
	}
	for _, record := range records {
		sources = append(sources, block.NewRecordSource(record))
	}
	return sources
}
