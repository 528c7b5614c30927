package shred

import (
	"math/bits"
	"math/rand/v2"

	"ringlog/internal/block/frame"
)

func fillOnes(flags []byte) {
	for index := range flags {
		flags[index] = 1
	}
}

// hashSeed is odd. It keeps a client from choosing values that collide. The encoding does not depend on it.
var hashSeed = rand.Uint64() | 1

func mixHash(hash, value uint64) uint64 {
	high, low := bits.Mul64(hash^value, 0x9e3779b97f4a7c15)
	return high ^ low
}

// indexTable numbers distinct hashes in the order of their arrival. It probes linearly, from the top bits of a hash.
type indexTable struct {
	// cells holds one more than an index of hashes, or 0.
	cells  []uint32
	hashes []uint64
	shift  uint8
}

func (t *indexTable) reset() {
	t.hashes = t.hashes[:0]
	t.rebuild(8)
}

func (t *indexTable) rebuild(cellBits uint8) {
	t.cells = frame.ResizeZeroed(t.cells, 1<<cellBits)
	t.shift = 64 - cellBits
	for index, hash := range t.hashes {
		*t.findCell(hash) = uint32(index + 1)
	}
}

func (t *indexTable) findCell(hash uint64) *uint32 {
	for position := int(hash >> (t.shift & 63)); ; position++ {
		if cell := &t.cells[position&(len(t.cells)-1)]; *cell == 0 || t.hashes[*cell-1] == hash {
			return cell
		}
	}
}

// findIndex returns the index of hash, or -1.
func (t *indexTable) findIndex(hash uint64) int { return int(*t.findCell(hash)) - 1 }

// addHash gives hash the next index, and returns that.
func (t *indexTable) addHash(hash uint64) int {
	t.hashes = append(t.hashes, hash)
	*t.findCell(hash) = uint32(len(t.hashes))
	if len(t.hashes)*4 > len(t.cells) {
		t.rebuild(64 - t.shift + 2)
	}
	return len(t.hashes) - 1
}

// insertHash adds hash unless t has it, and reports whether it did.
func (t *indexTable) insertHash(hash uint64) bool {
	isNew := t.findIndex(hash) < 0
	if isNew {
		t.addHash(hash)
	}
	return isNew
}
