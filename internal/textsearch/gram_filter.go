package textsearch

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A GramFilter is a Bloom filter that proves that no line of a set contains a substring. A filter of words could not, because
// a substring may begin and end inside words. This one holds grams of 8 bytes, without their case, at two kinds of positions:
//
//   - In each run of ASCII letters and digits, at the multiples of 8 from its start. An ID of 32 digits thus costs four grams.
//   - At each even offset of a line, if the gram has no digit. Such grams are mostly those of messages, which repeat.
//
// A lookup tries each position that the substring could have relative to those, and needs one at which all grams are present. So
// it can exclude a text with 9 consecutive bytes other than digits, with a run of 15 letters and digits, or with a run of 8 that
// follows another byte. It says nothing about other texts.
type GramFilter struct {
	// words has a length that is a power of two. A gram sets three bits of one word.
	words []uint64
}

const (
	gramBytes      = 8
	textGramStride = 2
	// A filter starts with at least one word for each textBytesPerWord.
	textBytesPerWord = 256
	// Compact leaves up to maxSetBitsPerWord on average, so that up to about 6% of the absent grams seem present.
	maxSetBitsPerWord = 24

	lowBits, highBits = 0x0101010101010101, 0x8080808080808080
)

// NewGramFilter returns an empty filter for lines of about textBytes in total.
func NewGramFilter(textBytes int64) *GramFilter {
	return &GramFilter{make([]uint64, 1<<bits.Len64(uint64(textBytes/textBytesPerWord)))}
}

// markRange returns the high bit of each byte of gram that is from first to last, which are ASCII.
func markRange(gram, first, last uint64) uint64 {
	low := gram &^ highBits
	return (low + (0x80-first)*lowBits) &^ (low + (0x7f-last)*lowBits) &^ gram & highBits
}

func hasDigit(gram uint64) bool { return markRange(gram, '0', '9') != 0 }

// markSeparators returns the high bit of each byte of gram that is neither a letter nor a digit.
func markSeparators(gram uint64) uint64 {
	return highBits ^ (markRange(gram, '0', '9') | markRange(gram|caseBit*lowBits, 'a', 'z'))
}

func (f *GramFilter) locateGram(gram uint64) (word *uint64, mask uint64) {
	high, low := bits.Mul64(gram|caseBit*lowBits, 0x9e3779b97f4a7c15)
	hash := high ^ low
	return &f.words[hash>>18&uint64(len(f.words)-1)], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

// findRunGram returns the first gram of letters and digits at or after offset, and the offset that follows it, or 0.
func findRunGram(text []byte, offset int) (gram uint64, end int) {
	for offset+gramBytes <= len(text) {
		gram = binary.LittleEndian.Uint64(text[offset:])
		separators := markSeparators(gram)
		if separators == 0 {
			return gram, offset + gramBytes
		}
		offset += bits.Len64(separators) / 8
	}
	return 0, 0
}

// AddLine adds the grams of line. It must precede Compact.
func (f *GramFilter) AddLine(line []byte) {
	for gram, end := findRunGram(line, 0); end > 0; gram, end = findRunGram(line, end) {
		word, mask := f.locateGram(gram)
		*word |= mask
	}
	for ; len(line) >= gramBytes; line = line[textGramStride:] {
		if gram := binary.LittleEndian.Uint64(line); !hasDigit(gram) {
			word, mask := f.locateGram(gram)
			*word |= mask
		}
	}
}

// Compact halves the filter while it stays selective. Afterwards f is immutable, and safe for concurrent use.
func (f *GramFilter) Compact() {
	for len(f.words) > 1 {
		lower, upper := f.words[:len(f.words)/2], f.words[len(f.words)/2:]
		setBitCount := 0
		for index, word := range upper {
			setBitCount += bits.OnesCount64(lower[index] | word)
		}
		if setBitCount > maxSetBitsPerWord*len(lower) {
			break
		}
		for index, word := range upper {
			lower[index] |= word
		}
		f.words = lower
	}
	f.words = slices.Clone(f.words)
}

// GetMemoryBytes returns the size of f.
func (f *GramFilter) GetMemoryBytes() int64 { return int64(8 * cap(f.words)) }

// MayMatch returns false only if requirement holds for no line of f.
func (f *GramFilter) MayMatch(requirement Requirement) bool {
	for _, clause := range requirement {
		if !slices.ContainsFunc(clause, f.mayContain) {
			return false
		}
	}
	return true
}

func (f *GramFilter) mayContain(literal *Literal) bool {
	text := literal.text
	if len(text) < gramBytes {
		return true
	}
	if !f.hasTextGrams(text) && !f.hasTextGrams(text[1:]) {
		return false
	}
	// Only the first run of text may have begun before it.
	runEnd := 0
	for runEnd < len(text) && markSeparators(uint64(text[runEnd]))&0x80 == 0 {
		runEnd++
	}
	for offset := range gramBytes {
		if f.hasRunGrams(text[min(offset, runEnd):runEnd]) {
			return f.hasRunGrams(text[runEnd:])
		}
	}
	return false
}

func (f *GramFilter) hasGram(gram uint64) bool {
	word, mask := f.locateGram(gram)
	return *word&mask == mask
}

func (f *GramFilter) hasRunGrams(text []byte) bool {
	for gram, end := findRunGram(text, 0); end > 0; gram, end = findRunGram(text, end) {
		if !f.hasGram(gram) {
			return false
		}
	}
	return true
}

func (f *GramFilter) hasTextGrams(text []byte) bool {
	for ; len(text) >= gramBytes; text = text[textGramStride:] {
		if gram := binary.LittleEndian.Uint64(text); !hasDigit(gram) && !f.hasGram(gram) {
			return false
		}
	}
	return true
}
