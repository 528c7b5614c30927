package shred

import (
	"encoding/binary"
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
	// Texts that zstd leaves above maxCompressedPercent are random, so no filter could spare a search their
	// decompression. They are stored as they are.
	maxCompressedPercent = 60
	// A gram filter has one bit for each compressed byte, up to maxFilterBytes.
	maxFilterBytes = 32 << 10
	gramBytes      = 4
	byteSetBytes   = 256 / 8
)

// The forms of a text node.
const (
	textInline = iota
	textPlain
	textCompressed
)

// appendPrefixed appends the length and the bytes of value. A sequence of those is a packed list.
func appendPrefixed(packed, value []byte) []byte {
	return appendBytes(binary.AppendUvarint(packed, uint64(len(value))), value)
}

// cutPrefixed returns the bounds of the value whose length is at position of a packed list. end is 0 if it is invalid.
func cutPrefixed(packed []byte, position int) (start, end int) {
	if position < len(packed) && packed[position] < 128 && int(packed[position]) < len(packed)-position {
		return position + 1, position + 1 + int(packed[position])
	}
	length, prefixBytes := binary.Uvarint(packed[position:])
	start = position + prefixBytes
	if prefixBytes <= 0 || length > uint64(len(packed)-start) {
		return 0, 0
	}
	return start, start + int(length)
}

// packValues returns a packed list, in e.plain, of the values up to the one with which it exceeds limit.
func (e *Encoder) packValues(values []span, limit int) (packed []byte, count int) {
	for packed = e.plain[:0]; count < len(values) && len(packed) <= limit; count++ {
		packed = appendPrefixed(packed, e.getBytes(values[count]))
	}
	e.plain = packed
	return packed, count
}

// estimateText returns about the stored size of values as a text node.
func (e *Encoder) estimateText(values []span) int {
	packed, count := e.packValues(values, 2*maxSmallBlockBytes)
	return len(e.compressBytes(packed)) * sumLengths(values) / max(sumLengths(values[:count]), 1)
}

func (e *Encoder) writeText(values []span) {
	packed, _ := e.packValues(values, math.MaxInt)
	e.writeCount(nodeText)
	e.writeLengthRange(values)
	if len(packed) <= maxInlineTextBytes || e.columnBytes <= maxSmallBlockBytes {
		e.writeCount(textInline)
		e.writeChunk(SectionDirectory, packed)
		return
	}
	section := SectionText
	if e.isInList {
		section = SectionListText
	}
	if len(e.compressBytes(packed))*100 > len(packed)*maxCompressedPercent && len(packed)*8 < e.columnBytes {
		e.writeCount(textPlain)
		e.writeChunk(section, packed)
	} else {
		e.writeCount(textCompressed)
		e.writeChunk(section, e.coded)
		e.writeCount(len(packed))
		e.coded = frame.ResizeZeroed(e.coded, min(len(e.coded)/8+1, maxFilterBytes))
		e.writeSlice(fillGramFilter(e.coded, packed))
	}
	e.writeSummary(values)
}

