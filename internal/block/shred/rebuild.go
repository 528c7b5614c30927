package shred

import (
	"slices"

	"ringlog/internal/block/frame"
)

// Strings are rebuilt in batches, one node at a time. A node translates the indexes of the requested strings into
// those of its children, asks each child once, and concatenates the results. Each loop thus does one thing for many
// strings, and its branches are predictable.

const (
	// batchBytes is the mean length of the strings of a batch. Its intermediate results then stay in the CPU cache.
	batchBytes = 512 << 10
	// paddingBytes is how far concatenateParts may read or write beyond the end of a string.
	paddingBytes = 64
	// prefetchCount is the number of values by which the loads from a large buffer precede their use.
	prefetchCount = 32
)

// selection is a request for some strings of a node. An index may repeat.
type selection struct {
	indexes []uint32
	// rows holds the row of each string. It is nil below a dictionary, and for a node without timestamps.
	rows []uint32
}

// batch holds a string for each index of a selection. data has paddingBytes after each. After an error of the Reader,
// a batch is unusable.
type batch struct {
	data  []byte
	spans []Span
}

func (b *batch) getString(index int) []byte {
	return b.data[b.spans[index].Start:][:b.spans[index].Length]
}

func (b *batch) countBytes() int { return sumLengths(b.spans) - len(b.spans) }

// part is a literal, whose capacity exceeds it by paddingBytes, and the strings that follow it.
type part struct {
	literal []byte
	values  batch
}

// concatenatePartsPortable writes a string for each of spans to data, from position on, and returns their end. String
// i is the literal and value i of each of parts, which is not empty.
func concatenatePartsPortable(data []byte, position int, spans []Span, parts []part) int {
	for index := range spans {
		start := position
		for partIndex := range parts {
			current := &parts[partIndex]
			position = len(frame.AppendShort(frame.AppendShort(data[:position], current.literal), current.values.getString(index)))
		}
		spans[index] = Span{Start: uint32(start), Length: uint32(position - start)}
	}
	return position
}

// noBytes is an empty literal, and the data of empty strings.
var noBytes = make([]byte, 0, paddingBytes)

// copyStrings writes the strings of source to data, from position on, and returns their end. It changes the spans of
// source to those in data.
func copyStrings(data []byte, position int, source batch) int {
	return concatenateParts(data, position, source.spans, []part{{noBytes, source}})
}

// beginBatch invalidates all batches.
func (r *Reader) beginBatch() {
	r.batchIndexes.Release(0)
	r.batchSpans.Release(0)
	r.batchData.Release(0)
	r.batchChildren.Release(0)
	r.batchBudget = 4 * maxDepth * (r.totalBytes + r.rowCount)
}

// reserveBatch accounts for size further strings or bytes of one node, and reports whether r has no error. Dictionaries
// and literals let an invalid block describe strings of any length.
func (r *Reader) reserveBatch(size int) bool {
	r.batchBudget -= size
	if r.batchBudget < 0 || size > 2*(r.totalBytes+r.rowCount) {
		r.failf("values exceed the %d bytes of their block", r.totalBytes)
	}
	return r.err == nil
}

// allocateBatch returns a batch for count strings with a total of size bytes.
func (r *Reader) allocateBatch(count, size int) batch {
	return batch{r.batchData.Allocate(size + paddingBytes), r.batchSpans.Allocate(count)}
}

// gatherSpansPortable sets dst[i] to spans[indexes[i]], and reports whether all those exist.
func gatherSpansPortable(dst, spans []Span, indexes []uint32) bool {
	dst = dst[:len(indexes)]
	for position, index := range indexes {
		if uint(index) >= uint(len(spans)) {
			return false
		}
		dst[position] = spans[index]
	}
	return true
}

// selectSpans returns the element of spans for each of indexes.
func (r *Reader) selectSpans(spans []Span, indexes []uint32) []Span {
	result := r.batchSpans.Allocate(len(indexes))
	if !gatherSpans(result, spans, indexes) {
		r.failf("a code exceeds the %d strings of its node", len(spans))
	}
	return result
}

// listIndexes sets each element of indexes to its own index, and returns indexes.
func listIndexes[Index uint16 | uint32](indexes []Index) []Index {
	for index := range indexes {
		indexes[index] = Index(index)
	}
	return indexes
}

// appendStrings appends the strings of source that are selected, and are distinct, to dst.
func (r *Reader) appendStrings(dst *Strings, source node, selected selection) {
	r.rebuildBatches(source, selected, func(values batch, size int) { dst.appendParts([]part{{noBytes, values}}, size) })
}

// rebuildBatches passes the selected strings of source, which are distinct, to visit, with the total length of each batch.
func (r *Reader) rebuildBatches(source node, selected selection, visit func(values batch, size int)) {
	batchLength := batchBytes*r.rowCount/(r.totalBytes+r.rowCount+1) + 1
	remainingBytes := r.totalBytes
	for start := 0; start < len(selected.indexes) && r.err == nil; start += batchLength {
		end := min(start+batchLength, len(selected.indexes))
		r.beginBatch()
		result := source.rebuildStrings(r, selection{selected.indexes[start:end], selected.rows[start:end]})
		size := result.countBytes()
		if remainingBytes -= size; remainingBytes < 0 {
			r.failf("values exceed the %d bytes of their block", r.totalBytes)
		}
		if r.addWork(size) {
			visit(result, size)
		}
	}
}

// appendParts appends the strings that concatenateParts makes of parts, which have a total of size bytes. It overwrites
// the spans of the first part.
func (s *Strings) appendParts(parts []part, size int) {
	start, spans := len(s.Data), parts[0].values.spans
	s.Data = slices.Grow(s.Data, size+paddingBytes)[:start+size]
	concatenateParts(s.Data, start, spans, parts)
	if len(s.Offsets) == 0 {
		s.Offsets = append(s.Offsets, 0)
	}
	for _, current := range spans {
		s.Offsets = append(s.Offsets, current.GetEnd())
	}
}
