package shred

import (
	"encoding/binary"
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred/lexer"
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

// methods is a set of the ways in which a node may be encoded. A child has fewer than its parent, which bounds the
// depth of the tree, and the number of passes over any byte.
type methods uint8

const (
	methodFields methods = 1 << iota
	methodDictionary
	methodList
	methodWords
	methodDigits
	// methodTimestamps means that each value belongs to one row, so a time can be stored relative to its timestamp.
	methodTimestamps

	valueMethods = methodDictionary | methodList | methodWords | methodDigits | methodTimestamps
)

const (
	// minStructuredValues is the count below which a description of the values is larger than their text.
	minStructuredValues = 8
	sampleCount         = 32
	// fastDirectoryRatio is the ratio of the values to the directory from which the directory is a small part of the
	// block. It is then compressed for the speed of searches, and not for size.
	fastDirectoryRatio = 48
)

// Encoder encodes blocks, in memory of up to about 8 times their size for log lines, and 40 times for any input. The
// zero value is ready for Reset, and reuse avoids allocation. It is not safe for concurrent use.
type Encoder struct {
	timestamps              []int64
	totalBytes, columnBytes int
	err                     error
	sections                Sections
	// directory is SectionDirectory before its compression.
	directory []byte
	isInList  bool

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
		e.writeLines(values)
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
	if e.err != nil {
		return Sections{}, e.err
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

// writeLines splits lines into fields. If they are few, it writes their text instead where that is smaller.
func (e *Encoder) writeLines(lines []span) {
	directoryLength, sections := len(e.directory), e.sections
	if len(lines) < minStructuredValues || !e.writeShapes(lines, methodFields, valueMethods) {
		e.writeField(lines) // This leaves lines unchanged, since they are contiguous already.
	}
	if e.columnBytes > maxSmallBlockBytes {
		return
	}
	treeEnd := len(e.directory)
	treeBytes := len(e.compressBytes(e.directory[directoryLength:]))
	for section := range sections {
		treeBytes += len(e.sections[section]) - len(sections[section])
	}
	e.writeText(lines)
	if len(e.compressBytes(e.directory[treeEnd:])) < treeBytes {
		e.directory = slices.Delete(e.directory, directoryLength, treeEnd)
		e.sections = sections
	} else {
		e.directory = e.directory[:treeEnd]
	}
}

// compressBytes returns a byte string of package frame, in e.coded.
func (e *Encoder) compressBytes(data []byte) []byte {
	e.fields.BeginFields(e.coded[:0], frame.CodecZstd)
	e.fields.WriteBytes(data)
	e.coded = e.fields.EndFields()
	return e.coded
}

// writeField is writeNode for values that are spread over the lines. It first copies them together, so that the
// passes over them stay in the CPU cache.
func (e *Encoder) writeField(values []span) {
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
	if len(values) < minStructuredValues {
		e.writeText(values)
		return
	}
	switch {
	case allowed&methodDictionary != 0 && e.suitsDictionary(values, allowed) && e.writeDictionary(values, allowed):
	case e.writeNumbers(values, allowed):
	case e.writeIDs(values):
	case allowed&methodList != 0 && e.suitsList(values) && e.writeList(values, allowed):
	case allowed&methodWords != 0 && e.writeShapes(values, methodWords, allowed):
	case allowed&methodDigits != 0 && e.suitsDigits(values) && e.writeShapes(values, methodDigits, allowed):
	default:
		e.writeText(values)
	}
}

// exceedsPartLimit reports whether count slots are too many for one node. Each takes about 60 bytes of memory.
func (e *Encoder) exceedsPartLimit(count int) bool { return count > max(1<<16, e.columnBytes/3) }

func getSample(values []span, index int) span {
	return values[index*len(values)/min(len(values), sampleCount)]
}

// suitsDictionary is false for short numbers, which are as small and faster without a dictionary, and for times, which
// are smaller relative to the timestamps.
func (e *Encoder) suitsDictionary(values []span, allowed methods) bool {
	const clockSearchBytes, minMeanDigits = 64, 6.5
	if first := values[0]; allowed&methodTimestamps != 0 && !e.isInList {
		e.slots = e.text.SplitWords(e.slots[:0], int(first.start), int(min(first.end, first.start+clockSearchBytes)))
		if slices.ContainsFunc(e.slots, func(slot lexer.Slot) bool { return slot.Kind == lexer.KindClock }) {
			return false
		}
	}
	count, digitCount := min(len(values), sampleCount), 0
	for index := range count {
		value := getSample(values, index)
		if !e.text.IsNumber(int(value.start), int(value.end)) {
			return true
		}
		digitCount += value.getLength()
	}
	isTime := allowed&methodTimestamps != 0 && e.findEpochScale(values[0]) >= 0
	return float64(digitCount) >= minMeanDigits*float64(count) && !isTime
}

// suitsList reports whether the shapes of the items of a sample are clearly shorter in total than those of its values.
func (e *Encoder) suitsList(values []span) bool {
	const minValues, maxSampleBytes = 6, 8 << 10
	defer e.spans.release(e.spans.used)
	sample := e.spans.allocate(sampleCount)[:0]
	// The stride is coprime to sampleCount, so that a part of the sample is spread over the values too.
	for index, sampleBytes := 0, 0; index < sampleCount && (index < minValues || sampleBytes < maxSampleBytes); index++ {
		sample = append(sample, values[index*13%sampleCount*len(values)/sampleCount])
		sampleBytes += sample[index].getLength()
	}
	items, _ := e.splitItems(sample)
	if len(items) <= len(sample) {
		return false
	}
	_, itemSlots := e.measureShapes(items, methodWords)
	_, valueSlots := e.measureShapes(sample, methodWords)
	return itemSlots*3 < valueSlots*2
}

// suitsDigits is false for random words, whose digits are anywhere.
func (e *Encoder) suitsDigits(values []span) bool {
	var buffer [sampleCount]span
	sample := buffer[:min(len(values), sampleCount)]
	for index := range sample {
		sample[index] = getSample(values, index)
	}
	shapeCount, _ := e.measureShapes(sample, methodDigits)
	return shapeCount*8 <= len(sample)
}

// measureShapes returns the number of the distinct skeletons of values, and of their slots.
func (e *Encoder) measureShapes(values []span, method methods) (shapeCount, slotCount int) {
	e.table.reset()
	for _, value := range values {
		e.slots = e.splitValue(e.slots[:0], value, method)
		if hash := e.hashSkeleton(value, e.slots); e.table.findIndex(hash) < 0 {
			e.table.addHash(hash)
			shapeCount++
			slotCount += len(e.slots)
		}
	}
	return shapeCount, slotCount
}

// loadBytes returns the length bytes at position, of which there are at most 7, in little-endian order.
func (e *Encoder) loadBytes(position, length int) uint64 {
	return binary.LittleEndian.Uint64(e.data[position:position+8]) & (1<<(8*length&63) - 1)
}

func (e *Encoder) getBytes(value span) []byte { return e.data[value.start:value.end] }

func (e *Encoder) writeCount(count int) {
	e.directory = binary.AppendUvarint(e.directory, uint64(count))
}

func (e *Encoder) writeSlice(data []byte) {
	e.writeCount(len(data))
	e.directory = append(e.directory, data...)
}

// maxInlineBytes is the length up to which a chunk is stored in the directory, and not in its section.
const maxInlineBytes = 32

// writeChunk appends data to section, and writes the reference to it.
func (e *Encoder) writeChunk(section Section, data []byte) {
	if len(data) <= maxInlineBytes {
		section = SectionDirectory
	}
	e.writeCount(len(data)*int(SectionCount) + int(section))
	if section == SectionDirectory {
		e.directory = append(e.directory, data...)
	} else {
		e.sections[section] = append(e.sections[section], data...)
	}
}
