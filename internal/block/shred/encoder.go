package shred

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred/lexer"
	"ringlog/internal/sched/checkpoint"
)

// The types of nodes, as stored.
const (
	nodeText = iota
	nodeNumber
	nodeID
	nodeDictionary
	nodeList
	nodeShapes
)

// span is a range of Encoder.data, with the row that it belongs to.
type span struct{ start, end, row uint32 }

func (s span) getLength() int { return int(s.end - s.start) }

// methods is a set of the ways in which a node may be encoded. A child lacks the one that its parent used, and
// regains a method only from a list or a phrase. That bounds the depth of the tree, and the passes over any byte.
type methods uint16

const (
	methodFields methods = 1 << iota
	// methodHead is methodFields for the first e.headLength fields. The rest of the line is one value.
	methodHead
	methodDictionary
	methodList
	methodWords
	// methodPhrases lets methodWords join adjacent words, which often determine each other, as in a stack frame.
	methodPhrases
	methodDigits
	methodTokens
	// methodTimestamps means that each value belongs to one row, so a time can be stored relative to its timestamp.
	methodTimestamps

	lineMethods  = methodFields | methodHead
	valueMethods = ^lineMethods
)

const (
	// minStructuredValues is the count below which a description of the values is larger than their text.
	minStructuredValues = 8
	// fastDirectoryRatio is the ratio of the values to the directory from which the directory is a small part of the
	// block. It is then compressed for the speed of searches, and not for size.
	fastDirectoryRatio = 48
)

// Encoder encodes blocks, in memory of 2 to 7 times their size for usual lines, and about 25 times at most. The
// zero value is ready for Reset, and reuse avoids allocation. It is not safe for concurrent use.
type Encoder struct {
	// Checkpoints, if not nil, lets other work run during AddLines and AddValues. Finish returns its error.
	Checkpoints *checkpoint.Counter

	timestamps              []int64
	totalBytes, columnBytes int
	err                     error
	sections                Sections
	// directory is SectionDirectory before its compression.
	directory  []byte
	isInList   bool
	headLength int

	// data holds the bytes that spans refer to, and at least 8 more: those of the column, or else text.Data.
	data []byte
	// lines splits the column into fields, and text holds the values of the current field.
	lines    lexer.Window
	text     lexer.Text
	fields   frame.Encoder
	spans    arena[span]
	integers arena[int64]
	table    indexTable
	shapes   shapeBuilder
	// The following buffers hold nothing between two nodes.
	slots        []lexer.Slot
	itemEnds     []uint32
	plain, coded []byte
}

// Reset starts a block with one row for each of timestamps, which must not change until Finish.
func (e *Encoder) Reset(timestamps []int64) {
	e.timestamps = timestamps
	e.totalBytes = 0
	e.err = nil
	e.directory = e.directory[:0]
	for section := range e.sections {
		e.sections[section] = e.sections[section][:0]
	}
}

// AddLines adds a column of log lines, one for each row.
func (e *Encoder) AddLines(lines Strings) { e.addColumn(lines, true) }

// AddValues adds a column with the value of one field for each row.
func (e *Encoder) AddValues(values Strings) { e.addColumn(values, false) }

func (e *Encoder) addColumn(column Strings, hasFields bool) {
	rowCount := column.Len()
	var data []byte
	if rowCount > 0 {
		data = column.Data[column.Offsets[0]:column.Offsets[rowCount]]
	}
	e.columnBytes = len(data)
	e.totalBytes += len(data)
	if rowCount != len(e.timestamps) || rowCount > MaxRows || e.totalBytes > MaxBytes {
		e.err = fmt.Errorf("block has %d values for %d rows, and %d bytes; the limits are %d rows and %d bytes",
			rowCount, len(e.timestamps), e.totalBytes, MaxRows, MaxBytes)
		return
	}
	e.data = slices.Grow(data, 8)[:len(data)+8]
	e.spans.release(0)
	values := e.spans.allocate(rowCount)
	for row := range values {
		values[row] = span{column.Offsets[row] - column.Offsets[0], column.Offsets[row+1] - column.Offsets[0], uint32(row)}
	}
	e.lines.Reset(data)
	if hasFields {
		start := e.savePosition()
		e.writeLines(values, methodFields)
		if e.columnBytes <= maxSmallBlockBytes && e.measureOutput(start) > e.estimateText(values) {
			e.restorePosition(start)
			e.writeText(values)
		}
	} else {
		e.writeField(values)
	}
	e.lines.Reset(nil)
	e.data = nil
}

