package push

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"unicode/utf8"

	"ringlog/internal/jsonescape"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// jsonScanner reads one JSON document without copying strings that have no escapes. Unlike encoding/json, it keeps
// bytes that are not valid UTF-8. After a syntax error, which fails the push, every read returns a zero value.
type jsonScanner struct {
	builder *builder
	data    []byte
	offset  int
	// endsAtLineBreak is set if data ends before the body does.
	endsAtLineBreak bool
	// unescaped holds the strings that had escapes. They stay valid until the next reset.
	unescaped []byte
}

func (s *jsonScanner) reset(builder *builder, data []byte) {
	*s = jsonScanner{builder: builder, data: bytes.TrimPrefix(data, []byte(model.ByteOrderMark)), unescaped: s.unescaped[:0]}
}

func (s *jsonScanner) failExpecting(expected string) {
	if s.builder.err != nil {
		return
	}
	actual := "the end of the body"
	if s.offset < len(s.data) {
		actual = fmt.Sprintf("%.20q", s.data[s.offset:])
	} else if s.endsAtLineBreak {
		actual = "the end of the line"
	}
	s.builder.fail(status.Errorf(status.InvalidArgument, "invalid JSON at byte %d: expected %s, found %s", s.offset, expected, actual))
}

// peek skips white space and returns the next byte, or 0 at the end of the data and after a failure.
func (s *jsonScanner) peek() byte {
	for ; s.offset < len(s.data) && s.builder.err == nil; s.offset++ {
		if character := s.data[s.offset]; !isSpace(character) {
			return character
		}
	}
	return 0
}

// consume reads token if it is next.
func (s *jsonScanner) consume(token byte) bool {
	if s.peek() != token {
		return false
	}
	s.offset++
	return true
}

func (s *jsonScanner) expect(token byte) bool {
	if !s.consume(token) {
		s.failExpecting(strconv.QuoteRune(rune(token)))
		return false
	}
	return true
}

func (s *jsonScanner) expectEnd() {
	s.peek() // Skips white space.
	if s.offset < len(s.data) {
		s.failExpecting("the end of the body")
	}
}

// consumeNull reads null if it is next.
func (s *jsonScanner) consumeNull() bool {
	if s.peek() != 'n' {
		return false
	}
	s.readLiteral()
	return true
}

// readElements reads an array, or null as an empty one. It yields each index, and the caller reads the element.
func (s *jsonScanner) readElements() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, hasNext := 0, s.open('[', ']'); hasNext && yield(index); index++ {
			hasNext = s.readSeparator(']')
		}
	}
}

// readMembers reads an object, or null as an empty one. It yields each key, and the caller reads the value.
func (s *jsonScanner) readMembers() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for hasNext := s.open('{', '}'); hasNext; hasNext = s.readSeparator('}') {
			if key := s.readString(); !s.expect(':') || !yield(key) {
				return
			}
		}
	}
}

// open reads the start of an array or object, and reports whether it has content.
func (s *jsonScanner) open(opening, closing byte) bool {
	return !s.consumeNull() && s.expect(opening) && !s.consume(closing)
}

// readSeparator reads a comma or closing, and reports whether it was a comma.
func (s *jsonScanner) readSeparator(closing byte) bool {
	if s.consume(',') {
		return true
	}
	s.expect(closing)
	return false
}

// skipValue reads a value of any type that is nested depth levels deep.
func (s *jsonScanner) skipValue(depth int) {
	first := s.peek()
	// Deeper values are the parts of one on which the fast path has failed, and each attempt would read them again.
	if depth <= 1 && first != 0 {
		if end := skipPlainValue(s.data, s.offset); end != notPlain {
			s.offset = end
			return
		}
	}
	unescapedLength := len(s.unescaped)
	switch {
	case depth > maxNestingDepth && (first == '{' || first == '['):
		s.skipToClosingBracket()
	case first == '"':
		s.readString()
	case first == '{':
		for range s.readMembers() {
			s.skipValue(depth + 1)
		}
	case first == '[':
		for range s.readElements() {
			s.skipValue(depth + 1)
		}
	default:
		s.readLiteral()
	}
	s.unescaped = s.unescaped[:min(unescapedLength, len(s.unescaped))]
}

