package split

import (
	"encoding/hex"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/textsearch"
)

// maxPathMatches bounds the literals of a clause that are matched along every path. More cost as much as expanding.
const maxPathMatches = 3

// filter holds the buffers for finding the lines that may contain a literal. journal/split-search.md explains it.
type filter struct {
	pattern pattern
	// The transitions are parallel to the edges. All but textTransitions include the IDs. None include the numbers.
	textTransitions, transitions []transition
	pathTransitions              []pathTransition
	// For each node, reachableStates holds the union of the states in which a line can reach it, and liveStates that
	// of the states from which a match can be completed.
	reachableStates, liveStates []state
	// matchEdges holds the edges in which a match can end.
	matchEdges []uint32
	// probeOffsets holds the offsets in the IDs at which the probe of the pattern may occur.
	probeOffsets []uint32
	// possible marks the lines that may contain a literal of the clause, and certain those that do.
	possible, certain marks
}

// marks is a set of rows, and of edges that stand for the rows that take them.
type marks struct {
	isRowMarked, isEdgeMarked []bool
}

func (m *marks) reset(rowCount, edgeCount int) {
	m.isRowMarked, m.isEdgeMarked = frame.ResizeZeroed(m.isRowMarked, rowCount), frame.ResizeZeroed(m.isEdgeMarked, edgeCount)
}

// filterRows updates selection. It selects lines only by the first, most selective clause, and uses the others to
// reject the whole frame.
func (d *decoder) filterRows(selection Selection) {
	keep, otherClauses := selection.Keep, selection.Requirement[1:]
	isAbsent := func(clause textsearch.Clause) bool {
		return !clause.Match(d.text) && !slices.ContainsFunc(clause, d.analyzeLiteral)
	}
	if slices.ContainsFunc(otherClauses, isAbsent) || !d.markClause(selection.Requirement[0], keep) {
		clear(keep)
		return
	}
	canProve := len(otherClauses) == 0 && len(selection.Proven) > 0
	for row, isKept := range keep {
		switch {
		case !isKept:
		case !d.certain.isRowMarked[row]:
			keep[row] = d.possible.isRowMarked[row]
		case canProve:
			keep[row], selection.Proven[row] = false, true
		}
	}
}

// markClause marks the rows of possible and certain, at least those of keep, unless it returns false because no line
// contains a literal of clause.
func (d *decoder) markClause(clause textsearch.Clause, keep []bool) (isPossible bool) {
	d.possible.reset(len(keep), len(d.edges))
	d.certain.reset(len(keep), len(d.edges))
	pathMatchCount := 0
	for _, literal := range clause {
		if !d.analyzeLiteral(literal) || !d.loadPaths() {
			continue
		}
		isPossible = true
		d.markProbeOffsets()
		isComplete, dependsOnPath := len(literal.Text()) == d.pattern.length, d.dependsOnPath()
		if dependsOnPath && pathMatchCount < maxPathMatches {
			pathMatchCount++
			d.pruneTransitions()
			d.matchPaths(keep, d.selectMarks(isComplete && !d.dependsOnIDs()).isRowMarked)
			continue
		}
		isEdgeMarked := d.selectMarks(isComplete && !dependsOnPath).isEdgeMarked
		for _, index := range d.matchEdges {
			isEdgeMarked[index] = true
		}
	}
	if isPossible {
		d.markRows(&d.possible)
		d.markRows(&d.certain)
	}
	return isPossible
}

func (d *decoder) selectMarks(isCertain bool) *marks {
	if isCertain {
		return &d.certain
	}
	return &d.possible
}

// analyzeLiteral sets the pattern, transitions, matchEdges and probeOffsets, and reports whether any line may contain
// literal. It reads only the graph, and the IDs if they could hold a part of literal.
func (d *decoder) analyzeLiteral(literal *textsearch.Literal) bool {
	d.pattern.compile(literal)
	d.textTransitions, d.probeOffsets = frame.Resize(d.textTransitions, len(d.edges)), d.probeOffsets[:0]
	isInTexts := d.pattern.literal.Match(d.text)
	for i := range d.edges {
		text := d.getText(&d.edges[i])
		d.textTransitions[i] = d.pattern.getTextTransition(text)
		d.textTransitions[i].hasMatch = isInTexts && d.pattern.literal.Match(text)
	}
	d.findMatchEdges(probe{})
	if digits := d.pattern.findProbe(); digits.end > 0 && d.dependsOnPath() {
		// Each match either has these digits within one ID, which the search finds, or ends in a remaining edge.
		edgeCount := len(d.matchEdges)
		d.findMatchEdges(digits)
		if len(d.matchEdges) < edgeCount {
			d.searchIDs(d.pattern.literal.Text()[digits.start:digits.end])
		} else {
			d.findMatchEdges(probe{}) // The search would only add candidates.
		}
	}
	return len(d.matchEdges) > 0 || len(d.probeOffsets) > 0
}

