package textsearch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
)

// A window fits in a word, and the offsets of a stride in a byte.
const maxWindowBytes, maxStride = 8, 8

// literalSet searches for many literals in one pass, at a cost that hardly depends on their number.
//
// A window is windowBytes consecutive bytes. Each occurrence of a literal covers at least stride windows, so the search hashes
// only one window in stride, and a table says at which offsets of a literal that hash occurs. A binary search decides each
// candidate, so literals with a common part cost no more than others. For IDs, an Aho-Corasick automaton is 60 times slower, and takes
// longer to build than a whole search; see journal/decisions/lists-in-filters.md.
type literalSet struct {
	// texts is sorted, and none is a prefix of another.
	texts               [][]byte
	ignoresCase         bool
	windowBytes, stride int
	// offsetsByHash has the bit 1<<offset at the hash of each window that a literal has at an offset below stride.
	offsetsByHash []uint8
	// windowShift removes the bytes of a word that follow its window, and hashShift the bits of a hash that exceed offsetsByHash.
	windowShift, hashShift uint
}

// newLiteralSet requires non-empty literals that agree in ignoresCase.
func newLiteralSet(literals []*Literal) *literalSet {
	// The largest table fits in the CPU cache.
	const slotsPerWindow, minHashBits, maxHashBits = 32, 11, 18
	s, minLength := &literalSet{ignoresCase: literals[0].ignoresCase}, len(literals[0].text)
	for _, literal := range slices.SortedFunc(slices.Values(literals), func(a, b *Literal) int { return bytes.Compare(a.text, b.text) }) {
		if len(s.texts) == 0 || !bytes.HasPrefix(literal.text, s.texts[len(s.texts)-1]) {
			s.texts, minLength = append(s.texts, literal.text), min(minLength, len(literal.text))
		}
	}
	s.windowBytes = min(minLength, maxWindowBytes)
	s.windowShift = uint(8 * (maxWindowBytes - s.windowBytes))
	s.stride = min(minLength-s.windowBytes+1, maxStride)
	hashBits := min(max(bits.Len(uint(slotsPerWindow*len(s.texts)*s.stride)), minHashBits), maxHashBits)
	s.offsetsByHash, s.hashShift = make([]uint8, 1<<hashBits), uint(64-hashBits)
	for _, text := range s.texts {
		for offset := range s.stride {
			s.offsetsByHash[s.hashWindow(text[offset:])] |= 1 << offset
		}
	}
	return s
}

// hashWindow hashes the window at the start of text, without the case of letters.
func (s *literalSet) hashWindow(text []byte) uint64 {
	var word uint64
	if len(text) >= maxWindowBytes {
		word = binary.LittleEndian.Uint64(text)
	} else {
		for index, character := range text {
			word |= uint64(character) << (8 * index)
		}
	}
	return hashWord(word, s.windowShift, s.hashShift)
}

func hashWord(word uint64, windowShift, hashShift uint) uint64 {
	word = (word | 0x2020202020202020) << (windowShift & 63)
	return (word ^ word>>32) * 0x9E3779B97F4A7C15 >> (hashShift & 63)
}

// Match reports whether line contains a literal of s.
func (s *literalSet) Match(line []byte) bool {
	for position := s.stride - 1; ; position += s.stride {
		if position = s.skipWindows(line, position); position+s.windowBytes > len(line) {
			return false
		}
		for offsets := s.offsetsByHash[s.hashWindow(line[position:])]; offsets != 0; offsets &= offsets - 1 {
			rest := line[position-bits.TrailingZeros8(offsets):]
			if s.offsetsByHash[s.hashWindow(rest)]&1 != 0 && s.hasPrefixOf(rest) {
				return true
			}
		}
	}
}

// skipWindows advances position by the stride while it has a whole word, whose window no literal has.
func (s *literalSet) skipWindows(line []byte, position int) int {
	offsetsByHash, stride, windowShift, hashShift := s.offsetsByHash, s.stride, s.windowShift, s.hashShift
	for position+maxWindowBytes <= len(line) && offsetsByHash[hashWord(binary.LittleEndian.Uint64(line[position:]), windowShift, hashShift)] == 0 {
		position += stride
	}
	return position
}

// hasPrefixOf reports whether line starts with a literal of s.
func (s *literalSet) hasPrefixOf(line []byte) bool {
	_, isFound := sort.Find(len(s.texts), func(index int) int {
		text := s.texts[index]
		start := line[:min(len(line), len(text))]
		if !s.ignoresCase {
			return bytes.Compare(start, text)
		}
		return slices.CompareFunc(start, text, func(a, b byte) int { return cmp.Compare(toLower(a), b) })
	})
	return isFound
}
