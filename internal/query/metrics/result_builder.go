package metrics

import (
	"errors"

	"ringlog/internal/block"
	"ringlog/internal/logql/metric"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/worker"
)

var errTooLarge = errors.New("the task's result exceeds MaxListedBytes")

// resultBuilder collects a scanResult on a worker.
type resultBuilder struct {
	task       *worker.Task
	parameters *scanParameters

	// partial and fingerprints are nil unless the result has them.
	partial      RowAggregate
	fingerprints *deduplicate.FingerprintList
	copies       []deduplicate.Copy
	parts        []deduplicate.PushPart
	// sectionPartial, if not nil, holds the aggregate of the current section, which partial lacks.
	sectionPartial *metric.Partial
	// sourceCount is the number of sources that have been read.
	sourceCount int
	middleKey   model.StreamKey
	// hasSectionKey is set if middleKey is the middle of a section, which is better than that of a block.
	hasSectionKey bool
	origins       deduplicate.OriginRange
	// blockOrigins holds the origins of the blocks that a task with a shard has read.
	blockOrigins *memory.Cache[blockKey, []uint64]
	// isInShard is a scratch buffer.
	isInShard []bool
}

// addCopies lists the selected rows, of which there is at least one.
func (b *resultBuilder) addCopies(rows *block.Rows) error {
	return deduplicate.DescribeMarkedRows(rows, rows.MarkRows(nil), func(_ uint32, described deduplicate.Copy) {
		described.Source = b.sourceCount
		b.copies = append(b.copies, described)
	})
}

func (b *resultBuilder) endSource() {
	b.sourceCount++
	if b.fingerprints != nil {
		b.fingerprints.EndSource()
	}
}

func (b *resultBuilder) updateMiddleKey(rows *block.Rows) {
	if !b.hasSectionKey && len(rows.Spans) > 0 {
		b.middleKey = append(b.middleKey[:0], rows.GetKey(rows.Spans[len(rows.Spans)/2].Stream)...)
	}
}

func (b *resultBuilder) getListedBytes() int64 {
	if b.fingerprints == nil {
		return int64(deduplicate.CopyBytes*len(b.copies) + deduplicate.PushPartBytes*len(b.parts))
	}
	return b.fingerprints.GetMemoryBytes()
}

// checkSize accounts for the memory of the result.
func (b *resultBuilder) checkSize() error {
	size := b.getListedBytes()
	if size > b.parameters.MaxListedBytes {
		return errTooLarge
	}
	if b.partial != nil {
		size += b.partial.Size()
	}
	if b.sectionPartial != nil {
		size += b.sectionPartial.Size()
	}
	return b.task.ReserveWorkingMemory(size)
}

// buildResult ends a task whose scan has returned scanError.
func (b *resultBuilder) buildResult(scanError error) (result scanResult, err error) {
	if metric.IsLimitError(scanError) {
		return scanResult{LimitMessage: scanError.Error()}, nil
	}
	if size := b.getListedBytes(); size > 0 {
		result = scanResult{ListedBytes: size, MiddleKey: b.middleKey, Origins: b.origins}
	}
	if errors.Is(scanError, errTooLarge) {
		return result, nil
	}
	if scanError != nil {
		return scanResult{}, scanError
	}
	result.Copies, result.Parts = deduplicate.EncodeCopies(b.copies), deduplicate.EncodeParts(b.parts)
	if b.fingerprints != nil {
		result.Fingerprints = b.fingerprints.Encode()
	}
	if b.partial != nil {
		result.Partial, err = b.partial.MarshalBinary()
	}
	return result, err
}
