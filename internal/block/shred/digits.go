package shred

import (
	"encoding/binary"
	"math/bits"
)

// This file converts between digits and binary, eight digits in each word. The first digit is in the low byte.

const (
	lowBits    = 0x0101010101010101
	zeroDigits = '0' * lowBits
	// wordDigits is the length up to which a number is short.
	wordDigits = 8
)

// digitsSummary describes the values that parseNumbers has read.
type digitsSummary struct {
	minLength, maxLength uint32
	// hasNonDigit means that a value has another byte than a digit, and hasPadding that one has a leading zero.
	hasNonDigit, hasPadding bool
}

// parseDigits returns the number in a value of 1 to lexer.MaxDigits bytes, modulo 2^64, and whether all are digits.
func parseDigits(data []byte, value Span) (number int64, isValid bool) {
	var overflows uint64
	start, end := int(value.Start), int(value.GetEnd())
	for length := (end-start-1)&7 + 1; start < end; length = wordDigits {
		// The shift pads the digits with leading zeros. Each step then combines adjacent groups.
		word := (loadWord(data, start) ^ zeroDigits) << ((64 - 8*length) & 63)
		overflows |= word | (word + (0x7f-9)*lowBits)
		word = word * (10<<8 + 1) >> 8
		word = (word & 0x00ff00ff00ff00ff) * (100<<16 + 1) >> 16
		number = number*1e8 + int64((word&0x0000ffff0000ffff)*(10000<<32+1)>>32)
		start += length
	}
	return number, overflows&(0x80*lowBits) == 0
}

// parseNumbersPortable sets the number of each value, and adds the value to summary. It may stop at one that is not a number.
func parseNumbersPortable(summary *digitsSummary, numbers []int64, data []byte, values []Span) {
	for index, value := range values {
		var isValid bool
		if numbers[index], isValid = parseDigits(data, value); !isValid {
			summary.hasNonDigit = true
			return
		}
		summary.minLength = min(summary.minLength, value.Length)
		summary.maxLength = max(summary.maxLength, value.Length)
		summary.hasPadding = summary.hasPadding || isPadded(data, value)
	}
}

func isPadded(data []byte, value Span) bool { return value.Length > 1 && data[value.Start] == '0' }

// splitDigits returns the digits of a number below 1e8, as values from 0 to 9.
func splitDigits(number uint32) uint64 {
	groups := uint64(number/1e4) | uint64(number%1e4)<<32
	hundreds := groups * 5243 >> 19 & 0x7f0000007f
	pairs := hundreds | (groups-100*hundreds)<<16
	tens := pairs * 103 >> 10 & 0x000f000f000f000f
	return tens | (pairs-10*tens)<<8
}

// appendNumber appends number, padded with zeros to width.
func appendNumber(dst []byte, number uint64, width int) []byte {
	if number >= 1e8 || width > wordDigits {
		dst = appendNumber(dst, number/1e8, width-wordDigits)
		number %= 1e8
		width = wordDigits
	}
	digits := splitDigits(uint32(number))
	skippedCount := min(bits.TrailingZeros64(digits|1<<56)/8, wordDigits-width)
	dst = binary.LittleEndian.AppendUint64(dst, (digits|zeroDigits)>>(8*skippedCount&63))
	return dst[:len(dst)-skippedCount]
}

// formatNumbersPortable writes wordDigits digits for each of numbers from first on to dst. Its span omits the leading zeros
// beyond width, which is positive. The digits of a number that needs more are arbitrary.
func formatNumbersPortable(dst batch, numbers []uint32, first, width int) {
	for index := first; index < len(numbers); index++ {
		digits := splitDigits(numbers[index])
		binary.LittleEndian.PutUint64(dst.data[wordDigits*index:], digits|zeroDigits)
		skippedCount := min(bits.TrailingZeros64(digits)/8, wordDigits-width)
		dst.spans[index] = Span{Start: uint32(wordDigits*index + skippedCount), Length: uint32(wordDigits - skippedCount)}
	}
}

// hexAlphabet holds the digit for each nibble.
type hexAlphabet [16]byte

var lowercaseHex, uppercaseHex = hexAlphabet([]byte("0123456789abcdef")), hexAlphabet([]byte("0123456789ABCDEF"))

// hexGroupBytes is the unit in which packHex and unpackHex work. The lengths of their arguments are multiples of it.
const hexGroupBytes = 16

func roundToHexGroups(length int) int { return (length + hexGroupBytes - 1) &^ (hexGroupBytes - 1) }

// decodeHex returns the four bytes of eight hexadecimal digits. Both are in little-endian order.
func decodeHex(digits uint64) uint32 {
	nibbles := digits&(15*lowBits) + 9*(digits>>6&lowBits)
	pairs := (nibbles<<4 | nibbles>>8) & 0x00ff00ff00ff00ff
	pairs = (pairs | pairs>>8) & 0x0000ffff0000ffff
	return uint32(pairs | pairs>>16)
}

// packHexPortable sets each byte of packed from two of digits. It is arbitrary unless its group has only hexadecimal digits.
func packHexPortable(packed, digits []byte) {
	for offset := 0; offset < len(packed); offset += 4 {
		binary.LittleEndian.PutUint32(packed[offset:], decodeHex(loadWord(digits, 2*offset)))
	}
}

// unpackHexPortable is the inverse of packHexPortable.
func unpackHexPortable(digits, packed []byte, alphabet *hexAlphabet) {
	for index, value := range packed {
		digits[2*index] = alphabet[value>>4]
		digits[2*index+1] = alphabet[value&15]
	}
}
