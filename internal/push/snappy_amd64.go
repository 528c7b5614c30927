//go:build !purego

package push

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/cpu"
)

// snappyTag is the meaning of the first byte of an element. The assembly code needs its size to be 8.
type snappyTag struct {
	// The offset of a copy is the next two bytes under offsetMask, with offsetBits. A literal has its length as the offset.
	offsetMask, offsetBits uint16
	length, encodedBytes   uint8
	isLiteral              bool
	_                      uint8
}

// snappyTags gives the offset 0 to a literal with length bytes, and to a copy with four offset bytes.
var snappyTags = func() (table [256]snappyTag) {
	for tag := range uint16(len(table)) {
		switch length := uint8(tag>>2) + 1; {
		case tag&3 == 0 && length <= 60:
			table[tag] = snappyTag{offsetBits: uint16(length), length: length, encodedBytes: 1 + length, isLiteral: true}
		case tag&3 == 0:
			table[tag] = snappyTag{length: 1, encodedBytes: length - 59, isLiteral: true}
		case tag&3 == 1:
			table[tag] = snappyTag{offsetMask: 0xFF, offsetBits: tag >> 5 << 8, length: uint8(tag>>2&7) + 4, encodedBytes: 2}
		case tag&3 == 2:
			table[tag] = snappyTag{offsetMask: 0xFFFF, length: length, encodedBytes: 3}
		default:
			table[tag] = snappyTag{length: length, encodedBytes: 5}
		}
	}
	return table
}()

// decodeSnappyBlock is s2.Decode for a dst with the length that s2.DecodedLen has returned.
//
// Log lines give short elements of unpredictable kinds, on which the library's decoder mispredicts most of its branches. This one
// treats literals and copies alike. The library decides about every block that is not plain, valid snappy.
func decodeSnappyBlock(dst, block []byte) error {
	_, read := binary.Uvarint(block)
	for written, isValid := 0, cpu.X86.HasAVX2; isValid; {
		if written, read = decodeShortElements(dst, block, written, read); read < len(block) {
			written, read, isValid = decodeElement(dst, block, written, read)
		} else if isValid = written == len(dst); isValid {
			return nil
		}
	}
	_, err := s2.Decode(dst, block)
	return err
}

// decodeShortElements continues at dst[written] and block[read]. It moves 64 bytes for each element, so it stops that far from
// the end of either. It also stops at an element that is long, overlaps its output or is invalid.
//
//go:noescape
func decodeShortElements(dst, block []byte, written, read int) (nextWritten, nextRead int)

// decodeElement decodes the element at block[read], of any kind.
func decodeElement(dst, block []byte, written, read int) (_, _ int, isValid bool) {
	tag := &snappyTags[block[read]]
	length, end := int(tag.length), read+int(tag.encodedBytes)
	if end > len(block) {
		return 0, 0, false
	}
	var argumentBytes [4]byte
	copy(argumentBytes[:], block[read+1:end])
	argument := int(min(binary.LittleEndian.Uint32(argumentBytes[:]), MaxBodyBytes))
	isLiteral, offset := tag.isLiteral, argument|int(tag.offsetBits)
	if isLiteral && tag.offsetBits == 0 {
		length += argument
		end += length
	}
	switch {
	case end > len(block), written+length > len(dst), !isLiteral && (offset == 0 || offset > written):
		return 0, 0, false
	case isLiteral:
		copy(dst[written:], block[end-length:end])
	default:
		for index := written; index < written+length; {
			index += copy(dst[index:written+length], dst[written-offset:index])
		}
	}
	return written + length, end, true
}
