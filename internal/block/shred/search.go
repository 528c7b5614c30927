package shred

import (
	"bytes"

	"ringlog/internal/block/frame"
	"ringlog/internal/textsearch"
)

// searcher is the part of a node that finds a literal, which may span any number of the strings and literals of a tree.
//
// A search asks what a string does to a set of partial matches. It first asks that of all strings of a node at once,
// with answers that may have too many states, and so narrows the tree to the paths on which a match can lie:
//
//  1. findStarts uses only the directory. If the root cannot reach the complete match, no row matches.
//  2. markPaths descends to the leaves that take part in some way to the complete match. Those whose strings are cheap
//     to read replace their estimates with what the strings do.
//  3. Both steps are repeated within the marked paths, with costlier leaves each time, until all are refined. A costly
//     leaf is thus read only if the cheaper ones have not ruled out its paths.
//  4. findCandidates maps the strings of leaves that do something useful up to their rows, in one pass for each node.
//  5. matchValue follows the marked paths of those rows. It is exact, since every match lies on a marked path.
//
// The arguments named before never have the complete match.
type searcher interface {
	// findStarts returns at least the states that any string leaves if no partial match precedes it.
	findStarts(s *search) states
	// advanceStates returns at least the states that any string makes of before, without matches that start in it.
	advanceStates(s *search, before states) states
	// markPaths marks all parts of the node that help to leave a state of useful, if one of before or none precedes.
	markPaths(s *search, before, useful states)
	// findCandidates returns a byte for each string, which is 0 only if the string leaves no useful state.
	findCandidates(s *search) []byte
	// matchValue follows a findCandidates without error. It returns only states that the string with index leaves after
	// before. If the string completes a match, the result has the complete match, and otherwise all such states that are useful.
	matchValue(s *search, index uint32, before states) states
}

// search is the state of the search for one literal in one column.
type search struct {
	automaton
	reader *Reader
	root   node
	// round counts the repetitions of steps 1 and 2. isFinal means that the last one met only refined leaves.
	round   int
	isFinal bool
	// isInDirectory is false if no literal of a shape and no inline text contains the literal.
	isInDirectory bool
	// budget is the remaining number of steps through shapes in advanceStates. Nested shapes multiply those, so after
	// the last one, the answer is all states.
	budget int

	probe      probe
	candidates frame.Arena[byte]
	results    frame.Arena[states]
	buffer     []byte
	trace      []states
	isFound    []bool
}

// edge is the link from a node to a child, with what the search knows about the child.
type edge struct {
	node  node
	count uint32
	// hasTimestamps means that a node in the child is relative to the timestamps.
	hasTimestamps bool
	edgeSearch
}

type edgeSearch struct {
	// starts is the result of findStarts.
	starts states
	// before and useful collect the arguments of markPaths. The child is on a marked path if useful is not empty.
	before, useful states
	// isExcluded means that step 2 did not mark the child.
	isExcluded bool
	candidates []byte
	// cachedAfter is the result of advanceStates for cachedBefore.
	cachedBefore, cachedAfter states
}

// updateStarts begins step 1 or 3 for the child.
func (e *edge) updateStarts(s *search) states {
	e.edgeSearch = edgeSearch{isExcluded: s.round > 0 && e.useful == 0}
	if !e.isExcluded {
		e.starts = e.node.findStarts(s)
	}
	return e.starts
}

func (e *edge) advanceStates(s *search, before states) states {
	before &^= s.complete
	if before == 0 || e.isExcluded {
		return 0
	}
	if before != e.cachedBefore {
		e.cachedAfter = e.node.advanceStates(s, before)
		e.cachedBefore = before
	}
	return e.cachedAfter
}

func (e *edge) addPaths(before, useful states) {
	if !e.isExcluded {
		e.before |= before
		e.useful |= useful
	}
}

func (e *edge) markPaths(s *search) {
	if e.useful != 0 {
		e.node.markPaths(s, e.before&^s.complete, e.useful|s.complete)
	}
}

func (e *edge) matchValue(s *search, index uint32, before states) states {
	if e.useful == 0 || before == 0 && e.starts&e.useful == 0 {
		return 0
	}
	return e.node.matchValue(s, index, before)
}

// findRows sets s.isFound for the rows of keep that contain literal.
func (s *search) findRows(root node, literal *textsearch.Literal, keep []bool) {
	if len(literal.Text()) == 0 {
		copy(s.isFound, keep)
		return
	}
	if !s.markPaths(root, literal) {
		return
	}
	rowWork := s.reader.totalBytes / max(len(keep), 1)
	candidates := root.findCandidates(s)
	for row := 0; row < len(candidates) && s.reader.err == nil; row++ {
		offset := bytes.IndexByte(candidates[row:], 1)
		if offset < 0 {
			break
		}
		if row += offset; !keep[row] || s.isFound[row] {
			continue
		}
		s.reader.row = uint32(row)
		s.reader.addWork(rowWork)
		if root.matchValue(s, uint32(row), 0)&s.complete != 0 && (s.literal == literal || s.verifyValue(root, uint32(row))) {
			s.isFound[row] = true
		}
	}
}

// markPaths runs steps 1 to 3, and reports whether any string of root may contain literal, which is not empty.
func (s *search) markPaths(root node, literal *textsearch.Literal) bool {
	if !s.reader.addWork(len(s.reader.directory)) {
		return false
	}
	s.setLiteral(literal)
	s.root = root
	s.isInDirectory = s.literal.Match(s.reader.directory)
	s.budget = 4096 + s.reader.totalBytes/8
	s.candidates.Release(0)
	s.results.Release(0)
	s.isFinal = false
	for s.round = 0; !s.isFinal; s.round++ {
		if root.findStarts(s)&s.complete == 0 {
			return false
		}
		s.isFinal = true
		root.markPaths(s, 0, s.complete)
	}
	return s.reader.err == nil
}

// verifyValue reports whether a string contains all of a literal of which the automaton knows only the start.
func (s *search) verifyValue(root node, index uint32) bool {
	r := s.reader
	r.beginBatch()
	pair := append(r.batchIndexes.Allocate(2)[:0], index, r.row)
	result := root.rebuildStrings(r, selection{pair[:1], pair[1:]})
	return r.err == nil && s.source.Match(result.getString(0))
}
