package shred

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// A phrase of common words passes the grams of a sketch, because each word is a fragment of its own. The phrase filter
// therefore holds the windows of the lines themselves. A window is 8 consecutive bytes that are all ASCII letters or
// spaces, and of which the fifth is a space. Every window of a literal is a window of each line that contains the literal.

const (
	windowBytes, windowSpaceOffset = 8, 4
	// A chunk has 64 bytes. Chunks overlap, so that each window starts in the first chunkStride bytes of one.
	chunkBytes, chunkStride = 64, 56
	// recentWindowBits sizes the table that drops most repeated windows.
	recentWindowBits = 14
)

// chunkMasks has a bit for each byte of a chunk.
type chunkMasks struct{ spaces, lettersAndSpaces uint64 }

// classifyChunk is classifyChunks for the one chunk at the start of text, which may be shorter.
func classifyChunk(text []byte) (masks chunkMasks) {
	for index, character := range text[:min(len(text), chunkBytes)] {
		if character == ' ' {
			masks.spaces |= 1 << index
		} else if character|0x20-'a' < 26 {
			masks.lettersAndSpaces |= 1 << index
		}
	}
	masks.lettersAndSpaces |= masks.spaces
	return masks
}

// classifyChunksPortable fills masks with those of the first chunks of text, which are complete.
func classifyChunksPortable(masks []chunkMasks, text []byte) {
	for index := range masks {
		masks[index] = classifyChunk(text[index*chunkStride:])
	}
}

// findWindows returns a bit for each offset below chunkStride at which a window starts.
func (m chunkMasks) findWindows() uint64 {
	runs := m.lettersAndSpaces & (m.lettersAndSpaces >> 1)
	runs &= runs >> 2
	return runs & (runs >> 4) & (m.spaces >> windowSpaceOffset) & (1<<chunkStride - 1)
}

// hashWindow hashes the window at the start of text, without the case of letters. Distinct windows have distinct hashes.
func hashWindow(text []byte) uint64 {
	return (binary.LittleEndian.Uint64(text) | 0x2020202020202020) * 0x9E3779B97F4A7C15
}

// appendWindowKeys appends the key of each window of text.
func appendWindowKeys(keys []uint32, text []byte) []uint32 {
	for ; len(text) >= windowBytes; text = text[min(chunkStride, len(text)):] {
		for found := classifyChunk(text).findWindows(); found != 0; found &= found - 1 {
			keys = append(keys, uint32(hashWindow(text[bits.TrailingZeros64(found):])>>32))
		}
	}
	return keys
}

// recentWindows holds hashes of windows by their leading bits. No window has the hash 0.
type recentWindows [1 << recentWindowBits]uint64

var recentWindowTables = sync.Pool{New: func() any { return new(recentWindows) }}

// appendNewWindowKeys is appendWindowKeys for a long text. It omits most repetitions.
func appendNewWindowKeys(keys []uint32, text []byte) []uint32 {
	recent := recentWindowTables.Get().(*recentWindows)
	defer recentWindowTables.Put(recent)
	clear(recent[:])
	const laneCount = 4
	var masks [64]chunkMasks
	var starts [len(masks)*chunkStride + laneCount]uint16
	for len(text) >= chunkBytes {
		chunkCount, startCount := min((len(text)-chunkBytes)/chunkStride+1, len(masks)), 0
		classifyChunks(masks[:chunkCount], text)
		for index, mask := range masks[:chunkCount] {
			found, position := mask.findWindows(), startCount
			startCount += bits.OnesCount64(found)
			// Few chunks have more than laneCount windows, so storing that many avoids most mispredicted branches.
			for hasMore := true; hasMore; hasMore, position = found != 0, position+laneCount {
				for lane := range laneCount {
					starts[position+lane] = uint16(index*chunkStride + bits.TrailingZeros64(found))
					found &= found - 1
				}
			}
		}
		for _, start := range starts[:startCount] {
			hash := hashWindow(text[start:])
			if slot := &recent[hash>>(64-recentWindowBits)]; *slot != hash {
				*slot, keys = hash, append(keys, uint32(hash>>32))
			}
		}
		text = text[chunkCount*chunkStride:]
	}
	return appendWindowKeys(keys, text)
}