// skipToClosingBracket reads an array or object of any depth in constant memory.
func (s *jsonScanner) skipToClosingBracket() {
	s.offset++
	for depth := 1; depth > 0 && s.builder.err == nil; {
		switch {
		case s.consume('{'), s.consume('['):
			depth++
		case s.consume('}'), s.consume(']'):
			depth--
		case s.consume(','), s.consume(':'):
		default:
			s.skipValue(0)
		}
	}
}

// readText returns the content of a string, nothing for null, and the source text of any other value.
func (s *jsonScanner) readText() []byte {
	if s.peek() == '"' {
		return s.readString()
	}
	if s.consumeNull() {
		return nil
	}
	start := s.offset
	s.skipValue(1)
	return s.data[start:s.offset:s.offset]
}

// nonFiniteLiterals are not JSON, but Python's encoder writes them by default.
var nonFiniteLiterals = []string{"NaN", "Infinity", "-Infinity"}

// readLiteral returns the text of a number, true, false or null.
func (s *jsonScanner) readLiteral() []byte {
	s.peek()
	end := s.offset
	for end < len(s.data) && isLiteralByte(s.data[end]) {
		end++
	}
	literal := s.data[s.offset:end]
	if !json.Valid(literal) && !slices.Contains(nonFiniteLiterals, viewString(literal)) {
		s.failExpecting("a value")
		return nil
	}
	s.offset = end
	return literal
}

// readString returns the unescaped content of a string.
func (s *jsonScanner) readString() []byte {
	if !s.consume('"') {
		s.failExpecting("a string")
		return nil
	}
	const shortStringBytes = 24
	rest := s.data[s.offset:]
	if length := jsonescape.FindDelimiter(rest[:min(len(rest), shortStringBytes)], 0); getByte(rest, length) == '"' {
		s.offset += length + 1
		return rest[:length:length]
	}
	if length := bytes.IndexByte(rest, '"'); length >= 0 && bytes.IndexByte(rest[:length], '\\') < 0 {
		s.offset += length + 1
		return rest[:length:length]
	}
	return s.readEscapedString()
}

func (s *jsonScanner) readEscapedString() []byte {
	input := s.data[s.offset:]
	// Unescaping never lengthens text, so one allocation suffices for the rest of the document.
	if cap(s.unescaped)-len(s.unescaped) < len(input) {
		s.unescaped = resizeBuffer(nil, len(s.data))[:0]
	}
	output := s.unescaped[len(s.unescaped):cap(s.unescaped)]
	written, read := jsonescape.DecodePrefix(output, input)
	for read < len(input) {
		if read+jsonescape.WordBytes <= len(input) {
			word := binary.LittleEndian.Uint64(input[read:])
			binary.LittleEndian.PutUint64(output[written:], word)
			plainCount := jsonescape.CountPlainBytes(jsonescape.MarkDelimiters(word))
			read, written = read+plainCount, written+plainCount
			if plainCount == jsonescape.WordBytes {
				continue
			}
		}
		switch character := input[read]; {
		case character == '"':
			s.offset += read + 1
			s.unescaped = s.unescaped[:len(s.unescaped)+written]
			return output[:written:written]
		case character != '\\':
			output[written] = character
			read, written = read+1, written+1
		case read+1 < len(input) && jsonescape.DecodeShort(input[read+1]) != 0:
			output[written] = jsonescape.DecodeShort(input[read+1])
			read, written = read+2, written+1
		default:
			decoded, length := jsonescape.DecodeUnicode(input[read:])
			if length == 0 {
				s.offset += read
				s.failExpecting("a valid escape sequence")
				return nil
			}
			read, written = read+length, written+utf8.EncodeRune(output[written:], decoded)
			if read < len(input) && input[read] != '\\' {
				writtenCount, readCount := jsonescape.DecodePrefix(output[written:], input[read:])
				read, written = read+readCount, written+writtenCount
			}
		}
	}
	s.offset = len(s.data)
	s.failExpecting("the end of a string")
	return nil
}