// dependsOnPath reports whether a line can take one of matchEdges and still not match.
func (d *decoder) dependsOnPath() bool {
	return slices.ContainsFunc(d.matchEdges, func(index uint32) bool { return !d.textTransitions[index].hasMatch })
}

// findMatchEdges sets transitions and matchEdges, assuming that no ID contains the digits of excluded.
func (d *decoder) findMatchEdges(excluded probe) {
	var idTransitions [maxHexDigits + 1]transition
	d.transitions = append(d.transitions[:0], d.textTransitions...)
	for i := range d.edges {
		if k := d.edges[i].kind; k.isID() {
			if idTransitions[k].length == 0 {
				idTransitions[k] = d.pattern.getIDTransition(k, excluded)
			}
			d.transitions[i].appendTransition(&idTransitions[k])
		}
	}
	// Every edge advances a partial match by a byte or more, so there are at most maxPatternBytes+1 rounds.
	d.reachableStates = frame.ResizeZeroed(d.reachableStates, len(d.columns))
	for d.propagateStates() {
	}
}

// propagateStates applies each edge to the state of its source, and reports whether another round is needed.
func (d *decoder) propagateStates() (isIncomplete bool) {
	d.matchEdges = d.matchEdges[:0]
	for source := range uint32(len(d.reachableStates)) {
		before := d.reachableStates[source]
		for index := d.edgeOffsets[source]; index < d.edgeOffsets[source+1]; index++ {
			e, t := &d.edges[index], &d.transitions[index]
			after := t.apply(before)
			if e.kind == kindNumber {
				after = d.pattern.applyAnyNumber(after)
			}
			if t.hasMatch || before&t.completed != 0 || after&d.pattern.final != 0 {
				d.matchEdges = append(d.matchEdges, index)
			}
			if e.kind != kindEnd && after&^d.reachableStates[e.target] != 0 {
				d.reachableStates[e.target] |= after
				isIncomplete = isIncomplete || e.target <= source
			}
		}
	}
	return isIncomplete
}

// searchIDs sets probeOffsets to the occurrences of the whole bytes of digits, at both alignments.
func (d *decoder) searchIDs(digits []byte) {
	ids := d.loadIDs()
	for _, aligned := range [][]byte{digits, digits[1:]} {
		var buffer [maxPatternBytes / 2]byte
		needle, _ := hex.AppendDecode(buffer[:0], aligned[:len(aligned)&^1]) // The digits are valid.
		literal := textsearch.NewLiteral(string(needle))
		for offset := 0; ; offset++ {
			index := literal.Index(ids[offset:])
			if index < 0 {
				break
			}
			offset += index
			d.probeOffsets = append(d.probeOffsets, uint32(offset))
		}
	}
}

// markProbeOffsets marks as possible the rows with an ID that holds one of probeOffsets.
func (d *decoder) markProbeOffsets() {
	if len(d.probeOffsets) == 0 || !d.loadVariables() {
		return
	}
	slices.Sort(d.probeOffsets)
	offsets := d.probeOffsets
	for row := 0; row < len(d.possible.isRowMarked) && len(offsets) > 0; row++ {
		edges, variables := d.getSteps(row)
		for step, index := range edges {
			e := &d.edges[index]
			for e.kind.isID() && len(offsets) > 0 && offsets[0] < variables[step]+uint32(e.stride) {
				d.possible.isRowMarked[row], offsets = true, offsets[1:]
			}
		}
	}
}

// markRows marks the rows that take a marked edge.
func (d *decoder) markRows(m *marks) {
	isRowMarked, isEdgeMarked := m.isRowMarked, m.isEdgeMarked
	if !slices.Contains(isEdgeMarked, true) {
		return
	}
	// One loop over all steps avoids a mispredicted branch for each row.
	stepEdges, row := d.stepEdges, 0
	for step := 0; step < len(stepEdges); step++ {
		if isEdgeMarked[stepEdges[step]] {
			for int(d.rowSteps[row+1]) <= step {
				row++
			}
			isRowMarked[row], step = true, int(d.rowSteps[row+1])-1
		}
	}
}
