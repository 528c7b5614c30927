package split

import "ringlog/internal/block/frame"

// pathTransition is the transition of an edge without the states that cannot lead to a match.
type pathTransition struct {
	transition
	// minDigits is the least number of digits in which a match can start within the edge's number, or 0 if none can.
	minDigits uint8
}

// pruneTransitions sets pathTransitions.
func (d *decoder) pruneTransitions() {
	// Every edge advances a partial match by a byte or more, so there are at most maxPatternBytes+1 rounds.
	d.liveStates, d.pathTransitions = frame.ResizeZeroed(d.liveStates, len(d.columns)), frame.Resize(d.pathTransitions, len(d.edges))
	for d.propagateLiveStates() {
	}
}

// propagateLiveStates sets pathTransitions, and adds to liveStates the states from which a match can be completed. It
// reports whether another round is needed.
func (d *decoder) propagateLiveStates() (isIncomplete bool) {
	for source := len(d.liveStates) - 1; source >= 0; source-- {
		before := d.liveStates[source]
		for index := d.edgeOffsets[source]; index < d.edgeOffsets[source+1]; index++ {
			e, t := &d.edges[index], pathTransition{transition: d.transitions[index]}
			live := d.liveStates[e.target]
			switch e.kind {
			case kindEnd:
				live = 0
			case kindNumber:
				live, t.minDigits = d.pattern.revertAnyNumber(live)
			}
			t.continued, t.started = t.continued&live, t.started&live
			d.pathTransitions[index], before = t, before|t.completed|t.continued>>t.length
		}
		isIncomplete = isIncomplete || before != d.liveStates[source]
		d.liveStates[source] = before
	}
	return isIncomplete
}

// dependsOnIDs reports whether a match of pathTransitions can overlap an ID, whose value matchPath does not examine.
func (d *decoder) dependsOnIDs() bool {
	for source, before := range d.reachableStates {
		for index := d.edgeOffsets[source]; index < d.edgeOffsets[source+1]; index++ {
			t, text := &d.pathTransitions[index], &d.textTransitions[index]
			if d.edges[index].kind.isID() && (t.apply(before)|before&(t.completed^text.completed) != 0 || t.hasMatch != text.hasMatch) {
				return true
			}
		}
	}
	return false
}

// matchPaths marks the rows of keep in whose paths the pattern can match, given the values of their numbers.
func (d *decoder) matchPaths(keep, isRowMarked []bool) {
	if !d.loadVariables() {
		return
	}
	for row, isKept := range keep {
		if isKept && !isRowMarked[row] {
			isRowMarked[row] = d.matchPath(row)
		}
	}
}

func (d *decoder) matchPath(row int) bool {
	d.setRow(row)
	var current state
	edges, variables := d.getSteps(row)
	for step, index := range edges {
		t := &d.pathTransitions[index]
		if t.hasMatch || current&t.completed != 0 {
			return true
		}
		if current = t.apply(current); current == 0 && t.minDigits == 0 {
			continue
		}
		e := &d.edges[index]
		if e.kind != kindNumber {
			continue
		}
		if d.columns[e.target].residuals != nil {
			d.loadNumbers(e.target)
		}
		value, width := d.getNumber(e, variables[step])
		if current == 0 && width < t.minDigits && int64(value) < powersOfTen[t.minDigits] {
			continue
		}
		var hasMatch bool
		if current, hasMatch = d.pattern.applyNumber(current, value, width); hasMatch {
			return true
		}
	}
	return false
}
