package block

import (
	"bytes"
	"iter"
	"strconv"

	"github.com/zeebo/xxh3"
)

// An ID window is any 32 consecutive hexadecimal digits, or any 36 bytes with the layout of a UUID, in either case. Every window of a
// literal is a window of each text that contains the literal, however the encoder has divided that text.

const (
	hexWindowBytes = 32
	uuidLayout     = "00000000-0000-0000-0000-000000000000"
)

// idSymbols maps each hexadecimal digit to '0', the dash to itself, and any other byte to 0.
var idSymbols = func() (symbols [256]byte) {
	for _, digit := range "0123456789abcdefABCDEF" {
		symbols[digit] = '0'
	}
	symbols['-'] = '-'
	return symbols
}()

// listIDKeys yields the hash of each ID window of text.
func listIDKeys(text []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for rest := text; len(rest) >= hexWindowBytes; {
			// Most texts end a run within a few bytes, so a test from the end of a window skips nearly all of it.
			start := hexWindowBytes
			for start > 0 && idSymbols[rest[start-1]] != 0 {
				start--
			}
			if start > 0 {
				rest = rest[start:]
				continue
			}
			end := 0
			for digitCount := 0; end < len(rest) && idSymbols[rest[end]] != 0; {
				if digitCount++; rest[end] == '-' {
					digitCount = 0
				}
				end++
				if digitCount >= hexWindowBytes && !yield(hashIDWindow(rest[end-hexWindowBytes:end])) ||
					endsWithUUID(rest[:end]) && !yield(hashIDWindow(rest[end-len(uuidLayout):end])) {
					return
				}
			}
			rest = rest[end:]
		}
	}
}

func endsWithUUID(text []byte) bool {
	if len(text) < len(uuidLayout) {
		return false
	}
	for index, character := range text[len(text)-len(uuidLayout):] {
		if idSymbols[character] != uuidLayout[index] {
			return false
		}
	}
	return true
}

// hashIDWindow returns the XXH3-64 of window in lower case.
func hashIDWindow(window []byte) uint64 {
	var lowercase [len(uuidLayout)]byte
	for index, character := range window {
		lowercase[index] = character | 0x20
	}
	return xxh3.Hash(lowercase[:len(window)])
}

// mayEscapeID returns false only if text has no escape \u, \U or \x that a parser decodes to a byte of an ID window.
func mayEscapeID(text []byte) bool {
	for {
		_, rest, hasEscape := bytes.Cut(text, []byte(`\`))
		if text = rest; !hasEscape || len(text) == 0 {
			return false
		}
		digitCount := 0
		switch text[0] {
		case 'x':
			digitCount = 2
		case 'u':
			digitCount = 4
		case 'U':
			digitCount = 8
		default:
			continue
		}
		digits := text[1:min(len(text), 1+digitCount)]
		if len(digits) > 0 && digits[0] == '{' {
			return true
		}
		if code, err := strconv.ParseUint(string(digits), 16, 8); err == nil && idSymbols[code] != 0 {
			return true
		}
	}
}
