package metrics

import (
	"errors"

	"ringlog/internal/block"
	"ringlog/internal/logql/metric"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/worker"
	"ringlog/internal/storage/probe"
)

var errTooLarge = errors.New("the task's result exceeds MaxListedBytes")

// resultBuilder collects a scanResult on a worker.
type resultBuilder struct {
	task       *worker.Task
	parameters *scanParameters

	// partial and fingerprints are nil unless the result has them.
	partial      RowAggregate
	fingerprints *fingerprintList
	copies       []entryCopy
	parts        []pushPart
	// sectionPartial, if not nil, holds the aggregate of the current section, which partial lacks.
	sectionPartial *metric.Partial
	// sourceCount is the number of sources that have been read.
	sourceCount int
	middleKey   model.StreamKey
	// hasSectionKey is set if middleKey is the middle of a section, which is better than that of a block.
	hasSectionKey bool
	origins       originRange
	// blockOrigins holds the origins of the blocks that a task with a shard has read.
	blockOrigins *memory.Cache[blockKey, []uint64]
	// isInShard is a scratch buffer.
	isInShard []bool
}

// addFingerprints lists the selected rows.
func (b *resultBuilder) addFingerprints(rows *block.Rows) error {
	if err := rows.Load(block.PartIdentity); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		key := rows.GetKey(span.Stream)
		keyHash := probe.HashKey(key)
		keyNumber := int64(noKey)
		for row := span.From; row < span.To; row++ {
			fingerprint := probe.Fingerprint{Timestamp: rows.Timestamps[row], Hash: probe.HashRow(rows, row, keyHash)}
			if !b.parameters.ProbedRange.Contains(fingerprint.Timestamp) {
				b.fingerprints.add(fingerprint, noKey)
				continue
			}
			if keyNumber == noKey {
				keyNumber = b.fingerprints.internKey(key)
			}
			b.fingerprints.add(fingerprint, keyNumber)
		}
	}
	return nil
}

// addCopies lists the selected rows, of which there is at least one.
func (b *resultBuilder) addCopies(rows *block.Rows) error {
	return describeMarkedRows(rows, rows.MarkRows(nil), func(_ uint32, described entryCopy) {
		described.Source = b.sourceCount
		b.copies = append(b.copies, described)
	})
}

func (b *resultBuilder) endSource() {
	b.sourceCount++
	if b.fingerprints != nil {
		b.fingerprints.endSource()
	}
}

func (b *resultBuilder) updateMiddleKey(rows *block.Rows) {
	if !b.hasSectionKey && len(rows.Spans) > 0 {
		b.middleKey = append(b.middleKey[:0], rows.GetKey(rows.Spans[len(rows.Spans)/2].Stream)...)
	}
}

func (b *resultBuilder) getListedBytes() int64 {
	if b.fingerprints == nil {
		return int64(entryCopyBytes*len(b.copies) + pushPartBytes*len(b.parts))
	}
	return b.fingerprints.getMemoryBytes()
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
	result.Copies, result.Parts = encodeCopies(b.copies), encodeParts(b.parts)
	if b.fingerprints != nil {
		result.Fingerprints = b.fingerprints.encode()
	}
	if b.partial != nil {
		result.Partial, err = b.partial.MarshalBinary()
	}
	return result, err
}
