package push

import "strings"

// levelKeyEndings has an element for the last two bytes of each name in levelRules.
var levelKeyEndings = func() (table [1 << 10]bool) {
	for _, rule := range levelRules {
		for name := range strings.FieldsSeq(rule.names) {
			table[hashKeyEnding(" "+name)] = true
		}
	}
	return table
}()

func hashKeyEnding(text string) int { return int(text[len(text)-2]%32)<<5 | int(text[len(text)-1]%32) }

// mayHaveLevelKey reports false only if no equals sign of line, from offset on, follows the name of a level field. It is several
// times faster than reading the pairs, since it ignores quotes and values.
func mayHaveLevelKey(line string, offset int) bool {
	for ; ; offset++ {
		distance := strings.IndexByte(line[offset:], '=')
		if distance < 0 {
			return false
		}
		if offset += distance; offset >= 2 && isWordByte[line[offset-2]] && !levelKeyEndings[hashKeyEnding(line[:offset])] {
			continue
		}
		start := offset
		for start > 0 && line[start-1] > '"' && line[start-1] != '=' {
			start--
		}
		if field := findKnownField(nil, line[start:offset]); field != nil && len(field.rules) > 0 {
			return true
		}
	}
}
