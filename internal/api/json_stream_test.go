package api

import (
	"bytes"
	"strings"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

func appendLabels(dst []byte, labels model.Labels) []byte {
	dst = append(dst, '{')
	for index, label := range labels {
		if index > 0 {
			dst = append(dst, ',')
		}
		dst = appendJSONString(append(appendJSONString(dst, label.Name), ':'), label.Value)
	}
	return append(dst, '}')
}

func TestLongStringIsSentInChunks(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, unit := range []string{"\x00", "x", "é", "€", "😀", "\x80", "😀\x80\x80", "\xf0\x9f"} {
		for prefixLength := range 6 {
			text := strings.Repeat("a", prefixLength) + strings.Repeat(unit, (3*responseChunkBytes+100)/len(unit))
			var output bytes.Buffer
			stream := &jsonStream{output: &output}
			stream.writeString(text)
			stream.writeLabels(newLabels("name", text))
			stream.flush()
			if !bytes.Equal(output.Bytes(), appendLabels(appendJSONString(nil, text), newLabels("name", text))) {
				t.Fatalf("%q after %d bytes: the chunks differ from the encoding of the whole text", unit, prefixLength)
			}
			if actual := cap(stream.buffer); actual >= 3*len(text) {
				t.Fatalf("%q: the buffer has %d bytes, expected fewer than three times the %d of the text", unit, actual, len(text))
			}
		}
	}
}

func appendJSONString(dst []byte, text string) []byte {
	return append(appendEscapedText(append(dst, '"'), text), '"')
}
