package textinput

import (
	"bytes"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// newDecoder returns a decoder whose output is invalid UTF-8 where its input is invalid in codec.
func newDecoder(codec encoding.Encoding) transform.Transformer {
	if codec != charmap.Windows1252 {
		return validatingDecoder{codec.NewDecoder(), codec}
	}
	// This is also the encoding of the label latin1. Unlike package charmap, WHATWG and Windows read its five
	// unassigned bytes as in ISO 8859-1.
	return transform.Chain(charmap.ISO8859_1.NewDecoder(), runes.Map(func(character rune) rune {
		if decoded := charmap.Windows1252.DecodeByte(byte(character)); decoded != utf8.RuneError {
			return decoded
		}
		return character
	}))
}

// validatingDecoder tells a U+FFFD of the input from one that replaces invalid bytes: only the former encodes back to
// the input. It overwrites the first byte of the latter.
type validatingDecoder struct {
	transform.Transformer
	codec encoding.Encoding
}

func (d validatingDecoder) Transform(output, input []byte, atEOF bool) (outputBytes, inputBytes int, err error) {
	outputBytes, inputBytes, err = d.Transformer.Transform(output, input, atEOF)
	replacement, isValid := []byte("\uFFFD"), true
	for part := range bytes.SplitAfterSeq(output[:outputBytes], replacement) {
		if !bytes.HasSuffix(part, replacement) {
			break
		}
		encoded, encodeError := d.codec.NewEncoder().Bytes(part)
		if isValid = isValid && encodeError == nil && bytes.HasPrefix(input, encoded); isValid {
			input = input[len(encoded):]
		} else {
			part[len(part)-len(replacement)] = 0xff
		}
	}
	return outputBytes, inputBytes, err
}
