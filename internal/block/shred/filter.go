package shred

import (
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/textsearch"
)

// A search of the tree takes one literal. For a list, such as the IDs of a dashboard variable, a filter first removes the literals
// that a sketch rules out. If the searches for the others would still cost more than the strings themselves, it rebuilds those,
// and tests them for all literals in one pass. So the cost of a list has no threshold, and its bound does not depend on its length.

const (
	// minSketchedLiterals is the number of searches that cost about twice as much as a sketch.
	minSketchedLiterals = 16
	// sketchTestWork is the work of testing a literal against a sketch.
	sketchTestWork = 256
	// minSampledLiterals is the number of searches that predict the work of the others.
	minSampledLiterals = 4
)

// PredictSections returns the sections that Filter usually reads for requirement.
func PredictSections(requirement textsearch.Requirement) SectionSet {
	sections := SectionSet(1 << SectionDirectory)
	var a automaton
	for _, clause := range requirement {
		literals := clause.GetLiterals()
		if len(literals) >= minSketchedLiterals {
			sections, literals = sections|SketchSections, literals[:minSketchedLiterals]
		}
		for _, literal := range literals {
			a.setLiteral(literal)
			sections |= a.predictSections()
		}
	}
	return sections
}

// Filter clears keep[row] unless requirement holds for the row. The result is exact. keep has an element for each row.
func (c Column) Filter(requirement textsearch.Requirement, keep []bool) error {
	s := &c.reader.search
	keep = keep[:c.reader.rowCount]
	for _, clause := range requirement {
		s.isFound = frame.ResizeZeroed(s.isFound, len(keep))
		c.findClauseRows(clause, keep)
		if copy(keep, s.isFound); frame.FindFlag(keep, 0, true) == len(keep) {
			break
		}
	}
	return c.reader.err
}

// findClauseRows sets search.isFound for the rows of keep for which clause holds.
func (c Column) findClauseRows(clause *textsearch.Clause, keep []bool) {
	r, literals := c.reader, clause.GetLiterals()
	if len(literals) >= minSketchedLiterals && len(literals)*sketchTestWork < r.totalBytes {
		sketch, err := c.BuildSketch(nil)
		if !r.addWork(len(literals)*sketchTestWork) || err != nil {
			return
		}
		literals = slices.DeleteFunc(slices.Clone(literals), func(literal *textsearch.Literal) bool {
			return !sketch.mayContain(sketchLiteral{text: literal.Text()})
		})
	}
	initialWork := r.work
	for index, literal := range literals {
		if index >= minSampledLiterals && (r.work-initialWork)/index*(len(literals)-index) > r.totalBytes {
			c.findRebuiltRows(clause, keep)
			return
		}
		r.search.findRows(c.root, literal, keep)
	}
}

// findRebuiltRows is findClauseRows by the strings of the rows that are not found yet.
func (c Column) findRebuiltRows(clause *textsearch.Clause, keep []bool) {
	r, isFound := c.reader, c.reader.search.isFound
	var rows []uint32
	for row, isKept := range keep {
		if isKept && !isFound[row] {
			rows = append(rows, uint32(row))
		}
	}
	r.rebuildBatches(c.root, selection{rows, rows}, func(values batch, _ int) {
		for index := range values.spans {
			isFound[rows[index]] = clause.Match(values.getString(index))
		}
		rows = rows[len(values.spans):]
	})
}
