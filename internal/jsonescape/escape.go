package jsonescape

import (
	"encoding/binary"
	"unicode/utf8"
)

// isPlainJSONByte marks the ASCII bytes that need no escape in a JSON string.
var isPlainJSONByte = func() (table [256]bool) {
	for character := ' '; character < utf8.RuneSelf; character++ {
		table[character] = character != '"' && character != '\\'
	}
	return table
}()

// countPlainBytes returns the length of a prefix of text that satisfies isPlainJSONByte and omits at least the last byte.
func countPlainBytes(text string) (count int) {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; count+WordBytes < len(text); count += WordBytes {
		word := binary.LittleEndian.Uint64([]byte(text[count : count+WordBytes]))
		if marks := MarkDelimiters(word) | (word|(word-lowBits*' '))&highBits; marks != 0 {
			return count + CountPlainBytes(marks)
		}
	}
	return count
}

// InvalidBytePolicy says what AppendEscaped writes for a byte that is not valid UTF-8.
type InvalidBytePolicy bool

// ReplaceInvalid writes U+FFFD. KeepInvalid writes the byte, which strict parsers refuse.
const ReplaceInvalid, KeepInvalid InvalidBytePolicy = false, true

// AppendEscaped appends text as the content of a JSON string. Unlike encoding/json, it allocates nothing.
func AppendEscaped(dst []byte, text string, policy InvalidBytePolicy) []byte {
	const hexDigits = "0123456789abcdef"
	copied := 0
	for index := 0; index < len(text); index++ {
		index += countPlainBytes(text[index:])
		character := text[index]
		if isPlainJSONByte[character] {
			continue
		}
		if character >= utf8.RuneSelf {
			if decoded, size := utf8.DecodeRuneInString(text[index:]); size > 1 || policy == KeepInvalid {
				// Some readers of JSON Lines take these two separators for line endings.
				if decoded == '\u2028' || decoded == '\u2029' {
					dst = append(append(dst, text[copied:index]...), '\\', 'u', '2', '0', '2', hexDigits[decoded&0xF])
					copied = index + size
				}
				index += size - 1
				continue
			}
		}
		dst = append(dst, text[copied:index]...)
		copied = index + 1
		switch {
		case character >= utf8.RuneSelf:
			dst = utf8.AppendRune(dst, utf8.RuneError)
		case character == '\n':
			dst = append(dst, `\n`...)
		case character == '\t':
			dst = append(dst, `\t`...)
		case character < ' ':
			dst = append(dst, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xF])
		default:
			dst = append(dst, '\\', character)
		}
	}
	return append(dst, text[copied:]...)
}
