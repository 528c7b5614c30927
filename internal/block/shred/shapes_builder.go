package shred

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/shred/lexer"
)

const (
	// A skeleton is common if it has minCommonCount values, and one in maxCommonShapes of all.
	minCommonCount  = 4
	maxCommonShapes = 2048
	// minConstantFieldCount is the number of lines from which a field that is equal in all becomes part of a literal.
	minConstantFieldCount = 16
	// A node gets no further shape once it has maxPieces or maxChildren. They bound the directory, which every search reads.
	maxPieces   = 8192
	maxChildren = 2048
	// Nor does it once its shapes take maxShapeBytes, or for lines, their size divided by shapeBytesRatio if that is more.
	maxShapeBytes   = 16 << 10
	shapeBytesRatio = 128
)

// shapeBuilder holds the buffers for one shapes node. They are free again before its children are written.
type shapeBuilder struct {
	slots     []lexer.Slot
	members   []member
	skeletons []skeleton
	variables arena[uint16]
	targets   arena[uint32]

	// pieces holds the stored form of each piece, and shapes that of all shapes.
	pieces                 Strings
	shapes                 []byte
	shapeCount             uint32
	children               []childPlan
	pieceTable, childTable indexTable
	names                  []uint64
}

type childPlan struct {
	count    uint32
	values   []span
	isPhrase bool
	// lastShape is one more than the index of the last shape that uses the child.
	lastShape uint32
}

// writeShapes splits values by method. It writes nothing and returns false if they have too little in common.
func (e *Encoder) writeShapes(values []span, method, allowed methods) bool {
	b := &e.shapes
	if !e.groupValues(values, method) {
		return false
	}
	if first := &b.skeletons[0]; len(b.skeletons) == 1 && method&lineMethods == 0 && first.slotCount == 1 &&
		b.slots[0].Start == first.example.start && b.slots[0].End == first.example.end {
		return false
	}
	order, rareCount := e.selectShapes(len(values), method, allowed)
	if rareCount*4 > len(values)*3 {
		return false
	}
	// The values of rare skeletons share one shape, whose only child has them whole.
	rareShape := b.shapeCount
	if rareCount > 0 {
		b.children = append(b.children, childPlan{count: uint32(rareCount)})
		b.shapes = append(b.shapes, 1)
		b.addPiece(nil, ClassAny, len(b.children)-1)
		b.shapeCount++
	}
	e.writeCount(nodeShapes)
	e.writeCount(len(b.children))
	e.writeCount(b.pieces.Len())
	e.directory = append(e.directory, b.pieces.Data...)
	e.writeCount(int(b.shapeCount))
	e.directory = append(e.directory, b.shapes...)
	e.distributeValues(values, order, rareShape)
	children := slices.Clone(b.children)
	for index, child := range children {
		e.writeCount(len(child.values))
		childMethods := allowed&^method | methodDictionary
		switch isRare := rareCount > 0 && index == len(children)-1; {
		case method == methodFields && isRare:
			e.writeLines(child.values, methodHead)
		case method&lineMethods != 0:
			e.writeField(child.values)
		case isRare:
			e.writeNode(child.values, childMethods)
		case child.isPhrase:
			e.writeNode(child.values, methodDictionary|methodWords|methodDigits)
		default:
			e.writeNode(child.values, childMethods&(methodDictionary|methodDigits|methodTimestamps))
		}
	}
	return true
}

// selectShapes makes shapes of the skeletons that are worth it, and returns those in the order of their shapes, with the
// number of the other values. A rare line is worth a shape if most of its fields have a child already.
func (e *Encoder) selectShapes(valueCount int, method, allowed methods) (order []uint32, rareCount int) {
	b := &e.shapes
	b.pieces.Reset()
	b.shapes = b.shapes[:0]
	b.shapeCount = 0
	b.children = b.children[:0]
	b.pieceTable.reset()
	b.childTable.reset()
	b.targets.release(0)
	candidates := b.targets.allocate(len(b.skeletons))
	for index := range candidates {
		candidates[index] = uint32(index)
	}
	slices.SortFunc(candidates, func(x, y uint32) int {
		return cmp.Or(cmp.Compare(b.skeletons[y].count, b.skeletons[x].count), cmp.Compare(x, y))
	})
	maxBytes := maxShapeBytes
	if method == methodFields {
		maxBytes = max(maxBytes, e.columnBytes/shapeBytesRatio)
	}
	order, rareCount = candidates[:0], valueCount
	for _, index := range candidates {
		group := &b.skeletons[index]
		group.shapeIndex = noIndex
		isCommon := int(group.count) >= max(minCommonCount, valueCount/maxCommonShapes)
		isFull := b.pieces.Len() >= maxPieces || len(b.children) >= maxChildren || len(b.shapes) >= maxBytes
		if isFull || !isCommon && method&lineMethods == 0 || !e.addWork(group.example.getLength()) {
			continue
		}
		if method&lineMethods != 0 && group.count < minConstantFieldCount {
			b.clearVariables(group)
			for slot := range uint16(group.slotCount) {
				group.variables = append(group.variables, slot)
			}
		}
		e.joinPhrases(index, method == methodWords && allowed&methodPhrases != 0)
		if newCount := e.nameVariables(group, method); isCommon || newCount*2 < len(group.variables)*int(group.count) {
			e.addShape(group, method)
			order = append(order, index)
			rareCount -= int(group.count)
		}
	}
	return order, rareCount
}

