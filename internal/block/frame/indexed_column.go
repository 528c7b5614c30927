package frame

import "math"

// WriteIndexedColumn is WriteColumn with one chunk for all values, so that a ColumnReader finds a value by its index.
func (e *Encoder) WriteIndexedColumn(values []int64) { e.writeColumn(values, math.MaxInt) }

// IndexedColumn is an open result of WriteIndexedColumn. It aliases that.
type IndexedColumn struct {
	minimum int64
	count   int
	planes  []indexedPlane
}

type indexedPlane struct {
	// stored is replaced by the decoded plane, which is also a valid stored form.
	stored []byte
	// partialCost is the time that partial reads have taken, in units of one segment.
	partialCost int
}

// ColumnReader reads indexed columns. The zero value is ready for use. Its errors wrap ErrCorrupt.
type ColumnReader struct {
	input     Decoder
	planes    Arena[indexedPlane]
	decoded   Arena[byte]
	isChunked bool
}

// Reset invalidates all columns that r has opened, and keeps their memory. With isChunked, r then reads the results of
// WriteColumn, which is how version 2 of blocks stores these columns.
func (r *ColumnReader) Reset(isChunked bool) {
	r.isChunked = isChunked
	r.planes.Release(0)
	r.decoded.Release(0)
}

// getChunkValues returns the number of values in the first chunk of a column of count values.
func (r *ColumnReader) getChunkValues(count int) int {
	if r.isChunked {
		return min(count, planeChunkValues)
	}
	return count
}

// DecodeColumn decodes stored, which is one indexed column, into values.
func DecodeColumn[Value Integer](r *ColumnReader, stored []byte, values []Value) error {
	r.input.Resume(stored)
	readColumn(&r.input, values, r.getChunkValues(len(values)))
	return r.input.End()
}

// DecodeBytes is DecodeColumn for a column that is stored as one plane. The result is valid until the next use of r. It is
// nil for any other column, and for an invalid one.
func (r *ColumnReader) DecodeBytes(stored []byte, count int) []byte {
	r.input.Resume(stored)
	if minimum, planeCount := r.input.readColumnHeader(); minimum != 0 || planeCount != 1 || r.getChunkValues(count) < count {
		return nil
	}
	return r.input.readPlane(count)
}

// Open locates the planes of stored, which is one indexed column with a positive count of values.
func (r *ColumnReader) Open(stored []byte, count int) (IndexedColumn, error) {
	r.input.Resume(stored)
	minimum, planeCount := r.input.readColumnHeader()
	planes := r.planes.Allocate(planeCount)
	if r.getChunkValues(count) < count {
		r.joinChunks(planes, count)
	} else {
		for index := range planes {
			planes[index] = indexedPlane{stored: r.input.ReadSlice()}
		}
	}
	return IndexedColumn{minimum, count, planes}, r.input.End()
}

// joinChunks decodes all chunks of a column of count values into planes.
func (r *ColumnReader) joinChunks(planes []indexedPlane, count int) {
	for index := range planes {
		planes[index] = indexedPlane{stored: r.decoded.Allocate(count)}
	}
	for start := 0; start < count; start += planeChunkValues {
		for _, plane := range planes {
			copy(plane.stored[start:], r.input.readPlane(min(count-start, planeChunkValues)))
		}
	}
}

// GatherValues sets values[i] to the value of column at indexes[i], which must exist.
//
// It decodes only the segments with those values, until all calls together have cost as much as the whole plane would.
// From then on the plane is kept decoded.
func GatherValues[Value Integer](r *ColumnReader, column *IndexedColumn, indexes []uint32, values []Value) error {
	values = values[:len(indexes)]
	Fill(values, Value(column.minimum))
	for position := range column.planes {
		plane := &column.planes[position]
		symbols, symbolIndexes := plane.stored, indexes
		if len(plane.stored) != column.count {
			symbols, symbolIndexes = r.decodeSymbols(plane, column.count, indexes)
		}
		if r.input.err != nil {
			break
		}
		addSymbols(values, symbols, symbolIndexes, 8*position)
	}
	return r.input.err
}

//go:noinline
func addSymbolsPortable[Value Integer](values []Value, symbols []byte, indexes []uint32, shift int) {
	weight := Value(1) << shift
	values = values[:len(indexes)]
	for position, index := range indexes {
		values[position] += weight * Value(symbols[index])
	}
}

// decodeSymbols returns at least the symbols of plane at indexes, and the index of each of those in the result.
func (r *ColumnReader) decodeSymbols(plane *indexedPlane, count int, indexes []uint32) (symbols []byte, symbolIndexes []uint32) {
	const tableCost = 4
	var err error
	// In a list, several consecutive indexes share a segment.
	plane.partialCost += tableCost + len(indexes)/4
	if plane.partialCost < countSegments(count) && len(plane.stored) > 1 && plane.stored[0] == coderIDSegmented {
		symbols, symbolIndexes, err = r.input.planes.decompressPart(plane.stored[1:], count, indexes)
		plane.partialCost += len(symbols) / segmentSymbols
	} else if symbols, err = r.input.planes.decompress(plane.stored, count); err == nil {
		plane.stored = append(r.decoded.Allocate(count)[:0], symbols...)
		symbolIndexes = indexes
	}
	if err != nil {
		r.input.Failf("plane of %d values: %v", count, err)
	}
	return symbols, symbolIndexes
}
