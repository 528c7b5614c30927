// Package probe finds the copies of some entries in objects that share no entry with each other. Publishing uses it to
// keep checked objects disjoint, and metric queries to count an entry once (I13).
//
// Each step reads only what the previous one left: the blocks whose key and time ranges contain a probed entry, then
// their heads, then the lines and metadata of the rows whose fingerprints agree. The cost therefore follows the probed
// entries, and not the time range that they span. A fingerprint only finds candidates; equal bytes make a copy.
package probe

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// EntryParts is what a comparison of entries needs.
const EntryParts = block.PartIdentity | block.PartLines | block.PartMetadata

// Fingerprint is equal for all copies of an entry, and needs neither its line nor its metadata. It is never stored.
type Fingerprint struct {
	Timestamp int64
	// Hash covers the stream key, Origin and Occurrence.
	Hash uint32
}

// HashKey returns the argument of HashRow for a stream.
func HashKey(key model.StreamKey) uint32 { return uint32(xxh3.Hash(key)) }

func hashIdentity(keyHash uint32, origin uint64, occurrence uint32) uint32 {
	return keyHash + uint32(origin) + uint32(origin>>32) + occurrence
}

// CompareFingerprints orders by timestamp first.
func CompareFingerprints(a, b Fingerprint) int {
	if a.Timestamp != b.Timestamp {
		return cmp.Compare(a.Timestamp, b.Timestamp)
	}
	return cmp.Compare(a.Hash, b.Hash)
}

// SelectTimeRange returns the part of the sorted fingerprints that lies in timeRange.
func SelectTimeRange(fingerprints []Fingerprint, timeRange model.TimeRange) []Fingerprint {
	start := sort.Search(len(fingerprints), func(index int) bool { return fingerprints[index].Timestamp >= timeRange.Min })
	later := fingerprints[start:]
	return later[:sort.Search(len(later), func(index int) bool { return later[index].Timestamp > timeRange.Max })]
}

// AppendTimestamps appends those of fingerprints to dst.
func AppendTimestamps(dst []int64, fingerprints []Fingerprint) []int64 {
	for _, fingerprint := range fingerprints {
		dst = append(dst, fingerprint.Timestamp)
	}
	return dst
}

// Stream holds the sorted fingerprints of the probed entries of one stream.
type Stream struct {
	Key          model.StreamKey
	Fingerprints []Fingerprint
}

// Set is the entries to probe. Its streams are sorted by key, and distinct.
type Set []Stream

// SelectKeys returns the streams with first <= key <= last.
func (s Set) SelectKeys(first, last []byte) Set {
	later := s[sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Key, first) >= 0 }):]
	return later[:sort.Search(len(later), func(index int) bool { return bytes.Compare(later[index].Key, last) > 0 })]
}

// Overlaps reports whether an object or a block with the given inclusive bounds may hold an entry of s.
func (s Set) Overlaps(first, last []byte, timeRange model.TimeRange) bool {
	return slices.ContainsFunc(s.SelectKeys(first, last), func(stream Stream) bool {
		return len(SelectTimeRange(stream.Fingerprints, timeRange)) > 0
	})
}

// VisitCandidates calls visit for blocks of refs. The selected rows, of which there may be none, are those with the
// stream and the fingerprint of an entry of s, and have their identity loaded.
func (s Set) VisitCandidates(refs []block.Ref, fetch block.FetchFunc, visit func(*block.Rows) error) error {
	var timestamps []int64
	for _, stream := range s {
		timestamps = AppendTimestamps(timestamps, stream.Fingerprints)
	}
	scanner := block.NewScanner(block.ScanOptions{TimeRange: model.AllTime, Timestamps: block.NewTimestampSet(timestamps), SkipLines: true, SkipMetadata: true})
	defer scanner.Close()
	var keep []bool
	return scanner.ScanBlocks(refs, fetch, func(rows *block.Rows) error {
		info := refs[rows.Block].Info
		keep = frame.ResizeZeroed(keep, len(rows.Timestamps))
		spans := rows.Spans
		for _, stream := range s.SelectKeys(info.FirstKey, info.LastKey) {
			fingerprints := SelectTimeRange(stream.Fingerprints, info.TimeRange)
			if len(fingerprints) == 0 {
				continue
			}
			index, isFound := slices.BinarySearchFunc(spans, stream.Key, func(span block.Span, key model.StreamKey) int {
				return bytes.Compare(rows.GetKey(span.Stream), key)
			})
			if !isFound {
				continue
			}
			if err := MarkRows(keep, rows, spans[index], fingerprints); err != nil {
				return err
			}
		}
		rows.KeepRows(keep)
		return visit(rows)
	})
}

// HashRow returns the hash of the fingerprint of a row, whose identity is loaded.
func HashRow(rows *block.Rows, row, keyHash uint32) uint32 {
	origin, occurrence := rows.GetIdentity(row)
	return hashIdentity(keyHash, origin, occurrence)
}

// MarkRows sets marks[row] for each row of span that has one of the sorted fingerprints.
func MarkRows(marks []bool, rows *block.Rows, span block.Span, fingerprints []Fingerprint) error {
	for row := span.From; row < span.To; {
		fingerprints = SelectTimeRange(fingerprints, model.TimeRange{Min: rows.Timestamps[row], Max: rows.Timestamps[span.To-1]})
		if len(fingerprints) == 0 {
			return nil
		}
		timestamp := fingerprints[0].Timestamp
		skipped, isFound := slices.BinarySearch(rows.Timestamps[row:span.To], timestamp)
		row += uint32(skipped)
		if !isFound {
			continue
		}
		if err := rows.Load(block.PartIdentity); err != nil {
			return err
		}
		keyHash := HashKey(rows.GetKey(span.Stream))
		for ; row < span.To && rows.Timestamps[row] == timestamp; row++ {
			stored := Fingerprint{timestamp, HashRow(rows, row, keyHash)}
			_, marks[row] = slices.BinarySearchFunc(fingerprints, stored, CompareFingerprints)
		}
	}
	return nil
}