// Finish returns the sections, which are valid until the next Reset. It fails if a column exceeded a limit.
func (e *Encoder) Finish() (Sections, error) {
	if e.err == nil && len(e.directory) > frame.MaxFieldBytes {
		e.err = fmt.Errorf("directory has %d bytes; the limit is %d", len(e.directory), frame.MaxFieldBytes)
	}
	if err := cmp.Or(e.Checkpoints.Err(), e.err); err != nil {
		return Sections{}, err
	}
	codec := frame.CodecZstd
	if e.totalBytes >= fastDirectoryRatio*max(len(e.directory), 16<<10) {
		codec = frame.CodecMinLZ
	}
	e.fields.BeginFields(e.sections[SectionDirectory][:0], codec)
	e.fields.WriteCount(e.totalBytes)
	e.fields.WriteBytes(e.directory)
	e.sections[SectionDirectory] = e.fields.EndFields()
	return e.sections, nil
}

// writeLines tries methodFields, if that is method, then methodHead, and then the methods for values.
func (e *Encoder) writeLines(lines []span, method methods) {
	if len(lines) >= minStructuredValues {
		if method == methodFields && e.writeShapes(lines, methodFields, 0) {
			return
		}
		if e.selectHeadLength(lines); e.headLength > 0 && e.writeShapes(lines, methodHead, 0) {
			return
		}
	}
	e.writeField(append(e.spans.allocate(len(lines))[:0], lines...))
}

// writeTokens writes a long text as a list of its words. It writes nothing and returns false unless that is smaller.
func (e *Encoder) writeTokens(values []span, allowed methods) bool {
	const minBytes, minMeanTokens = 64 << 10, 3
	if sumLengths(values) < minBytes {
		return false
	}
	sample := e.drawSample(values)
	if tokens, _ := e.splitItems(sample, methodTokens); len(tokens) < minMeanTokens*len(sample) {
		return false
	}
	start := e.savePosition()
	if e.writeList(values, methodTokens, allowed) && e.measureOutput(start) < e.estimateText(values) {
		return true
	}
	e.restorePosition(start)
	return false
}

// writeField is writeNode for values that are spread over the lines. It first copies them together, so that the
// passes over them stay in the CPU cache.
func (e *Encoder) writeField(values []span) {
	if !e.addWork(len(values)) {
		return
	}
	data := slices.Grow(e.text.Data[:0], sumLengths(values)+2*lexer.PaddingBytes)
	for index, value := range values {
		values[index].start = uint32(len(data))
		data = appendBytes(data, e.getBytes(value))
		values[index].end = uint32(len(data))
	}
	e.text.Reset(data)
	columnData := e.data
	e.data = e.text.Data
	e.writeNode(values, valueMethods)
	e.data = columnData
}

// writeNode writes values as the first type of node that suits them.
func (e *Encoder) writeNode(values []span, allowed methods) {
	defer e.spans.release(e.spans.used)
	defer e.integers.release(e.integers.used)
	if !e.addWork(len(values)) {
		return
	}
	if len(values) < minStructuredValues {
		e.writeText(values)
		return
	}
	switch {
	case allowed&methodDictionary != 0 && e.suitsDictionary(values, allowed) && e.writeDictionary(values, allowed):
	case e.writeNumbers(values, allowed):
	case e.writeIDs(values):
	case allowed&methodList != 0 && e.suitsList(values) && e.writeList(values, methodList, allowed):
	case allowed&methodWords != 0 && e.writeShapes(values, methodWords, allowed):
	case allowed&methodDigits != 0 && e.suitsDigits(values) && e.writeShapes(values, methodDigits, allowed):
	case allowed&methodTokens != 0 && e.writeTokens(values, allowed):
	default:
		e.writeText(values)
	}
}

// addWork reports whether the encoding continues. Otherwise its output is discarded.
func (e *Encoder) addWork(work int) bool { return e.Checkpoints.AddWork(work) == nil }

// exceedsPartLimit reports whether count slots are too many for one node. Each takes about 60 bytes of memory.
func (e *Encoder) exceedsPartLimit(count int) bool { return count > max(1<<16, e.columnBytes/3) }

// loadBytes returns the length bytes at position, of which there are at most 7, in little-endian order.
func (e *Encoder) loadBytes(position, length int) uint64 {
	return binary.LittleEndian.Uint64(e.data[position:position+8]) & (1<<(8*length&63) - 1)
}

func (e *Encoder) getBytes(value span) []byte { return e.data[value.start:value.end] }
