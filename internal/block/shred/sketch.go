package shred

import (
	"encoding/binary"
	"slices"

	"ringlog/internal/textsearch"
)

// Sketch rules out most absent words and IDs of a column in a hundredth of the time that parsing its directory takes. It is
// immutable, and never stored.
//
// Each string of a column is a sequence of fragments: literals of shapes, and strings of leaves. A sketch knows which symbols can
// meet where one fragment ends and the next starts, the grams inside text fragments, and the prefixes of the longest IDs. A literal
// can occur only if it can be cut into parts that agree with those. Building a sketch visits each stored fragment once, and
// rebuilds no string.
type Sketch struct {
	// followers holds, for each symbol that can end a fragment, the symbols that can start the next.
	followers [symbolCount]symbolSet
	// maxLengths holds the length of the longest fragment of each kind but kindText.
	maxLengths        [kindText]int
	grams, idPrefixes hashFilter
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

// hashFilter is a Bloom filter of 32-bit values, with two bits of one word for each. Its length is a power of two.
type hashFilter []uint64

func (f hashFilter) locateValue(value uint32) (index, mask uint64) {
	hash := uint64(value) * 0x9E3779B97F4A7C15
	hash = (hash ^ hash>>32) * 0xD6E8FEB86659FD93
	return hash >> 24 & uint64(len(f)-1), 1<<(hash>>58) | 1<<(hash>>52%64)
}

func (f hashFilter) mayContain(value uint32) bool {
	index, mask := f.locateValue(value)
	return f[index]&mask == mask
}

// getGram returns the first gramBytes of text, without the case of letters.
func getGram(text []byte) uint32 { return binary.LittleEndian.Uint32(text) | 0x20202020 }

// GetMemoryBytes returns the approximate size of s.
func (s *Sketch) GetMemoryBytes() int64 {
	return int64(8 * (len(s.followers) + len(s.grams) + len(s.idPrefixes) + len(s.values)))
}

// MaySatisfy returns false only if requirement holds for no string of the column.
func (s *Sketch) MaySatisfy(requirement textsearch.Requirement) bool {
	for _, clause := range requirement {
		if !slices.ContainsFunc(clause, s.mayContain) {
			return false
		}
	}
	return true
}

func (s *Sketch) mayContain(literal *textsearch.Literal) bool {
	text := literal.Text()
	text = text[:min(len(text), maxLiteralBytes)]
	// allowed holds, for each offset, the symbols that can start a fragment there. The first fragment may start before text.
	allowed := [maxLiteralBytes + 1]symbolSet{^symbolSet(0)}
	for start, first := range text {
		rest := text[start:]
		for kind := range kindText + 1 {
			var length int
			if kind == kindText && allowed[start]>>textSymbols[first]&1 != 0 {
				length = s.measureText(rest)
			} else if kind != kindText && allowed[start]>>kind&1 != 0 {
				length = s.measureValue(kind, rest)
			}
			if length == len(rest) {
				return true
			}
			for offset, last := range rest[:length] {
				symbol := kind
				if kind == kindText {
					symbol = int(textSymbols[last])
				}
				allowed[start+offset+1] |= s.followers[symbol]
			}
		}
	}
	return len(text) == 0
}

// measureText returns the length of the longest prefix of text that may lie in a fragment of kindText.
func (s *Sketch) measureText(text []byte) int {
	length := min(len(text), gramBytes-1)
	for length < len(text) && s.grams.mayContain(getGram(text[length+1-gramBytes:])) {
		length++
	}
	return length
}

// measureValue is measureText for another kind.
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
	if isID && length > 0 && length == s.maxLengths[kind] && !s.idPrefixes.mayContain(decodeHex(binary.LittleEndian.Uint64(text))) {
		return length - 1
	}
	return length
}
