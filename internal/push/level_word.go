package push

import (
	"strings"

	"ringlog/internal/model"
)

// levelPrefixMismatches drives a shift-or search for a non-word byte followed by the first three letters of a level
// word. Bit p of byte k of an element is set if that character cannot stand k bytes before the end of prefix p.
var levelPrefixMismatches = func() (table [256]uint32) {
	prefixes := [][3]string{{"t", "r", "ac"}, {"d", "eb", "bg"}, {"i", "n", "f"}, {"w", "ar", "rn"}, {"e", "r", "r"}, {"c", "r", "i"}, {"f", "a", "t"}}
	for character := range table {
		table[character] = ^uint32(0)
		for bit, prefix := range prefixes {
			for index, letters := range prefix {
				if strings.IndexByte(letters, byte(character)|caseBit) >= 0 {
					table[character] &^= 1 << (8*(2-index) + bit)
				}
			}
			if !isWordByte[character] {
				table[character] &^= 1 << (8*3 + bit)
			}
		}
	}
	return table
}()

// findLevelWord returns the level of the earliest whole level word. It tests four positions per step.
func findLevelWord(line string) model.Level {
	table := &levelPrefixMismatches
	// The start of the line counts as white space.
	space := uint64(table[' '])
	state := space>>8 | space>>16 | space>>24
	offset := 0
	for ; offset+4 <= len(line); offset += 4 {
		chunk := line[offset : offset+4]
		state |= uint64(table[chunk[0]]) | uint64(table[chunk[1]])<<8 | uint64(table[chunk[2]])<<16 | uint64(table[chunk[3]])<<24
		if uint32(state) != ^uint32(0) {
			if level := findLevelWordStart(line, offset-2, offset+2); level != noLevel {
				return level
			}
		}
		state >>= 32
	}
	if level := findLevelWordStart(line, offset-2, len(line)-2); level != noLevel {
		return level
	}
	return model.LevelUnknown
}

// findLevelWordStart returns the level of the first level word that starts in line[from:to].
func findLevelWordStart(line string, from, to int) model.Level {
	for start := max(from, 0); start < to; start++ {
		if isWordByte[line[start]] && (start == 0 || !isWordByte[line[start-1]]) {
			if level := parseLevel(getLevelWord(line[start:])); level != noLevel {
				return level
			}
		}
	}
	return noLevel
}
