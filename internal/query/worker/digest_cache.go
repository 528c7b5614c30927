package worker

import (
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/quorum"
	"ringlog/internal/storage/table"
)

// Decompressing and hashing a line costs ten times as much as counting it. Each count of a large tenant needs the digests of
// the same uncommitted lines, so they share them through the cache.

// BlockID names a block of a task's source.
type BlockID struct {
	// Record is zero for a block of an object.
	Record    quorum.RecordKey
	ObjectKey string
	// Position is the index of the block in its record, or its offset in its object.
	Position int64
}

type digestsKey struct {
	tenant string
	block  BlockID
}

// GetDigests returns a digest for each row of a block, of which those of the selected rows are valid. It loads no line if
// earlier tasks have selected all of those. The caller must not modify the result.
func (t *Task) GetDigests(ctx context.Context, id BlockID, rows *block.Rows) ([]table.Digest, error) {
	key := digestsKey{t.header.Tenant, id}
	// The zero digest stands for one that is not computed yet.
	digests, isCached := t.worker.digests.getValue(key)
	if isCached && !slices.ContainsFunc(rows.Spans, func(span block.Span) bool { return slices.Contains(digests[span.From:span.To], table.Digest{}) }) {
		return digests, nil
	}
	extended := make([]table.Digest, rows.CountRows())
	copy(extended, digests)
	checkpoint := func() error { return t.Checkpoint(ctx) }
	if err := t.hasher.VisitBlockRows(rows, checkpoint, func(index uint32, row table.Row) { extended[index] = row.Digest }); err != nil {
		return nil, err
	}
	const overheadBytes = 256
	t.worker.digests.setValue(key, extended, int64(overheadBytes+len(id.ObjectKey)+len(extended)*len(table.Digest{})))
	return extended, nil
}
