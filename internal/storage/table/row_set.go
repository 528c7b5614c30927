package table

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"

	"ringlog/internal/model"
	"ringlog/internal/prefetch"
)

const (
	slotBytes = digestBytes + 4
	levelBits = 3
	// maxSlotValue bounds the argument of newSlot.
	maxSlotValue = 1<<(32-levelBits) - 2
)

// slot is a row with a value that names its holder. The zero slot is empty.
type slot struct {
	digest Digest
	tag    uint32
}

func newSlot(digest *Digest, level model.Level, value int) slot {
	return slot{*digest, uint32(value+1)<<levelBits | uint32(level)}
}

func (s *slot) getValue() int         { return int(s.tag>>levelBits) - 1 }
func (s *slot) getLevel() model.Level { return model.Level(s.tag & (1<<levelBits - 1)) }

// rowSet is a hash table with linear probing for the rows of one second, in which a digest may have several slots. It
// has no pointers for the garbage collector to follow, and is freed as a whole.
type rowSet struct {
	mutex sync.Mutex
	// multiplier is odd and secret, so that a tenant cannot choose lines whose slots are adjacent.
	multiplier uint64
	slots      []slot
	usedCount  int
	// publishedCount is a recent usedCount, which needs no lock.
	publishedCount atomic.Int64
	// holders is indexed by the values of the slots. The set of a count has none.
	holders []*holder
}

// getFirstIndex returns where the probe for digest starts. It uses the half of digest that does not decide its range.
func (s *rowSet) getFirstIndex(digest *Digest) int {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(digest[8:])*s.multiplier, uint64(len(s.slots)))
	return int(index)
}

// findSlot returns the first slot from index on that has digest or is empty, and the index at which the probe continues.
func (s *rowSet) findSlot(digest *Digest, index int) (_ *slot, nextIndex int) {
	for slots := s.slots; ; index++ {
		if index >= len(slots) {
			index = 0
		}
		if found := &slots[index]; found.tag == 0 || found.digest == *digest {
			return found, index + 1
		}
	}
}

// visitSlots calls visit for each slot with digest, and returns the empty slot that follows them.
func (s *rowSet) visitSlots(digest *Digest, visit func(*slot)) (empty *slot) {
	found, index := s.findSlot(digest, s.getFirstIndex(digest))
	for ; found.tag != 0; found, index = s.findSlot(digest, index) {
		visit(found)
	}
	return found
}

// setSlot stores row in target, which is empty or has the same digest.
func (s *rowSet) setSlot(target *slot, row slot) {
	if target.tag == 0 {
		s.usedCount++
	}
	*target = row
}

func (s *rowSet) hasRoom(addedCount int) bool { return 4*(s.usedCount+addedCount) < 3*len(s.slots) }

// getRow returns a row of group, and starts to load the slots of a later one. Loading those of a whole group first
// would evict them again if it is large.
func (s *rowSet) getRow(group rowGroup, index int) (*Digest, model.Level) {
	// A probe for an absent digest visits several slots.
	const rowDistance, probeSlotCount = 8, 6
	if index+rowDistance < group.countRows() {
		digest, _ := group.getRow(index + rowDistance)
		slots := s.slots[s.getFirstIndex(digest):]
		prefetch.LoadElements(slots[:min(len(slots), probeSlotCount)])
	}
	return group.getRow(index)
}

// growSlots makes room for addedCount rows, and returns the growth of s in bytes. It omits the rows of dropped holders.
//
// Repeated doubling would cost more than the insertions. So a set that has a fair part of expectedCount, the rows of a
// nearby second, grows to its final size at once.
func (s *rowSet) growSlots(addedCount, expectedCount int) (addedBytes int64) {
	previous, requiredCount := s.slots, s.usedCount+addedCount
	slotCount := 2*requiredCount + 1
	if requiredCount >= expectedCount/16 && requiredCount < expectedCount*3/4 {
		slotCount = expectedCount * 3 / 2
	}
	s.slots, s.usedCount = make([]slot, slotCount), 0
	clear(s.slots) // A page that is read before its first write costs two faults.
	for index := range previous {
		if row := &previous[index]; row.tag != 0 && (s.holders == nil || !s.holders[row.getValue()].isDropped) {
			s.setSlot(s.visitSlots(&row.digest, func(*slot) {}), *row)
		}
	}
	return int64(len(s.slots)-len(previous)) * slotBytes
}

// getCopyKind returns the kind of a row with level that has the digest of s.
func (s *slot) getCopyKind(level model.Level) Kind {
	if s.getLevel() != level {
		return KindUnchecked
	}
	return KindCopy
}
