package shred

import (
	"encoding/binary"
	"slices"

	"ringlog/internal/block/frame"
)

// AppendPairs appends a string for each of rows, which are distinct, to dst. For each column in which the row has a
// value that is not empty, the string has the name of the column and that value, each after its length as a varint.
func (r *Reader) AppendPairs(dst *Strings, names *frame.Strings, rows []uint32) error {
	if !r.checkRows(rows) {
		return r.err
	}
	// Every value takes memory, even an empty one.
	rowBytes := r.totalBytes/max(r.rowCount, 1) + names.Size() + 8*names.Len() + 1
	for chunk := range slices.Chunk(rows, batchBytes/rowBytes+1) {
		r.beginBatch()
		parts, size := append(r.pairParts[:0], part{noBytes, batch{noBytes, r.batchSpans.AllocateZeroed(len(chunk))}}), 0
		for column := 0; column < len(r.roots) && r.err == nil; column++ {
			values := r.roots[column].rebuildStrings(r, selection{chunk, chunk})
			headers := r.buildPairHeaders(names.Get(column), values.spans)
			parts = append(parts, part{noBytes, headers}, part{noBytes, values})
			size += headers.countBytes() + values.countBytes()
		}
		r.pairParts = parts
		if len(dst.Data)+size > frame.MaxFieldBytes {
			r.failf("pairs exceed %d bytes", frame.MaxFieldBytes)
		}
		if !r.addWork(size) {
			break
		}
		dst.appendParts(parts, size)
	}
	return r.err
}

// buildPairHeaders returns what precedes each of values in a pair with name. Values of one length mostly share a header.
func (r *Reader) buildPairHeaders(name []byte, values []Span) batch {
	const cacheLength = 64
	var cache [cacheLength]struct {
		valueLength uint32
		header      Span
	}
	result := r.allocateBatch(len(values), len(values)*(len(name)+2*binary.MaxVarintLen32))
	data, headers := result.data[:0], result.spans[:len(values)]
	for index, value := range values {
		cached := &cache[value.Length%cacheLength]
		if cached.valueLength != value.Length {
			start := len(data)
			if value.Length > 0 {
				data = binary.AppendUvarint(appendPrefixed(data, name), uint64(value.Length))
			}
			cached.valueLength = value.Length
			cached.header = Span{Start: uint32(start), Length: uint32(len(data) - start)}
		}
		headers[index] = cached.header
	}
	return result
}
