package shred

import (
	"cmp"
	"encoding/binary"

	"ringlog/internal/block/frame"
)

const (
	// textChunkBytes of a text are compressed together, between two checkpoints.
	textChunkBytes = 256 << 10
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
	return frame.AppendShort(binary.AppendUvarint(packed, uint64(len(value))), value)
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

// locateGram returns the bit of a filter for the first gramBytes of text. It ignores the case of letters.
func locateGram(text []byte, filterBytes int) (index int, mask byte) {
	hash := getGram(text) * 0x9e3779b1
	position := uint64(hash) * uint64(8*filterBytes) >> 32
	return int(position / 8), 1 << (position % 8)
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
	// strings locates each string in packed, or in a padded copy of it.
	strings batch
}

func (r *Reader) parseText(count int) node {
	n := r.textNodes.AllocateOne()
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
		r.fields.Resume(n.packed)
		n.packed = r.bytes.Allocate(n.packedBytes + paddingBytes)[:0]
		chunkBytes := textChunkBytes
		if r.isVersion2 {
			chunkBytes = n.packedBytes
		}
		for start := 0; start < n.packedBytes && r.addWork(min(n.packedBytes, chunkBytes)); start += chunkBytes {
			n.packed = append(n.packed, r.fields.ReadBytes(n.packed[len(n.packed):])...) // A valid chunk is decoded in place.
		}
		r.err = cmp.Or(r.err, r.fields.End())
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
	spans := r.spans.Allocate(n.count)
	for index, start, end := 0, 0, 0; index < n.count; index++ {
		if start, end = cutPrefixed(packed, end); end == 0 {
			r.failf("string %d of a text of %d bytes is truncated", index, len(packed))
			return false
		}
		spans[index] = Span{Start: uint32(start), Length: uint32(end - start)}
	}
	if cap(packed)-len(packed) < paddingBytes {
		packed = append(r.bytes.Allocate(len(packed) + paddingBytes)[:0], packed...)
	}
	n.strings = batch{packed, spans}
	return true
}

func (n *textNode) load(r *Reader) bool { return n.strings.spans != nil || n.decode(r) }

func (n *textNode) appendValue(r *Reader, dst []byte, index uint32) []byte {
	if !n.load(r) {
		return dst
	}
	return frame.AppendShort(dst, n.strings.getString(int(index)))
}

func (n *textNode) rebuildStrings(r *Reader, selected selection) batch {
	if !n.load(r) {
		return batch{}
	}
	return batch{n.strings.data, r.selectSpans(n.strings.spans, selected.indexes)}
}

func (n *textNode) summarizeValues(s *search) (allowed states, mayContain bool) {
	if n.firstByteSet != nil {
		n.continued = s.selectMasks(n.firstByteSet) >> 1
	}
	if n.form == textInline {
		return s.all, s.isInDirectory
	}
	allowed = s.selectMasks(n.byteSet)
	for text := s.literal.Text(); len(text) >= gramBytes && len(n.gramFilter) > 0; text = text[1:] {
		if index, mask := locateGram(text, len(n.gramFilter)); n.gramFilter[index]&mask == 0 {
			return allowed, false
		}
	}
	return allowed, s.maxHexRun <= n.maxHexRun
}

// advanceStates computes the first bytes of an inline text at its first use. Without them, the rare items of a list would
// seem to continue every partial match.
func (n *textNode) advanceStates(s *search, current states) states {
	if n.firstByteSet == nil {
		n.firstByteSet = s.reader.bytes.AllocateZeroed(byteSetBytes)
		packed := n.loadPacked(s.reader)
		for start, end := cutPrefixed(packed, 0); end > 0; start, end = cutPrefixed(packed, end) {
			if start < end {
				n.firstByteSet[packed[start]/8] |= 1 << (packed[start] % 8)
			}
		}
		n.continued = s.selectMasks(n.firstByteSet) >> 1
	}
	return n.leaf.advanceStates(s, current)
}

func (n *textNode) getProbeRound(isInside bool) int {
	if n.form == textInline || n.form == textPlain && isInside {
		return roundScan
	}
	return roundDecompress
}

func (n *textNode) probeValues(p *probe) { p.addPacked(n.loadPacked(p.reader)) }
