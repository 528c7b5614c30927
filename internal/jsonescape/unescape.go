package jsonescape

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"unicode/utf8"
)

// FindDelimiter returns the index of the first double quote or backslash from index on, or at least len(data).
func FindDelimiter(data []byte, index int) int {
	for ; index+WordBytes <= len(data); index += WordBytes {
		if marks := MarkDelimiters(binary.LittleEndian.Uint64(data[index : index+WordBytes])); marks != 0 {
			return index + CountPlainBytes(marks)
		}
	}
	for index < len(data) && data[index] != '"' && data[index] != '\\' {
		index++
	}
	return index
}

// extendedEscapes holds the escapes of one letter that Go, Ruby and Rust have besides those of JSON, apart from \0.
var extendedEscapes = [256]byte{'a': '\a', 'v': '\v', 'e': 0x1B, '#': '#'}

// decodeEscape decodes the escape that starts text, which has at least two bytes. length is 0 if the escape is invalid.
func decodeEscape(text []byte, isExtended bool) (character rune, length int) {
	letter := text[1]
	switch {
	case DecodeShort(letter) != 0:
		return rune(DecodeShort(letter)), 2
	case letter == '\'':
		return '\'', 2
	case !isExtended:
	case extendedEscapes[letter] != 0:
		return rune(extendedEscapes[letter]), 2
	case bytes.HasPrefix(text, []byte(`\033[`)):
		return 0x1B, len(`\033`)
	case letter == '0':
		return 0, 2
	case letter == 'x':
		return decodeHexadecimal(text, len(`\x`), len(`\xFF`), len(`\xFF`))
	case letter == 'U':
		return decodeHexadecimal(text, len(`\U`), len(`\U0010FFFF`), len(`\U0010FFFF`))
	case bytes.HasPrefix(text, []byte(`\u{`)):
		end := bytes.IndexByte(text[:min(len(text), len(`\u{10FFFF}`))], '}')
		return decodeHexadecimal(text, len(`\u{`), end, end+1)
	}
	return DecodeUnicode(text)
}

// decodeHexadecimal returns the character with the number text[start:end] and escapeLength, or a length of 0.
func decodeHexadecimal(text []byte, start, end, escapeLength int) (character rune, length int) {
	if end < start || end > len(text) {
		return 0, 0
	}
	number, err := strconv.ParseUint(string(text[start:end]), 16, 31)
	if err != nil || !utf8.ValidRune(rune(number)) {
		return 0, 0
	}
	return rune(number), escapeLength
}

// HasInvalidEscape reports whether text has an escape that AppendUnescaped does not decode even with isExtended.
func HasInvalidEscape(text []byte) bool {
	for {
		index := bytes.IndexByte(text, '\\')
		if index < 0 || index == len(text)-1 {
			return index >= 0
		}
		_, length := decodeEscape(text[index:], true)
		if length == 0 {
			return true
		}
		text = text[index+length:]
	}
}

// IsEscaped reports whether the writer of text evidently escaped it: all its escapes are valid, and at least one cannot be
// the separator of a Windows path or account name. "CORP\admin" could also be Go's notation of a bell character between two
// words, which is far rarer.
func IsEscaped(text []byte) bool {
	isEscaped := false
	for index := 0; ; {
		distance := bytes.IndexByte(text[index:], '\\')
		if index += distance; distance < 0 || index == len(text)-1 {
			return isEscaped && distance < 0
		}
		_, length := decodeEscape(text[index:], true)
		if length == 0 {
			return false
		}
		isEscaped = isEscaped || !canBeSeparator(text, index, length)
		index += length
	}
}

// canBeSeparator reports whether the valid escape text[index:index+length] can also be a separator and the start of a name.
// A name of one character counts only in a path with a drive letter.
func canBeSeparator(text []byte, index, length int) bool {
	escape, rest := text[index:index+length], text[index+length:]
	continuesName := len(rest) > 0 && isAlphanumeric(rest[0])
	switch {
	case index == 0:
		return string(escape) == `\\` && continuesName
	case length > len(`\a`):
		return string(escape) == `\x64` || string(escape) == `\x86`
	}
	return isAlphanumeric(escape[1]) && (continuesName || string(text[1:3]) == `:\`)
}

func isAlphanumeric(character byte) bool { return (character|0x20)-'a' < 26 || character-'0' < 10 }

// AppendUnescaped decodes the escapes of JSON and \' in text, and copies an invalid escape unchanged. With isExtended, it also
// decodes those of the loggers that quote as Go, Ruby, Rust or nginx do: \a, \v, \e, \#, \0, \xFF, \U0010FFFF and \u{10FFFF}.
func AppendUnescaped(dst, text []byte, isExtended bool) []byte {
	for {
		index := bytes.IndexByte(text, '\\')
		if index < 0 || index == len(text)-1 {
			return append(dst, text...)
		}
		dst, text = append(dst, text[:index]...), text[index:]
		switch character, length := decodeEscape(text, isExtended); {
		case length == 0:
			dst, text = append(dst, text[:2]...), text[2:]
		case text[1] == 'x':
			dst, text = append(dst, byte(character)), text[length:]
		default:
			dst, text = utf8.AppendRune(dst, character), text[length:]
		}
	}
}
