// Package tokengraph stores log lines as paths through a graph of tokens, with typed columns. It is the design that
// package shred was chosen over; journal/decisions/line-codec.md compares them.
//
// The tokenizer makes one pass over the lines, and deduplicates the values of each column. The stored values of a
// column are then typed together, so that the type is decided once and the inner loops are predictable. Encodings
// cascade: the text parts and the exceptions of a pattern are columns again.
//
// This is a prototype: blocks have no version or checksum, and the decoder panics on corrupt input.
package tokengraph

import (
	"slices"
	"strings"
)

// Lines is the input of Encode. Line i is Data[Offsets[i]:Offsets[i+1]].
type Lines struct {
	Data       []byte
	Offsets    []uint32
	Timestamps []int64
}

// value is a range of a text buffer, with the index of its line.
type value struct{ start, end, row uint32 }

// The sections of a block. A reader can fetch each by itself.
const (
	sectionIDPrefixes = iota // the first idPrefixBytes of each 128-bit ID
	sectionDirectory         // the name of each field, and its offsets in the other sections; compressed
	sectionHeader            // counts, encodings and short texts; compressed
	sectionText              // long texts, each compressed by itself
	sectionBody              // byte planes, and the other bytes of IDs
	sectionCount
)

// The encodings of a column.
const (
	encodingText = iota
	encodingPattern
	encodingNested
)

const (
	minTypedValues  = 8
	minNestedValues = 64
	maxDepth        = 5
	// minNestedLength is the mean value length from which a text column, such as SQL, is tokenized like lines.
	minNestedLength = 48
)

// looseIDName is the second name in the directory of a column that has a 128-bit ID inside a longer value or a text.
const looseIDName = "~loose"

// Encoder holds reusable buffers. It is not safe for concurrent use.
type Encoder struct {
	writer
	// NestsText selects tokenization instead of compression for long text columns.
	NestsText bool

	timestamps []int64
	tokenizers [2]tokenizer
	isNested   bool
	values     arena[value]
	numbers    arena[int64]
	ids        arena[byte]
	// partColumns holds a column for the text parts of patterns at each depth.
	partColumns [maxDepth]column
	pooled      []uint32
	ranks       []uint32
}

// Tokenize runs only the first pass of Encode.
func (e *Encoder) Tokenize(lines Lines) {
	e.timestamps = lines.Timestamps
	e.values.used, e.numbers.used = 0, 0
	values := e.values.allocate(len(lines.Timestamps))
	for row := range values {
		values[row] = value{lines.Offsets[row], lines.Offsets[row+1], uint32(row)}
	}
	e.tokenizers[0].tokenizeLines(lines.Data, values)
}

// Encode appends a block to dst. The block holds the lengths of the lines, but not their timestamps.
func (e *Encoder) Encode(dst []byte, lines Lines) []byte {
	e.resetSections()
	e.Tokenize(lines)
	e.writeShapes(&e.tokenizers[0])
	anyHasLooseID := e.hasLooseID
	for _, current := range e.tokenizers[0].columns {
		offsets := e.getOffsets()
		e.hasLooseID = false
		e.writeColumn(current, 0)
		if !strings.HasPrefix(current.name, "~") {
			e.writeDirectoryEntry(current.name, offsets)
		}
		if e.hasLooseID {
			e.writeDirectoryEntry(looseIDName, offsets)
			anyHasLooseID = true
		}
	}
	e.hasLooseID = anyHasLooseID
	return e.appendSections(dst)
}

// The ways to store the successors of a token.
const (
	successorsNone = iota
	successorsOwn
	// Tokens with few uses for each distinct successor share one sequence, and so one code table.
	successorsPooled
)

// writeShapes writes the tokens, and the sequence of the successors of each.
func (e *Encoder) writeShapes(t *tokenizer) {
	e.writeCount(len(t.tokens))
	e.writeCount(len(t.columns))
	e.text = e.text[:0]
	for _, current := range t.tokens {
		e.text = append(e.text, current.literal...)
		e.hasLooseID = e.hasLooseID || hasIDRun(current.literal)
	}
	e.writeText(e.text)
	e.ranks = resize(e.ranks, len(t.tokens))
	e.pooled = e.pooled[:0]
	previousColumn := 0
	for _, current := range t.tokens {
		used := e.numbers.used
		distinct, ranks := e.rankSuccessors(current.successors)
		mode := successorsOwn
		if len(distinct) == 0 {
			mode = successorsNone
		} else if len(distinct) > 8 && len(ranks) < 32*len(distinct) {
			mode = successorsPooled
			e.pooled = append(e.pooled, current.successors...)
		}
		e.writeCount(len(current.literal)<<2 | mode)
		if mode != successorsNone {
			e.writeSigned(int64(current.column.index - previousColumn))
			previousColumn = current.column.index
		}
		switch mode {
		case successorsOwn:
			e.writeSuccessors(distinct, ranks, int64(current.index))
		case successorsPooled:
			e.writeCount(len(ranks))
		}
		e.numbers.release(used)
	}
	distinct, ranks := e.rankSuccessors(e.pooled)
	e.writeSuccessors(distinct, ranks, 0)
}

