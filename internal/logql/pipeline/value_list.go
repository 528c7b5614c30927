package pipeline

import (
	"bytes"
	"slices"

	"ringlog/internal/block/shred"
)

// maxListedLineBytes bounds the lines of a block that listValues parses one by one, which it does without a checkpoint.
const maxListedLineBytes = 256 << 10

// listValues is the shred.ValueLister of the one label of p.
func (p *shapeParser) listValues(lines shred.Column, visit func(value []byte)) (isComplete bool, err error) {
	reads, unknownRows, err := p.planFieldReads(lines, visit)
	if err != nil {
		return false, err
	}
	var values shred.Values
	for _, read := range reads {
		if err := lines.ReadField(&values, read.piece.Field, read.rows); err != nil {
			return false, err
		}
		for position, row := range read.rows {
			text := values.Dictionary.Get(int(values.Indexes[position]))
			if bytes.Equal(text, blanks[read.piece.Class]) || bytes.IndexByte(text, '\\') >= 0 {
				unknownRows = append(unknownRows, row)
			} else {
				visit(text)
			}
		}
	}
	if len(unknownRows) > rebuiltChunkRows {
		return false, nil
	}
	var unknownLines shred.Strings
	if err := lines.AppendRows(&unknownLines, unknownRows); err != nil || len(unknownLines.Data) > maxListedLineBytes {
		return false, err
	}
	for index := range unknownLines.Len() {
		if p.parseLine(unknownLines.Get(index)); p.state.isOverLimit() {
			return false, nil
		}
		value, _ := p.state.get(p.names[0])
		visit(value)
	}
	return true, nil
}

// planFieldReads visits the constant values of the one label of p, and divides the other rows that may have it by their field.
func (p *shapeParser) planFieldReads(lines shred.Column, visit func(value []byte)) (reads []fieldRead, unknownRows []uint32, err error) {
	shapes, err := lines.ReadShapes()
	if err != nil {
		return nil, nil, err
	}
	p.startBlock(shapes.Pieces)
	// rowLists refers to the elements of reads, which therefore must not grow.
	reads = make([]fieldRead, 0, len(shapes.Shapes))
	rowLists := make([]*[]uint32, len(shapes.Shapes))
	for shapeIndex, shape := range shapes.Shapes {
		parsed := p.parseShape(shape)
		switch found := &parsed.bindings[0]; found.kind {
		case bindingUnknown:
			rowLists[shapeIndex] = &unknownRows
		case bindingConstant:
			visit(found.constant)
		case bindingField:
			piece := &shapes.Pieces[parsed.pieceIndexes[found.position]]
			index := slices.IndexFunc(reads, func(read fieldRead) bool { return isSameSource(read.piece, piece) })
			if index < 0 {
				index, reads = len(reads), append(reads, fieldRead{piece: piece})
			}
			rowLists[shapeIndex] = &reads[index].rows
		case bindingAbsent:
		}
	}
	rowShapes, err := lines.ReadRowShapes()
	for row, shapeIndex := range rowShapes {
		if list := rowLists[shapeIndex]; list != nil {
			*list = append(*list, uint32(row))
		}
	}
	return reads, unknownRows, err
}
