package worker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// mergeReadAheadBytes is shared by the sections of a merge.
const mergeReadAheadBytes = 8 << 20

// errTooManyKeys divides the key range of VisitBlocksToMerge.
var errTooManyKeys = errors.New("the keys of the selected blocks exceed their memory limit")

// MergeVisitor receives, for each of Task.Sections, the blocks that may have an entry that options select, in their order.
// If its error wraps block.ErrMemoryLimit, it must discard the results of this call, because parts of the key range follow.
type MergeVisitor func(options block.ScanOptions, sections [][]block.Ref) error

// VisitBlocksToMerge calls visit for consecutive parts of options.KeyRange, in ascending order. A merge needs the whole keys of
// its blocks, so there are several parts if those keys are many and long. It fails with status.InvalidArgument if a part that
// cannot be divided exceeds the limit on its keys or lines, or with status.Unavailable if the merge also hasRecords, which a
// flush combines.
func (t *Task) VisitBlocksToMerge(ctx context.Context, options block.ScanOptions, hasRecords bool, visit MergeVisitor) error {
	options.MaxKeyBytes = t.GetMaxResultBytes()
	keysByDigest := map[[sha256.Size]byte]model.StreamKey{}
	sections, err := t.selectBlocks(ctx, options, func(index *block.Index, blocks []block.Info) error {
		return t.retainBlocks(index, blocks, options.KeyRange, keysByDigest)
	})
	if err == nil {
		err = visit(options, sections)
	}
	if !errors.Is(err, errTooManyKeys) && !errors.Is(err, block.ErrMemoryLimit) {
		return err
	}
	// A block stays open only if it has a key in the range, but the indexes give no other cuts than the first and last keys.
	if len(keysByDigest) <= 1 {
		code, retryCondition := status.InvalidArgument, "a compaction"
		if hasRecords {
			code, retryCondition = status.Unavailable, "the flush of that timestamp's pushes"
		}
		return status.Errorf(code, "the blocks at one timestamp have more than %s of stream labels or %s of lines; "+
			"narrow the selector, retry after %s, or raise the node's memory limit",
			humanize.IBytes(uint64(options.MaxKeyBytes)), humanize.IBytes(uint64(t.getMaxBodyBytes())), retryCondition)
	}
	middleKey := slices.SortedFunc(maps.Values(keysByDigest), slices.Compare)[len(keysByDigest)/2]
	clear(keysByDigest)
	lower, upper := options, options
	lower.KeyRange.To, upper.KeyRange.From = middleKey, middleKey
	if err := t.VisitBlocksToMerge(ctx, lower, hasRecords, visit); err != nil {
		return err
	}
	return t.VisitBlocksToMerge(ctx, upper, hasRecords, visit)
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

// retainBlocks accounts for keeping blocks, which are copies of those of index, after its visit. If index has long keys, it
// replaces those in keyRange with equal ones from keysByDigest, so that the task holds each once, and the others with short bounds.
//
// A bound does not disturb a merge: of sorted blocks that overlap keyRange, only the first can begin before it.
func (t *Task) retainBlocks(index *block.Index, blocks []block.Info, keyRange block.KeyRange, keysByDigest map[[sha256.Size]byte]model.StreamKey) error {
	excessBytes := sumExcessKeyBytes(index)
	if excessBytes == 0 {
		return nil
	}
	var addedBytes int64
	replaceKey := func(key, bound model.StreamKey) model.StreamKey {
		if !keyRange.Contains(key) {
			return bound
		}
		digest := sha256.Sum256(key)
		if _, isInterned := keysByDigest[digest]; !isInterned {
			keysByDigest[digest] = bytes.Clone(key)
			addedBytes += int64(len(key))
		}
		return keysByDigest[digest]
	}
	for position := range blocks {
		info := &blocks[position]
		minKey, maxKey := getKeyBounds(info)
		info.FirstKey, info.LastKey = replaceKey(info.FirstKey, minKey), replaceKey(info.LastKey, maxKey)
	}
	// The open blocks of the merge hold these keys again.
	if t.retainedIndexBytes += min(addedBytes, excessBytes); t.retainedIndexBytes > t.GetMaxResultBytes()/2 && len(keysByDigest) > 1 {
		return errTooManyKeys
	}
	return nil
}

// NewMergeSources returns the sources of a merge of records and of sections, which a MergeVisitor has received.
func (t *Task) NewMergeSources(ctx context.Context, sections [][]block.Ref, records [][]byte) (sources []block.Source) {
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
