package block

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/frame"
)

// appendHashes appends, for each of rows, a hash that is equal for all copies of the entry. Origin and occurrence are
// decoded only for whole milliseconds, since finer timestamps and the line length rarely collide.
func (h *HeadScanner) appendHashes(b *Rows, rows Span) error {
	const nanosecondsPerMillisecond, lengthMultiplier = 1_000_000, 0xC2B2AE3D27D4EB4F
	if err := b.Load(PartSizes); err != nil {
		return err
	}
	keyHash := xxh3.Hash(b.GetKey(rows.Stream))
	for row := rows.From; row < rows.To; row++ {
		timestamp := b.Timestamps[row]
		hash := keyHash + uint64(timestamp) + uint64(b.lineOffsets[row+1]-b.lineOffsets[row])*lengthMultiplier
		if timestamp%nanosecondsPerMillisecond == 0 {
			if err := b.Load(PartIdentity); err != nil {
				return err
			}
			hash += bits.RotateLeft64(b.pushes[b.pushIndexes[row]].origin*lengthMultiplier, 32) + uint64(b.occurrences[row])<<40
		}
		h.hashes = append(h.hashes, hash*mixMultiplier)
	}
	return nil
}

// FindSuspects returns, in order, the blocks with an entry that may have a copy in another source. Every copy of such
// an entry is in one of them.
func (h *HeadScanner) FindSuspects() []ScannedBlock {
	candidates := h.findCandidates()
	// A source has no duplicates of its own, but a hash that two sources share may be in several blocks of each.
	const severalSources = -1
	sourcesByHash := map[uint64]int{}
	for _, current := range candidates {
		source := h.blocks[current.blockIndex].Source
		if previous, isKnown := sourcesByHash[current.hash]; isKnown && previous != source {
			source = severalSources
		}
		sourcesByHash[current.hash] = source
	}
	var suspects []ScannedBlock
	lastBlockIndex := -1
	for _, current := range candidates {
		if current.blockIndex != lastBlockIndex && sourcesByHash[current.hash] == severalSources {
			lastBlockIndex = current.blockIndex
			suspects = append(suspects, h.blocks[lastBlockIndex])
		}
	}
	return suspects
}

// copyCandidate is an entry of HeadScanner.blocks[blockIndex] whose hash may equal that of another entry.
type copyCandidate struct {
	hash       uint64
	blockIndex int
}

// findCandidates returns, in the order of the scan, every entry whose hash repeats, and a few others.
func (h *HeadScanner) findCandidates() []copyCandidate {
	// About 5% of the hashes pass the first filter, and 5% of those the second.
	entryIndexes := h.findRepeated(h.hashes)
	remixed := make([]uint64, len(entryIndexes))
	for position, entryIndex := range entryIndexes {
		remixed[position] = bits.RotateLeft64(h.hashes[entryIndex], 32) * mixMultiplier
	}
	positions := h.findRepeated(remixed)
	candidates, blockIndex := make([]copyCandidate, len(positions)), 0
	for index, position := range positions {
		for int(entryIndexes[position]) >= h.blockEnds[blockIndex] {
			blockIndex++
		}
		candidates[index] = copyCandidate{remixed[position], blockIndex}
	}
	return candidates
}

// findRepeated returns the ascending indexes of the hashes whose leading bits equal those of another one.
func (h *HeadScanner) findRepeated(hashes []uint64) (indexes []uint32) {
	const bitsPerHash, wordShift = 12, 6
	indexBits := max(bits.Len(uint(len(hashes)*bitsPerHash)), wordShift)
	h.bitmap = frame.ResizeZeroed(h.bitmap, 1<<(indexBits-wordShift))
	bitmap, shift := h.bitmap, uint(64-indexBits)&63
	for _, hash := range hashes {
		word, bit := &bitmap[hash>>shift>>wordShift], uint64(1)<<(hash>>shift&63)
		word.isRepeated |= word.isSeen & bit
		word.isSeen |= bit
	}
	for index, hash := range hashes {
		if bitmap[hash>>shift>>wordShift].isRepeated>>(hash>>shift&63)&1 != 0 {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}
