package frame

import (
	"encoding/binary"
	"slices"
)

// parallelSegments is the number of segments that decodeSegments decodes at once.
const parallelSegments = 8

// segmentGroup holds the symbols of parallelSegments segments.
type segmentGroup [parallelSegments * segmentSymbols]byte

// codeTable has two bytes, the length and the symbol of a code, for each value of the next bits of a segment.
type codeTable [2 << maxCodeBits]byte

// segmentDecoder decodes one segmented plane at a time.
type segmentDecoder struct {
	table codeTable
	// tableBits is the length of the longest code.
	tableBits int
	// sizes holds the size of each segment in data.
	sizes, data []byte
	// tail is a copy of the end of data, for the segments that a whole segmentBytes does not follow.
	tail [2 * len(segmentBytes{})]byte
}

// open reads the header of a plane of count symbols, and reports whether it is valid.
func (d *segmentDecoder) open(stored []byte, count int) bool {
	var buffer [256 + 1<<maxRepeatShift]uint8
	lengths, stored := parseCodeLengths(buffer[:], stored)
	starts, isComplete := findCodeStarts(lengths)
	if !isComplete || len(stored) < countSegments(count) {
		return false
	}
	d.sizes = stored[:countSegments(count)]
	d.data = stored[len(d.sizes):]
	copy(d.tail[:], d.data[d.getTailStart():])
	d.fillTable(lengths, &starts)
	return sumBytes(d.sizes) == len(d.data)
}

func (d *segmentDecoder) getTailStart() int { return max(len(d.data)-len(segmentBytes{}), 0) }

func sumBytes(values []byte) (sum int) {
	for _, value := range values {
		sum += int(value)
	}
	return sum
}

// parseCodeLengths is the inverse of appendCodeLengths. lengths is empty if stored is invalid.
func parseCodeLengths(buffer, stored []byte) (lengths, rest []byte) {
	var length uint8
	position := 2 // in nibbles
	for count := 0; position/2 < len(stored); position++ {
		if nibble := stored[position/2] >> (position % 2 * 4) & 15; nibble <= maxCodeBits {
			length = nibble
			buffer[count] = length
			count++
		} else {
			binary.LittleEndian.PutUint64(buffer[count:], uint64(length)*0x0101010101010101)
			binary.LittleEndian.PutUint64(buffer[count+8:], uint64(length)*0x0101010101010101)
			count += 1 << (nibble - maxCodeBits)
		}
		if count > int(stored[0]) {
			return buffer[:int(stored[0])+1], stored[position/2+1:]
		}
	}
	return nil, nil
}

func (d *segmentDecoder) fillTable(lengths []uint8, starts *[16]uint32) {
	tableBits := slices.Max(lengths)
	d.tableBits = int(tableBits)
	for length := range starts {
		starts[length] = starts[length] >> (maxCodeBits - tableBits) * 2
	}
	for symbol, length := range lengths {
		if length == 0 {
			continue
		}
		size := uint32(2) << ((tableBits - length) & 15)
		entries, entry := d.table[starts[length&15]:][:size], (uint64(symbol)<<8|uint64(length))*0x0001000100010001
		starts[length&15] += size
		if size < 8 {
			binary.LittleEndian.PutUint16(entries, uint16(entry))
			binary.LittleEndian.PutUint16(entries[size-2:], uint16(entry))
		}
		for ; len(entries) >= 8; entries = entries[8:] {
			binary.LittleEndian.PutUint64(entries, entry)
		}
	}
}

// decode returns segmentSymbols symbols for each of segments, in the memory of buffer. Those after the end of the
// plane are arbitrary. It is fastest if segments ascend.
func (d *segmentDecoder) decode(buffer []byte, segments []uint32) []byte {
	buffer = Resize(buffer, len(segments)*segmentSymbols+len(segmentGroup{}))
	var sources [parallelSegments]*segmentBytes
	// offset is the start of the segment with the index previous.
	offset, previous, tailStart := 0, uint32(0), d.getTailStart()
	for first := 0; first < len(segments); first += parallelSegments {
		for lane := range sources {
			segment := segments[min(first+lane, len(segments)-1)]
			offset += sumBytes(d.sizes[previous:max(previous, segment)]) - sumBytes(d.sizes[segment:max(previous, segment)])
			previous = segment
			if offset < tailStart {
				sources[lane] = (*segmentBytes)(d.data[offset:])
			} else {
				sources[lane] = (*segmentBytes)(d.tail[offset-tailStart:])
			}
		}
		decodeSegments((*segmentGroup)(buffer[first*segmentSymbols:]), &sources, &d.table, d.tableBits)
	}
	return buffer
}

func decodeSegmentsPortable(dst *segmentGroup, sources *[parallelSegments]*segmentBytes, table *codeTable, tableBits int) {
	var positions [parallelSegments]uint
	for first := 0; first < segmentSymbols; first += wordSymbols {
		for lane, source := range sources {
			position := positions[lane]
			word := binary.BigEndian.Uint64(source[uint8(position/8):]) << (position % 8)
			symbols := dst[lane*segmentSymbols+first:][:wordSymbols]
			for index := range symbols {
				entry := binary.LittleEndian.Uint16(table[word>>(-tableBits&63)%(1<<maxCodeBits)*2:])
				symbols[index] = byte(entry >> 8)
				word <<= entry & 63
				position += uint(entry & 63)
			}
			positions[lane] = position
		}
	}
}
