package shred

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/shred/lexer"
)

// skeleton is a group of values with equal literals and equal types of slots. It becomes a shape, unless it is rare.
type skeleton struct {
	// example is the first value. Its slots are those from firstSlot on in shapeBuilder.slots.
	example              span
	firstSlot, slotCount uint32
	count                uint32
	// variables holds the indexes of the slots that are not equal in all values. The others become part of literals.
	variables []uint16
	// lastSlots holds the last slot of each variable of a shape, which is later than its first for a phrase.
	lastSlots []uint16
	// shapeIndex is noIndex for a rare skeleton. targets holds the next position of each variable among the strings
	// of all children.
	shapeIndex uint32
	targets    []uint32
}

// member is what groupValues finds out about one value.
type member struct {
	// skeletonIndex is noIndex for a value whose hash collides, or that comes after the last skeleton.
	skeletonIndex, firstSlot uint32
}

func (e *Encoder) splitValue(slots []lexer.Slot, value span, method methods) []lexer.Slot {
	switch method {
	case methodWords:
		return e.text.SplitWords(slots, int(value.start), int(value.end))
	case methodDigits:
		return e.text.SplitDigits(slots, int(value.start), int(value.end))
	}
	headEnd := len(slots) + e.headLength
	slots = e.lines.SplitFields(slots, int(value.start), int(value.end))
	if method == methodFields || len(slots) <= headEnd {
		return slots
	}
	// The separator stays a literal, so that a parser can tell from the shape where the last field ends.
	tailStart := slots[headEnd-1].End + 1
	if slots[headEnd-1].Kind == lexer.KindQuoted {
		tailStart++
	}
	return append(slots[:headEnd], lexer.Slot{Start: min(tailStart, value.end), End: value.end, Kind: lexer.KindAny})
}

// hashSkeleton returns a hash of the literals of value, and of the types of its slots.
func (e *Encoder) hashSkeleton(value span, slots []lexer.Slot) uint64 {
	hash, position := hashSeed, int(value.start)
	for index := 0; ; index++ {
		slot := lexer.Slot{Start: value.end}
		if index < len(slots) {
			slot = slots[index]
		}
		for ; int(slot.Start)-position >= 8; position += 8 {
			hash = mixHash(hash, binary.LittleEndian.Uint64(e.data[position:]))
		}
		length := int(slot.Start) - position
		hash = mixHash(hash+slot.GetType()<<3+uint64(length), e.loadBytes(position, length))
		if index == len(slots) {
			return hash
		}
		position = int(slot.End)
	}
}

// groupValues sets the slots, the members and the skeletons of e.shapes. It stops and returns false if nearly every
// value has a skeleton of its own, or if the slots are too many.
func (e *Encoder) groupValues(values []span, method methods) bool {
	const probeCount, maxProbeSkeletons = 512, 480
	const maxSkeletons = 1 << 15
	b := &e.shapes
	b.slots = b.slots[:0]
	b.members = b.members[:0]
	b.skeletons = b.skeletons[:0]
	b.variables.release(0)
	e.table.reset()
	for position, value := range values {
		if position == probeCount && len(b.skeletons) > maxProbeSkeletons || e.exceedsPartLimit(len(b.slots)) || !e.addWork(value.getLength()) {
			return false
		}
		firstSlot := uint32(len(b.slots))
		b.slots = e.splitValue(b.slots, value, method)
		slots := b.slots[firstSlot:]
		hash := e.hashSkeleton(value, slots)
		index := e.table.findIndex(hash)
		if index < 0 && len(b.skeletons) == maxSkeletons {
			index = noIndex
		} else if index < 0 {
			index = e.table.addHash(hash)
			b.skeletons = append(b.skeletons, skeleton{example: value, firstSlot: firstSlot, slotCount: uint32(len(slots)), count: 1})
		} else if group := &b.skeletons[index]; e.hasConstants(group, value, slots) || e.addVariables(group, value, slots) {
			group.count++
		} else {
			index = noIndex
		}
		b.members = append(b.members, member{uint32(index), firstSlot})
	}
	return true
}

func (b *shapeBuilder) getSlots(group *skeleton) []lexer.Slot {
	return b.slots[group.firstSlot:][:group.slotCount]
}

