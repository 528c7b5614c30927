package pipeline

import (
	"bytes"
	"cmp"
	"slices"
	"unicode/utf8"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/textsearch"
)

// maxMatchedPieces bounds the pieces of a block that a fieldMatcher reads, and maxMatchedLiterals the searches of each piece.
const maxMatchedPieces, maxMatchedLiterals = 32, 16

// fieldMatcher spares a regular expression the rebuilding of lines, which decodes every field of a block however few rows it
// needs. Most lines that contain the literals of an expression match it, within one field. A match in a piece of a line is a
// match in the line unless the expression has an assertion, so those rows stay accepted, and only the others are deferred.
type fieldMatcher struct {
	*predicate
	filter *lineFilter

	// unmatched lists the accepted rows without a match so far. isTried has an element for each piece of the block.
	rowShapes, unmatched []uint32
	isTried              []bool
	readCount            int

	// The other fields are scratch buffers.
	hasPiece, isMatch []bool
	pieceRows         []uint32
	text              []byte
}

// suitsFieldMatcher reports whether f, which has a requirement, keeps each line that contains a text which it keeps, and has few literals.
func (f *lineFilter) suitsFieldMatcher() bool {
	return !f.negated && len(f.requirement[0].GetLiterals()) <= maxMatchedLiterals && !slices.ContainsFunc(f.operands, func(operand lineMatcher) bool {
		if expression, isRegexp := operand.(*textsearch.Regexp); isRegexp {
			return expression.MayHaveAssertion()
		}
		return needsMoreThanLiterals(operand)
	})
}

func (m *fieldMatcher) deferUnmatchedRows() error {
	hasShapes, err := m.readShapes()
	if !hasShapes || len(m.shapes.Pieces) == 1 {
		return cmp.Or(err, m.deferAllRows())
	}
	if m.rowShapes, err = m.shredded.ReadRowShapes(); err != nil {
		return err
	}
	m.unmatched, m.readCount = append(m.unmatched[:0], m.accepted...), 0
	m.isTried = frame.ResizeZeroed(m.isTried, len(m.shapes.Pieces))
	m.markRows()
	// Once one row must be rebuilt, the others cost little more.
	for isMatch := true; isMatch && len(m.unmatched) > 0; {
		if isMatch, err = m.matchRow(m.unmatched[0]); err != nil {
			return err
		}
	}
	m.deferRows(func(row uint32) bool { return !m.marks[row] })
	return m.state.checkpoints.Err()
}

// matchRow calls matchPiece for the pieces of row that may have the first literal of a match, until row matches.
func (m *fieldMatcher) matchRow(row uint32) (isMatch bool, err error) {
	const literalStartBytes = 4
	literals := m.filter.requirement[0]
	for _, pieceIndex := range m.shapes.Shapes[m.rowShapes[row]] {
		if m.marks[row] || m.readCount == maxMatchedPieces || m.isTried[pieceIndex] {
			continue
		}
		m.isTried[pieceIndex] = true
		piece := &m.shapes.Pieces[pieceIndex]
		isExcluded := !slices.ContainsFunc(literals.GetLiterals(), func(literal *textsearch.Literal) bool {
			return bytes.Contains(piece.Literal, literal.Text()[:min(len(literal.Text()), literalStartBytes)])
		})
		if isExcluded && piece.Class != shred.ClassNone {
			isExcluded, err = m.shredded.ExcludesValues(piece.Field, 0, literals)
		}
		if err == nil && !isExcluded {
			err = m.matchPiece(pieceIndex)
		}
		if err != nil {
			return false, err
		}
	}
	return m.marks[row], nil
}

// matchPiece marks the rows in which the text of a piece matches, and removes them from m.unmatched.
func (m *fieldMatcher) matchPiece(pieceIndex uint32) error {
	m.readCount++
	m.hasPiece = frame.Resize(m.hasPiece, len(m.shapes.Shapes))
	for index, shape := range m.shapes.Shapes {
		m.hasPiece[index] = slices.Contains(shape, pieceIndex)
	}
	m.pieceRows = slices.DeleteFunc(append(m.pieceRows[:0], m.unmatched...), func(row uint32) bool { return !m.hasPiece[m.rowShapes[row]] })
	piece, values := &m.shapes.Pieces[pieceIndex], &m.fieldValues
	if piece.Class == shred.ClassNone {
		values.Dictionary.Reset()
		values.Dictionary.Append(nil)
		values.Indexes = frame.ResizeZeroed(values.Indexes, len(m.pieceRows))
	} else if err := m.shredded.ReadField(values, piece.Field, m.pieceRows); err != nil {
		return err
	}
	m.isMatch = frame.Resize(m.isMatch, values.Dictionary.Len())
	for index := range m.isMatch {
		m.text = append(append(m.text[:0], piece.Literal...), values.Dictionary.Get(index)...)
		// A piece may end within a character, whose bytes would each count as one.
		m.isMatch[index] = m.filter.match(m.text, m.state.checkpoints) && utf8.Valid(m.text)
	}
	for position, row := range m.pieceRows {
		m.marks[row] = m.isMatch[values.Indexes[position]]
	}
	m.unmatched = removeMarked(m.unmatched, m.marks)
	return m.state.checkpoints.AddWork(len(m.unmatched) + len(values.Dictionary.Data))
}
