package api

import (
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
	// isRestricted is set under a label policy. The work of a search shows whether its text occurs in the blocks that
	// the permitted streams share with others, so the response omits it.
	isRestricted bool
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

func appendEscapedText(dst []byte, text string) []byte {
	return jsonescape.AppendEscaped(dst, text, jsonescape.ReplaceInvalid)
}
