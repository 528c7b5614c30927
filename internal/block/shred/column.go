package shred

import (
	"fmt"
	"slices"
)

// Column is a column of the open block of a Reader. Its methods may overwrite the spare capacity of their buffers.
type Column struct {
	reader *Reader
	root   node
}

// GetColumn returns the column that was added as number index. Open must have succeeded.
func (r *Reader) GetColumn(index int) Column { return Column{r, r.roots[index]} }

// selectRow sets r.row, and reports whether r has no error.
func (r *Reader) selectRow(row uint32) bool {
	if int(row) >= r.rowCount && r.err == nil {
		r.err = fmt.Errorf("row %d is outside a block of %d rows", row, r.rowCount)
	}
	r.row = row
	return r.err == nil
}

// appendString adds the string of source with index to dst.
func (r *Reader) appendString(dst *Strings, source node, index uint32) {
	start := len(dst.Data)
	dst.Data = source.appendValue(r, dst.Data, index)
	dst.endString()
	r.checkOutput(dst.Data)
	r.addWork(len(dst.Data) - start)
}

// AppendRows appends the values of rows, which may have any order, to dst. It decodes only the nodes that they use, and
// each node once for all calls.
func (c Column) AppendRows(dst *Strings, rows []uint32) error {
	r := c.reader
	for _, row := range rows {
		if !r.selectRow(row) {
			break
		}
		r.outputLimit = len(dst.Data) + r.totalBytes
		r.appendString(dst, c.root, row)
	}
	return r.err
}

// AppendAll appends the values of all rows to dst.
func (c Column) AppendAll(dst *Strings) error {
	r := c.reader
	if len(r.roots) == 1 {
		dst.Data = slices.Grow(dst.Data, r.totalBytes+maxTypedBytes)
	}
	r.outputLimit = len(dst.Data) + r.totalBytes
	for row := uint32(0); int(row) < r.rowCount && r.selectRow(row); row++ {
		r.appendString(dst, c.root, row)
	}
	return r.err
}

// ReadValues replaces dst with the values of rows, which are distinct.
func (c Column) ReadValues(dst *Values, rows []uint32) error {
	dst.Indexes = append(dst.Indexes[:0], rows...)
	return c.reader.readValues(dst, c.root, rows)
}

// readValues receives an index of source for each of rows in dst.Indexes, and completes dst.
func (r *Reader) readValues(dst *Values, source node, rows []uint32) error {
	dst.Dictionary.Reset()
	r.outputLimit = r.totalBytes
	var codes []uint32
	if coded, ok := source.(codedNode); ok && len(rows) > 0 {
		var codeCount int
		codes, codeCount = coded.loadCodes(r)
		dst.indexesByCode = append(dst.indexesByCode[:0], make([]uint32, codeCount)...)
	}
	for position, index := range dst.Indexes {
		if !r.selectRow(rows[position]) {
			break
		}
		if codes != nil && dst.indexesByCode[codes[index]] > 0 {
			dst.Indexes[position] = dst.indexesByCode[codes[index]] - 1
			continue
		}
		dst.Indexes[position] = uint32(dst.Dictionary.Len())
		r.appendString(&dst.Dictionary, source, index)
		if codes != nil {
			dst.indexesByCode[codes[index]] = uint32(dst.Dictionary.Len())
		}
	}
	return r.err
}

// codedNode is a node that may know which of its strings are equal.
type codedNode interface {
	// loadCodes returns nil, or a code below codeCount for each string. Strings with equal codes are equal.
	loadCodes(r *Reader) (codes []uint32, codeCount int)
}
