package shred

import (
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/textsearch"
)

// ReadShapes returns the shapes of the rows. The caller must not modify them.
func (c Column) ReadShapes() (Shapes, error) {
	r := c.reader
	root, ok := c.root.(*shapesNode)
	if !ok {
		return Shapes{[]Piece{{Class: ClassAny}}, [][]uint32{{0}}}, r.err
	}
	result := Shapes{r.publicPieces.Allocate(len(root.pieces)), r.publicShapes.Allocate(len(root.shapes))}
	for index := range root.pieces {
		result.Pieces[index] = root.pieces[index].Piece
	}
	for index := range root.shapes {
		result.Shapes[index] = root.shapes[index].pieces
	}
	return result, r.err
}

// ReadRowShapes returns the index of the shape of each row. The caller must not modify them.
func (c Column) ReadRowShapes() ([]uint32, error) {
	r := c.reader
	root, ok := c.root.(*shapesNode)
	if !ok {
		return r.indexes.AllocateZeroed(r.rowCount), r.err
	}
	root.loadRanks(r)
	return root.shapeIndexes, r.err
}

// getField returns the node of field.
func (c Column) getField(field int) node {
	if root, ok := c.root.(*shapesNode); ok {
		return c.reader.resolveNode(root.children[field].node)
	}
	return c.root
}

// locateField returns the node of field, and its index for each of rows in the memory of indexes.
func (c Column) locateField(indexes []uint32, field int, rows []uint32) (node, []uint32, error) {
	r := c.reader
	root, ok := c.root.(*shapesNode)
	if !ok || len(rows) == 0 || !root.loadRanks(r) {
		r.checkRows(rows)
		return c.root, append(indexes[:0], rows...), r.err
	}
	if field >= len(root.children) {
		return nil, indexes, fmt.Errorf("field %d is outside a block of %d fields", field, len(root.children))
	}
	source := c.getField(field)
	defer r.indexes.Release(r.indexes.Len())
	firstIndexes, shapeIndexes, ranks := root.findFirstIndexes(r, field), root.shapeIndexes, root.ranks[:len(root.shapeIndexes)]
	indexes = frame.Resize(indexes, len(rows))[:len(rows)]
	for position, row := range rows {
		if int(row) >= len(shapeIndexes) || firstIndexes[shapeIndexes[row]] == noIndex {
			return nil, indexes, fmt.Errorf("row %d is outside a block of %d rows, or its shape has no field %d", row, r.rowCount, field)
		}
		indexes[position] = firstIndexes[shapeIndexes[row]] + ranks[row]
	}
	return source, indexes, r.err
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
	if err != nil || !ok || stored.clockSeparator != 0 || stored.maxLength > maxExactDigits || stored.predictor >= predictTimestamp {
		return numbers, false, err
	}
	if !stored.load(r) {
		return numbers, false, r.err
	}
	numbers, integers := frame.Resize(numbers, len(indexes))[:len(indexes)], stored.numbers
	for position, index := range indexes {
		numbers[position] = float64(integers[index])
	}
	return numbers, true, nil
}

// ExcludesValues returns true only if every value of field has at least minLength bytes, and contains none of the
// non-empty literals of clause. It maps no value to its row, so it costs less than Filter. For a long list
// it returns false, since reading the values costs less.
func (c Column) ExcludesValues(field, minLength int, clause *textsearch.Clause) (bool, error) {
	r, source := c.reader, c.getField(field)
	isExcluded := r.err == nil && getMinLength(source) >= minLength && len(clause.GetLiterals()) <= minSketchedLiterals &&
		!slices.ContainsFunc(clause.GetLiterals(), func(literal *textsearch.Literal) bool { return r.search.markPaths(source, literal) })
	return isExcluded, r.err
}

// getMinLength returns a lower bound on the lengths of the strings of source.
func getMinLength(source node) int {
	switch n := source.(type) {
	case *textNode:
		return n.minLength
	case *numberNode:
		return n.minLength
	case *idNode:
		return n.minLength
	case *dictionaryNode:
		return getMinLength(n.entries.node)
	case *shapesNode:
		return getMinShapeLength(n)
	}
	return 0
}

func getMinShapeLength(n *shapesNode) int {
	childLengths := make([]int, len(n.children))
	for index := range n.children {
		childLengths[index] = getMinLength(n.children[index].node)
	}
	minLength := MaxBytes
	for index := range n.shapes {
		length := 0
		for _, pieceIndex := range n.shapes[index].pieces {
			p := &n.pieces[pieceIndex]
			if length += len(p.Literal); p.child != nil {
				length += childLengths[p.Field]
			}
		}
		minLength = min(minLength, length)
	}
	return minLength
}
