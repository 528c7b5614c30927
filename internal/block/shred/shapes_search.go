package shred

import (
	"encoding/binary"

	"ringlog/internal/block/frame"
)

// advanceStates returns at least the states that p makes of before, without matches that start in p.
func (p *piece) advanceStates(s *search, before states) states {
	if before &= p.continued; before == 0 {
		return 0
	}
	return p.advanceOverPiece(s, before)
}

func (p *piece) advanceOverPiece(s *search, before states) states {
	return p.advanceOverChild(s, s.advanceOverText(before, p.Literal))
}

func (p *piece) advanceOverChild(s *search, afterLiteral states) states {
	if p.child == nil || afterLiteral == 0 {
		return afterLiteral
	}
	return afterLiteral&s.complete | p.child.advanceStates(s, afterLiteral)
}

func (p *piece) updateStarts(s *search) {
	if s.round == 0 {
		p.continued = s.all &^ s.complete
		if len(p.Literal) > 0 {
			p.continued &= s.masks[p.Literal[0]] >> 1
		}
		p.literalStarts = s.matchSuffixes(p.Literal, s.all)
		if s.isInDirectory && s.literal.Match(p.Literal) {
			p.literalStarts |= s.complete
		}
	}
	p.starts = p.advanceOverChild(s, p.literalStarts)
	if p.child != nil {
		p.starts |= p.child.starts
	}
}

func (n *shapesNode) findStarts(s *search) (starts states) {
	for index := range n.children {
		n.children[index].updateStarts(s)
	}
	var pieceStarts, continued states
	for index := range n.pieces {
		p := &n.pieces[index]
		p.updateStarts(s)
		if pieceStarts |= p.starts; p.isPreceded {
			continued |= p.continued
		}
	}
	// A word or an ID rarely continues into the key of the next field. Steps 1 to 3 then need no pass over the shapes.
	n.isSeparable = s.root == node(n) && (pieceStarts&continued == 0 || s.round > 0 && n.isSeparable)
	if n.isSeparable {
		return pieceStarts
	}
	for index := range n.shapes {
		current := &n.shapes[index]
		var after, visited states
		if s.round == 0 || current.markedEnd > 0 {
			for _, pieceIndex := range current.pieces {
				p := &n.pieces[pieceIndex]
				after = p.starts | p.advanceStates(s, after)
				visited |= after
			}
		}
		current.starts = after | visited&s.complete
		current.markedStart = 0
		current.markedEnd = 0
		current.hasUsefulLiteral = false
		starts |= current.starts
	}
	return starts
}

func (n *shapesNode) advanceStates(s *search, before states) (result states) {
	for index := range n.shapes {
		after := before
		for _, pieceIndex := range n.shapes[index].pieces {
			s.budget--
			after = n.pieces[pieceIndex].advanceStates(s, after)
			result |= after & s.complete
			if after == 0 {
				break
			}
		}
		if s.budget < 0 {
			return s.all
		}
		result |= after
	}
	return result
}

func (n *shapesNode) markPaths(s *search, before, useful states) {
	for index := 0; n.isSeparable && index < len(n.pieces); index++ {
		if p := &n.pieces[index]; p.starts&s.complete != 0 {
			p.markPaths(s, 0, s.complete)
		}
	}
	for index := 0; !n.isSeparable && index < len(n.shapes); index++ {
		if current := &n.shapes[index]; before != 0 || current.starts&useful != 0 {
			n.markShape(s, current, before, useful)
		}
	}
	for index := range n.children {
		n.children[index].markPaths(s)
	}
}

// markShape computes the possible states between the pieces from the first on, and the useful ones from the last on.
func (n *shapesNode) markShape(s *search, current *shape, before, useful states) {
	s.trace = frame.Resize(s.trace, len(current.pieces)+1)
	trace := s.trace
	trace[0] = before
	for position, pieceIndex := range current.pieces {
		p := &n.pieces[pieceIndex]
		trace[position+1] = p.starts | p.advanceStates(s, trace[position])
	}
	for position := len(current.pieces) - 1; position >= 0; position-- {
		if trace[position+1]&useful == 0 {
			useful = s.complete
			continue
		}
		current.markedStart = position
		current.markedEnd = max(current.markedEnd, position+1)
		p := &n.pieces[current.pieces[position]]
		afterLiteral := p.literalStarts
		if position == 0 || n.pieces[current.pieces[position-1]].child == nil {
			afterLiteral |= s.advanceOverText(trace[position], p.Literal)
		}
		if afterLiteral&s.complete != 0 || p.child == nil && afterLiteral&useful != 0 {
			current.hasUsefulLiteral = true
		}
		useful = p.markPaths(s, trace[position], useful) | s.complete
	}
}

