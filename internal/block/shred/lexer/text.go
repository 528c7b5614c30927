// Package lexer finds the fields, list items and words of log lines, for package shred.
//
// Its rules are heuristics. Any division of a line is stored without loss and searched exactly, so a changed rule
// affects only size and speed, and needs no new format version. The one obligation is that the value of a Slot has the
// syntax that its Kind states.
package lexer

import (
	"encoding/binary"
	"math/bits"

	"ringlog/internal/block/frame"
)

// PaddingBytes is the spare capacity that the data of a Text needs. It allows fixed-size loads at any position.
const PaddingBytes = 192

// The sets of bytes for which a Text has a bitmap. All are subsets of ASCII.
const (
	setQuote     = iota // the bytes that matter inside a string
	setFieldMark        // the bytes that matter between fields
	setBareEnd          // the bytes that end an unquoted value
	setBracket
	setSeparator // every ASCII byte but letters and digits
	setDigit
	setHexDigit
	setItemMark // the bytes that may start an item of a list, or change its depth
	setCount
)

// Sets selects the bitmaps of a Text, and thus the methods that it supports.
type Sets bool

const (
	// FieldSets is for SplitFields. It has the sets up to setDigit.
	FieldSets Sets = true
	// ValueSets is for the other Split methods. It has the sets from setSeparator on.
	ValueSets Sets = false
)

// setsByByte has the bit 1<<set for each set that contains a byte.
var setsByByte = func() (table [256]byte) {
	const digits, lowercase, uppercase = "0123456789", "abcdefghijklmnopqrstuvwxyz", "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for character := range 128 {
		table[character] = 1 << setSeparator
		if character <= ' ' {
			table[character] |= 1 << setBareEnd
		}
	}
	for _, character := range digits + lowercase + uppercase {
		table[character] = 0
	}
	for set, members := range map[int]string{setDigit: digits, setHexDigit: digits + "abcdefABCDEF", setQuote: `"\`,
		setFieldMark: "\"=\n", setBareEnd: `"`, setBracket: "[]", setItemMark: ",&;|\n\\()[]{}" + uppercase} {
		for _, character := range members {
			table[character] |= 1 << set
		}
	}
	return table
}()

// Text is the bytes of a block, with a bitmap of the positions of each set. The end of a word or a string is then a
// count of trailing zeros, without a branch for each byte. The zero value is ready for Reset.
type Text struct {
	// Data is the argument of Reset, extended into its spare capacity.
	Data    []byte
	bitmaps [setCount]bitmap
	buffer  []byte
}

// Reset makes data, which has PaddingBytes of spare capacity, the content of t.
func (t *Text) Reset(data []byte, sets Sets) {
	t.Data = data[:(len(data)+PaddingBytes)&^63]
	stride := len(t.Data) / 8
	t.buffer = frame.Resize(t.buffer, setCount*stride)
	classifyBytes(t.buffer, t.Data, sets)
	for set := range t.bitmaps {
		t.bitmaps[set] = t.buffer[set*stride:][:stride]
	}
	if sets == ValueSets {
		t.markKeywords()
	}
}

// classifyBytesPortable fills bitmaps with the bitmap of each set in turn. The length of data is a multiple of 64.
func classifyBytesPortable(bitmaps, data []byte) {
	stride := len(data) / 8
	for index := range stride {
		var sets uint64
		for offset, character := range data[8*index:][:8] {
			sets |= uint64(setsByByte[character]) << (8 * offset)
		}
		for set := range setCount {
			// The product gathers the low bit of each byte in its top byte.
			bitmaps[set*stride+index] = byte((sets >> set & 0x0101010101010101) * 0x0102040810204080 >> 56)
		}
	}
}

// markKeywords removes the uppercase letters from setItemMark, except the first of a word that starts with two.
func (t *Text) markKeywords() {
	marks, separators := t.bitmaps[setItemMark], t.bitmaps[setSeparator]
	var carry uint64
	for index := 0; index+8 < len(marks); index += 8 {
		mark, separator := binary.LittleEndian.Uint64(marks[index:]), binary.LittleEndian.Uint64(separators[index:])
		isNextUppercase := mark&^separator>>1 | uint64(marks[index+8]&^separators[index+8])<<63
		binary.LittleEndian.PutUint64(marks[index:], mark&(separator|(separator<<1|carry)&isNextUppercase))
		carry = separator >> 63
	}
}

// bitmap has one bit for each position of a Text.
type bitmap []byte

// windowBits is the number of positions that one load from a bitmap covers at least.
const windowBits = 56

// find returns the first position from position on whose bit differs from that of inversion, or end if that is less.
func (b bitmap) find(position, end int, inversion uint64) int {
	for ; position < end; position += windowBits {
		if window := (binary.LittleEndian.Uint64(b[position>>3:position>>3+8]) ^ inversion) >> (position & 7); window != 0 {
			return min(position+bits.TrailingZeros64(window), end)
		}
	}
	return end
}

// findMember returns the first position from position on that is in the set, or end.
func (b bitmap) findMember(position, end int) int { return b.find(position, end, 0) }

// skipMembers returns the first position from position on that is not in the set, or end.
func (b bitmap) skipMembers(position, end int) int { return b.find(position, end, ^uint64(0)) }

// loadWindow returns the bits of at least windowBits positions from position on.
func (b bitmap) loadWindow(position int) uint64 {
	return binary.LittleEndian.Uint64(b[position>>3:position>>3+8]) >> (position & 7)
}
