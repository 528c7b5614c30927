package model

import (
	"crypto/sha256"
	"encoding/binary"
)

// IdentitySum represents a set of entries of one stream, timestamp and origin. It is the sum of the first 128 bits of their
// SHA-256 digests.
type IdentitySum struct{ High, Low uint64 }

// Add adds a set that is disjoint from that of s.
func (s *IdentitySum) Add(other IdentitySum) {
	s.High += other.High
	s.Low += other.Low
}

// IdentityHasher holds a buffer. The zero value is valid.
type IdentityHasher struct{ data []byte }

// HashEntry returns a value that only the copies among the entries of one stream, timestamp and origin share.
func (h *IdentityHasher) HashEntry(entry *Entry) IdentitySum {
	h.data = binary.LittleEndian.AppendUint32(h.data[:0], entry.Occurrence)
	h.data = binary.LittleEndian.AppendUint32(h.data, uint32(len(entry.Line)))
	h.data = append(append(h.data, entry.Line...), entry.Metadata...)
	digest := sha256.Sum256(h.data)
	return IdentitySum{binary.LittleEndian.Uint64(digest[:]), binary.LittleEndian.Uint64(digest[8:])}
}
