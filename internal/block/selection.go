package block

import (
	"slices"

	"ringlog/internal/block/frame"
)

// allRows lists the rows of the largest block. Copying from it is faster than counting.
var allRows = func() []uint32 {
	rows := make([]uint32, maxBlockEntries)
	for row := range rows {
		rows[row] = uint32(row)
	}
	return rows
}()

// MarkRows returns, in the memory of buffer, whether each row is selected.
func (r *Rows) MarkRows(buffer []bool) []bool {
	marks := frame.ResizeZeroed(buffer, r.rowCount)
	for _, span := range r.Spans {
		frame.Fill(marks[span.From:span.To], true)
	}
	return marks
}

// ListRows returns the selected rows in the memory of buffer.
func (r *Rows) ListRows(buffer []uint32) []uint32 {
	rows := buffer[:0]
	for _, span := range r.Spans {
		rows = append(rows, allRows[span.From:span.To]...)
	}
	return rows
}

// KeepRows deselects each row for which keep is false.
func (r *Rows) KeepRows(keep []bool) {
	kept := r.scanner.spans[:0]
	for _, span := range r.Spans {
		flags := keep[:span.To]
		for from := frame.FindFlag(flags, int(span.From), true); from < len(flags); {
			to := frame.FindFlag(flags, from+1, false)
			kept = append(kept, Span{span.Stream, uint32(from), uint32(to)})
			from = frame.FindFlag(flags, to, true)
		}
	}
	r.Spans, r.scanner.spans = kept, r.Spans
}

// KeepListedRows deselects all but rows, which are sorted and selected.
func (r *Rows) KeepListedRows(rows []uint32) {
	kept, spans := slices.Grow(r.scanner.spans[:0], len(r.Spans)), r.Spans
	for len(rows) > 0 {
		from := rows[0]
		for from >= spans[0].To {
			spans = spans[1:]
		}
		count, maxCount := 1, min(len(rows), int(spans[0].To-from))
		for count < maxCount && rows[count] == from+uint32(count) {
			count++
		}
		kept = append(kept, Span{spans[0].Stream, from, from + uint32(count)})
		rows = rows[count:]
	}
	r.Spans, r.scanner.spans = kept, r.Spans
}
