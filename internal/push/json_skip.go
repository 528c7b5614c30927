package push

import (
	"strings"

	"ringlog/internal/jsonescape"
)

// The functions of this file are the fast path of jsonScanner.skipValue. Each returns the offset after the value at offset, or
// notPlain. The scanner then reads the value itself, so only it decides what is an error.
const notPlain = -1

// skipPlainValue accepts standard JSON of at most 63 levels, with white space only after commas and colons.
func skipPlainValue(data []byte, offset int) int {
	// containers has a leading 1, and then a bit for each open container, which is set for an object.
	for containers := uint64(1); ; {
		if uint(offset) >= uint(len(data)) {
			return notPlain
		}
		switch first := data[offset]; {
		case first == '"':
			offset = skipPlainString(data, offset)
		case first != '{' && first != '[':
			offset = skipPlainLiteral(data, offset)
		case getByte(data, offset+1) == first+']'-'[':
			offset += len("[]")
		case containers>>63 != 0:
			return notPlain
		case first == '{':
			containers, offset = containers<<1|1, skipPlainKey(data, offset+1)
			continue
		default:
			containers, offset = containers<<1, offset+1
			continue
		}
		for containers > 1 && getByte(data, offset) == ']'+byte(containers&1)*('}'-']') {
			containers, offset = containers>>1, offset+1
		}
		if containers == 1 {
			return offset
		}
		if offset = skipSeparator(data, offset, ','); containers&1 != 0 {
			offset = skipPlainKey(data, offset)
		}
	}
}

// getByte returns 0 for an offset outside data.
func getByte(data []byte, offset int) byte {
	if uint(offset) < uint(len(data)) {
		return data[offset]
	}
	return 0
}

func skipSeparator(data []byte, offset int, separator byte) int {
	switch {
	case getByte(data, offset) != separator:
		return notPlain
	case getByte(data, offset+1) == ' ':
		return offset + 2
	}
	return offset + 1
}

func skipPlainKey(data []byte, offset int) int {
	if getByte(data, offset) != '"' {
		return notPlain
	}
	return skipSeparator(data, skipPlainString(data, offset), ':')
}

func skipPlainString(data []byte, offset int) int {
	for offset++; ; {
		if offset = jsonescape.FindDelimiter(data, offset); offset >= len(data) {
			return notPlain
		}
		if data[offset] == '"' {
			return offset + 1
		}
		length := len(`\n`)
		if jsonescape.DecodeShort(getByte(data, offset+1)) == 0 {
			if _, length = jsonescape.DecodeUnicode(data[offset:]); length == 0 {
				return notPlain
			}
		}
		offset += length
	}
}

// skipPlainLiteral accepts true, false, null and the numbers without an exponent.
func skipPlainLiteral(data []byte, offset int) (end int) {
	if getByte(data, offset) == '-' && isDigit(getByte(data, offset+1)) {
		offset++
	}
	switch rest := viewString(data[offset:]); {
	case isDigit(getByte(data, offset)):
		for end = offset + 1; rest[0] != '0' && isDigit(getByte(data, end)); {
			end++
		}
		if getByte(data, end) == '.' && isDigit(getByte(data, end+1)) {
			for end++; isDigit(getByte(data, end)); {
				end++
			}
		}
	case strings.HasPrefix(rest, "true"), strings.HasPrefix(rest, "null"):
		end = offset + len("true")
	case strings.HasPrefix(rest, "false"):
		end = offset + len("false")
	default:
		return notPlain
	}
	if isLiteralByte(getByte(data, end)) {
		return notPlain
	}
	return end
}

func isLiteralByte(character byte) bool {
	return isWordByte[character] || character == '-' || character == '+' || character == '.'
}
