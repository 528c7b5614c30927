package block

import (
	"slices"

	"ringlog/internal/model"
)

// fingerprintBlockBits is the number of low bits of a fingerprint that hold an index in tieHistory.blocks.
const fingerprintBlockBits = 24

// tieFingerprints locates the entries of one origin whose push spans several batches. Without it, each batch would read all
// blocks of the push again. Each element is the high bits of a hashTieIdentity and a block's index, and they are sorted.
type tieFingerprints []uint64

func (it *Iterator) readFingerprints(origin uint64) (fingerprints tieFingerprints, _ error) {
	err := it.visitTieEntries(it.tieHistory.blockIndexes[origin], func(blockIndex int32, _ pushKey, entry model.Entry) {
		if entry.Origin == origin {
			fingerprints = append(fingerprints, hashTieIdentity(&entry)>>fingerprintBlockBits<<fingerprintBlockBits|uint64(blockIndex))
		}
	})
	slices.Sort(fingerprints)
	return fingerprints, err
}

// appendBlockIndexes appends to indexes the blocks that may have an entry with identity.
func (f tieFingerprints) appendBlockIndexes(indexes []int32, identity uint64) []int32 {
	prefix := identity >> fingerprintBlockBits
	position, _ := slices.BinarySearch(f, prefix<<fingerprintBlockBits)
	for ; position < len(f) && f[position]>>fingerprintBlockBits == prefix; position++ {
		indexes = append(indexes, int32(f[position]&(1<<fingerprintBlockBits-1)))
	}
	return indexes
}
