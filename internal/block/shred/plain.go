// Package shred stores columns of strings, such as log lines, and searches them without rebuilding them.
package shred

import (
	"fmt"

	"ringlog/internal/block/frame"
	"ringlog/internal/textsearch"
)

// Encoder encodes blocks. The zero value is ready for Reset.
type Encoder struct {
	columns []Strings
	output  frame.Encoder
}

// Reset starts a block with one row for each of timestamps.
func (e *Encoder) Reset(timestamps []int64) { e.columns = e.columns[:0] }

// AddLines adds a column of log lines, one for each row.
func (e *Encoder) AddLines(lines Strings) { e.AddValues(lines) }

// AddValues adds a column with the value of one field for each row.
func (e *Encoder) AddValues(values Strings) {
	column := Strings{Offsets: []uint32{0}}
	for row := range values.Len() {
		column.Append(values.Get(row))
	}
	e.columns = append(e.columns, column)
}

// Finish returns the sections, which are valid until the next Reset.
func (e *Encoder) Finish() (Sections, error) {
	e.output.Begin(nil, frame.CodecZstd)
	e.output.WriteCount(len(e.columns))
	for _, column := range e.columns {
		e.output.WriteOffsets(column.Offsets)
		e.output.WriteBytes(column.Data)
	}
	return Sections{e.output.End()}, nil
}

// Reader reads one block at a time. The zero value is ready for Open.
type Reader struct{ columns []Strings }

// Open reads the directory of a block with rowCount rows and columnCount columns.
func (r *Reader) Open(source Source, rowCount, columnCount int) error {
	data, err := source.ReadSection(SectionDirectory)
	if err != nil {
		return err
	}
	var input frame.Decoder
	input.Begin(data)
	input.ReadCount(columnCount)
	r.columns = make([]Strings, columnCount)
	for index := range r.columns {
		column := &r.columns[index]
		column.Offsets = input.ReadOffsets(nil, rowCount, MaxBytes)
		column.Data = input.ReadBytes(nil)
		if len(column.Data) != int(column.Offsets[rowCount]) {
			return fmt.Errorf("column %d: %w", index, frame.ErrCorrupt)
		}
	}
	return input.End()
}

// Column is a column of the open block.
type Column struct{ values *Strings }

// GetColumn returns the column that was added as number index.
func (r *Reader) GetColumn(index int) Column { return Column{&r.columns[index]} }

// PredictSections returns the sections that Filter usually reads for requirement.
func PredictSections(requirement textsearch.Requirement) SectionSet { return 1 << SectionDirectory }

// Filter clears keep[row] unless requirement holds for the row. The result is exact.
func (c Column) Filter(requirement textsearch.Requirement, keep []bool) error {
	for row := range keep {
		keep[row] = keep[row] && requirement.Match(c.values.Get(row))
	}
	return nil
}

// AppendRows appends the values of rows to dst.
func (c Column) AppendRows(dst *Strings, rows []uint32) error {
	for _, row := range rows {
		dst.Append(c.values.Get(int(row)))
	}
	return nil
}

// AppendAll appends the values of all rows to dst.
func (c Column) AppendAll(dst *Strings) error {
	for row := range c.values.Len() {
		dst.Append(c.values.Get(row))
	}
	return nil
}

// ReadValues replaces dst with the values of rows.
func (c Column) ReadValues(dst *Values, rows []uint32) error {
	dst.Dictionary.Reset()
	dst.Indexes = dst.Indexes[:0]
	for index := range rows {
		dst.Indexes = append(dst.Indexes, uint32(index))
	}
	return c.AppendRows(&dst.Dictionary, rows)
}

// ReadShapes returns the shapes of the rows.
func (c Column) ReadShapes() (Shapes, error) {
	return Shapes{[]Piece{{Class: ClassAny}}, [][]uint32{{0}}, make([]uint32, c.values.Len())}, nil
}

// ReadField replaces dst with the values of field in rows, whose shapes must have it.
func (c Column) ReadField(dst *Values, field int, rows []uint32) error { return c.ReadValues(dst, rows) }
