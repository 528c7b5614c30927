package split

import (
	"encoding/binary"
	"math/bits"
)

// The functions in this file process a word of 8 bytes at a time, with the first byte in the lowest bits.
const (
	wordBytes = 8
	lowBits   = 0x0101010101010101
	highBits  = 0x80 * lowBits
)

func loadWord(data []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(data[offset : offset+wordBytes])
}

// markRange sets the high bit of each byte of word that lies from low to high, which are ASCII. Other bits are arbitrary.
func markRange(word, low, high uint64) uint64 {
	ascii := word &^ highBits
	return (ascii + (0x80-low)*lowBits) &^ (ascii + (0x7F-high)*lowBits) &^ word
}

// isHex reports whether text, which has at least wordBytes, consists of lower-case hexadecimal digits.
func isHex(text []byte) bool {
	isValid := uint64(highBits)
	for offset := 0; offset < len(text); offset += wordBytes {
		word := loadWord(text, min(offset, len(text)-wordBytes))
		isValid &= markRange(word, '0', '9') | markRange(word, 'a', 'f')
	}
	return isValid == highBits
}

// parseNumber returns the number whose digits are the first length bytes of word.
func parseNumber(word uint64, length int) number {
	word = word << ((64 - 8*length) & 63) & (0x0F * lowBits)
	word = (word*10 + word>>8) & 0x00FF00FF00FF00FF
	word = (word*100 + word>>16) & 0x0000FFFF0000FFFF
	return number(word*10000+word>>32)<<widthBits | number(length)
}

// findDigit returns the index of the first digit of line from start on, or len(line).
func findDigit(line []byte, start int) int {
	for ; start+wordBytes <= len(line); start += wordBytes {
		// After the XOR, the digits are the bytes below 10, and the addition carries all others into their top bit.
		word := binary.LittleEndian.Uint64(line[start:]) ^ '0'*lowBits
		if digits := ^(word | (word&(0x7F*lowBits) + (0x80-10)*lowBits)) & highBits; digits != 0 {
			return start + bits.TrailingZeros64(digits)/8
		}
	}
	for start < len(line) && byteClasses[line[start]] != classDigit {
		start++
	}
	return start
}
