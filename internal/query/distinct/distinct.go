// Package distinct counts distinct values in bounded memory, with a k-minimum-values sketch.
package distinct

import (
	"math"
	"slices"
)

// ExactCount is the count up to which a Sketch is exact. Beyond it, the standard error is 1/sqrt(ExactCount), or 1.1%.
const ExactCount = 8192

// Sketch keeps the smallest of the hashes that it is given. The zero value is empty.
type Sketch struct {
	// hashes has at most 2 * ExactCount elements. The first sortedCount are ascending and distinct.
	hashes      []uint64
	sortedCount int
}

// Add adds a uniformly distributed hash of a value.
func (s *Sketch) Add(hash uint64) {
	if s.sortedCount > ExactCount && hash >= s.hashes[ExactCount] || len(s.hashes) > 0 && hash == s.hashes[len(s.hashes)-1] {
		return
	}
	if s.hashes = append(s.hashes, hash); len(s.hashes) >= max(min(2*s.sortedCount, 2*ExactCount), 64) {
		s.compact()
	}
}

func (s *Sketch) compact() {
	slices.Sort(s.hashes)
	s.hashes = slices.Compact(s.hashes)
	s.sortedCount = min(len(s.hashes), ExactCount+1)
	s.hashes = s.hashes[:s.sortedCount]
}

// GetHashes returns hashes whose addition to another sketch merges s into it.
func (s *Sketch) GetHashes() []uint64 {
	s.compact()
	return s.hashes
}

// GetMemoryBytes returns the approximate size of s.
func (s *Sketch) GetMemoryBytes() int64 { return int64(8 * cap(s.hashes)) }

// EstimateCount returns the number of distinct hashes that were added.
func (s *Sketch) EstimateCount() int64 {
	if s.compact(); len(s.hashes) <= ExactCount {
		return int64(len(s.hashes))
	}
	return int64(ExactCount * (math.MaxUint64 / float64(s.hashes[ExactCount])))
}
