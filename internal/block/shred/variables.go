package shred

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred/lexer"
)

// variable is the part of each value of a skeleton from one slot to another, which is a later one for a phrase.
type variable struct{ firstSlot, lastSlot uint16 }

// getSlot returns the range of current in the example. A phrase has KindAny.
func (s *skeleton) getSlot(current variable) lexer.Slot {
	if current.firstSlot == current.lastSlot {
		return s.slots[current.firstSlot]
	}
	return lexer.Slot{Start: s.slots[current.firstSlot].Start, End: s.slots[current.lastSlot].End, Kind: lexer.KindAny}
}

// sortMembers follows groupValues. It sets b.members, b.memberRows, and the range of each skeleton in those.
func (b *shapeBuilder) sortMembers(rows []uint32) {
	matches := b.matcher.Matches
	b.offsets = frame.ResizeZeroed(b.offsets, len(b.skeletons))
	b.members = frame.Resize(b.members, len(matches))
	b.memberRows = frame.Resize(b.memberRows, len(rows))
	offsets, members, total := b.offsets, b.members, uint32(0)
	if !slices.ContainsFunc(matches, func(match lexer.Match) bool { return match.ID != matches[0].ID }) {
		// The usual node with one skeleton needs no sort, in which each step would wait for the previous one.
		b.skeletons[matches[0].ID].count = uint32(len(matches))
		copy(b.memberRows, rows)
		for position, match := range matches {
			members[position] = match.FirstValue
		}
		return
	}
	for _, match := range matches {
		offsets[match.ID]++
	}
	for index, count := range offsets {
		b.skeletons[index].offset = total
		b.skeletons[index].count = count
		offsets[index] = total
		total += count
	}
	for position, match := range matches {
		offset := offsets[match.ID]
		offsets[match.ID] = offset + 1
		members[offset] = match.FirstValue
		if rows != nil {
			b.memberRows[offset] = rows[position]
		}
	}
}

// gatherVariable sets dst to the text of current in the first values of group.
func (b *shapeBuilder) gatherVariable(dst []Span, group *skeleton, current variable) {
	members, values := b.members[group.offset:][:len(dst)], b.matcher.Values
	if b.method&lineMethods != 0 {
		gatherSpans(dst, values[current.firstSlot:], members) // Every slot of a line is recorded.
		return
	}
	example := group.getSlot(current)
	for recorded := &group.layout; len(members) > 0; recorded = recorded.previous {
		start, _ := slices.BinarySearch(members, recorded.firstValue)
		first, _ := slices.BinarySearch(recorded.variables, current.firstSlot)
		last := first - 1
		for last+1 < len(recorded.variables) && recorded.variables[last+1] <= current.lastSlot {
			last++
		}
		switch {
		case last < first:
			frame.Fill(dst[start:len(members)], example.GetSpan())
		case current.firstSlot == current.lastSlot:
			gatherSpans(dst[start:], values[first:], members[start:])
		default:
			// The constant text at each end of the phrase has the same length as in the example.
			before, after := group.slots[recorded.variables[first]].Start-example.Start, example.End-group.slots[recorded.variables[last]].End
			for position, member := range members[start:] {
				phraseStart := values[int(member)+first].Start - before
				dst[start+position] = Span{Start: phraseStart, Length: values[int(member)+last].GetEnd() + after - phraseStart}
			}
		}
		members = members[:start]
	}
}

// selectVariables sets b.selected to the variables of the shape of group.
func (b *shapeBuilder) selectVariables(group *skeleton, joinsPhrases bool) {
	// minConstantFieldCount is the number of lines from which a field that is equal in all becomes part of a literal.
	const minPhraseWords, minConstantFieldCount = 3, 16
	b.selected = b.selected[:0]
	for variables, length := group.variables, 0; len(variables) > 0; variables = variables[length:] {
		length = 0
		for joinsPhrases && length < len(variables) && group.slots[variables[length]].Kind == lexer.KindWord {
			length++
		}
		if length < minPhraseWords || !b.hasRepeats(group, variable{variables[0], variables[length-1]}) {
			length = 1
		}
		if b.method&lineMethods == 0 || group.count < minConstantFieldCount || !b.isConstantField(group, variables[0]) {
			b.selected = append(b.selected, variable{variables[0], variables[length-1]})
		}
	}
}

// isConstantField reports whether a slot is equal in all lines of group.
func (b *shapeBuilder) isConstantField(group *skeleton, slotIndex uint16) bool {
	e, values := b.encoder, b.matcher.Values[slotIndex:]
	example := e.getBytes(group.slots[slotIndex].GetSpan())
	return !slices.ContainsFunc(b.members[group.offset:][:group.count], func(member uint32) bool {
		return string(e.getBytes(values[member])) != string(example)
	})
}

// hasRepeats reports whether the text of phrase often repeats among the first values of group.
func (b *shapeBuilder) hasRepeats(group *skeleton, phrase variable) bool {
	const maxSampleCount, maxDistinctPercent = 512, 90
	e := b.encoder
	defer e.spans.Release(e.spans.Len())
	sample := e.spans.Allocate(min(int(group.count), maxSampleCount))
	b.gatherVariable(sample, group, phrase)
	e.table.reset()
	for _, value := range sample {
		e.table.insertHash(xxh3.Hash(e.getBytes(value)) * hashSeed)
	}
	return len(e.table.hashes)*100 < len(sample)*maxDistinctPercent
}

// nameVariables sets b.names to a hash for each of b.selected, and returns how many have no child yet.
// Variables with equal names share a child. A name is the last word before the variable, within its JSON objects. If
// there is none since the previous variable, it is that variable's name and the literal between them.
func (b *shapeBuilder) nameVariables(group *skeleton) (newCount int) {
	b.names = b.names[:0]
	var scopes [16]uint64
	var name, key uint64
	data, position, depth := b.encoder.data, group.example.Start, 0
	for _, current := range b.selected {
		slot := group.getSlot(current)
		literal, hasKey := data[position:slot.Start], false
		for rest := literal; len(rest) > 0; rest = rest[1:] {
			length := 0
			for length < len(rest) && (rest[length]-'{')&^('}'-'{') != 0 {
				length++
			}
			if word := lexer.FindLastKey(rest[:length]); len(word) > 0 {
				key = xxh3.HashSeed(word, hashSeed)
				name = mixHash(scopes[depth], key)
				hasKey = true
			}
			if rest = rest[length:]; len(rest) == 0 {
				break
			}
			if rest[0] == '{' && depth < len(scopes)-1 {
				scopes[depth+1] = mixHash(scopes[depth], key)
				depth++
			} else if rest[0] == '}' && depth > 0 {
				depth--
			}
		}
		if !hasKey {
			name = xxh3.HashSeed(literal, name+hashSeed)
		}
		if b.method&lineMethods == 0 {
			name = mixHash(name, slot.GetType())
		} else if slot.Start < slot.End && data[slot.Start] == '\n' {
			name = hashSeed // A stack trace does not belong to the field before it.
		}
		if b.childTable.findIndex(name) < 0 {
			newCount++
		}
		b.names = append(b.names, name)
		position = slot.End
	}
	return newCount
}
