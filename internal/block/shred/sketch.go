package shred

import (
	"encoding/binary"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/textsearch"
)

// Sketch rules out most absent words, IDs and phrases of a column in a hundredth of the time that parsing its directory
// takes. It is immutable. The zero value rules out nothing.
//
// Each string of a column is a sequence of fragments: literals of shapes, and strings of leaves. A sketch knows which
// symbols can meet where one fragment ends and the next starts, the grams inside and at both ends of text fragments, and
// the prefixes of the longest IDs. A literal can occur only if it can be cut into parts that agree with those. Building
// a sketch visits each stored fragment once, and rebuilds no string.
type Sketch struct {
	// followers holds, for each symbol that can end a fragment, the little-endian symbolSet that can start the next. It is
	// empty if the fragments are unknown.
	followers []byte
	// maxLengths holds the length of the longest fragment of each kind but kindText.
	maxLengths [kindText]int
	// grams also has the keys of the starts and ends of text fragments, and of short whole ones.
	grams, idPrefixes hashFilter
	// phrases holds the windows of the strings. See phrase.go.
	phrases hashFilter
	// values is the only field of a result of BuildValueSketch.
	values hashFilter
}

// The kinds of fragments. Each but kindText is also the symbol that starts and ends its fragments.
const (
	kindNumber = iota
	kindClock
	kindHexID
	kindUUID
	kindText
)

const (
	symbolCount = 64
	// maxUUIDRun is the length of the last group of uuidLayout.
	maxUUIDRun = 12
	// maxWholeBytes is the length up to which a text fragment has a key of all of its bytes.
	maxWholeBytes  = 8
	symbolSetBytes = 8
)

// symbolSet has the bit 1<<symbol for each of its symbols.
type symbolSet uint64

// textSymbols holds the symbol of each byte of a text. It ignores the case of letters, and rare bytes share one symbol.
var textSymbols = func() (symbols [256]uint8) {
	const distinct = "0123456789abcdefghijklmnopqrstuvwxyz \n\t\"\\'=:,.;-_/&?()[]{}$"
	for index := range symbols {
		symbols[index] = kindText
	}
	for index, character := range []byte(distinct) {
		symbols[character] = uint8(symbolCount - len(distinct) + index)
	}
	copy(symbols['A':], symbols['a':'z'+1])
	return symbols
}()

// getGram returns the first gramBytes of text, without the case of letters.
func getGram(text []byte) uint32 { return binary.LittleEndian.Uint32(text) | 0x20202020 }

// getStartKey and getEndKey return the keys of the first and of the last gram of fragment. Their constants keep them
// apart from the other keys of a filter; a collision only adds a false positive.
func getStartKey(fragment []byte) uint32 { return getGram(fragment) ^ 0x9E3779B1 }

func getEndKey(fragment []byte) uint32 {
	return getGram(fragment[len(fragment)-gramBytes:]) ^ 0x85EBCA6B
}

// getWholeKey hashes a fragment of up to maxWholeBytes, without the case of letters.
func getWholeKey(fragment []byte) uint32 {
	var word uint64
	for _, character := range fragment {
		word = word<<8 | uint64(character|0x20)
	}
	return uint32(word * 0xD6E8FEB86659FD93 >> 32)
}

// listFields returns the fields of s that have a variable size.
func (s *Sketch) listFields() [5]*[]byte {
	return [...]*[]byte{&s.followers, (*[]byte)(&s.grams), (*[]byte)(&s.idPrefixes), (*[]byte)(&s.phrases), (*[]byte)(&s.values)}
}

// GetMemoryBytes returns the approximate size of s.
func (s *Sketch) GetMemoryBytes() (size int64) {
	for _, field := range s.listFields() {
		size += int64(len(*field))
	}
	return size
}

// Write appends s to a frame.
func (s *Sketch) Write(encoder *frame.Encoder) {
	for _, length := range s.maxLengths {
		encoder.WriteCount(length)
	}
	for _, field := range s.listFields() {
		encoder.WriteSlice(*field)
	}
}

// Read is the inverse of Write. s then aliases the frame.
func (s *Sketch) Read(decoder *frame.Decoder) {
	for kind := range s.maxLengths {
		s.maxLengths[kind] = decoder.ReadCount(MaxBytes)
	}
	for _, field := range s.listFields() {
		*field = decoder.ReadSlice()
	}
	if size := len(s.followers); size != 0 && size != symbolCount*symbolSetBytes {
		decoder.Failf("a sketch has %d bytes of followers, expected %d", size, symbolCount*symbolSetBytes)
	}
}

