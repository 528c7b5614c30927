package shred

import "bytes"

// listNode concatenates consecutive strings of its child.
type listNode struct {
	count  int
	stored chunk
	items  edge
	// String i consists of the items from offsets[i] to offsets[i+1]. It has at least one.
	offsets        []uint32
	itemCandidates []byte
}

func (r *Reader) parseList(count, depth int) node {
	n := r.listNodes.AllocateOne()
	n.count = count
	n.stored = r.readChunk()
	n.items = r.parseEdge(depth)
	return n
}

func (n *listNode) load(r *Reader) bool { return n.offsets != nil || r.err == nil && n.decode(r) }

func (n *listNode) decode(r *Reader) bool {
	offsets := r.indexes.Allocate(n.count + 1)
	if !loadIntegers(r, n.stored, offsets[1:]) {
		return false
	}
	offsets[0] = 0
	for index, count := range offsets[1:] {
		if count == 0 || count > n.items.count-offsets[index] {
			r.failf("list %d has %d items from item %d of %d", index, count, offsets[index], n.items.count)
			return false
		}
		offsets[index+1] += offsets[index]
	}
	n.offsets = offsets
	return true
}

func (n *listNode) rebuildStrings(r *Reader, selected selection) batch {
	if !n.load(r) {
		return batch{}
	}
	offsets, itemCount := n.offsets, 0
	for _, index := range selected.indexes {
		itemCount += int(offsets[index+1] - offsets[index])
	}
	if !r.reserveBatch(itemCount) {
		return batch{}
	}
	itemIndexes := r.batchIndexes.Allocate(itemCount)[:0]
	for _, index := range selected.indexes {
		for item, end := offsets[index], offsets[index+1]; item < end; item++ {
			itemIndexes = append(itemIndexes, item)
		}
	}
	items := n.items.node.rebuildStrings(r, selection{itemIndexes, n.listItemRows(r, selected, itemCount)})
	size := items.countBytes()
	if !r.reserveBatch(size) {
		return batch{}
	}
	result := r.allocateBatch(len(selected.indexes), size)
	copyStrings(result.data, 0, items)
	for position, index := range selected.indexes {
		count := offsets[index+1] - offsets[index]
		first, last := items.spans[0], items.spans[count-1]
		result.spans[position] = Span{Start: first.Start, Length: last.GetEnd() - first.Start}
		items.spans = items.spans[count:]
	}
	return result
}

// listItemRows returns the row of each of the itemCount items of selected, or nil if no item depends on its timestamp.
func (n *listNode) listItemRows(r *Reader, selected selection, itemCount int) []uint32 {
	if !n.items.hasTimestamps || selected.rows == nil {
		return nil
	}
	rows := r.batchIndexes.Allocate(itemCount)[:0]
	for position, index := range selected.indexes {
		for range n.offsets[index+1] - n.offsets[index] {
			rows = append(rows, selected.rows[position])
		}
	}
	return rows
}

// addReachable adds to current the states that any number of further items can make of it.
func (n *listNode) addReachable(s *search, current states) states {
	for added := current; added != 0; current |= added {
		added = n.items.advanceStates(s, added) &^ current
	}
	return current
}

func (n *listNode) findStarts(s *search) states { return n.addReachable(s, n.items.updateStarts(s)) }

func (n *listNode) advanceStates(s *search, before states) states {
	return n.addReachable(s, n.items.advanceStates(s, before))
}

func (n *listNode) markPaths(s *search, before, useful states) {
	afterItem := n.addReachable(s, n.items.starts|n.items.advanceStates(s, before))
	usefulAfterItem := useful
	for state := range afterItem.iterate {
		if n.addReachable(s, state)&useful != 0 {
			usefulAfterItem |= state
		}
	}
	n.items.addPaths(before|afterItem&usefulAfterItem, usefulAfterItem)
	n.items.markPaths(s)
}

func (n *listNode) findCandidates(s *search) []byte {
	itemCandidates := n.items.node.findCandidates(s)
	if !n.load(s.reader) || s.reader.err != nil {
		return nil
	}
	candidates := s.candidates.AllocateZeroed(n.count)
	for index := range candidates {
		if bytes.IndexByte(itemCandidates[n.offsets[index]:n.offsets[index+1]], 1) >= 0 {
			candidates[index] = 1
		}
	}
	n.itemCandidates = itemCandidates
	return candidates
}

func (n *listNode) matchValue(s *search, index uint32, current states) states {
	for item, end := n.offsets[index], n.offsets[index+1]; item < end && current&s.complete == 0; item++ {
		if n.itemCandidates[item] == 0 {
			current = 0
		} else {
			current = n.items.node.matchValue(s, item, current)
		}
	}
	return current
}
