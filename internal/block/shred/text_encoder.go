package shred

import (
	"math"
	"math/bits"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred/lexer"
)

const (
	// maxInlineTextBytes is the length up to which the strings of a text node are compressed with the directory.
	maxInlineTextBytes = 2 << 10
	// In a block of at most maxSmallBlockBytes, all texts are, since they have much in common and are quick to decode.
	maxSmallBlockBytes = 128 << 10
	// A gram filter has one bit for each compressed byte, up to maxFilterBytes.
	maxFilterBytes = 32 << 10
)

// packValues returns a packed list, in e.plain, of the values up to the one with which it exceeds limit.
func (e *Encoder) packValues(values []Span, limit int) (packed []byte, count int) {
	for packed = e.plain[:0]; count < len(values) && len(packed) <= limit; count++ {
		packed = appendPrefixed(packed, e.getBytes(values[count]))
	}
	e.plain = packed
	return packed, count
}

// estimateText returns about the stored size of values as a text node.
func (e *Encoder) estimateText(values []Span) int {
	packed, count := e.packValues(values, 2*maxSmallBlockBytes)
	return len(e.compressBytes(packed)) * sumLengths(values) / max(sumLengths(values[:count]), 1)
}

func (e *Encoder) writeText(values []Span) {
	packed, _ := e.packValues(values, math.MaxInt)
	e.writeCount(nodeText)
	minLength, maxLength := uint32(len(packed)), uint32(0)
	for _, value := range values {
		minLength = min(minLength, value.Length)
		maxLength = max(maxLength, value.Length)
	}
	e.writeLengthRange(minLength, maxLength)
	if len(packed) <= maxInlineTextBytes || e.columnBytes <= maxSmallBlockBytes {
		e.writeCount(textInline)
		e.writeChunk(SectionDirectory, packed)
		return
	}
	section := SectionText
	if e.isInList {
		section = SectionListText
	}
	if !e.compressText(packed) {
		e.writeCount(textPlain)
		e.writeChunk(section, packed)
	} else {
		e.writeCount(textCompressed)
		e.writeChunk(section, e.coded)
		e.writeCount(len(packed))
		e.coded = frame.ResizeZeroed(e.coded, min(len(e.coded)/8+1, maxFilterBytes))
		e.writeSlice(e.fillGramFilter(e.coded, packed))
	}
	e.writeSummary(values)
}

// compressText sets e.coded to the compressed form of packed. It returns false for a text that stays plain.
//
// A text that compresses poorly is random, so no filter could spare a search its decompression. The larger its share of
// the column, the less compression makes up for that.
func (e *Encoder) compressText(packed []byte) bool {
	const sampleBytes = 16 << 10
	maxPercent := 60
	switch {
	case len(packed)*8 >= e.columnBytes:
		e.compressBytes(packed)
		return true
	case len(packed)*256 >= e.columnBytes:
		maxPercent = 70
	}
	isCompressible := func(text []byte) bool { return len(e.compressBytes(text))*100 <= len(text)*maxPercent }
	return (len(packed) <= 4*sampleBytes || isCompressible(packed[len(packed)/2:][:sampleBytes])) && isCompressible(packed)
}

// writeSummary writes the length of the longest run of hexadecimal digits in values, the set of their bytes, and
// the set of their first bytes.
func (e *Encoder) writeSummary(values []Span) {
	var isPresent, isFirst [256]byte
	maxHexRun := 0
	for _, value := range values {
		if !e.addWork(int(value.Length)) {
			return
		}
		if int(value.Length) > maxHexRun {
			maxHexRun = max(maxHexRun, lexer.MeasureHexRun(e.getBytes(value)))
		}
		for _, character := range e.getBytes(value) {
			isPresent[character] = 1
		}
		if int(value.Length) > 0 {
			isFirst[e.data[value.Start]] = 1
		}
	}
	e.writeCount(maxHexRun)
	e.writeByteSet(&isPresent)
	e.writeByteSet(&isFirst)
}

func (e *Encoder) writeByteSet(isPresent *[256]byte) {
	var set [byteSetBytes]byte
	for character, bit := range isPresent {
		set[character/8] |= bit << (character % 8)
	}
	e.directory = append(e.directory, set[:]...)
}

// fillGramFilter sets the bit of each gram of text. It returns filter, or nil if that is too full to reject anything.
func (e *Encoder) fillGramFilter(filter, text []byte) []byte {
	for start := 0; start < len(text) && e.addWork(min(len(text), textChunkBytes)); start += textChunkBytes {
		for chunk := text[start:min(start+textChunkBytes+gramBytes-1, len(text))]; len(chunk) >= gramBytes; chunk = chunk[1:] {
			index, mask := locateGram(chunk, len(filter))
			filter[index] |= mask
		}
		setCount := 0
		for _, element := range filter {
			setCount += bits.OnesCount8(element)
		}
		if setCount*100 > 8*len(filter)*95 {
			return nil
		}
	}
	return filter
}
