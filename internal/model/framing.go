package model

import "strings"

// ByteOrderMark is U+FEFF in UTF-8.
const ByteOrderMark = "\ufeff"

// framingBytes has a bit for each byte that delimits the records of a file or a connection: NUL (GELF, and the hole that
// copytruncate leaves), LF, CR, SUB (the end of a DOS file) and RS (RFC 7464).
const framingBytes uint32 = 1<<0x00 | 1<<'\n' | 1<<'\r' | 1<<0x1A | 1<<0x1E

func isFramingByte(character byte) bool { return framingBytes>>character&1 != 0 }

func skipFramingBytes[Text string | []byte](line Text) Text {
	for len(line) > 0 && isFramingByte(line[0]) {
		line = line[1:]
	}
	return line
}

// TrimFraming returns line without the framing bytes at its edges and without a leading byte order mark. Agents leave
// them in a line, but they belong to none of its fields.
func TrimFraming[Text string | []byte](line Text) Text {
	line = skipFramingBytes(line)
	for len(line) >= len(ByteOrderMark) && string(line[:len(ByteOrderMark)]) == ByteOrderMark {
		line = line[len(ByteOrderMark):]
	}
	for len(line) > 0 && isFramingByte(line[len(line)-1]) {
		line = line[:len(line)-1]
	}
	return skipFramingBytes(line)
}

// TrimToken removes what an editor adds to the file of a token: a byte order mark, and white space.
func TrimToken(text string) string { return strings.TrimSpace(strings.TrimPrefix(text, ByteOrderMark)) }
