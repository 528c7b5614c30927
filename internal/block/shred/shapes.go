package shred

import (
	"encoding/binary"
	"math"
)

// noIndex is not the index of any string.
const noIndex = math.MaxUint32

// shapesNode builds each of its strings from the pieces of one shape.
//
// The strings of a child are ordered by shape first. The child's string for a piece is thus found by one addition: the
// first index of that piece in the shape, plus the rank of the node's string among those of its shape.
type shapesNode struct {
	count    int
	pieces   []piece
	shapes   []shape
	children []edge
	stored   chunk
	// shapeIndexes and ranks have an element for each string.
	shapeIndexes, ranks []uint32
}

type piece struct {
	Piece
	// child is nil for ClassNone.
	child *edge
	// literalStarts and starts are the states after the literal and after the piece, if no partial match precedes it.
	literalStarts, starts states
	// continued has at least the states that the start of the piece does not end.
	continued states
}

type shape struct {
	pieces []uint32
	// firstIndexes holds, for each piece, the index of the child's string for the first string of this shape.
	firstIndexes []uint32
	// count is the number of its strings, and offset that of all earlier shapes.
	count, offset uint32
	// starts is the result of findStarts for the strings of this shape.
	starts states
	// The pieces from markedStart to markedEnd include all that are on a marked path.
	markedStart, markedEnd int
	// hasUsefulLiteral means that a marked path has no string of a child.
	hasUsefulLiteral bool
}

func (r *Reader) parseShapes(count, depth int) node {
	n := r.shapesNodes.allocateOne()
	n.count = count
	n.children = r.edges.allocate(r.readLength())
	n.pieces = r.pieces.allocate(r.readLength())
	for index := range n.pieces {
		p := &n.pieces[index]
		p.Literal = r.readSlice()
		p.Class = Class(r.readCount(int(ClassArray)))
		p.Field = 0
		p.child = nil
		if p.Class != ClassNone {
			if p.Field = r.readCount(len(n.children) - 1); r.err != nil {
				return nil
			}
			p.child = &n.children[p.Field]
		}
	}
	n.shapes = r.shapes.allocate(r.readLength())
	for index := range n.shapes {
		stored := r.readBytes(2 * r.readLength())
		pieces, end := r.indexes.allocate(len(stored)/2), 0
		for position := range pieces {
			pieces[position] = uint32(binary.LittleEndian.Uint16(stored[2*position:]))
			end = max(end, int(pieces[position])+1)
		}
		if end > len(n.pieces) {
			r.failf("shape %d uses piece %d of %d", index, end-1, len(n.pieces))
		}
		n.shapes[index] = shape{pieces: pieces}
	}
	n.stored = r.readChunk()
	for index := range n.children {
		n.children[index] = r.parseEdge(depth)
	}
	return n
}

func (n *shapesNode) load(r *Reader) bool { return n.ranks != nil || r.err == nil && n.decode(r) }

func (n *shapesNode) decode(r *Reader) bool {
	shapeIndexes, ranks := r.indexes.allocate(n.count), r.indexes.allocate(n.count)
	if !loadIntegers(r, n.stored, shapeIndexes) {
		return false
	}
	shapeCounts := r.indexes.allocateZeroed(len(n.shapes))
	for index, shapeIndex := range shapeIndexes {
		if int(shapeIndex) >= len(shapeCounts) {
			r.failf("string %d has shape %d of %d", index, shapeIndex, len(shapeCounts))
			return false
		}
		ranks[index] = shapeCounts[shapeIndex]
		shapeCounts[shapeIndex]++
	}
	usedCounts := r.indexes.allocateZeroed(len(n.children))
	var offset uint32
	for shapeIndex, count := range shapeCounts {
		current := &n.shapes[shapeIndex]
		current.count = count
		current.offset = offset
		offset += count
		current.firstIndexes = r.indexes.allocate(len(current.pieces))
		for position, pieceIndex := range current.pieces {
			p := &n.pieces[pieceIndex]
			if p.child == nil {
				continue
			}
			if count > p.child.count-usedCounts[p.Field] {
				r.failf("shapes use more than the %d strings of child %d", p.child.count, p.Field)
				return false
			}
			current.firstIndexes[position] = usedCounts[p.Field]
			usedCounts[p.Field] += count
		}
	}
	n.shapeIndexes = shapeIndexes
	n.ranks = ranks
	return true
}

// findFirstIndexes returns the first index of field in each shape, or noIndex. n must be loaded.
func (n *shapesNode) findFirstIndexes(r *Reader, field int) []uint32 {
	firstIndexes := r.indexes.allocate(len(n.shapes))
	for shapeIndex := range n.shapes {
		current := &n.shapes[shapeIndex]
		firstIndexes[shapeIndex] = noIndex
		for position, pieceIndex := range current.pieces {
			if p := &n.pieces[pieceIndex]; p.Field == field && p.child != nil {
				firstIndexes[shapeIndex] = current.firstIndexes[position]
				break
			}
		}
	}
	return firstIndexes
}

func (n *shapesNode) appendValue(r *Reader, dst []byte, index uint32) []byte {
	if !n.load(r) {
		return dst
	}
	current, rank := &n.shapes[n.shapeIndexes[index]], n.ranks[index]
	for position, pieceIndex := range current.pieces {
		if len(dst) > r.outputLimit {
			break
		}
		p := &n.pieces[pieceIndex]
		dst = appendBytes(dst, p.Literal)
		if p.child != nil {
			dst = p.child.node.appendValue(r, dst, current.firstIndexes[position]+rank)
		}
	}
	return dst
}
