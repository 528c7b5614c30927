package shred

import (
	"cmp"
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
	nodeLazy
)

// Span locates a string in a buffer.
type Span = lexer.Span

// sumLengthsPortable counts a byte more for each value, so that empty values have a weight.
func sumLengthsPortable(values []Span) int {
	total := len(values)
	for _, value := range values {
		total += int(value.Length)
	}
	return total
}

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

	lineMethods  = methodFields | methodHead
	valueMethods = ^lineMethods
)

const (
	// minStructuredValues is the count below which a description of the values is larger than their text.
	minStructuredValues = 8
	// minSplitBytes is the size below which splitting values saves less than its nodes cost every search.
	minSplitBytes = 400
	// plainDirectoryRatio is the ratio of the other sections to the directory from which that is compressed only for the
	// speed of searches. This adds about 1% to the block at most.
	plainDirectoryRatio = 12
	// maxZstdDirectoryBytes is the length up to which zstd is clearly smaller than MinLZ.
	maxZstdDirectoryBytes = 8 << 10
	// valueWork is the work for one short value, in the units of package checkpoint.
	valueWork = 8
	// SpareBytes is the spare capacity without which the encoder copies the data of a column.
	SpareBytes = lexer.PaddingBytes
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
	// timeNodeCount counts the written nodes that are relative to the timestamps.
	timeNodeCount int

	// data holds the bytes that spans refer to, with SpareBytes of capacity: those of the column, or else text.Data.
	data []byte
	// lines splits the column into fields. If hasText is set, text holds the values of the current field.
	lines    lexer.Window
	text     lexer.Text
	hasText  bool
	fields   frame.Encoder
	spans    frame.Arena[Span]
	rows     frame.Arena[uint32]
	integers frame.Arena[int64]
	// builders holds the buffers of the shapes nodes that are being written, which are the first builderCount.
	builders     []*shapeBuilder
	builderCount int
	// The following buffers hold nothing between two nodes.
	table        indexTable
	entryTable   entryTable
	slots        []lexer.Slot
	items        []Span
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

// maxTrialBytes is the size below which lines are also compressed as one text, to keep the smaller form. For more lines,
// that would add 40% to the time, and rarely be smaller.
const maxTrialBytes = 64 << 10

// AddLines adds a column of log lines, one for each row.
func (e *Encoder) AddLines(lines Strings) {
	defer e.spans.Release(0)
	values := e.spans.Allocate(lines.Len())
	for row := range values {
		values[row] = Span{Start: lines.Offsets[row], Length: lines.Offsets[row+1] - lines.Offsets[row]}
	}
	e.addColumn(lines.Data, values, func(values []Span, rows []uint32) {
		start := e.savePosition()
		e.writeLines(values, rows, methodFields)
		if e.columnBytes < maxTrialBytes && e.measureOutput(start) > e.estimateText(values) {
			e.restorePosition(start)
			e.writeText(values)
		}
	})
}

// AddValues adds a column with the value of one field for each row. They are any spans of data.
func (e *Encoder) AddValues(data []byte, values []Span) { e.addColumn(data, values, e.writeField) }

func (e *Encoder) addColumn(data []byte, values []Span, write func(values []Span, rows []uint32)) {
	e.columnBytes = sumLengths(values) - len(values)
	e.totalBytes += e.columnBytes
	if len(values) != len(e.timestamps) || len(values) > MaxRows || max(e.totalBytes, len(data)) > MaxBytes {
		e.err = fmt.Errorf("block has %d values for %d rows, and %d bytes; the limits are %d rows and %d bytes",
			len(values), len(e.timestamps), max(e.totalBytes, len(data)), MaxRows, MaxBytes)
		return
	}
	for row, value := range values {
		if int(value.Start)+int(value.Length) > len(data) {
			e.err = fmt.Errorf("the value of row %d lies outside the %d bytes of data", row, len(data))
			return
		}
	}
	defer e.rows.Release(0)
	e.data = slices.Grow(data, SpareBytes)
	e.lines.Reset(e.data)
	write(values, listIndexes(e.rows.Allocate(len(values))))
	e.lines.Reset(nil)
	e.data = nil
	e.entryTable.data = nil
}

// Finish returns the sections, which are valid until the next Reset. It fails if a column exceeded a limit.
func (e *Encoder) Finish() (Sections, error) {
	if e.err == nil && len(e.directory) > frame.MaxFieldBytes {
		e.err = fmt.Errorf("directory has %d bytes; the limit is %d", len(e.directory), frame.MaxFieldBytes)
	}
	if err := cmp.Or(e.Checkpoints.Err(), e.err); err != nil {
		return Sections{}, err
	}
	e.fields.BeginFields(e.sections[SectionDirectory][:0], e.selectDirectoryCodec())
	e.fields.WriteCount(e.totalBytes)
	e.fields.WriteBytes(e.directory)
	e.sections[SectionDirectory] = e.fields.EndFields()
	return e.sections, nil
}

func (e *Encoder) selectDirectoryCodec() frame.Codec {
	sectionBytes := 0
	for _, section := range e.sections {
		sectionBytes += len(section)
	}
	switch {
	case sectionBytes >= plainDirectoryRatio*len(e.directory):
		return frame.CodecPlainMinLZ
	case len(e.directory) > maxZstdDirectoryBytes:
		return frame.CodecMinLZ
	}
	return frame.CodecZstd
}

// writeLines tries methodFields, if that is method, then methodHead, and then the methods for values.
func (e *Encoder) writeLines(lines []Span, rows []uint32, method methods) {
	if len(lines) >= minStructuredValues {
		if method == methodFields && e.writeShapes(lines, rows, methodFields, 0) {
			return
		}
		if e.selectHeadLength(lines); e.headLength > 0 && e.writeShapes(lines, rows, methodHead, 0) {
			return
		}
	}
	e.writeNode(lines, rows, valueMethods)
}

// writeTokens writes a long text as a list of its words. It writes nothing and returns false unless that is smaller.
func (e *Encoder) writeTokens(values []Span, allowed methods) bool {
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

// writeNode writes values as the first type of node that suits them. rows holds the row of each value, so that a time
// can be stored relative to its timestamp. It is nil below a list or a dictionary.
func (e *Encoder) writeNode(values []Span, rows []uint32, allowed methods) {
	defer e.spans.Release(e.spans.Len())
	defer e.integers.Release(e.integers.Len())
	switch {
	case !e.addWork(len(values)):
	case len(values) < minStructuredValues:
		e.writeText(values)
	case allowed&methodDictionary != 0 && e.suitsDictionary(values, rows) && e.writeDictionary(values, allowed):
	case e.writeNumbers(values, rows):
	case e.writeIDs(values):
	case len(values) < minSplitBytes && sumLengths(values) < minSplitBytes:
		e.writeText(values)
	case e.hasText:
		e.writeParts(values, rows, allowed)
	default:
		columnData := e.data
		e.writeParts(e.loadText(values), rows, allowed)
		e.data = columnData
		e.hasText = false
	}
}

// loadText copies values, which are spread over the lines, to e.text, and returns their spans in that.
func (e *Encoder) loadText(values []Span) []Span {
	source := batch{e.data, append(e.spans.Allocate(len(values))[:0], values...)}
	size := source.countBytes()
	e.data = frame.Resize(e.text.Data, size+SpareBytes)[:size]
	for start, position := 0, 0; start < len(values); start += prefetchCount {
		prefetchValues(source.data, values[start:])
		position = copyStrings(e.data, position, batch{source.data, source.spans[start:min(start+prefetchCount, len(values))]})
	}
	clear(e.data[size : size+SpareBytes]) // The lexer looks beyond a value, and must not depend on earlier blocks.
	e.text.Reset(e.data, lexer.ValueSets)
	e.hasText = true
	return source.spans
}

// writeParts is writeNode for the methods that split values, which are in e.text.
func (e *Encoder) writeParts(values []Span, rows []uint32, allowed methods) {
	switch {
	case allowed&methodList != 0 && e.suitsList(values) && e.writeList(values, methodList, allowed):
	case allowed&methodWords != 0 && e.writeShapes(values, rows, methodWords, allowed):
	case allowed&methodDigits != 0 && e.suitsDigits(values) && e.writeShapes(values, rows, methodDigits, allowed):
	case allowed&methodTokens != 0 && e.writeTokens(values, allowed):
	default:
		e.writeText(values)
	}
}

// addWork reports whether the encoding continues. Otherwise its output is discarded.
func (e *Encoder) addWork(work int) bool { return e.Checkpoints.AddWork(work) == nil }

// exceedsPartLimit reports whether count slots are too many for one node. Each takes about 60 bytes of memory.
func (e *Encoder) exceedsPartLimit(count int) bool { return count > max(1<<16, e.columnBytes/3) }

func (e *Encoder) getBytes(value Span) []byte { return e.data[value.Start:value.GetEnd()] }
