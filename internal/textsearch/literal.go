// Package textsearch finds substrings and regular expressions in log lines and in whole blocks of lines. Its results
// always equal those of packages bytes and regexp. Compiled values are immutable and safe for concurrent use.
package textsearch

import (
	"bytes"
)

// Literal is a substring prepared for searching. A search compares the two rarest bytes of the substring with many
// positions at once, and compares the whole substring only where both match.
type Literal struct {
	// text is lowercase if ignoresCase is true.
	text        []byte
	ignoresCase bool
	pair        bytePair
}

// bytePair matches at index i if haystack[i+offsets[n]]|masks[n] == values[n] for both n.
type bytePair struct {
	offsets       [2]int
	values, masks [2]byte
}

// caseBit distinguishes a lowercase ASCII letter from its uppercase form.
const caseBit = 0x20

// NewLiteral returns a case-sensitive literal.
func NewLiteral(text string) *Literal { return newLiteral(text, false) }

// newLiteral returns a literal. If ignoresCase is true, ASCII letters match in either case.
func newLiteral(text string, ignoresCase bool) *Literal {
	literal := &Literal{text: []byte(text), ignoresCase: ignoresCase}
	if text == "" {
		return literal
	}
	if ignoresCase {
		for index, character := range literal.text {
			literal.text[index] = toLower(character)
		}
	}
	literal.pair.offsets = findRarestOffsets(literal.text)
	for n, offset := range literal.pair.offsets {
		literal.pair.values[n] = literal.text[offset]
		if ignoresCase && isLetter(literal.text[offset]) {
			literal.pair.masks[n] = caseBit
		}
	}
	return literal
}

// Text returns the bytes of l, which are lowercase if it ignores case. The caller must not modify them.
func (l *Literal) Text() []byte { return l.text }

// IgnoresCase reports whether ASCII letters match in either case.
func (l *Literal) IgnoresCase() bool { return l.ignoresCase }

// Truncate returns the literal of the first maxBytes of l.
func (l *Literal) Truncate(maxBytes int) *Literal {
	if len(l.text) <= maxBytes {
		return l
	}
	return newLiteral(string(l.text[:maxBytes]), l.ignoresCase)
}

func isLetter(character byte) bool { return 'a' <= character|caseBit && character|caseBit <= 'z' }

func toLower(character byte) byte {
	if isLetter(character) {
		return character | caseBit
	}
	return character
}

// bytesByFrequency lists bytes from the most to the least frequent in typical logs. All others are rarer.
const bytesByFrequency = "\xff\xd0\xd1 \"e0ta1r:so2incd.-3l45,68/97pu=mf_bghvTyIESkwRNOAxCPDFL[]{}MUGBHqjWzVZ()K"

var rarities = func() (ranks [256]uint8) {
	for character := range ranks {
		ranks[character] = uint8(len(bytesByFrequency))
	}
	for rank, character := range []byte(bytesByFrequency) {
		ranks[character] = uint8(rank)
	}
	return ranks
}()

// getRarity returns a rank that is higher for a rarer byte.
func getRarity(character byte) int { return int(rarities[character]) }

// findRarestOffsets returns the offsets of two rare bytes of the non-empty text.
func findRarestOffsets(text []byte) [2]int {
	first := 0
	for offset, character := range text {
		if getRarity(character) > getRarity(text[first]) {
			first = offset
		}
	}
	second, bestScore := first, -1
	for offset, character := range text {
		score := getRarity(character) + 1
		switch {
		case offset == first:
			continue
		case character == text[first]:
			score = 0
		case offset == first-1 || offset == first+1:
			// Adjacent bytes are correlated, so the second one rejects fewer positions.
			score = score/2 + 1
		}
		if score > bestScore {
			second, bestScore = offset, score
		}
	}
	return [2]int{first, second}
}

// Index returns the index of the first occurrence of l in haystack, or -1.
func (l *Literal) Index(haystack []byte) int {
	if len(l.text) == 0 {
		return 0
	}
	positionCount := len(haystack) - len(l.text) + 1
	for start, comparedBytes := 0, 0; start < positionCount; start++ {
		// bytes.Index is faster without vectors, and stays linear when almost every position is a candidate.
		if !l.ignoresCase && (!canVectorize(positionCount-start) || comparedBytes > 16*start+4096) {
			if index := bytes.Index(haystack[start:], l.text); index >= 0 {
				return start + index
			}
			return -1
		}
		index := indexPair(haystack[start:], positionCount-start, &l.pair)
		if index < 0 {
			return -1
		}
		start += index
		if l.isPrefixOf(haystack[start:]) {
			return start
		}
		comparedBytes += len(l.text)
	}
	return -1
}

// Match reports whether line contains l.
func (l *Literal) Match(line []byte) bool { return l.Index(line) >= 0 }

func (l *Literal) isPrefixOf(haystack []byte) bool {
	if !l.ignoresCase {
		return bytes.HasPrefix(haystack, l.text)
	}
	for index, character := range l.text {
		if toLower(haystack[index]) != character {
			return false
		}
	}
	return true
}

// indexPairPortable returns the first index below positionCount at which pair matches, or -1.
func indexPairPortable(haystack []byte, positionCount int, pair *bytePair) int {
	first, second := haystack[pair.offsets[0]:][:positionCount], haystack[pair.offsets[1]:][:positionCount]
	for index, character := range first {
		if character|pair.masks[0] == pair.values[0] && second[index]|pair.masks[1] == pair.values[1] {
			return index
		}
	}
	return -1
}
