package api

import (
	"encoding/binary"
	"io"
	"unicode/utf8"

	"ringlog/internal/jsonescape"
)

// jsonStream builds a JSON response in buffer, and sends it in chunks.
type jsonStream struct {
	buffer []byte
	output io.Writer
	// warning is empty unless the answer is partial.
	warning string
}

func (s *jsonStream) flush() {
	_, _ = s.output.Write(s.buffer)
	s.buffer = s.buffer[:0]
}

func (s *jsonStream) flushFullChunk() {
	if len(s.buffer) >= responseChunkBytes {
		s.flush()
	}
}

func (s *jsonStream) writeRaw(text string) { s.buffer = append(s.buffer, text...) }

// writeString sends a long text in chunks, since its escaped form can have six times its size.
func (s *jsonStream) writeString(text string) {
	s.writeRaw(`"`)
	for len(text) > responseChunkBytes+utf8.UTFMax {
		end := responseChunkBytes
		for end < responseChunkBytes+utf8.UTFMax-1 && !utf8.RuneStart(text[end]) {
			end++
		}
		s.buffer = appendEscapedText(s.buffer, text[:end])
		s.flush()
		text = text[end:]
	}
	s.buffer = append(appendEscapedText(s.buffer, text), '"')
}

// writeArray writes elements as a JSON array.
func writeArray[Element any](stream *jsonStream, elements []Element, writeElement func(Element)) {
	stream.writeRaw("[")
	for index, element := range elements {
		if index > 0 {
			stream.writeRaw(",")
		}
		writeElement(element)
		stream.flushFullChunk()
	}
	stream.writeRaw("]")
}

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
	for ; count+jsonescape.WordBytes < len(text); count += jsonescape.WordBytes {
		word := binary.LittleEndian.Uint64([]byte(text[count : count+jsonescape.WordBytes]))
		if marks := jsonescape.MarkDelimiters(word) | (word|(word-lowBits*' '))&highBits; marks != 0 {
			return count + jsonescape.CountPlainBytes(marks)
		}
	}
	return count
}

// appendEscapedText appends text as the content of a JSON string, with U+FFFD in place of each byte that is not valid
// UTF-8. Unlike encoding/json, it allocates nothing.
func appendEscapedText(dst []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	copied := 0
	for index := 0; index < len(text); index++ {
		index += countPlainBytes(text[index:])
		character := text[index]
		if isPlainJSONByte[character] {
			continue
		}
		if character >= utf8.RuneSelf {
			if _, size := utf8.DecodeRuneInString(text[index:]); size > 1 {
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
