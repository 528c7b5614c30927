package shred

import (
	"encoding/binary"

	"ringlog/internal/block/shred/lexer"
)

// skeleton is a group of values with equal literals and equal types of slots. It becomes a shape, unless it is rare.
type skeleton struct {
	// example is the first value, and slots holds its slots.
	example Span
	slots   []lexer.Slot
	layout
	// pattern, unless it is 0, lets the matcher find the values with the current layout.
	pattern lexer.Pattern
	// isOffered means that the matcher has been given the current layout, though it may have had no room.
	isOffered bool
	// The values of the skeleton are those from offset on in shapeBuilder.members.
	offset, count uint32
	// shapeIndex is noIndex for a rare skeleton.
	shapeIndex uint32
}

// layout describes what is recorded for the values of a skeleton. It is replaced when a further slot varies.
type layout struct {
	// variables holds the indexes of the slots that are recorded. The others equal those of the example.
	variables []uint16
	// The values that were recorded before firstValue of the matcher have an earlier layout.
	firstValue uint32
	previous   *layout
}

// rareSkeleton is the index of the skeleton for values whose hash collides, or that come after the last skeleton.
const rareSkeleton = 0

func (e *Encoder) splitValue(slots []lexer.Slot, value Span, method methods) []lexer.Slot {
	start, end := int(value.Start), int(value.GetEnd())
	switch method {
	case methodWords:
		return e.text.SplitWords(slots, start, end)
	case methodDigits:
		return e.text.SplitDigits(slots, start, end)
	}
	slots = e.lines.SplitFields(slots, start, end)
	if method == methodFields || len(slots) <= e.headLength {
		return slots
	}
	// The separator stays a literal, so that a parser can tell from the shape where the last field ends.
	last := slots[e.headLength-1]
	tailStart := last.End + 1
	if last.Kind == lexer.KindQuoted {
		tailStart++
	}
	return append(slots[:e.headLength], lexer.Slot{Start: min(tailStart, uint32(end)), End: uint32(end), Kind: lexer.KindAny})
}

// hashSkeleton returns a hash of the literals of value, and of the types of its slots.
func (e *Encoder) hashSkeleton(value Span, slots []lexer.Slot) uint64 {
	data, hash, position := e.data, hashSeed, int(value.Start)
	for index := 0; ; index++ {
		slot := lexer.Slot{Start: value.GetEnd()}
		if index < len(slots) {
			slot = slots[index]
		}
		for ; int(slot.Start)-position >= 8; position += 8 {
			hash = mixHash(hash, loadWord(data, position))
		}
		length := int(slot.Start) - position
		hash = mixHash(hash+slot.GetType()<<3+uint64(length), loadWord(data, position)&(1<<(8*length&63)-1))
		if index == len(slots) {
			return hash
		}
		position = int(slot.End)
	}
}

// loadWord returns the eight bytes at position, in little-endian order. They may lie in the spare capacity of data.
func loadWord(data []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(data[position : position+8])
}

// groupValues finds the skeleton and the variables of each value. It stops and returns false if nearly every value has
// a skeleton of its own, or if the slots are too many.
func (b *shapeBuilder) groupValues(values []Span) bool {
	const probeCount, maxProbeSkeletons, maxRunLength = 512, 480, 256
	e, m := b.encoder, &b.matcher
	m.Reset()
	b.skeletons = append(b.skeletons[:0], skeleton{})
	b.slots.Release(0)
	b.variables.Release(0)
	b.layouts.Release(0)
	e.table.reset()
	for nextSort := probeCount; len(m.Matches) < len(values); {
		start := len(m.Matches)
		run := values[start:min(start+maxRunLength, nextSort, len(values))]
		if count := b.matchValues(run); count < len(run) {
			b.addValue(run[count])
		}
		if !e.addWork(sumLengths(values[start:len(m.Matches)])) || e.exceedsPartLimit(len(m.Values)+b.slots.Len()) ||
			len(m.Matches) == probeCount && len(b.skeletons) > maxProbeSkeletons {
			return false
		}
		if len(m.Matches) == nextSort {
			m.SortSteps()
			nextSort *= 4
		}
	}
	return true
}

func (b *shapeBuilder) matchValues(values []Span) int {
	if b.method&lineMethods != 0 {
		return b.encoder.lines.MatchSpans(&b.matcher, values)
	}
	return b.encoder.text.MatchSpans(&b.matcher, values)
}

// addValue records a value for which the matcher has no pattern. It adds one if the layout of its skeleton seems final.
func (b *shapeBuilder) addValue(value Span) {
	const maxSkeletons = 1 << 15
	e, m := b.encoder, &b.matcher
	e.slots = e.splitValue(e.slots[:0], value, b.method)
	hash := e.hashSkeleton(value, e.slots)
	index, isRepeated := e.table.findIndex(hash)+1, false
	if index == rareSkeleton {
		if len(b.skeletons) < maxSkeletons {
			index = e.table.addHash(hash) + 1
			b.addSkeleton(value, e.slots)
		}
	} else if isRepeated = e.hasConstants(&b.skeletons[index], value, e.slots); !isRepeated && !b.addVariables(&b.skeletons[index], value, e.slots) {
		index = rareSkeleton
	}
	group := &b.skeletons[index]
	m.Matches = append(m.Matches, lexer.Match{ID: uint32(index), FirstValue: uint32(len(m.Values))})
	for position, slotIndex := range group.variables {
		e.slots[position] = e.slots[slotIndex]
		m.Values = append(m.Values, e.slots[position].GetSpan())
	}
	if isRepeated && !group.isOffered {
		group.isOffered = true
		group.pattern = m.AddPattern(e.data, value, e.slots[:len(group.variables)], uint32(index))
	}
}

func (b *shapeBuilder) addSkeleton(example Span, slots []lexer.Slot) {
	group := skeleton{example: example, slots: append(b.slots.Allocate(len(slots))[:0], slots...)}
	if b.method&lineMethods != 0 {
		// Most fields vary, and patterns without constant fields share their first steps.
		group.variables = listIndexes(b.variables.Allocate(len(slots)))
	}
	b.skeletons = append(b.skeletons, group)
}

// hasConstants reports whether value equals the example of group outside its variables.
func (e *Encoder) hasConstants(group *skeleton, value Span, slots []lexer.Slot) bool {
	if len(slots) != len(group.slots) {
		return false
	}
	data, position, examplePosition := e.data, value.Start, group.example.Start
	for _, index := range group.variables {
		if string(data[position:slots[index].Start]) != string(data[examplePosition:group.slots[index].Start]) {
			return false
		}
		position = slots[index].End
		examplePosition = group.slots[index].End
	}
	return string(data[position:value.GetEnd()]) == string(data[examplePosition:group.example.GetEnd()])
}

// addVariables makes variables of the slots in which value differs from the example, and returns hasConstants.
func (b *shapeBuilder) addVariables(group *skeleton, value Span, slots []lexer.Slot) bool {
	if len(slots) != len(group.slots) {
		return false
	}
	data, known, variables := b.encoder.data, group.variables, b.variables.Allocate(len(slots))[:0]
	for index, slot := range slots {
		if example := group.slots[index]; len(known) > 0 && int(known[0]) == index {
			known = known[1:]
		} else if string(data[slot.Start:slot.End]) == string(data[example.Start:example.End]) {
			continue
		}
		variables = append(variables, uint16(index))
	}
	previous := b.layouts.AllocateOne()
	*previous = group.layout
	b.matcher.Values = append(b.matcher.Values, Span{}) // It separates the layouts even if the previous one records nothing.
	group.layout = layout{variables, uint32(len(b.matcher.Values)), previous}
	b.matcher.RemovePattern(group.pattern)
	group.pattern = 0
	group.isOffered = false
	return b.encoder.hasConstants(group, value, slots)
}
