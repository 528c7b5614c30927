package shred

import (
	"encoding/binary"
	"math"
	"slices"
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
	// hasFirstIndexes means that the firstIndexes of the shapes are set.
	hasFirstIndexes bool
	// isSeparable means that n is the root of the current search, and that no match spans two of its pieces.
	isSeparable bool
}

type piece struct {
	Piece
	// child is nil for ClassNone.
	child *edge
	// isPreceded means that the piece follows another one in some shape.
	isPreceded bool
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
	n := r.shapesNodes.AllocateOne()
	n.count = count
	n.children = r.edges.Allocate(r.readLength())
	n.pieces = r.pieces.Allocate(r.readLength())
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
	n.shapes = r.shapes.Allocate(r.readLength())
	isPreceded := r.bytes.AllocateZeroed(len(n.pieces))
	indexBytes := getIndexBytes(len(n.pieces))
	if r.isVersion2 {
		indexBytes = 2
	}
	for index := range n.shapes {
		stored := r.readBytes(indexBytes * r.readLength())
		pieces := r.indexes.Allocate(len(stored) >> (indexBytes - 1))
		if !decodePieceIndexes(pieces, stored, isPreceded) {
			r.failf("shape %d is empty or uses more than %d pieces", index, len(n.pieces))
		}
		n.shapes[index] = shape{pieces: pieces}
	}
	for index, flag := range isPreceded {
		n.pieces[index].isPreceded = flag != 0
	}
	n.stored = r.readChunk()
	for index := range n.children {
		n.children[index] = r.parseEdge(depth)
	}
	return n
}

// decodePieceIndexes sets pieces, and isPreceded for all but the first. It reports whether they are a valid shape.
func decodePieceIndexes(pieces []uint32, stored, isPreceded []byte) bool {
	if len(stored) == len(pieces) {
		for position, index := range stored {
			pieces[position] = uint32(index)
		}
	} else {
		for position := range pieces {
			pieces[position] = uint32(binary.LittleEndian.Uint16(stored[2*position:]))
		}
	}
	if len(pieces) == 0 || int(pieces[0]) >= len(isPreceded) {
		return false
	}
	for _, index := range pieces[1:] {
		if int(index) >= len(isPreceded) {
			return false
		}
		isPreceded[index] = 1
	}
	return true
}

// getIndexBytes returns the stored size of the index of one of pieceCount pieces.
func getIndexBytes(pieceCount int) int {
	if pieceCount <= 256 {
		return 1
	}
	return 2
}

// loadRanks sets the shape indexes, the ranks, and the counts of the shapes. load also sets their first indexes.
func (n *shapesNode) loadRanks(r *Reader) bool {
	return n.ranks != nil || r.err == nil && n.decodeRanks(r)
}

func (n *shapesNode) load(r *Reader) bool {
	return n.hasFirstIndexes || r.err == nil && n.loadRanks(r) && n.computeFirstIndexes(r)
}

func (n *shapesNode) decodeRanks(r *Reader) bool {
	shapeIndexes, ranks := r.indexes.Allocate(n.count), r.indexes.Allocate(n.count)
	counts := r.indexes.AllocateZeroed(len(n.shapes))
	if len(counts) == 1 {
		clear(shapeIndexes)
		counts[0] = uint32(len(listIndexes(ranks)))
	} else if loadIntegers(r, n.stored, shapeIndexes) && !computeRanks(ranks, counts, shapeIndexes) {
		r.failf("a string has none of the %d shapes", len(counts))
	}
	if r.err != nil {
		return false
	}
	var offset uint32
	for shapeIndex, count := range counts {
		n.shapes[shapeIndex].count = count
		n.shapes[shapeIndex].offset = offset
		offset += count
	}
	n.shapeIndexes = shapeIndexes
	n.ranks = ranks
	return true
}

// computeRanks counts each of shapeIndexes in counts, and reports whether all have an element there.
func computeRanks(ranks, counts, shapeIndexes []uint32) bool {
	ranks = ranks[:len(shapeIndexes)]
	for index, shapeIndex := range shapeIndexes {
		if int(shapeIndex) >= len(counts) {
			return false
		}
		ranks[index] = counts[shapeIndex]
		counts[shapeIndex]++
	}
	return true
}

func (n *shapesNode) computeFirstIndexes(r *Reader) bool {
	// The last element of usedCounts serves the pieces without a child.
	fields, usedCounts := r.indexes.Allocate(len(n.pieces)), r.numbers.AllocateZeroed(len(n.children)+1)
	for index := range n.pieces {
		if fields[index] = uint32(len(n.children)); n.pieces[index].child != nil {
			fields[index] = uint32(n.pieces[index].Field)
		}
	}
	for shapeIndex := range n.shapes {
		current := &n.shapes[shapeIndex]
		firstIndexes, count := r.indexes.Allocate(len(current.pieces))[:len(current.pieces)], int64(current.count)
		for position, pieceIndex := range current.pieces {
			used := &usedCounts[fields[pieceIndex]]
			firstIndexes[position] = uint32(*used)
			*used += count
		}
		current.firstIndexes = firstIndexes
	}
	for field := range n.children {
		n.checkChildCount(r, field, usedCounts[field])
	}
	n.hasFirstIndexes = r.err == nil
	return n.hasFirstIndexes
}

func (n *shapesNode) checkChildCount(r *Reader, field int, usedCount int64) {
	if count := n.children[field].count; usedCount > int64(count) {
		r.failf("shapes use %d of the %d strings of child %d", usedCount, count, field)
	}
}

// findFirstIndexes returns the first index of field in each shape, or noIndex. It follows loadRanks.
func (n *shapesNode) findFirstIndexes(r *Reader, field int) []uint32 {
	firstIndexes, hasField := r.indexes.Allocate(len(n.shapes)), r.indexes.AllocateZeroed(len(n.pieces))
	for index := range n.pieces {
		if n.pieces[index].child == &n.children[field] {
			hasField[index] = 1
		}
	}
	var usedCount uint32
	for shapeIndex := range n.shapes {
		current := &n.shapes[shapeIndex]
		firstIndexes[shapeIndex] = noIndex
		if slices.ContainsFunc(current.pieces, func(pieceIndex uint32) bool { return hasField[pieceIndex] != 0 }) {
			firstIndexes[shapeIndex] = usedCount
			usedCount += current.count
		}
	}
	n.checkChildCount(r, field, int64(usedCount))
	return firstIndexes
}
