package shred

import (
	"encoding/binary"
	"math/bits"

	"ringlog/internal/block/shred/lexer"
	"ringlog/internal/textsearch"
)

// states is a set of partial matches. Bit k means that the text so far ends with the first k bytes of the literal. The
// bit for the whole literal is the complete match, and means that the text contains it anywhere.
type states uint64

// isKnown is the one bit that is not a state. It marks the used elements of a cache.
const isKnown states = 1

// maxLiteralBytes is the length of the longest literal that states can describe.
const maxLiteralBytes = 63

// automaton is the shift-and automaton of a literal.
type automaton struct {
	// literal is the first maxLiteralBytes of source.
	source, literal *textsearch.Literal
	// idPrefix is the stored prefix of an ID that starts with literal, if that is long enough.
	idPrefix *textsearch.Literal
	// masks holds, for each byte, the states that end with it. alphabet lists the bytes for which there are any.
	masks     [256]states
	alphabet  []byte
	maxHexRun int
	// complete is the complete match, and all has every state. The others are unions of masks.
	complete, all, digits, lowercaseHex, uppercaseHex states
}

func (a *automaton) setLiteral(source *textsearch.Literal) {
	if source == a.source {
		return
	}
	*a = automaton{source: source, literal: source.Truncate(maxLiteralBytes), alphabet: a.alphabet[:0]}
	for index, character := range a.literal.Text() {
		a.complete = 2 << index
		a.all |= a.complete
		a.addTransition(character, a.complete)
		if a.literal.IgnoresCase() && 'a' <= character && character <= 'z' {
			a.addTransition(character-'a'+'A', a.complete)
		}
	}
	if text := a.literal.Text(); len(text) >= 2*idPrefixBytes {
		a.idPrefix = textsearch.NewLiteral(string(binary.LittleEndian.AppendUint32(nil, decodeHex(binary.LittleEndian.Uint64(text)))))
	}
	a.maxHexRun = lexer.MeasureHexRun(a.literal.Text())
	a.digits = a.uniteMasks("0123456789")
	a.lowercaseHex = a.digits | a.uniteMasks("abcdef")
	a.uppercaseHex = a.digits | a.uniteMasks("ABCDEF")
}

func (a *automaton) addTransition(character byte, state states) {
	if a.masks[character] == 0 {
		a.alphabet = append(a.alphabet, character)
	}
	a.masks[character] |= state
}

func (a *automaton) uniteMasks(characters string) (union states) {
	for index := range len(characters) {
		union |= a.masks[characters[index]]
	}
	return union
}

// selectMasks returns the states that end with a byte of the bit set.
func (a *automaton) selectMasks(set []byte) (union states) {
	for _, character := range a.alphabet {
		if set[character/8]>>(character%8)&1 != 0 {
			union |= a.masks[character]
		}
	}
	return union
}

// advanceOverText returns the states that text makes of current, without matches that start in text.
func (a *automaton) advanceOverText(current states, text []byte) states {
	var visited states
	for index := 0; index < len(text) && current != 0; index++ {
		current = current << 1 & a.masks[text[index]]
		visited |= current
	}
	return current | visited&a.complete
}

// matchSuffixes returns the partial matches among candidates that start in text and reach its end.
func (a *automaton) matchSuffixes(text []byte, candidates states) (found states) {
	// After each step, bit k of remaining stands for a candidate that has k more bytes to compare.
	remaining := candidates &^ a.complete
	for length := 1; length <= len(text) && remaining != 0; length++ {
		remaining = remaining & a.masks[text[len(text)-length]] >> 1
		found |= remaining & 1 << (length & 63)
	}
	return found
}

// fitsLayout reports whether the literal can lie in a string that has digits where layout has 0, and nowhere else.
func (a *automaton) fitsLayout(layout string, digits states) bool {
	var current states
	for index := 0; index < len(layout) && current&a.complete == 0; index++ {
		if layout[index] == '0' {
			current = (current | 1) << 1 & digits
		} else {
			current = (current | 1) << 1 &^ digits
		}
	}
	return current&a.complete != 0
}

// predictSections returns the sections that a search for the literal reads of most blocks. A whole ID is absent from most.
func (a *automaton) predictSections() SectionSet {
	const ids, numbers = 1<<SectionIDPrefixes | 1<<SectionIDSuffixes, 1<<SectionNumbers | 1<<SectionLists
	const words = 1<<SectionCodes | 1<<SectionText
	switch length := bits.OnesCount64(uint64(a.all)); {
	case a.digits == a.all:
		return words | ids | numbers
	case a.lowercaseHex|a.uppercaseHex|a.masks['-'] != a.all:
		return words
	case length == uuidDigits || length == lexer.UUIDBytes:
		return 1 << SectionIDPrefixes
	}
	return words | ids
}

// iterate yields each state of s as a set of its own.
func (s states) iterate(yield func(states) bool) {
	for s != 0 && yield(s&-s) {
		s &= s - 1
	}
}