// hasConstants reports whether value equals the example of group outside its variables.
func (e *Encoder) hasConstants(group *skeleton, value span, slots []lexer.Slot) bool {
	data, exampleSlots := e.data, e.shapes.getSlots(group)
	if len(slots) != len(exampleSlots) {
		return false
	}
	position, examplePosition := value.start, group.example.start
	for _, index := range group.variables {
		slot, exampleSlot := slots[index], exampleSlots[index]
		if length := slot.Start - position; length != exampleSlot.Start-examplePosition {
			return false
		} else if length < 8 {
			if e.loadBytes(int(position), int(length)) != e.loadBytes(int(examplePosition), int(length)) {
				return false
			}
		} else if string(data[position:slot.Start]) != string(data[examplePosition:exampleSlot.Start]) {
			return false
		}
		position = slot.End
		examplePosition = exampleSlot.End
	}
	return string(data[position:value.end]) == string(data[examplePosition:group.example.end])
}

// addVariables makes variables of the slots in which value differs from the example, and returns hasConstants.
func (e *Encoder) addVariables(group *skeleton, value span, slots []lexer.Slot) bool {
	data, exampleSlots := e.data, e.shapes.getSlots(group)
	if len(slots) != len(exampleSlots) {
		return false
	}
	var isVariable [lexer.MaxSlots + 3]bool
	for _, index := range group.variables {
		isVariable[index] = true
	}
	e.shapes.clearVariables(group)
	for index, slot := range slots {
		if example := exampleSlots[index]; isVariable[index] || string(data[slot.Start:slot.End]) != string(data[example.Start:example.End]) {
			group.variables = append(group.variables, uint16(index))
		}
	}
	return e.hasConstants(group, value, slots)
}

// clearVariables leaves group without variables, and with the capacity for all its slots.
func (b *shapeBuilder) clearVariables(group *skeleton) {
	if group.variables == nil {
		group.variables = b.variables.allocate(int(group.slotCount))
	}
	group.variables = group.variables[:0]
}

// joinPhrases sets the lastSlots of a skeleton. If isAllowed, it makes one variable of each run of words that are
// variables, and repeat as a whole.
func (e *Encoder) joinPhrases(skeletonIndex uint32, isAllowed bool) {
	const minPhraseWords = 3
	b := &e.shapes
	group := &b.skeletons[skeletonIndex]
	slots, variables := b.getSlots(group), group.variables
	group.variables = variables[:0]
	group.lastSlots = b.variables.allocate(len(variables))[:0]
	for length := 0; len(variables) > 0; variables = variables[length:] {
		length = 0
		for isAllowed && length < len(variables) && slots[variables[length]].Kind == lexer.KindWord {
			length++
		}
		if length < minPhraseWords || !e.hasRepeats(skeletonIndex, variables[0], variables[length-1]) {
			length = 1
		}
		group.lastSlots = append(group.lastSlots, variables[length-1])
		group.variables = append(group.variables, variables[0])
	}
}

// hasRepeats reports whether the text from one slot to another often repeats among the first values of a skeleton.
func (e *Encoder) hasRepeats(skeletonIndex uint32, firstSlot, lastSlot uint16) bool {
	const maxMembers, maxSampleCount, maxDistinctPercent = 2048, 512, 90
	b := &e.shapes
	e.table.reset()
	count := 0
	for _, current := range b.members[:min(len(b.members), maxMembers)] {
		if current.skeletonIndex == skeletonIndex && count < maxSampleCount {
			slots := b.slots[current.firstSlot:]
			e.table.insertHash(xxh3.Hash(e.data[slots[firstSlot].Start:slots[lastSlot].End]) * hashSeed)
			count++
		}
	}
	return len(e.table.hashes)*100 < count*maxDistinctPercent
}

// getVariable returns the range of a variable in the example of group. A phrase has KindAny.
func (b *shapeBuilder) getVariable(group *skeleton, index int) lexer.Slot {
	first, last := b.getSlots(group)[group.variables[index]], b.getSlots(group)[group.lastSlots[index]]
	if first == last {
		return first
	}
	return lexer.Slot{Start: first.Start, End: last.End, Kind: lexer.KindAny}
}