// rankSuccessors returns the distinct successors in the order of first use, and the index of each successor in them.
func (e *Encoder) rankSuccessors(successors []uint32) (distinct, ranks []int64) {
	distinct, ranks = e.numbers.allocate(len(successors))[:0], e.numbers.allocate(len(successors))
	for i, successor := range successors {
		if e.ranks[successor] == 0 {
			distinct = append(distinct, int64(successor))
			e.ranks[successor] = uint32(len(distinct))
		}
		ranks[i] = int64(e.ranks[successor] - 1)
	}
	for _, successor := range distinct {
		e.ranks[successor] = 0
	}
	return distinct, ranks
}

func (e *Encoder) writeSuccessors(distinct, ranks []int64, previous int64) {
	e.writeCount(len(distinct))
	for _, successor := range distinct {
		e.writeSigned(successor - previous)
		previous = successor
	}
	if len(distinct) > 1 {
		e.writeCount(len(ranks))
		e.writePlanes(ranks, 0, int64(len(distinct)-1))
	}
}

func (e *Encoder) writeColumn(c *column, depth int) {
	defer e.numbers.release(e.numbers.used)
	e.writeValues(c.text, c.values, depth, len(c.values)*2 > c.count)
	e.writeCount(c.count - len(c.values))
	if c.count == len(c.values) || len(c.values) == 1 {
		return
	}
	codes := e.numbers.allocate(len(c.codes))
	for i, code := range c.codes {
		codes[i] = int64(code)
	}
	markRepeats(codes)
	e.writeCount(c.count - len(codes))
	e.writePlanes(codes, 0, int64(len(c.keys)+codeFirstIndex-1))
}

// writeValues writes ranges of data with the first encoding that a sample supports. It never compresses them twice.
func (e *Encoder) writeValues(data []byte, values []value, depth int, mayNest bool) {
	defer e.values.release(e.values.used)
	defer e.numbers.release(e.numbers.used)
	e.writeCount(len(values))
	if len(values) == 0 {
		return
	}
	mayType := len(values) >= minTypedValues || hasIDRun(values[0].getBytes(data))
	if mayType && depth < maxDepth && e.writePattern(data, values, depth) {
		return
	}
	if e.NestsText && !e.isNested && mayNest && len(values) >= minNestedValues && estimateLength(values) >= minNestedLength {
		e.writeNested(data, values, depth)
		return
	}
	e.writeCount(encodingText)
	lengths := e.numbers.allocate(len(values))
	e.text = e.text[:0]
	for i, v := range values {
		lengths[i] = int64(v.end - v.start)
		e.text = append(e.text, v.getBytes(data)...)
		e.hasLooseID = e.hasLooseID || hasIDRun(v.getBytes(data))
	}
	e.writeIntegers(lengths)
	e.writeText(e.text)
}

func (e *Encoder) writeNested(data []byte, values []value, depth int) {
	e.isNested = true
	e.writeCount(encodingNested)
	e.tokenizers[1].tokenizeLines(data, values)
	e.writeShapes(&e.tokenizers[1])
	for _, current := range e.tokenizers[1].columns {
		e.writeColumn(current, depth+1)
	}
	e.isNested = false
}

func (v value) getBytes(data []byte) []byte { return data[v.start:v.end] }

func estimateLength(values []value) int {
	sample, total := values[:min(len(values), 32)], 0
	for _, v := range sample {
		total += int(v.end - v.start)
	}
	return total / len(sample)
}

// markRepeats replaces repeated codes by codeRepeat if adjacent codes differ clearly less often than distant ones.
func markRepeats(codes []int64) {
	adjacentChanges, distantChanges, half := 0, 0, len(codes)/2
	for i := 1; i < half; i += half/64 + 1 {
		if codes[half+i] != codes[half+i-1] {
			adjacentChanges++
		}
		if codes[half+i] != codes[i] {
			distantChanges++
		}
	}
	if adjacentChanges*3 >= distantChanges*2 {
		return
	}
	for i := len(codes) - 1; i > 0; i-- {
		if codes[i] == codes[i-1] && codes[i] != codeNew {
			codes[i] = codeRepeat
		}
	}
}

// arena is a stack allocator. Its slices are not zeroed, and stay valid when it grows.
type arena[T any] struct {
	buffer []T
	used   int
}

func (a *arena[T]) allocate(count int) []T {
	if a.used+count > len(a.buffer) {
		a.buffer = make([]T, 2*(a.used+count))
	}
	a.used += count
	return a.buffer[a.used-count : a.used : a.used]
}

func (a *arena[T]) release(used int) { a.used = used }

func resize[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }
