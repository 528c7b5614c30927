package shred

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred/lexer"
)

const (
	// A skeleton is common if it has minCommonCount values, and one in maxCommonShapes of all. Every search pays for each
	// shape, so the minimum is tripled in a block from minSearchedBytes on, to which a few values add little.
	minSearchedBytes = 512 << 10
	minCommonCount   = 4
	maxCommonShapes  = 2048
	// A node gets no further shape once it has maxPieces or maxChildren. They bound the directory, which every search reads.
	maxPieces   = 8192
	maxChildren = 2048
	// Nor does it once its shapes take maxShapeBytes, or for lines, their size divided by shapeBytesRatio if that is more.
	maxShapeBytes   = 16 << 10
	shapeBytesRatio = 128
)

// shapeBuilder holds the buffers for one shapes node, until its children are written.
type shapeBuilder struct {
	encoder *Encoder
	method  methods

	// matcher holds the skeleton and the variables of each value.
	matcher   lexer.Matcher
	skeletons []skeleton
	slots     frame.Arena[lexer.Slot]
	variables frame.Arena[uint16]
	layouts   frame.Arena[layout]
	// members holds the FirstValue of each match, by skeleton, and memberRows its row, if the values have rows.
	members, memberRows []uint32
	// rareIndexes holds the index of each value without a shape of its own.
	rareIndexes []uint32

	// pieces holds the stored form of each piece, and shapes, for each shape, the number of its pieces and their indexes.
	pieces                 Strings
	shapes                 []uint16
	shapeCount             uint32
	children               []childPlan
	uses                   []childUse
	pieceTable, childTable indexTable

	// The following buffers hold nothing between two shapes.
	offsets  []uint32
	selected []variable
	names    []uint64
}

type childPlan struct {
	count    uint32
	isPhrase bool
	// lastShape is one more than the index of the last shape that uses the child, and lastUse than that in shapeBuilder.uses.
	lastShape, lastUse uint32
}

// childUse is a variable of a skeleton whose values are strings of a child.
type childUse struct {
	variable
	// previousUse is the earlier value of childPlan.lastUse.
	skeletonIndex, previousUse uint32
}

// selectShapes makes shapes of the skeletons that are worth it, from the most common on, and returns the number of the
// other values. A rare line is worth a shape if most of its fields have a child already.
func (b *shapeBuilder) selectShapes(joinsPhrases bool) (rareCount int) {
	b.pieces.Reset()
	b.shapes = b.shapes[:0]
	b.shapeCount = 0
	b.children = b.children[:0]
	b.uses = b.uses[:0]
	b.pieceTable.reset()
	b.childTable.reset()
	candidates := listIndexes(b.offsets)
	slices.SortFunc(candidates, func(x, y uint32) int {
		return cmp.Or(cmp.Compare(b.skeletons[y].count, b.skeletons[x].count), cmp.Compare(x, y))
	})
	maxBytes := maxShapeBytes
	if b.method == methodFields {
		maxBytes = max(maxBytes, b.encoder.columnBytes/shapeBytesRatio)
	}
	minCount := minCommonCount
	if b.encoder.columnBytes >= minSearchedBytes {
		minCount *= 3
	}
	rareCount = len(b.members)
	for _, index := range candidates {
		group := &b.skeletons[index]
		group.shapeIndex = noIndex
		isCommon := int(group.count) >= max(minCount, len(b.members)/maxCommonShapes)
		isFull := b.pieces.Len() >= maxPieces || len(b.children) >= maxChildren || 2*len(b.shapes) >= maxBytes
		if index == rareSkeleton || isFull || !isCommon && b.method&lineMethods == 0 || !b.encoder.addWork(int(group.example.Length)) {
			continue
		}
		b.selectVariables(group, joinsPhrases)
		if newCount := b.nameVariables(group); isCommon || newCount*2 < len(b.selected)*int(group.count) {
			b.addShape(index)
			rareCount -= int(group.count)
		}
	}
	return rareCount
}

// addShape follows nameVariables.
func (b *shapeBuilder) addShape(skeletonIndex uint32) {
	data, group := b.encoder.data, &b.skeletons[skeletonIndex]
	group.shapeIndex = b.shapeCount
	b.shapeCount++
	position, pieceCount := group.example.Start, len(b.selected)
	hasTail := pieceCount == 0 || group.getSlot(b.selected[pieceCount-1]).End < group.example.GetEnd()
	if hasTail {
		pieceCount++
	}
	b.shapes = append(b.shapes, uint16(pieceCount))
	for index, current := range b.selected {
		slot, class := group.getSlot(current), ClassAny
		if b.method&lineMethods != 0 {
			class = Class(slot.Kind)
		}
		childIndex := b.useChild(b.names[index], index, group.count)
		child := &b.children[childIndex]
		child.isPhrase = current.firstSlot != current.lastSlot
		b.uses = append(b.uses, childUse{current, skeletonIndex, child.lastUse})
		child.lastUse = uint32(len(b.uses))
		b.addPiece(data[position:slot.Start], class, childIndex)
		position = slot.End
	}
	if hasTail {
		b.addPiece(data[position:group.example.GetEnd()], ClassNone, 0)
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
	b.shapes = append(b.shapes, uint16(index))
}
