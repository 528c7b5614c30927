package model

import (
	"bytes"
	"unicode/utf8"
)

// ReplaceInvalidUTF8 returns text as a JSON response shows it, with U+FFFD for each byte that is not valid UTF-8. Values
// that a result groups by pass through it first, so that no two groups look equal.
func ReplaceInvalidUTF8(text []byte) []byte {
	if utf8.Valid(text) {
		return text
	}
	return []byte(string(bytes.Runes(text)))
}
