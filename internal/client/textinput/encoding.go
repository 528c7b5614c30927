package textinput

import (
	"bufio"
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

// Encoding is a character encoding, or the absence of one.
type Encoding struct {
	name          string
	byteOrderMark string
	// codec is nil if the bytes need no conversion.
	codec encoding.Encoding
}

const rawName, utf16LEName = "raw", "UTF-16LE"

// UTF8 is the default Encoding.
var UTF8 = Encoding{name: "UTF-8", byteOrderMark: "\xef\xbb\xbf"}

// Raw accepts any bytes.
var Raw = Encoding{name: rawName}

// unicodeEncodings has UTF-32LE before UTF-16LE, whose byte order mark is a prefix of the other's.
var unicodeEncodings = []Encoding{
	UTF8,
	{"UTF-32LE", "\xff\xfe\x00\x00", utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM)},
	{"UTF-32BE", "\x00\x00\xfe\xff", utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM)},
	{utf16LEName, "\xff\xfe", unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)},
	{"UTF-16BE", "\xfe\xff", unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)},
}

// ParseEncoding returns the Encoding of a WHATWG label, of UTF-32LE or UTF-32BE, or of "raw", which accepts any bytes.
func ParseEncoding(name string) (Encoding, error) {
	if name == rawName {
		return Raw, nil
	}
	codec, err := htmlindex.Get(name)
	if err == nil {
		name, err = htmlindex.Name(codec)
	}
	for _, candidate := range unicodeEncodings {
		if strings.EqualFold(name, candidate.name) {
			return candidate, nil
		}
	}
	if err != nil {
		return Encoding{}, fmt.Errorf("unknown encoding %q: expected a name such as utf-8, utf-16le, windows-1252 or gbk, or raw", name)
	}
	return Encoding{name: name, codec: codec}, nil
}

// applyByteOrderMark returns the encoding whose byte order mark reader starts with, or else e.
func (e Encoding) applyByteOrderMark(reader *bufio.Reader) Encoding {
	for _, candidate := range unicodeEncodings {
		if e.name != rawName && hasMagic(reader, candidate.byteOrderMark) {
			return candidate
		}
	}
	return e
}

// describeInvalidLine returns why the decoded line is not text in e, or "".
func (e Encoding) describeInvalidLine(line []byte, isTerminated bool) string {
	switch {
	case bytes.IndexByte(line, 0) >= 0:
		return "it has a NUL byte, as binary data and UTF-16 without a byte order mark do"
	case !utf8.Valid(line):
		return "it has an invalid byte sequence"
	case e.name == utf16LEName && e.hasAppendedText(line, isTerminated):
		return "ASCII or UTF-8 text was appended"
	}
	return ""
}

// hasAppendedText reports whether a line of UTF-16LE has the line ending of a program that writes single bytes. A code
// unit whose second byte is LF is in the Gurmukhi block, from U+0A00.
func (e Encoding) hasAppendedText(line []byte, isTerminated bool) bool {
	// These are unassigned: CR LF, and the LF of UTF-16 after an odd number of appended bytes.
	if bytes.Contains(line, []byte("\u0A0D")) || bytes.Contains(line, []byte("\u0A00")) {
		return true
	}
	firstCharacter, _ := utf8.DecodeRune(line)
	if isTerminated || firstCharacter>>8 == '\n' {
		return false
	}
	source, _ := e.codec.NewEncoder().Bytes(line)
	return bytes.HasSuffix(source, []byte("\n")) && UTF8.describeInvalidLine(source, false) == ""
}
