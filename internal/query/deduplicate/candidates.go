package deduplicate

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/storage/probe"
)

// CandidateSet finds the rows that have one of its fingerprints. It needs no stream keys, which the fingerprints cover.
type CandidateSet struct {
	Sorted     []probe.Fingerprint
	Timestamps *block.TimestampSet
	// key is a scratch buffer.
	key []byte
}

// NewCandidateSet does not retain fingerprints.
func NewCandidateSet(fingerprints []probe.Fingerprint) CandidateSet {
	fingerprints = sortByFingerprint(fingerprints, func(fingerprint probe.Fingerprint) probe.Fingerprint { return fingerprint })
	return CandidateSet{Sorted: fingerprints, Timestamps: block.NewTimestampSet(probe.AppendTimestamps(nil, fingerprints))}
}

// MarkRows returns, in the memory of buffer, whether each row is selected and has a fingerprint of c.
func (c *CandidateSet) MarkRows(buffer []bool, rows *block.Rows) ([]bool, error) {
	marks := frame.ResizeZeroed(buffer, len(rows.Timestamps))
	for _, span := range rows.Spans {
		var keyHash uint32
		isHashed := false
		for row := span.From; row < span.To; row++ {
			if !c.Timestamps.Contains(rows.Timestamps[row]) {
				continue
			}
			if !isHashed {
				if err := rows.Load(block.PartIdentity); err != nil {
					return nil, err
				}
				c.key = rows.AppendKey(c.key[:0], span.Stream)
				keyHash, isHashed = probe.HashKey(c.key), true
			}
			stored := probe.Fingerprint{Timestamp: rows.Timestamps[row], Hash: probe.HashRow(rows, row, keyHash)}
			_, marks[row] = slices.BinarySearchFunc(c.Sorted, stored, probe.CompareFingerprints)
		}
	}
	return marks, nil
}
