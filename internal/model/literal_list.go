package model

import (
	"strings"
	"unicode/utf8"
)

// SplitLiteralList returns the texts that a regular expression such as a|b|c or (a|b\.c) matches as a whole, or nil if it
// has another form. Dashboard variables produce such lists of thousands of names, which are costly to compile.
func SplitLiteralList(pattern string) []string {
	const operators, otherPunctuation = `\.+*?()|[]{}^$`, "-/:=,@#%&~!<>;'\" "
	if strings.ContainsRune(pattern, utf8.RuneError) {
		return nil
	}
	if strings.HasPrefix(pattern, "(") && strings.HasSuffix(pattern, ")") {
		pattern = strings.TrimPrefix(pattern[1:len(pattern)-1], "?:")
	}
	var literals []string
	var literal []byte
	for index := 0; index < len(pattern); index++ {
		switch character := pattern[index]; {
		case character == '|':
			literals = append(literals, string(literal))
			literal = literal[:0]
		case character == '\\' && index+1 < len(pattern) && strings.IndexByte(operators+otherPunctuation, pattern[index+1]) >= 0:
			index++
			literal = append(literal, pattern[index])
		case strings.IndexByte(operators, character) >= 0:
			return nil
		default:
			literal = append(literal, character)
		}
	}
	return append(literals, string(literal))
}
