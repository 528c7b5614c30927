package shred

import (
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/huffman"
)

// childBatch is the part of a batch that one child of a shapes node supplies.
type childBatch struct {
	selection
	batch
	// count is the number of its strings that the current pass over the shapes has reached.
	count int
}

// rebuildStrings sorts the selection by shape, so that all strings of a shape are built by one loop.
func (n *shapesNode) rebuildStrings(r *Reader, selected selection) batch {
	shapeIndexes, ranks := n.findFewRanks(r, selected.indexes)
	switch {
	case ranks != nil:
		selected.indexes = listIndexes(r.batchIndexes.Allocate(len(ranks)))
	case n.load(r):
		shapeIndexes, ranks = n.shapeIndexes, n.ranks
	default:
		return batch{}
	}
	groups := n.groupByShape(r, selected, shapeIndexes, ranks)
	children, size := n.selectChildStrings(r, &groups)
	for index := range children {
		if child := &children[index]; child.count > 0 && r.err == nil {
			child.batch = n.children[index].node.rebuildStrings(r, child.selection)
			child.count = 0
			size += child.countBytes()
		}
	}
	if !r.reserveBatch(size) {
		return batch{}
	}
	result := r.allocateBatch(len(selected.indexes), size)
	n.concatenatePieces(r, result, &groups, children)
	if groups.positions != nil {
		result.spans = r.selectSpans(result.spans, groups.positions)
	}
	return result
}

// findFewRanks returns the shape index and the rank for each of indexes, and sets the first indexes of the shapes. It only
// counts the other strings, which is twice as fast as load. It returns nil unless this is the first use of n, and indexes
// are few and ascend.
func (n *shapesNode) findFewRanks(r *Reader, indexes []uint32) (shapeIndexes, ranks []uint32) {
	const minCount, minCountPerIndex = 1024, 32
	if n.count < minCount+minCountPerIndex*len(indexes) || len(n.shapes) < 2 || n.shapes[0].firstIndexes != nil || n.ranks != nil || !slices.IsSorted(indexes) {
		return nil, nil
	}
	all := r.columns.DecodeBytes(r.loadChunk(n.stored), n.count)
	if all == nil || len(n.shapes) > 256 {
		return nil, nil
	}
	var counts huffman.Histogram
	shapeIndexes, ranks = r.batchIndexes.Allocate(len(indexes)), r.batchIndexes.Allocate(len(indexes))
	previous, total := uint32(0), 0
	for position, index := range indexes {
		counts.AddBytes(all[previous:index])
		shapeIndexes[position] = uint32(all[index])
		ranks[position] = counts.GetCount(all[index])
		previous = index
	}
	counts.AddBytes(all[previous:])
	for shapeIndex := range n.shapes {
		n.shapes[shapeIndex].count = counts.GetCount(byte(shapeIndex))
		total += int(n.shapes[shapeIndex].count)
	}
	if total != n.count || !n.computeFirstIndexes(r) {
		return nil, nil // load reports the error.
	}
	n.hasFirstIndexes = false // It would tell load that the ranks are set.
	return shapeIndexes, ranks
}

// shapeGroups is a selection in the order of its shapes.
type shapeGroups struct {
	// counts holds the number of strings of each shape.
	counts      []uint32
	ranks, rows []uint32
	// positions holds the index in ranks for each string of the selection. It is nil if the order is unchanged.
	positions []uint32
}

func (n *shapesNode) groupByShape(r *Reader, selected selection, shapeIndexes, allRanks []uint32) shapeGroups {
	counts, length := r.batchIndexes.AllocateZeroed(len(n.shapes)), len(selected.indexes)
	if len(counts) == 1 {
		counts[0] = uint32(length)
		return shapeGroups{counts: counts, ranks: selected.indexes, rows: selected.rows}
	}
	positions := r.batchIndexes.Allocate(length)[:length]
	for position, index := range selected.indexes {
		positions[position] = shapeIndexes[index]
		counts[shapeIndexes[index]]++
	}
	offsets, total := r.batchIndexes.Allocate(len(counts)), uint32(0)
	for shapeIndex, count := range counts {
		offsets[shapeIndex] = total
		total += count
	}
	ranks := r.batchIndexes.Allocate(length)
	for position, index := range selected.indexes {
		offset := &offsets[positions[position]]
		target := *offset
		*offset++
		positions[position] = target
		ranks[target] = allRanks[index]
	}
	var rows []uint32
	if selected.rows != nil {
		rows = r.batchIndexes.Allocate(length)
		for position, row := range selected.rows {
			rows[positions[position]] = row
		}
	}
	return shapeGroups{counts, ranks, rows, positions}
}

// selectChildStrings returns the selection of each child, and the total length of the literals.
func (n *shapesNode) selectChildStrings(r *Reader, groups *shapeGroups) (children []childBatch, literalBytes int) {
	children = r.batchChildren.AllocateZeroed(len(n.children))
	pieceCount := 0
	for shapeIndex, count := range groups.counts {
		if count == 0 {
			continue
		}
		pieceCount += int(count) * len(n.shapes[shapeIndex].pieces)
		for _, pieceIndex := range n.shapes[shapeIndex].pieces {
			p := &n.pieces[pieceIndex]
			literalBytes += int(count) * len(p.Literal)
			if p.child != nil {
				children[p.Field].count += int(count)
			}
		}
	}
	if !r.reserveBatch(pieceCount) {
		return nil, 0
	}
	for index := range children {
		child := &children[index]
		child.indexes = r.batchIndexes.Allocate(child.count)
		if groups.rows != nil && n.children[index].hasTimestamps {
			child.rows = r.batchIndexes.Allocate(child.count)
		}
		child.count = 0
	}
	start := uint32(0)
	for shapeIndex, count := range groups.counts {
		if count == 0 {
			continue
		}
		current, ranks := &n.shapes[shapeIndex], groups.ranks[start:][:count]
		for position, pieceIndex := range current.pieces {
			if p := &n.pieces[pieceIndex]; p.child != nil {
				child := &children[p.Field]
				addOffset(child.indexes[child.count:], ranks, current.firstIndexes[position])
				if child.rows != nil {
					copy(child.rows[child.count:], groups.rows[start:][:count])
				}
				child.count += int(count)
			}
		}
		start += count
	}
	return children, literalBytes
}

func addOffsetPortable(dst, values []uint32, offset uint32) {
	dst = dst[:len(values)]
	for index, value := range values {
		dst[index] = value + offset
	}
}

// concatenatePieces fills result with the strings of groups, in their order.
func (n *shapesNode) concatenatePieces(r *Reader, result batch, groups *shapeGroups, children []childBatch) {
	if len(r.emptySpans) < len(result.spans) {
		r.emptySpans = make([]Span, 2*len(result.spans))
	}
	position := 0
	for shapeIndex, count := range groups.counts {
		if count == 0 {
			continue
		}
		pieces := n.shapes[shapeIndex].pieces
		r.parts = frame.Resize(r.parts, len(pieces))
		for index, pieceIndex := range pieces {
			p, current := &n.pieces[pieceIndex], &r.parts[index]
			current.literal = p.Literal
			if p.child == nil {
				current.values = batch{noBytes, r.emptySpans}
				continue
			}
			child := &children[p.Field]
			current.values.data = child.data
			current.values.spans = child.spans[child.count : child.count+int(count)]
			child.count += int(count)
		}
		position = concatenateParts(result.data, position, result.spans[:count], r.parts)
		result.spans = result.spans[count:]
	}
}