// writeSummary writes the length of the longest run of hexadecimal digits in values, the set of their bytes, and
// the set of their first bytes.
func (e *Encoder) writeSummary(values []span) {
	var isPresent, isFirst [256]byte
	maxHexRun := 0
	for _, value := range values {
		maxHexRun = max(maxHexRun, lexer.MeasureHexRun(e.getBytes(value)))
		for _, character := range e.getBytes(value) {
			isPresent[character] = 1
		}
		if value.getLength() > 0 {
			isFirst[e.data[value.start]] = 1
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

// locateGram returns the bit of a filter for the first gramBytes of text. It ignores the case of letters.
func locateGram(text []byte, filterBytes int) (index int, mask byte) {
	hash := (binary.LittleEndian.Uint32(text) | 0x20202020) * 0x9e3779b1
	position := uint64(hash) * uint64(8*filterBytes) >> 32
	return int(position / 8), 1 << (position % 8)
}

// fillGramFilter sets the bit of each gram of text. It returns filter, or nil if that is too full to reject anything.
func fillGramFilter(filter, text []byte) []byte {
	for ; len(text) >= gramBytes; text = text[1:] {
		index, mask := locateGram(text, len(filter))
		filter[index] |= mask
	}
	setCount := 0
	for _, element := range filter {
		setCount += bits.OnesCount8(element)
	}
	if setCount*100 > 8*len(filter)*95 {
		return nil
	}
	return filter
}

// textNode is a leaf that stores its strings as a packed list.
type textNode struct {
	leaf
	form                   int
	stored                 chunk
	packedBytes, maxHexRun int
	// byteSet has a bit for each byte in the strings, firstByteSet for each first byte, and gramFilter for each gram.
	byteSet, firstByteSet, gramFilter []byte
	packed                            []byte
	// bounds holds the start and the end in packed of each string.
	bounds []uint32
}

func (r *Reader) parseText(count int) node {
	n := r.textNodes.allocateOne()
	n.leaf = r.parseLengthRange(n, count, r.totalBytes)
	n.form = r.readCount(textCompressed)
	n.stored = r.readChunk()
	if n.form == textCompressed {
		n.packedBytes = r.readCount(min(2*r.totalBytes+count, r.valueBudget))
		r.valueBudget -= n.packedBytes
		n.gramFilter = r.readSlice()
	}
	if n.form != textInline {
		n.maxHexRun = r.readCount(n.maxLength)
		n.byteSet = r.readBytes(byteSetBytes)
		n.firstByteSet = r.readBytes(byteSetBytes)
	}
	return n
}

func (n *textNode) loadPacked(r *Reader) []byte {
	if n.packed != nil || r.err != nil {
		return n.packed
	}
	n.packed = r.loadChunk(n.stored)
	if n.form == textCompressed && r.err == nil {
		const paddingBytes = 64 // for the fastest loop of the decompressor
		r.fields.Resume(n.packed)
		n.packed = r.fields.ReadBytes(r.bytes.allocate(n.packedBytes + paddingBytes))
		r.err = r.fields.End()
		if len(n.packed) != n.packedBytes {
			r.failf("text has %d bytes, expected %d", len(n.packed), n.packedBytes)
		}
	}
	return n.packed
}

func (n *textNode) decode(r *Reader) bool {
	packed := n.loadPacked(r)
	if r.err != nil {
		return false
	}
	bounds := r.indexes.allocate(2 * n.count)
	for index, start, end := 0, 0, 0; index < n.count; index++ {
		if start, end = cutPrefixed(packed, end); end == 0 {
			r.failf("string %d of a text of %d bytes is truncated", index, len(packed))
			return false
		}
		bounds[2*index] = uint32(start)
		bounds[2*index+1] = uint32(end)
	}
	n.bounds = bounds
	return true
}

func (n *textNode) appendValue(r *Reader, dst []byte, index uint32) []byte {
	if n.bounds == nil && !n.decode(r) {
		return dst
	}
	return appendBytes(dst, n.packed[n.bounds[2*index]:n.bounds[2*index+1]])
}

func (n *textNode) summarizeValues(s *search) (allowed states, mayContain bool) {
	if n.form == textInline {
		return s.all, s.isInDirectory
	}
	allowed = s.selectMasks(n.byteSet)
	n.continued = s.selectMasks(n.firstByteSet) >> 1
	for text := s.literal.Text(); len(text) >= gramBytes && len(n.gramFilter) > 0; text = text[1:] {
		if index, mask := locateGram(text, len(n.gramFilter)); n.gramFilter[index]&mask == 0 {
			return allowed, false
		}
	}
	return allowed, s.maxHexRun <= n.maxHexRun
}

func (n *textNode) getProbeRound(isInside bool) int {
	if n.form == textInline || n.form == textPlain && isInside {
		return roundScan
	}
	return roundDecompress
}

func (n *textNode) probeValues(p *probe) { p.addPacked(n.loadPacked(p.reader)) }
