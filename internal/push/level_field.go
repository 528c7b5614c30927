package push

import (
	"strings"

	"ringlog/internal/model"
)

const (
	maxLevelFieldBytes = len("severity_text")
	// maxLevelFieldDepth is how many JSON objects may enclose a level field.
	maxLevelFieldDepth = 2
)

// findLevelField returns the level in a level field of a JSON or logfmt line, or noLevel. In JSON, a top-level field
// takes precedence over a nested one.
//
// The line is not parsed. Every field name contains "eve" or "lvl", so a vectorized search for the rare letter v
// finds the candidates, and only the text before a candidate is checked for nesting and quoting.
func findLevelField(line string) model.Level {
	line = skipSpace(line)
	isJSON := len(line) > 0 && line[0] == '{'
	nestedLevel := noLevel
	for _, letter := range [...]byte{'v', 'V'} {
		var syntax syntaxCursor
		for offset := 1; ; offset++ {
			var start, end int
			if offset, start, end = findLevelFieldName(line, letter, offset); offset < 0 {
				break
			}
			if !isJSON {
				if level := parseLogfmtLevel(line, start, end); level != noLevel && !syntax.advanceTo(line, start) {
					return level
				}
				continue
			}
			level := parseJSONLevel(line, start, end)
			if level == noLevel || syntax.advanceTo(line, start-1) {
				continue
			}
			if syntax.depth == 1 {
				return level
			}
			if syntax.depth <= maxLevelFieldDepth && nestedLevel == noLevel {
				nestedLevel = level
			}
		}
	}
	return nestedLevel
}

// findLevelFieldName returns the offset of the first letter, from the positive firstOffset on, that lies in the name of
// a level field, and the bounds of that name. offset is -1 if there is none.
func findLevelFieldName(line string, letter byte, firstOffset int) (offset, start, end int) {
	for offset = firstOffset; offset < len(line)-1; offset++ {
		distance := strings.IndexByte(line[offset:len(line)-1], letter)
		if distance < 0 {
			break
		}
		offset += distance
		if !isLevelFieldCenter(line[offset-1], line[offset+1]) {
			continue
		}
		if start, end = findNameBounds(line, offset); isLevelField(line[start:end]) {
			return offset, start, end
		}
	}
	return -1, 0, 0
}

// isLevelFieldCenter reports whether the neighbors of a letter v make it "eve" or "lvl", in any case.
func isLevelFieldCenter(before, after byte) bool {
	neighbor := before | caseBit
	return neighbor == after|caseBit && (neighbor == 'e' || neighbor == 'l')
}

// findNameBounds returns the field name around offset, cut one byte beyond the longest level field on each side.
func findNameBounds(line string, offset int) (start, end int) {
	isNameByte := func(character byte) bool { return isWordByte[character] || character == '.' }
	start, end = offset, offset
	for start > 0 && offset-start <= maxLevelFieldBytes && isNameByte(line[start-1]) {
		start--
	}
	for end < len(line) && end-offset <= maxLevelFieldBytes && isNameByte(line[end]) {
		end++
	}
	return start, end
}

// parseJSONLevel parses `"name": "level"`, where the name is line[start:end] and start is positive.
func parseJSONLevel(line string, start, end int) model.Level {
	rest, isQuoted := strings.CutPrefix(line[end:], `"`)
	if !isQuoted || line[start-1] != '"' {
		return noLevel
	}
	rest, hasColon := strings.CutPrefix(skipSpace(rest), ":")
	if !hasColon {
		return noLevel
	}
	return parseQuotedLevel(skipSpace(rest))
}

// parseLogfmtLevel parses `name=level` or `name="level"`, where the name is line[start:end].
func parseLogfmtLevel(line string, start, end int) model.Level {
	rest, hasValue := strings.CutPrefix(line[end:], "=")
	if !hasValue || start > 0 && !isSpace(line[start-1]) {
		return noLevel
	}
	if word := getLevelWord(rest); word != "" {
		return parseLevel(word)
	}
	return parseQuotedLevel(rest)
}

func parseQuotedLevel(text string) model.Level {
	text, isQuoted := strings.CutPrefix(text, `"`)
	word := getLevelWord(text)
	if !isQuoted || !strings.HasPrefix(text[len(word):], `"`) {
		return noLevel
	}
	return parseLevel(word)
}

// syntaxCursor tracks quoting and bracket depth up to offset. It only moves forward, so a line is read once.
type syntaxCursor struct {
	offset     int
	depth      int
	isInString bool
}

// advanceTo moves c to end, and reports whether that offset lies in a string.
func (c *syntaxCursor) advanceTo(line string, end int) (isInString bool) {
	for c.offset < end {
		if c.isInString {
			c.skipString(line, end)
			continue
		}
		switch line[c.offset] {
		case '"':
			c.isInString = true
		case '{', '[':
			c.depth++
		case '}', ']':
			c.depth--
		}
		c.offset++
	}
	return c.isInString
}

// skipString moves c past the next quote before end, which closes the string unless it is escaped.
func (c *syntaxCursor) skipString(line string, end int) {
	distance := strings.IndexByte(line[c.offset:end], '"')
	if distance < 0 {
		c.offset = end
		return
	}
	quote := c.offset + distance
	backslashCount := 0
	for line[quote-1-backslashCount] == '\\' {
		backslashCount++
	}
	c.offset, c.isInString = quote+1, backslashCount%2 == 1
}
