package shred

import "slices"

// minLazyRows is the size of a block from which the header of a lazy node is a negligible part of a field.
const minLazyRows = 512

// writeField writes a field of the lines, or a column of values. It wraps that in a lazy node, unless the block is small.
func (e *Encoder) writeField(values []Span, rows []uint32) {
	start, timeNodeCount := e.savePosition(), e.timeNodeCount
	e.writeNode(values, rows, valueMethods)
	if len(e.timestamps) < minLazyRows {
		return
	}
	end := len(e.directory)
	var used SectionSet
	for section := SectionDirectory + 1; section < SectionCount; section++ {
		if len(e.sections[section]) > len(start.sections[section]) {
			used |= 1 << section
		}
	}
	e.writeCount(nodeLazy)
	e.writeCount(int(used) | min(e.timeNodeCount-timeNodeCount, 1))
	for section := range SectionCount {
		if used.Has(section) {
			e.writeCount(len(e.sections[section]) - len(start.sections[section]))
		}
	}
	e.writeCount(end - start.directoryLength)
	e.coded = append(e.coded[:0], e.directory[end:]...)
	e.directory = slices.Insert(e.directory[:end], start.directoryLength, e.coded...)
}

// lazyNode is a field or a column that is parsed at its first use. A query reads few of the fields of a block.
type lazyNode struct {
	count, depth int
	// start and end are the bounds of the inner node in the directory, and sectionStarts its offsets in the sections.
	start, end    int
	sectionStarts [SectionCount]uint32
	hasTimestamps bool
	inner         node
}

func (r *Reader) skipNode(count, depth int) node {
	n := r.lazyNodes.AllocateOne()
	used := SectionSet(r.readCount(int(AllSections)))
	*n = lazyNode{count: count, depth: depth, sectionStarts: r.sectionEnds, hasTimestamps: used&1 != 0}
	for section := SectionDirectory + 1; section < SectionCount; section++ {
		if used.Has(section) {
			r.sectionEnds[section] += uint32(r.readCount(2 * MaxBytes))
		}
	}
	r.timeNodeCount += int(used & 1)
	length := len(r.readSlice())
	n.start, n.end = r.position-length, r.position
	return n
}

// resolveNode returns the inner node of a lazy node, and any other node itself.
func (r *Reader) resolveNode(source node) node {
	n, isLazy := source.(*lazyNode)
	if !isLazy {
		return source
	}
	if n.inner == nil {
		r.position, r.sectionEnds = n.start, n.sectionStarts
		timeNodeCount := r.timeNodeCount
		n.inner = r.parseNode(n.count, n.depth+1)
		if r.position != n.end || r.timeNodeCount > timeNodeCount && !n.hasTimestamps {
			r.failf("the node at offset %d of the directory does not match its header", n.start)
		}
		if r.err != nil {
			n.inner = r.parseText(n.count) // It is empty, and harmless.
		}
	}
	return n.inner
}

func (n *lazyNode) rebuildStrings(r *Reader, selected selection) batch {
	return r.resolveNode(n).rebuildStrings(r, selected)
}

func (n *lazyNode) findStarts(s *search) states { return s.reader.resolveNode(n).findStarts(s) }

// The other methods of searcher follow findStarts.

func (n *lazyNode) advanceStates(s *search, before states) states {
	return n.inner.advanceStates(s, before)
}

func (n *lazyNode) markPaths(s *search, before, useful states) { n.inner.markPaths(s, before, useful) }

func (n *lazyNode) findCandidates(s *search) []byte { return n.inner.findCandidates(s) }

func (n *lazyNode) matchValue(s *search, index uint32, before states) states {
	return n.inner.matchValue(s, index, before)
}
