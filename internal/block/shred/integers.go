package shred

import (
	"math/bits"

	"ringlog/internal/block/frame"
)

// writeIntegers writes a chunk with an integer column of package frame.
func (e *Encoder) writeIntegers(section Section, values []int64) {
	if e.isInList {
		section = SectionLists
	}
	e.fields.BeginFields(e.coded[:0], frame.CodecZstd)
	e.fields.WriteIndexedColumn(values)
	e.coded = e.fields.EndFields()
	e.writeChunk(section, e.coded)
}

// loadIntegers decodes the result of writeIntegers into values, and reports whether r has no error.
func loadIntegers[Value frame.Integer](r *Reader, stored chunk, values []Value) bool {
	if data := r.loadChunk(stored); r.err == nil {
		r.err = frame.DecodeColumn(&r.columns, data, values)
	}
	return r.err == nil
}

// storedIntegers is a result of writeIntegers from which single values can be read.
type storedIntegers struct {
	chunk
	count  int
	isOpen bool
	column frame.IndexedColumn
}

func (r *Reader) readIntegers(count int) storedIntegers {
	return storedIntegers{chunk: r.readChunk(), count: count}
}

// gatherIntegers is loadIntegers for the values with indexes.
func gatherIntegers[Value frame.Integer](r *Reader, stored *storedIntegers, indexes []uint32, values []Value) bool {
	if !stored.isOpen {
		stored.isOpen = true
		if data := r.loadChunk(stored.chunk); r.err == nil {
			stored.column, r.err = r.columns.Open(data, stored.count)
		}
	}
	if r.err == nil {
		r.err = frame.GatherValues(&r.columns, &stored.column, indexes, values)
	}
	return r.err == nil
}

func encodeZigzag(value int64) int64 { return value<<1 ^ value>>63 }

func decodeZigzag(value int64) int64 { return int64(uint64(value)>>1) ^ -(value & 1) }

// estimateBits returns the sizes of a sample of values as distances from its minimum, and as differences.
func estimateBits(values []int64) (plainBits, deltaBits int) {
	step, minimum := len(values)/64+1, values[0]
	for index := 1; index < len(values); index += step {
		minimum = min(minimum, values[index])
	}
	for index := 1; index < len(values); index += step {
		plainBits += bits.Len64(uint64(values[index] - minimum))
		deltaBits += bits.Len64(uint64(encodeZigzag(values[index] - values[index-1])))
	}
	return plainBits, deltaBits
}
