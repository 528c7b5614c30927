package shred

import (
	"fmt"

	"ringlog/internal/textsearch"
)

// ReadShapes returns the shapes of the rows. The caller must not modify them.
func (c Column) ReadShapes() (Shapes, error) {
	r := c.reader
	root, ok := c.root.(*shapesNode)
	if !ok {
		return Shapes{[]Piece{{Class: ClassAny}}, [][]uint32{{0}}, r.indexes.allocateZeroed(r.rowCount)}, r.err
	}
	if !root.load(r) {
		return Shapes{}, r.err
	}
	result := Shapes{make([]Piece, len(root.pieces)), make([][]uint32, len(root.shapes)), root.shapeIndexes}
	for index, piece := range root.pieces {
		result.Pieces[index] = piece.Piece
	}
	for index, shape := range root.shapes {
		result.Shapes[index] = shape.pieces
	}
	return result, nil
}

// locateField returns the node of field, and appends its index for each of rows to indexes.
func (c Column) locateField(indexes []uint32, field int, rows []uint32) (node, []uint32, error) {
	r := c.reader
	for _, row := range rows {
		if int(row) >= r.rowCount {
			return nil, indexes, fmt.Errorf("row %d is outside a block of %d rows", row, r.rowCount)
		}
	}
	root, ok := c.root.(*shapesNode)
	if !ok || len(rows) == 0 || !root.load(r) {
		return c.root, append(indexes, rows...), r.err
	}
	defer r.indexes.release(r.indexes.used)
	firstIndexes := root.findFirstIndexes(r, field)
	for _, row := range rows {
		firstIndex := firstIndexes[root.shapeIndexes[row]]
		if firstIndex == noIndex {
			return nil, indexes, fmt.Errorf("the shape of row %d has no field %d", row, field)
		}
		indexes = append(indexes, firstIndex+root.ranks[row])
	}
	return root.children[field].node, indexes, nil
}

// ReadField replaces dst with the values of field in rows, which are distinct, and whose shapes must have it.
func (c Column) ReadField(dst *Values, field int, rows []uint32) error {
	source, indexes, err := c.locateField(dst.Indexes[:0], field, rows)
	if err != nil {
		return err
	}
	dst.Indexes = indexes
	return c.reader.readValues(dst, source, rows)
}

// ReadNumbers is ReadField for a field that is stored as numbers of 1 to 15 digits, which may have leading zeros. It
// returns them in the memory of dst. For any other field, ok is false.
func (c Column) ReadNumbers(dst []float64, field int, rows []uint32) (numbers []float64, ok bool, err error) {
	const maxExactDigits = 15
	r := c.reader
	source, indexes, err := c.locateField(r.fieldIndexes[:0], field, rows)
	r.fieldIndexes = indexes
	numbers = dst[:0]
	stored, ok := source.(*numberNode)
	if err != nil || !ok || stored.clockSeparator != 0 || stored.maxLength > maxExactDigits {
		return numbers, false, err
	}
	if !stored.load(r) {
		return numbers, false, r.err
	}
	for position, index := range indexes {
		r.row = rows[position]
		numbers = append(numbers, float64(stored.getNumber(r, index)))
	}
	return numbers, true, nil
}

// FilterField is Filter for the source text of field. The shapes of the rows of keep must have it.
func (c Column) FilterField(field int, requirement textsearch.Requirement, keep []bool) error {
	r := c.reader
	r.fieldRows = r.fieldRows[:0]
	for row, isKept := range keep[:r.rowCount] {
		if isKept {
			r.fieldRows = append(r.fieldRows, uint32(row))
		}
	}
	// The first rowCount elements of the buffer become the indexes by row.
	source, indexes, err := c.locateField(append(r.fieldIndexes[:0], make([]uint32, r.rowCount)...), field, r.fieldRows)
	r.fieldIndexes = indexes
	if err != nil || len(r.fieldRows) == 0 {
		return err
	}
	for position, row := range r.fieldRows {
		indexes[row] = indexes[r.rowCount+position]
	}
	return r.filterRows(target{source, indexes}, requirement, keep)
}
