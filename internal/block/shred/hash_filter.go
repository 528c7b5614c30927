package shred

import (
	"encoding/binary"
	"math"
	"math/bits"

	"ringlog/internal/block/frame"
)

// hashFilter is a Bloom filter of 32-bit keys, in little-endian words. All bits of a key lie in one word, so a test
// costs at most one cache miss. The empty filter may contain every key.
type hashFilter []byte

const filterWordBytes = 8

// filterFormat trades the size of a hashFilter against its false positives.
type filterFormat struct {
	// bitsPerKey is the size for each distinct key, and setBitCount the number of bits that one key sets.
	bitsPerKey, setBitCount int
}

var (
	// A quarter of the absent grams pass. That suffices, because a literal has many.
	gramFormat = filterFormat{bitsPerKey: 3, setBitCount: 2}
	// A literal has only one ID, and few phrase windows. About 0.5% and 1% of the absent ones pass.
	idFormat     = filterFormat{bitsPerKey: 16, setBitCount: 5}
	phraseFormat = filterFormat{bitsPerKey: 12, setBitCount: 4}
)

func (f hashFilter) locateKey(key uint32, format filterFormat) (word []byte, mask uint64) {
	hash := uint64(key) * 0x9E3779B97F4A7C15
	hash = (hash ^ hash>>32) * 0xD6E8FEB86659FD93
	for shift := range format.setBitCount {
		mask |= 1 << (hash >> (6 * shift & 63) & 63)
	}
	return f[hash>>32*uint64(len(f)/filterWordBytes)>>32*filterWordBytes:], mask
}

func (f hashFilter) mayContain(key uint32, format filterFormat) bool {
	if len(f) < filterWordBytes {
		return true
	}
	word, mask := f.locateKey(key, format)
	return binary.LittleEndian.Uint64(word)&mask == mask
}

// buildFilter returns a filter of keys, which may repeat.
func (r *Reader) buildFilter(keys []uint32, format filterFormat) hashFilter {
	r.addWork(len(keys))
	filter := make(hashFilter, (r.estimateDistinctKeys(keys)*format.bitsPerKey/64+1)*filterWordBytes)
	for _, key := range keys {
		word, mask := filter.locateKey(key, format)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
	return filter
}

// estimateDistinctKeys uses linear counting, in a bitmap with over two bits for each key.
func (r *Reader) estimateDistinctKeys(keys []uint32) int {
	r.sketchBitmap = frame.ResizeZeroed(r.sketchBitmap, len(keys)/32+1)
	totalBits, setBits := uint64(64*len(r.sketchBitmap)), 0
	for _, key := range keys {
		position := uint64(key*0x9E3779B1) * totalBits >> 32
		r.sketchBitmap[position/64] |= 1 << (position % 64)
	}
	for _, word := range r.sketchBitmap {
		setBits += bits.OnesCount64(word)
	}
	return int(-float64(totalBits) * math.Log1p(-float64(setBits)/float64(totalBits)))
}