// nameVariables sets e.shapes.names to a hash for each variable of group, and returns how many have no child yet.
// Variables with equal names share a child. A name is the last word before the variable, within its JSON objects. If
// there is none since the previous variable, it is that variable's name and the literal between them.
func (e *Encoder) nameVariables(group *skeleton, method methods) (newCount int) {
	b := &e.shapes
	b.names = b.names[:0]
	var scopes [16]uint64
	var name, key uint64
	position, depth := int(group.example.start), 0
	for index := range group.variables {
		slot := b.getVariable(group, index)
		name = xxh3.HashSeed(e.data[position:slot.Start], name+hashSeed)
		for start := position; position < int(slot.Start); position++ {
			switch character := e.data[position]; {
			case character == '{' && depth < len(scopes)-1:
				scopes[depth+1] = mixHash(scopes[depth], key)
				depth++
			case character == '}' && depth > 0:
				depth--
			case !lexer.IsSeparator(character) && (position+1 == int(slot.Start) || !lexer.IsKeyByte(e.data[position+1])):
				key = xxh3.HashSeed(e.data[lexer.FindKeyStart(e.data, start, position):position+1], hashSeed)
				name = mixHash(scopes[depth], key)
			}
		}
		if method&lineMethods == 0 {
			name = mixHash(name, slot.GetType())
		} else if e.data[slot.Start] == '\n' {
			name = hashSeed // A stack trace does not belong to the field before it.
		}
		if b.childTable.findIndex(name) < 0 {
			newCount++
		}
		b.names = append(b.names, name)
		position = int(slot.End)
	}
	return newCount
}

// addShape follows nameVariables. It leaves the index of the child of each variable in group.targets.
func (e *Encoder) addShape(group *skeleton, method methods) {
	b := &e.shapes
	group.shapeIndex = b.shapeCount
	group.targets = b.targets.allocate(len(group.variables))
	b.shapeCount++
	position := group.example.start
	pieceCount := len(group.variables)
	hasTail := pieceCount == 0 || b.getVariable(group, pieceCount-1).End < group.example.end
	if hasTail {
		pieceCount++
	}
	b.shapes = binary.AppendUvarint(b.shapes, uint64(pieceCount))
	for index := range group.variables {
		slot, class := b.getVariable(group, index), ClassAny
		if method&lineMethods != 0 {
			class = Class(slot.Kind)
		}
		child := b.useChild(b.names[index], index, group.count)
		b.children[child].isPhrase = group.variables[index] != group.lastSlots[index]
		b.addPiece(e.data[position:slot.Start], class, child)
		group.targets[index] = uint32(child)
		position = slot.End
	}
	if hasTail {
		b.addPiece(e.data[position:group.example.end], ClassNone, 0)
	}
}

// useChild adds count strings to the child with name. If the current shape uses that already, position is part of the name.
func (b *shapeBuilder) useChild(name uint64, position int, count uint32) int {
	index := b.childTable.findIndex(name)
	for index >= 0 && b.children[index].lastShape == b.shapeCount {
		name = mixHash(name+1, uint64(position))
		index = b.childTable.findIndex(name)
	}
	if index < 0 {
		index = b.childTable.addHash(name)
		b.children = append(b.children, childPlan{})
	}
	b.children[index].count += count
	b.children[index].lastShape = b.shapeCount
	return index
}

// addPiece appends a piece to the current shape.
func (b *shapeBuilder) addPiece(literal []byte, class Class, child int) {
	start := len(b.pieces.Data)
	b.pieces.Data = append(appendPrefixed(b.pieces.Data, literal), byte(class))
	if class != ClassNone {
		b.pieces.Data = binary.AppendUvarint(b.pieces.Data, uint64(child))
	}
	stored := b.pieces.Data[start:]
	hash := xxh3.HashSeed(stored, hashSeed)
	index := b.pieceTable.findIndex(hash)
	if index >= 0 && string(b.pieces.Get(index)) == string(stored) {
		b.pieces.Data = b.pieces.Data[:start]
	} else {
		index = b.pieceTable.addHash(hash)
		b.pieces.endString()
	}
	b.shapes = binary.LittleEndian.AppendUint16(b.shapes, uint16(index))
}

// distributeValues writes the shape index of each value, and sets the values of each child.
func (e *Encoder) distributeValues(values []span, order []uint32, rareShape uint32) {
	defer e.integers.release(e.integers.used)
	b := &e.shapes
	offsets, total := b.targets.allocate(len(b.children)), uint32(0)
	for index, child := range b.children {
		offsets[index] = total
		total += child.count
	}
	all := e.spans.allocate(int(total))
	for index, child := range b.children {
		b.children[index].values = all[offsets[index]:][:child.count]
	}
	for _, index := range order {
		group := &b.skeletons[index]
		for variable, child := range group.targets {
			group.targets[variable] = offsets[child]
			offsets[child] += group.count
		}
		group.count = 0
	}
	shapeIndexes := e.integers.allocate(len(values))
	for position, value := range values {
		current := b.members[position]
		if current.skeletonIndex == noIndex || b.skeletons[current.skeletonIndex].shapeIndex == noIndex {
			shapeIndexes[position] = int64(rareShape)
			all[offsets[len(offsets)-1]] = value
			offsets[len(offsets)-1]++
			continue
		}
		group, slots := &b.skeletons[current.skeletonIndex], b.slots[current.firstSlot:]
		shapeIndexes[position] = int64(group.shapeIndex)
		for variable, index := range group.variables {
			all[group.targets[variable]+group.count] = span{slots[index].Start, slots[group.lastSlots[variable]].End, value.row}
		}
		group.count++
	}
	e.writeIntegers(SectionCodes, shapeIndexes)
}
