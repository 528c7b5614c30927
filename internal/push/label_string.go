package push

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"unicode/utf8"

	"ringlog/internal/jsonescape"
)

// addLabelString adds the labels of text, which has the form {name="value", other="x"}.
func (b *builder) addLabelString(text []byte) {
	if rest, isValid := b.parseLabelString(text); !isValid {
		b.invalidate(`invalid label string %.200q at byte %d; expected {name="value", ...}`, text, len(text)-len(rest))
	}
}

func (b *builder) parseLabelString(text []byte) (rest []byte, isValid bool) {
	if len(text) == 0 {
		return nil, true
	}
	if rest, isValid = cutToken(text, '{'); !isValid {
		return rest, false
	}
	for hasSeparator := true; ; rest, hasSeparator = cutToken(rest, ',') {
		if after, isClosed := cutToken(rest, '}'); isClosed {
			return after, len(after) == 0
		}
		if !hasSeparator {
			return rest, false
		}
		if length := b.addPlainLabel(rest); length > 0 {
			rest = rest[length:]
			continue
		}
		nameLength := bytes.IndexByte(rest, '=')
		if nameLength < 0 {
			return rest, false
		}
		name := bytes.TrimSpace(rest[:nameLength])
		var value []byte
		if value, rest, isValid = b.cutQuotedValue(skipSpace(rest[nameLength+1:])); !isValid {
			return rest, false
		}
		b.addLabel(name, value)
	}
}

// addPlainLabel is the fast path for name="value" at the start of text, where the name starts with a letter and the
// value is ASCII without escapes. It returns the length of the label, or 0 if the general path must decide.
func (b *builder) addPlainLabel(text []byte) (length int) {
	nameEnd := 0
	for nameEnd < len(text) && isWordByte[text[nameEnd]] {
		nameEnd++
	}
	valueStart := nameEnd + len(`="`)
	if nameEnd == 0 || nameEnd > MaxLabelNameBytes || isDigit(text[0]) || text[0] == '_' {
		return 0
	}
	if valueStart > len(text) || string(text[nameEnd:valueStart]) != `="` {
		return 0
	}
	valueEnd := findPlainValueEnd(text, valueStart)
	if valueEnd == len(text) || text[valueEnd] != '"' || valueEnd-valueStart > MaxLabelValueBytes {
		return 0
	}
	b.addValidLabel(text[:nameEnd], text[valueStart:valueEnd])
	return valueEnd + 1
}

// findPlainValueEnd returns the offset of the first quote, backslash or byte outside ASCII from offset on, or len(text).
func findPlainValueEnd(text []byte, offset int) int {
	const highBits = 0x8080808080808080
	for ; offset+jsonescape.WordBytes <= len(text); offset += jsonescape.WordBytes {
		word := binary.LittleEndian.Uint64(text[offset : offset+jsonescape.WordBytes])
		if marks := jsonescape.MarkDelimiters(word) | word&highBits; marks != 0 {
			return offset + jsonescape.CountPlainBytes(marks)
		}
	}
	for offset < len(text) && text[offset] < utf8.RuneSelf && text[offset] != '"' && text[offset] != '\\' {
		offset++
	}
	return offset
}

// cutQuotedValue decodes the double-quoted string with Go escapes at the start of text.
func (b *builder) cutQuotedValue(text []byte) (value, rest []byte, isValid bool) {
	if len(text) == 0 || text[0] != '"' {
		return nil, text, false
	}
	text = text[1:]
	start := len(b.scratch)
	for len(text) > 0 && text[0] != '"' {
		if text[0] != '\\' {
			b.scratch, text = append(b.scratch, text[0]), text[1:]
			continue
		}
		character, isMultibyte, tail, err := strconv.UnquoteChar(viewString(text), '"')
		if err != nil {
			return nil, text, false
		}
		if isMultibyte {
			b.scratch = utf8.AppendRune(b.scratch, character)
		} else {
			b.scratch = append(b.scratch, byte(character))
		}
		text = text[len(text)-len(tail):]
	}
	if len(text) == 0 {
		return nil, nil, false
	}
	return b.scratch[start:], text[1:], true
}

// cutToken removes token and the white space around it from the start of text.
func cutToken(text []byte, token byte) (rest []byte, isFound bool) {
	if text = skipSpace(text); len(text) == 0 || text[0] != token {
		return text, false
	}
	return skipSpace(text[1:]), true
}
