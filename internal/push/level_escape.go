package push

import "strings"

const escapeByte = 0x1B

// escapeSpellings lists how ESC appears in a line: as itself, and as JSON, C, Python and rsyslog write it.
var escapeSpellings = [...]string{"\x1b", `\u001b`, `\u001B`, `\x1b`, `\x1B`, `\033`, "#033"}

func hasEscapeSequence(line string) bool {
	return strings.IndexByte(line, '\\') >= 0 || strings.IndexByte(line, escapeByte) >= 0 || strings.Contains(line, "#0")
}

// appendUnescaped appends line with a word boundary in place of each escape sequence. If isJSONString is set, line is
// the content of a JSON string, and its quotes and backslashes are decoded.
func appendUnescaped(dst []byte, line string, isJSONString bool) []byte {
	for {
		offset := 0
		for offset < len(line) && line[offset] != '\\' && line[offset] != escapeByte && line[offset] != '#' {
			offset++
		}
		dst, line = append(dst, line[:offset]...), line[offset:]
		if len(line) < 2 {
			return dst
		}
		if length := measureTerminalSequence(line); length > 0 {
			// A space next to punctuation would hide a tag or a field whose parts have different colors.
			if line = line[length:]; len(dst) > 0 && isWordByte[dst[len(dst)-1]] && line != "" && isWordByte[line[0]] {
				dst = append(dst, ' ')
			}
			continue
		}
		replacement, length := decodeCharacterEscape(line, isJSONString)
		dst, line = append(dst, replacement...), line[length:]
	}
}

// measureTerminalSequence returns the length of the ECMA-48 escape sequence at the start of text, or 0.
func measureTerminalSequence(text string) int {
	for _, spelling := range escapeSpellings {
		if rest, isEscape := strings.CutPrefix(text, spelling); isEscape {
			rest = strings.TrimPrefix(rest, "[")
			// Parameter and intermediate bytes precede one final byte.
			for rest != "" && rest[0] > ' ' && rest[0] < '@' {
				rest = rest[1:]
			}
			return min(len(text), len(text)-len(rest)+1)
		}
	}
	return 0
}

// decodeCharacterEscape returns the replacement for the first length bytes of text, which has at least two.
func decodeCharacterEscape(text string, isJSONString bool) (replacement string, length int) {
	switch {
	case hasShape(text, "#099"):
		return " ", len("#011")
	case text[0] != '\\':
	case text[1] == '"' && isJSONString:
		return `"`, 2
	case text[1] == '\\' && isJSONString:
		return `\`, 2
	case text[1] == '\\':
		return `\\`, 2
	case text[1] == 't', text[1] == 'n', text[1] == 'r':
		return " ", 2
	case (text[1] == 'b' || text[1] == 'f') && findLevelName(getLevelWord(text[2:])) != nil:
		return " ", 2
	case hasShape(text, `\u9???`):
		return " ", len(`\u003c`)
	}
	return text[:1], 1
}