// markSeparableShape sets what markShape would, after the last round of a search in which n.isSeparable holds.
func (n *shapesNode) markSeparableShape(s *search, current *shape) {
	current.markedStart = 0
	current.markedEnd = 0
	current.hasUsefulLiteral = false
	for position, pieceIndex := range current.pieces {
		p := &n.pieces[pieceIndex]
		if p.starts&s.complete == 0 {
			continue
		}
		if current.markedEnd == 0 {
			current.markedStart = position
		}
		current.markedEnd = position + 1
		current.hasUsefulLiteral = current.hasUsefulLiteral || p.literalStarts&s.complete != 0
	}
}

// markPaths adds the paths through the child of p, and returns the states of before that lead to a useful one.
func (p *piece) markPaths(s *search, before, useful states) (usefulBefore states) {
	for state := range (before & p.continued).iterate {
		if p.advanceOverPiece(s, state)&useful != 0 {
			usefulBefore |= state
		}
	}
	if p.child == nil {
		return usefulBefore
	}
	p.child.addPaths(0, p.child.starts&useful)
	afterLiteral := p.literalStarts | s.advanceOverText(usefulBefore, p.Literal)
	if after := p.child.advanceStates(s, afterLiteral) & useful; after != 0 {
		p.child.addPaths(afterLiteral, after)
	}
	return usefulBefore
}

func (n *shapesNode) findCandidates(s *search) []byte {
	for index := range n.children {
		if child := &n.children[index]; child.useful != 0 {
			child.candidates = child.node.findCandidates(s)
		}
	}
	if !n.load(s.reader) || s.reader.err != nil {
		return nil
	}
	byShape, offsets := s.candidates.AllocateZeroed(n.count), s.reader.indexes.Allocate(len(n.shapes))
	defer s.reader.indexes.Release(s.reader.indexes.Len() - len(offsets))
	for index := range n.shapes {
		current := &n.shapes[index]
		if offsets[index] = current.offset; n.isSeparable {
			n.markSeparableShape(s, current)
		}
		flags := byShape[current.offset:][:current.count]
		if current.hasUsefulLiteral {
			fillOnes(flags)
			continue
		}
		for position := current.markedStart; position < current.markedEnd; position++ {
			if child := n.pieces[current.pieces[position]].child; child != nil && child.useful != 0 {
				uniteFlags(flags, child.candidates[current.firstIndexes[position]:])
			}
		}
	}
	if len(n.shapes) == 1 {
		return byShape
	}
	candidates, ranks := s.candidates.Allocate(n.count), n.ranks[:n.count]
	for index, shapeIndex := range n.shapeIndexes[:n.count] {
		candidates[index] = byShape[offsets[shapeIndex]+ranks[index]]
	}
	return candidates
}

// uniteFlags sets each of flags that is set in others.
func uniteFlags(flags, others []byte) {
	order := binary.LittleEndian
	for ; len(flags) >= 8; flags, others = flags[8:], others[8:] {
		order.PutUint64(flags, order.Uint64(flags)|order.Uint64(others))
	}
	for index := range flags {
		flags[index] |= others[index]
	}
}

func (n *shapesNode) matchValue(s *search, index uint32, after states) states {
	current := &n.shapes[n.shapeIndexes[index]]
	if current.markedStart > 0 {
		after = 0
	}
	for position := current.markedStart; position < current.markedEnd; position++ {
		p := &n.pieces[current.pieces[position]]
		after = p.literalStarts | s.advanceOverText(after, p.Literal)
		if p.child != nil && after&s.complete == 0 {
			after = p.child.matchValue(s, current.firstIndexes[position]+n.ranks[index], after)
		}
		if after&s.complete != 0 {
			return after
		}
	}
	if current.markedEnd < len(current.pieces) {
		return 0
	}
	return after
}
