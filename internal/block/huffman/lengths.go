// Package huffman computes the code lengths of nearly optimal prefix codes for bytes. It defines no stored format.
package huffman

import (
	"math"
	"slices"
	"sync"
)

// scratch holds the arrays of ComputeLengths. On the stack, they would make the goroutine of each push grow its own.
type scratch struct {
	// A key is a count times 256, plus its symbol.
	keys, sortedKeys [256]uint64
	// The inner nodes of the tree follow the leaves, and are created in ascending order of their weights.
	weights [2 * 256]uint32
	parents [2 * 256]uint16
	depths  [2 * 256]uint8
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// ComputeLengths sets the length, of at most maxBits, of each symbol with a positive count. There must be from 2 to
// 1<<maxBits such symbols. The code is complete. It returns one more than the greatest symbol, and the total length of the codes.
func ComputeLengths(lengths *[256]uint8, counts []uint32, maxBits uint8) (symbolCount, bitCount int) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	keyCount, total := 0, 0
	for symbol, count := range counts {
		s.keys[uint8(keyCount)] = uint64(count)<<8 | uint64(symbol)
		keyCount += int(-uint64(count) >> 63)
		total += int(count)
	}
	symbolCount = int(byte(s.keys[keyCount-1])) + 1
	keys := sortKeys(&s.sortedKeys, s.keys[:keyCount], total)
	// A higher minimum weight gives a flatter tree.
	for minWeight := uint32(total>>maxBits + 1); s.computeDepths(keys, minWeight) > maxBits; {
		minWeight += minWeight/2 + 1
	}
	for leaf, key := range keys {
		lengths[byte(key)] = s.depths[leaf]
		bitCount += int(key>>8) * int(s.depths[leaf])
	}
	return symbolCount, bitCount
}

// sortKeys returns keys, in dst, in the order of the first four bits of their counts. An exact order would take several
// times as long, and hardly shorten the code.
func sortKeys(dst *[256]uint64, keys []uint64, maxCount int) []uint64 {
	getClass := func(count uint64) uint8 {
		return uint8((math.Float32bits(float32(int64(count))) - math.Float32bits(1)) >> 20)
	}
	var offsets [256]uint16
	for _, key := range keys {
		offsets[getClass(key>>8)]++
	}
	var total uint16
	for class, count := range offsets[:int(getClass(uint64(maxCount)))+1] {
		offsets[class] = total
		total += count
	}
	for _, key := range keys {
		offset := &offsets[getClass(key>>8)]
		dst[uint8(*offset)] = key
		*offset++
	}
	return dst[:len(keys)]
}

// computeDepths builds the Huffman tree of the sorted keys. It sets the depth of each, and returns the greatest.
func (s *scratch) computeDepths(keys []uint64, minWeight uint32) uint8 {
	weights, parents, depths := &s.weights, &s.parents, &s.depths
	for leaf, key := range keys {
		weights[leaf] = max(uint32(key>>8), minWeight)
	}
	leaf, inner, root := 0, len(keys), 2*len(keys)-2
	for parent := len(keys); parent <= root; parent++ {
		weights[parent] = 0
		for range 2 {
			child := inner
			if leaf < len(keys) && (inner == parent || weights[leaf] <= weights[inner]) {
				child = leaf
				leaf++
			} else {
				inner++
			}
			weights[parent] += weights[child]
			parents[child] = uint16(parent)
		}
	}
	depths[root] = 0
	for child := root - 1; child >= 0; child-- {
		depths[child] = depths[parents[child]] + 1
	}
	return slices.Max(depths[:len(keys)])
}
