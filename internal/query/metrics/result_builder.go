package metrics

import (
	"errors"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/worker"
	"ringlog/internal/storage/probe"
)

// The coordinator's memory for a merged entry without its line and metadata, and for a merged record.
const (
	mergedEntryBytes  = 64
	mergedRecordBytes = 1024
)

var errTooLarge = errors.New("the task's result exceeds MaxListedBytes")

// resultBuilder collects a scanResult on a worker.
type resultBuilder struct {
	task       *worker.Task
	parameters *scanParameters
	// matchesTies is passed to probe.HashRow.
	matchesTies bool

	// partial and fingerprints are nil unless the result has them.
	partial      *logql.Partial
	fingerprints *fingerprintList
	records      [][]byte
	recordBytes  int64
	middleKey    model.StreamKey
	// hasSectionKey is set if middleKey is the middle of a section, which is better than that of a block.
	hasSectionKey bool
}

// addFingerprints lists the selected rows, with the keys of those in probedRange.
func (b *resultBuilder) addFingerprints(rows *block.Rows, probedRange model.TimeRange) error {
	if len(rows.Spans) == 0 {
		return nil
	}
	if err := rows.Load(block.PartIdentity); err != nil {
		return err
	}
	if b.matchesTies {
		b.fingerprints.isRunOpen = false // A tie with the previous block is listed again.
	}
	for _, span := range rows.Spans {
		key := rows.GetKey(span.Stream)
		keyHash := probe.HashKey(key)
		keyNumber := int64(noKey)
		for row := span.From; row < span.To; row++ {
			fingerprint := probe.Fingerprint{Timestamp: rows.Timestamps[row], Hash: probe.HashRow(rows, row, keyHash, b.matchesTies)}
			if !probedRange.Contains(fingerprint.Timestamp) {
				b.fingerprints.add(fingerprint, noKey)
				continue
			}
			if keyNumber == noKey {
				keyNumber = b.fingerprints.internKey(key)
			}
			b.fingerprints.add(fingerprint, keyNumber)
		}
	}
	b.updateMiddleKey(rows)
	return nil
}

// addRecord adds the selected rows for which isIncluded is true, of which there is at least one.
func (b *resultBuilder) addRecord(rows *block.Rows, isIncluded []bool) error {
	if err := rows.Load(probe.EntryParts); err != nil {
		return err
	}
	var runs []model.Run
	for _, span := range rows.Spans {
		var entries []model.Entry
		for row := span.From; row < span.To; row++ {
			if isIncluded[row] {
				entry := rows.GetEntry(row)
				entries = append(entries, entry)
				b.recordBytes += int64(mergedEntryBytes + len(entry.Line) + len(entry.Metadata))
			}
		}
		if len(entries) > 0 {
			runs = append(runs, model.Run{Key: rows.GetKey(span.Stream), Entries: entries})
			b.recordBytes += int64(len(rows.GetKey(span.Stream)))
		}
	}
	b.records = append(b.records, block.AppendRecord(nil, runs))
	b.recordBytes += mergedRecordBytes
	b.updateMiddleKey(rows)
	return nil
}

func (b *resultBuilder) updateMiddleKey(rows *block.Rows) {
	if !b.hasSectionKey {
		b.middleKey = append(b.middleKey[:0], rows.GetKey(rows.Spans[len(rows.Spans)/2].Stream)...)
	}
}

func (b *resultBuilder) getListedBytes() int64 {
	if b.fingerprints == nil {
		return b.recordBytes
	}
	return b.recordBytes + b.fingerprints.getMemoryBytes()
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
	return b.task.ReserveResult(size)
}

// buildResult ends a task whose scan has returned scanError.
func (b *resultBuilder) buildResult(scanError error) (result scanResult, err error) {
	if size := b.getListedBytes(); size > 0 {
		result = scanResult{ListedBytes: size, MiddleKey: b.middleKey}
	}
	if errors.Is(scanError, errTooLarge) {
		return result, nil
	}
	if scanError != nil {
		return scanResult{}, scanError
	}
	result.Records = b.records
	if b.fingerprints != nil {
		result.Fingerprints = b.fingerprints.encode()
	}
	if b.partial != nil {
		result.Partial, err = b.partial.MarshalBinary()
	}
	return result, err
}
