package frame

import (
	"encoding/binary"
	"slices"

	"ringlog/internal/block/huffman"
)

// A segmented plane is a canonical Huffman code in byte-aligned segments, each of which can be decoded by itself. A
// reader of a few values thus decodes a few segments, and a reader of all values decodes several segments in parallel.
const (
	maxCodeBits = 11
	// wordSymbols codes fit into a 64-bit word that starts at any bit of a byte.
	wordSymbols = 5
	// segmentSymbols is a multiple of wordSymbols, and small enough for the length of a segment to fit into a byte.
	segmentSymbols = 180
	// In the table of code lengths, the nibble maxCodeBits+k repeats the previous length 1<<k times.
	maxRepeatShift = 15 - maxCodeBits
)

func countSegments(symbolCount int) int { return (symbolCount + segmentSymbols - 1) / segmentSymbols }

// appendSegmented appends the code of plane, which has at least two distinct bytes. It returns nil unless the code is
// shorter than about maxBytes.
func appendSegmented(dst, plane []byte, maxBytes int) []byte {
	var lengths [256]uint8
	var histogram huffman.Histogram
	histogram.AddBytes(plane)
	symbolCount, bitCount := huffman.ComputeLengths(&lengths, histogram.MergeCounts()[:], maxCodeBits)
	dst = appendCodeLengths(dst, lengths[:symbolCount])
	segmentCount := countSegments(len(plane))
	if len(dst)+segmentCount*3/2+bitCount/8 >= maxBytes {
		return nil
	}
	// An element of codes is a code times 256, plus its length.
	var codes [256]uint32
	starts, _ := findCodeStarts(lengths[:symbolCount])
	for symbol, length := range lengths[:symbolCount] {
		codes[symbol] = starts[length]>>(maxCodeBits-length)<<8 | uint32(length)
		starts[length] += 1 << (maxCodeBits - length)
	}
	sizesStart := len(dst)
	end := sizesStart + segmentCount
	dst = slices.Grow(dst, 2*segmentCount+bitCount/8+len(segmentBytes{}))
	for segment := range segmentCount {
		symbols := plane[segment*segmentSymbols : min((segment+1)*segmentSymbols, len(plane))]
		size := encodeSegment((*segmentBytes)(dst[end:cap(dst)]), symbols, &codes)
		dst[:end][sizesStart+segment] = byte(size)
		end += size
	}
	return dst[:end]
}

// segmentBytes starts with a segment. It allows a 64-bit access at any 8-bit offset.
type segmentBytes [256 + 8]byte

// encodeSegment writes the codes of symbols, from the most significant bit on, and returns their size in bytes.
func encodeSegment(dst *segmentBytes, symbols []byte, codes *[256]uint32) int {
	// The low bitCount%8 bits of pending belong to the incomplete byte.
	var pending uint64
	var bitCount uint32
	for ; len(symbols) >= wordSymbols; symbols = symbols[wordSymbols:] {
		a, b, c, d, e := codes[symbols[0]], codes[symbols[1]], codes[symbols[2]], codes[symbols[3]], codes[symbols[4]]
		pending = pending<<(a&63) | uint64(a>>8)
		pending = pending<<(b&63) | uint64(b>>8)
		pending = pending<<(c&63) | uint64(c>>8)
		pending = pending<<(d&63) | uint64(d>>8)
		pending = pending<<(e&63) | uint64(e>>8)
		length := (a + b + c + d + e) & 63
		binary.BigEndian.PutUint64(dst[uint8(bitCount/8):], pending<<(-(bitCount%8+length)&63))
		bitCount += length
	}
	for _, symbol := range symbols {
		length := codes[symbol] & 63
		pending = pending<<length | uint64(codes[symbol]>>8)
		binary.BigEndian.PutUint64(dst[uint8(bitCount/8):], pending<<(-(bitCount%8+length)&63))
		bitCount += length
	}
	return int(bitCount+7) / 8
}

// findCodeStarts returns the first code of each length, padded to maxCodeBits, and whether the code is complete.
func findCodeStarts(lengths []uint8) (starts [16]uint32, isComplete bool) {
	for _, length := range lengths {
		starts[length&15]++
	}
	var end uint32
	for length := 1; length <= maxCodeBits; length++ {
		count := starts[length]
		starts[length] = end
		end += count << (maxCodeBits - length)
	}
	return starts, end == 1<<maxCodeBits
}

// appendCodeLengths appends the last symbol, and the nibbles that describe lengths.
func appendCodeLengths(dst []byte, lengths []uint8) []byte {
	var buffer [256 + 1]byte
	nibbles := buffer[:0]
	dst = append(dst, byte(len(lengths)-1))
	for len(lengths) > 0 {
		repeatCount := 0
		for repeatCount+1 < len(lengths) && lengths[repeatCount+1] == lengths[0] {
			repeatCount++
		}
		nibbles = append(nibbles, lengths[0])
		lengths = lengths[1+repeatCount&^1:]
		for shift := maxRepeatShift; repeatCount > 1; shift-- {
			for ; repeatCount >= 1<<shift; repeatCount -= 1 << shift {
				nibbles = append(nibbles, byte(maxCodeBits+shift))
			}
		}
	}
	for index := 0; index < len(nibbles); index += 2 {
		dst = append(dst, buffer[index]|buffer[index+1]<<4)
	}
	return dst
}
