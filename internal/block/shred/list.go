package shred

import "bytes"

// splitItems returns the items of all values, and the number of items of each. It returns nil if they are too many.
func (e *Encoder) splitItems(values []span, method methods) (items []span, counts []int64) {
	counts = e.integers.allocate(len(values))
	e.itemEnds = e.itemEnds[:0]
	for index, value := range values {
		previousCount := len(e.itemEnds)
		if method == methodTokens {
			e.itemEnds = e.text.SplitTokens(e.itemEnds, int(value.start), int(value.end))
		} else {
			e.itemEnds = e.text.SplitItems(e.itemEnds, int(value.start), int(value.end))
		}
		counts[index] = int64(len(e.itemEnds) - previousCount)
		if e.exceedsPartLimit(len(e.itemEnds)) || !e.addWork(value.getLength()) {
			return nil, nil
		}
	}
	items = e.spans.allocate(len(e.itemEnds))[:0]
	for index, value := range values {
		start := value.start
		for _, end := range e.itemEnds[len(items):][:counts[index]] {
			items = append(items, span{start, end, value.row})
			start = end
		}
	}
	return items, counts
}

// writeList writes nothing and returns false if the items are too many.
func (e *Encoder) writeList(values []span, method, allowed methods) bool {
	items, counts := e.splitItems(values, method)
	if items == nil {
		return false
	}
	wasInList := e.isInList
	e.isInList = true
	e.writeCount(nodeList)
	e.writeIntegers(SectionLists, counts)
	e.writeCount(len(items))
	e.writeNode(items, allowed&^(methodList|method)|methodDictionary|methodWords)
	e.isInList = wasInList
	return true
}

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
	n := r.listNodes.allocateOne()
	n.count = count
	n.stored = r.readChunk()
	n.items = r.parseEdge(depth)
	return n
}

func (n *listNode) load(r *Reader) bool { return n.offsets != nil || r.err == nil && n.decode(r) }

func (n *listNode) decode(r *Reader) bool {
	offsets := r.indexes.allocate(n.count + 1)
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

func (n *listNode) appendValue(r *Reader, dst []byte, index uint32) []byte {
	if !n.load(r) {
		return dst
	}
	for item, end := n.offsets[index], n.offsets[index+1]; item < end && r.checkOutput(dst); item++ {
		dst = n.items.node.appendValue(r, dst, item)
	}
	return dst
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
	candidates := s.candidates.allocateZeroed(n.count)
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