// SketchQuery is a textsearch.Requirement that is prepared for the tests of many sketches.
type SketchQuery [][]sketchLiteral

type sketchLiteral struct {
	text       []byte
	windowKeys []uint32
}

// NewSketchQuery prepares requirement.
func NewSketchQuery(requirement textsearch.Requirement) SketchQuery {
	query := make(SketchQuery, len(requirement))
	for index, clause := range requirement {
		for _, literal := range clause.GetLiterals() {
			query[index] = append(query[index], sketchLiteral{literal.Text(), appendWindowKeys(nil, literal.Text())})
		}
	}
	return query
}

// MaySatisfy returns false only if the requirement of query holds for no string of the column.
func (s *Sketch) MaySatisfy(query SketchQuery) bool {
	for _, clause := range query {
		if !slices.ContainsFunc(clause, s.mayContain) {
			return false
		}
	}
	return true
}

func (s *Sketch) mayContain(literal sketchLiteral) bool {
	for _, key := range literal.windowKeys {
		if !s.phrases.mayContain(key, phraseFormat) {
			return false
		}
	}
	return len(s.followers) == 0 || len(literal.text) == 0 || s.mayConcatenate(literal.text[:min(len(literal.text), maxLiteralBytes)])
}

func (s *Sketch) getFollowers(symbol uint8) symbolSet {
	return symbolSet(binary.LittleEndian.Uint64(s.followers[int(symbol)*symbolSetBytes:]))
}

// mayConcatenate reports whether text may lie in a sequence of fragments.
func (s *Sketch) mayConcatenate(text []byte) bool {
	// allowed holds, for each offset, the symbols that can start a fragment there. The first fragment may start before text.
	allowed := [maxLiteralBytes + 1]symbolSet{^symbolSet(0)}
	for start, first := range text {
		if allowed[start] == 0 {
			continue
		}
		rest := text[start:]
		if allowed[start]>>textSymbols[first]&1 != 0 && s.advanceOverText(rest, start > 0, allowed[start:]) {
			return true
		}
		for kind := range kindText {
			if allowed[start]>>kind&1 == 0 {
				continue
			}
			length := s.measureValue(kind, rest)
			if length == len(rest) {
				return true
			}
			for offset := range length {
				allowed[start+offset+1] |= s.getFollowers(uint8(kind))
			}
		}
	}
	return false
}

// advanceOverText reports whether text may lie in one fragment of kindText. Otherwise it extends allowed at each offset of
// text where such a fragment may end. If isAnchored is set, the fragment starts with text, and otherwise maybe before it.
func (s *Sketch) advanceOverText(text []byte, isAnchored bool, allowed []symbolSet) bool {
	hasKey := func(key uint32) bool { return s.grams.mayContain(key, gramFormat) }
	length := min(len(text), gramBytes-1)
	if !isAnchored || len(text) < gramBytes || hasKey(getStartKey(text)) {
		for length < len(text) && hasKey(getGram(text[length+1-gramBytes:])) {
			length++
		}
	}
	if length == len(text) {
		return true
	}
	for end := 1; end <= length; end++ {
		if part := text[:end]; (end < gramBytes || hasKey(getEndKey(part))) && (!isAnchored || end > maxWholeBytes || hasKey(getWholeKey(part))) {
			allowed[end] |= s.getFollowers(textSymbols[text[end-1]])
		}
	}
	return false
}

// measureValue returns the length of the longest prefix of text that may lie in a fragment of kind, which is not kindText.
func (s *Sketch) measureValue(kind int, text []byte) (length int) {
	isID := kind == kindHexID || kind == kindUUID
	for runLength := 0; length < min(len(text), s.maxLengths[kind]); length++ {
		switch character := text[length]; {
		case character-'0' < 10 || isID && character|0x20-'a' < 6:
			if runLength++; kind == kindUUID && runLength > maxUUIDRun {
				return length
			}
		case kind == kindUUID && character == '-', kind == kindClock && (character == ':' || character <= '.'):
			runLength = 0
		default:
			return length
		}
	}
	// Only a whole ID has the greatest length.
	if isID && length >= 2*idPrefixBytes && length == s.maxLengths[kind] &&
		!s.idPrefixes.mayContain(decodeHex(binary.LittleEndian.Uint64(text)), idFormat) {
		return length - 1
	}
	return length
}
