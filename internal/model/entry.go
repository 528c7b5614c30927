package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
)

// Entry is one log line of a stream.
//
// Its identity within the stream is (Timestamp, Line, Metadata, Origin, Occurrence). Arrival and Position only
// order entries with equal timestamps. Of several entries with one identity, the first by CompareEntries is kept.
type Entry struct {
	// Timestamp is in Unix nanoseconds.
	Timestamp int64
	Line      []byte
	Metadata  Metadata
	// Origin is 0 if the push has no Idempotency-Key, some timestamp of the run has sub-millisecond digits, and no other
	// entry of the run has this Timestamp. Otherwise it is the hash of the push's content and key. ExemptFromExpiry changes it.
	// An import has its own rules for this and for Occurrence, in package push.
	Origin uint64
	// Arrival is when a distributor received the push, in Unix microseconds. All entries of a push share it, except that an
	// import adds microseconds to order the entries of one Timestamp that have different origins.
	Arrival int64
	// ResendDelay is the time in microseconds from Arrival to that of the latest copy that a merge has removed, or 0.
	// ExemptFromExpiry may raise it.
	ResendDelay int64
	// Position is the index of the entry among the entries of its run that have the same Timestamp.
	Position uint32
	// Occurrence is the index of the entry among the otherwise identical entries of its run.
	Occurrence uint32
	// Level is derived from the stream's labels, Metadata and Line.
	Level Level
}

// CompareEntries is the total order of the entries of one stream.
func CompareEntries(a, b *Entry) int {
	if a.Timestamp != b.Timestamp {
		return cmp.Compare(a.Timestamp, b.Timestamp)
	}
	if order := cmp.Or(cmp.Compare(a.Arrival, b.Arrival), cmp.Compare(a.Origin, b.Origin),
		cmp.Compare(a.Position, b.Position), cmp.Compare(a.Occurrence, b.Occurrence)); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Line, b.Line), bytes.Compare(a.Metadata, b.Metadata))
}

// HasSameIdentity reports whether e and other, which belong to one stream, are copies of one entry.
func (e *Entry) HasSameIdentity(other *Entry) bool {
	return e.Timestamp == other.Timestamp && e.Origin == other.Origin && e.Occurrence == other.Occurrence &&
		bytes.Equal(e.Line, other.Line) && bytes.Equal(e.Metadata, other.Metadata)
}

// GetLastArrival returns the latest Arrival of e and of the copies that it has replaced.
func (e *Entry) GetLastArrival() int64 { return e.Arrival + e.ResendDelay }

// MergeCopy records in e that it replaces removed, which has the same identity and no earlier Arrival.
func (e *Entry) MergeCopy(removed *Entry) {
	e.ResendDelay = max(e.ResendDelay, removed.GetLastArrival()-e.Arrival)
}

// ExemptFromExpiry makes a Deletion with arrivalEnd, or a lower one, spare the newly pushed e, whatever the clock said. It also gives e
// another identity: deduplication would otherwise drop e for an expired copy, which the deletion hides. Resends must get the same
// Origin in every release (I1).
func (e *Entry) ExemptFromExpiry(arrivalEnd int64) {
	const mixMultiplier = 0x9E3779B97F4A7C15
	e.Origin ^= uint64(arrivalEnd) * mixMultiplier
	e.ResendDelay = max(e.ResendDelay, arrivalEnd-e.Arrival)
}

// Run is a sequence of entries of one stream, sorted by CompareEntries.
type Run struct {
	Key     StreamKey
	Entries []Entry
}

// Metadata is the canonical encoding of an entry's structured metadata: pairs in name order, with unique names and
// non-empty values, each name and value preceded by its length as a uvarint.
type Metadata []byte

// AppendMetadataPair appends one pair to dst. The caller appends pairs in name order.
func AppendMetadataPair[Text ~string | ~[]byte](dst Metadata, name, value Text) Metadata {
	dst = append(binary.AppendUvarint(dst, uint64(len(name))), name...)
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

func cutMetadataField(data []byte) (field, rest []byte) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return nil, nil
	}
	return data[size:][:length], data[size:][length:]
}

// All yields the name and value of each pair. The slices alias m.
func (m Metadata) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		var name, value []byte
		for rest := []byte(m); len(rest) > 0; {
			name, rest = cutMetadataField(rest)
			value, rest = cutMetadataField(rest)
			if !yield(name, value) {
				return
			}
		}
	}
}

// Level is the value of detected_level. The numbers are stored in blocks.
type Level uint8

// The levels. LevelCount is the number of levels.
const (
	LevelUnknown Level = iota
	LevelTrace
	LevelDebug
	LevelInfo
	LevelWarn
	LevelError
	LevelCritical
	LevelFatal
	LevelCount
)

func (l Level) String() string {
	return [LevelCount]string{"unknown", "trace", "debug", "info", "warn", "error", "critical", "fatal"}[l%LevelCount]
}
