package shred

import "encoding/binary"

// writeShapes splits values by method. It writes nothing and returns false if they have too little in common.
func (e *Encoder) writeShapes(values []Span, rows []uint32, method, allowed methods) bool {
	if e.builderCount == len(e.builders) {
		e.builders = append(e.builders, new(shapeBuilder))
	}
	b := e.builders[e.builderCount]
	e.builderCount++
	defer func() { e.builderCount-- }()
	b.encoder = e
	b.method = method
	if !b.groupValues(values) {
		return false
	}
	if first := &b.skeletons[1]; len(b.skeletons) == 2 && method&lineMethods == 0 && len(first.slots) == 1 && first.slots[0].GetSpan() == first.example {
		return false
	}
	b.sortMembers(rows)
	rareCount := b.selectShapes(method == methodWords && allowed&methodPhrases != 0)
	if rareCount*4 > len(values)*3 {
		return false
	}
	b.writeHeader(rareCount > 0)
	allowed = allowed&^method | methodDictionary
	for _, child := range b.children {
		b.writeChild(child, allowed)
	}
	if rareCount > 0 {
		b.writeRareChild(values, rows, allowed)
	}
	return true
}

// writeHeader writes the node without its children.
func (b *shapeBuilder) writeHeader(hasRareValues bool) {
	e, rareShape, childCount := b.encoder, b.shapeCount, len(b.children)
	if hasRareValues {
		// The values of rare skeletons share one shape, whose only child has them whole.
		b.shapes = append(b.shapes, 1)
		b.addPiece(nil, ClassAny, childCount)
		b.shapeCount++
		childCount++
	}
	e.writeCount(nodeShapes)
	e.writeCount(childCount)
	e.writeCount(b.pieces.Len())
	e.directory = append(e.directory, b.pieces.Data...)
	e.writeCount(int(b.shapeCount))
	for shapes := b.shapes; len(shapes) > 0; shapes = shapes[1+shapes[0]:] {
		e.writeCount(int(shapes[0]))
		for _, pieceIndex := range shapes[1:][:shapes[0]] {
			e.directory = binary.LittleEndian.AppendUint16(e.directory, pieceIndex)[:len(e.directory)+getIndexBytes(b.pieces.Len())]
		}
	}
	defer e.integers.Release(e.integers.Len())
	matches, shapesBySkeleton := b.matcher.Matches, b.offsets
	for index := range b.skeletons {
		shapesBySkeleton[index] = min(b.skeletons[index].shapeIndex, rareShape)
	}
	shapeIndexes := e.integers.Allocate(len(matches))[:len(matches)]
	b.rareIndexes = b.rareIndexes[:0]
	for position, match := range matches {
		shapeIndex := shapesBySkeleton[match.ID]
		shapeIndexes[position] = int64(shapeIndex)
		if shapeIndex == rareShape {
			b.rareIndexes = append(b.rareIndexes, uint32(position))
		}
	}
	e.writeIntegers(SectionCodes, shapeIndexes)
}

// writeChild gathers the strings of child only now, so that their spans are in the CPU cache while it is written.
func (b *shapeBuilder) writeChild(child childPlan, allowed methods) {
	e := b.encoder
	defer e.spans.Release(e.spans.Len())
	defer e.rows.Release(e.rows.Len())
	values, end := e.spans.Allocate(int(child.count)), child.count
	var rows []uint32
	if len(b.memberRows) > 0 {
		rows = e.rows.Allocate(len(values))
	}
	for next := child.lastUse; next > 0; next = b.uses[next-1].previousUse {
		use := b.uses[next-1]
		group := &b.skeletons[use.skeletonIndex]
		end -= group.count
		b.gatherVariable(values[end:][:group.count], group, use.variable)
		if rows != nil {
			copy(rows[end:], b.memberRows[group.offset:][:group.count])
		}
	}
	e.writeCount(len(values))
	switch {
	case b.method&lineMethods != 0:
		e.writeField(values, rows)
	case child.isPhrase:
		e.writeNode(values, nil, methodDictionary|methodWords|methodDigits)
	default:
		e.writeNode(values, rows, allowed&(methodDictionary|methodDigits))
	}
}

func (b *shapeBuilder) writeRareChild(values []Span, rows []uint32, allowed methods) {
	e := b.encoder
	defer e.spans.Release(e.spans.Len())
	defer e.rows.Release(e.rows.Len())
	rareValues := e.spans.Allocate(len(b.rareIndexes))
	gatherSpans(rareValues, values, b.rareIndexes)
	var rareRows []uint32
	if rows != nil {
		rareRows = e.rows.Allocate(len(rareValues))
		for position, index := range b.rareIndexes {
			rareRows[position] = rows[index]
		}
	}
	e.writeCount(len(rareValues))
	switch b.method {
	case methodFields:
		e.writeLines(rareValues, rareRows, methodHead)
	case methodHead:
		e.writeNode(rareValues, rareRows, valueMethods)
	default:
		e.writeNode(rareValues, rareRows, allowed)
	}
}
