package shred

import (
	"bytes"
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
)

// Column is a column of the open block of a Reader. Its methods may overwrite the spare capacity of their buffers.
type Column struct {
	reader *Reader
	root   node
}

// GetColumn returns the column that was added as number index. Open must have succeeded.
func (r *Reader) GetColumn(index int) Column { return Column{r, r.resolveNode(r.roots[index])} }

// checkRows reports whether all rows exist, and r has no error.
func (r *Reader) checkRows(rows []uint32) bool {
	if len(rows) > 0 && r.err == nil && int(slices.Max(rows)) >= r.rowCount {
		r.err = fmt.Errorf("row %d is outside a block of %d rows", slices.Max(rows), r.rowCount)
	}
	return r.err == nil
}

// AppendRows appends the values of rows, which may have any order and repeat, to dst. It decodes only the nodes that
// they use. One call for many rows is much faster than one for each.
func (c Column) AppendRows(dst *Strings, rows []uint32) error {
	r := c.reader
	if !r.checkRows(rows) {
		return r.err
	}
	for len(rows) > 0 && r.err == nil {
		distinct := rows[:r.countDistinctPrefix(rows)]
		r.appendStrings(dst, c.root, selection{distinct, distinct})
		rows = rows[len(distinct):]
	}
	return r.err
}

// countDistinctPrefix returns the number of rows before the first that repeats an earlier one.
func (r *Reader) countDistinctPrefix(rows []uint32) (count int) {
	r.isSelected = frame.Resize(r.isSelected, r.rowCount) // It is all false between calls.
	for ; count < len(rows) && !r.isSelected[rows[count]]; count++ {
		r.isSelected[rows[count]] = true
	}
	for _, row := range rows[:count] {
		r.isSelected[row] = false
	}
	return count
}

// AppendAll appends the values of all rows to dst.
func (c Column) AppendAll(dst *Strings) error {
	r := c.reader
	if len(r.roots) == 1 {
		dst.Data = slices.Grow(dst.Data, r.totalBytes+paddingBytes)
	}
	r.appendStrings(dst, c.root, r.selectAllRows())
	return r.err
}

// CompareAll reports whether the values of all rows equal expected. It holds only one batch of them at a time.
func (c Column) CompareAll(expected *Strings) (bool, error) {
	r, row, isEqual := c.reader, 0, expected.Len() == c.reader.rowCount
	r.rebuildBatches(c.root, r.selectAllRows(), func(values batch, _ int) {
		for index := range values.spans {
			isEqual = isEqual && bytes.Equal(values.getString(index), expected.Get(row))
			row++
		}
	})
	return isEqual && row == r.rowCount, r.err
}

func (r *Reader) selectAllRows() selection {
	r.selected.rows = listIndexes(frame.Resize(r.selected.rows, r.rowCount))
	return selection{r.selected.rows, r.selected.rows}
}

// ReadValues replaces dst with the values of rows, which are distinct.
func (c Column) ReadValues(dst *Values, rows []uint32) error {
	if !c.reader.checkRows(rows) {
		return c.reader.err
	}
	dst.Indexes = append(dst.Indexes[:0], rows...)
	return c.reader.readValues(dst, c.root, rows)
}

// minCodedRows is the number of rows from which finding their equal values is worth decoding the codes of all rows.
const minCodedRows = 32

// readValues receives an index of source for each of rows in dst.Indexes, and completes dst.
func (r *Reader) readValues(dst *Values, source node, rows []uint32) error {
	dst.Dictionary.Reset()
	var codes []uint32
	var codeCount int
	if coded, ok := source.(codedNode); ok && len(rows) >= minCodedRows {
		codes, codeCount = coded.loadCodes(r)
	}
	if codes == nil {
		r.appendStrings(&dst.Dictionary, source, selection{dst.Indexes, rows})
		listIndexes(dst.Indexes)
		return r.err
	}
	dst.indexesByCode = frame.ResizeZeroed(dst.indexesByCode, codeCount)
	distinct := selection{r.selected.indexes[:0], r.selected.rows[:0]}
	for position, index := range dst.Indexes {
		known := &dst.indexesByCode[codes[index]]
		if *known == 0 {
			distinct.indexes = append(distinct.indexes, index)
			distinct.rows = append(distinct.rows, rows[position])
			*known = uint32(len(distinct.rows))
		}
		dst.Indexes[position] = *known - 1
	}
	r.selected = distinct
	r.appendStrings(&dst.Dictionary, source, distinct)
	return r.err
}

// codedNode is a node that may know which of its strings are equal.
type codedNode interface {
	// loadCodes returns nil, or a code below codeCount for each string. Strings with equal codes are equal.
	loadCodes(r *Reader) (codes []uint32, codeCount int)
}
