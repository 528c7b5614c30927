package shred

import (
	"encoding/binary"
	"math/bits"

	"ringlog/internal/block/frame"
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

func (e *Encoder) writeText(values []span) {
	packed := e.plain[:0]
	for _, value := range values {
		packed = appendPrefixed(packed, e.getBytes(value))
	}
	e.plain = packed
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
	e.writeByteSet(values)
}

func (e *Encoder) writeByteSet(values []span) {
	var isPresent [256]byte
	for _, value := range values {
		for _, character := range e.getBytes(value) {
			isPresent[character] = 1
		}
	}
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
	form        int
	stored      chunk
	packedBytes int
	// byteSet has a bit for each byte in the strings, and gramFilter for each of their grams. Either may be empty.
	byteSet, gramFilter []byte
	packed              []byte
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
		n.byteSet = r.readBytes(byteSetBytes)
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
	for _, character := range s.alphabet {
		if n.byteSet[character/8]>>(character%8)&1 != 0 {
			allowed |= s.masks[character]
		}
	}
	for text := s.literal.Text(); len(text) >= gramBytes && len(n.gramFilter) > 0; text = text[1:] {
		if index, mask := locateGram(text, len(n.gramFilter)); n.gramFilter[index]&mask == 0 {
			return allowed, false
		}
	}
	return allowed, true
}

func (n *textNode) isCheap(isInside bool) bool {
	return n.form == textInline || n.form == textPlain && isInside
}

func (n *textNode) probeValues(p *probe) { p.addPacked(n.loadPacked(p.reader)) }
