//go:build !purego

//nolint:unused // The assembly uses the tables.
package batchsha

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"

	"golang.org/x/sys/cpu"
)

const (
	laneCount = 16
	// With under minLaneCount messages, the processor's SHA instructions are faster.
	minLaneCount = 8
	roundCount   = 64
)

// laneStates holds each of the eight words of the hash value for each lane.
type laneStates [8][laneCount]uint32

// FIPS 180-4 defines initialState and roundConstants by the square and cube roots of the first primes.
var (
	initialState   = [8]uint32(listRootFractions(math.Sqrt))
	roundConstants = [roundCount]uint32(listRootFractions(math.Cbrt))
)

// listRootFractions returns the first 32 bits after the point in the root of each of the first roundCount primes.
func listRootFractions(computeRoot func(float64) float64) (fractions []uint32) {
	for number := int64(2); len(fractions) < roundCount; number++ {
		if big.NewInt(number).ProbablyPrime(0) {
			fractions = append(fractions, uint32(uint64(computeRoot(float64(number))*(1<<32))))
		}
	}
	return fractions
}

// interleaveIndexes selects the words of two vectors alternately: first from their low halves, then from their high ones.
var interleaveIndexes = func() (indexes [2 * laneCount]uint32) {
	for index := range indexes {
		indexes[index] = uint32(index/2 + index%2*laneCount)
	}
	return indexes
}()

// byteSwapIndexes reverses the bytes of each word.
var byteSwapIndexes = [16]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12}

// hashInLanes sets the digests of the pending messages, unless it returns false. A lane takes the next message as soon
// as its own has ended.
func (b *Batch) hashInLanes() bool {
	if !cpu.X86.HasAVX512BW || len(b.pending) < minLaneCount {
		return false
	}
	var states laneStates
	var offsets [laneCount]int
	// An idle lane has no message, and hashes the first block in vain.
	var current [laneCount]*message
	for nextIndex, finishedCount := 0, 0; finishedCount < len(b.pending); {
		for lane := range laneCount {
			if current[lane] == nil && nextIndex < len(b.pending) {
				current[lane], offsets[lane] = &b.pending[nextIndex], b.pending[nextIndex].start
				nextIndex++
				for word := range states {
					states[word][lane] = initialState[word]
				}
			}
		}
		hashBlocks(&states, &b.blocks[0], &offsets)
		for lane, active := range &current {
			if active == nil {
				continue
			}
			if offsets[lane] += sha256.BlockSize; offsets[lane] == active.end {
				for word := range states {
					binary.BigEndian.PutUint32(b.digests[active.digestIndex][4*word:], states[word][lane])
				}
				current[lane], offsets[lane] = nil, 0
				finishedCount++
			}
		}
	}
	return true
}

// hashBlocks advances each lane by the block at its offset in blocks.
//
//go:noescape
func hashBlocks(states *laneStates, blocks *byte, offsets *[laneCount]int)
