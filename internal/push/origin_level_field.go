package push

import (
	"strings"

	"ringlog/internal/model"
)

const (
	maxLevelFieldBytes = len("syslog_severity")
	// maxLevelFieldDepth is how many JSON objects may enclose a level field.
	maxLevelFieldDepth = 2
)

// findImpliedLevelField returns the level in a level field of JSON or logfmt text, or noLevel. The first top-level field with
// a level name takes precedence over numbers, whose meaning differs between libraries. Nested fields come last.
//
// The line is not parsed. Every field name contains one of four rare characters, so a vectorized search for each finds
// the candidates, and only the text before a candidate is checked for nesting and quoting.
func findImpliedLevelField(line string) model.Level {
	numberLevel, nestedLevel, numbers := noLevel, noLevel, numberParser{line: line}
	for _, letter := range [...]byte{'v', 'V', 'Y', '@'} {
		var syntax syntaxCursor
		for offset := 1; offset < len(line)-1; offset++ {
			distance := strings.IndexByte(line[offset:len(line)-1], letter)
			if distance < 0 {
				break
			}
			offset += distance
			if !mayBeInLevelField(line[offset-1], letter, line[offset+1]) {
				continue
			}
			start, end := findNameBounds(line, offset)
			scale, isLevelField := getImpliedScale(line[start:end])
			if !isLevelField {
				continue
			}
			value, isJSON := getFieldValue(line, start, end)
			if isJSON {
				start--
			}
			if value == "" || syntax.advanceTo(line, start) || isJSON && (syntax.depth < 1 || syntax.depth > maxLevelFieldDepth) {
				continue
			}
			switch level, isNested := parseLevel(value), isJSON && syntax.depth > 1; {
			case !isNested && level != noLevel:
				return level
			case !isNested && numberLevel == noLevel:
				numberLevel = numbers.parseNumber(scale, value, isJSON)
			case isNested && nestedLevel == noLevel:
				nestedLevel = min(level, numbers.parseNumber(scale, value, isJSON))
			}
		}
	}
	if numberLevel != noLevel {
		return numberLevel
	}
	return nestedLevel
}

// mayBeInLevelField reports whether letter and its neighbors are "eve" or "lvl" in any case, or end "PRIORITY", or
// begin "@l".
func mayBeInLevelField(before, letter, after byte) bool {
	if letter|caseBit == 'v' {
		neighbor := before | caseBit
		return neighbor == after|caseBit && (neighbor == 'e' || neighbor == 'l')
	}
	return before == 'T' || before == '"' && after == 'l'
}

// numberParser parses the numbers in the level fields of one line.
type numberParser struct {
	line string
	// isNotGELF is set once the line was searched in vain, so that it is searched only once.
	isNotGELF bool
}

// parseNumber returns the level of a number on scale, corrected for the format of the line.
func (p *numberParser) parseNumber(scale levelScale, value string, isJSON bool) model.Level {
	const headerBytes = 256
	header := p.line[:min(len(p.line), headerBytes)]
	if firstToken, _, _ := strings.Cut(skipSpace(header), " "); !isJSON && !strings.Contains(firstToken, "=") {
		// The line is not logfmt, but text such as "battery level=50".
		return noLevel
	}
	// The numbers of pino and of GELF do not overlap.
	if level := scaleSyslog.parseNumber(value); level != noLevel && scale == scalePino && !p.isNotGELF {
		if p.isNotGELF = !strings.Contains(p.line, `"short_message"`); !p.isNotGELF {
			return level
		}
	}
	return scale.parseNumber(value)
}

// findNameBounds returns the field name around offset, cut one byte beyond the longest level field on each side.
func findNameBounds(line string, offset int) (start, end int) {
	isFieldByte := func(character byte) bool { return isWordByte[character] || character == '.' || character == '@' }
	start, end = offset, offset
	for start > 0 && offset-start <= maxLevelFieldBytes && isFieldByte(line[start-1]) {
		start--
	}
	for end < len(line) && end-offset <= maxLevelFieldBytes && isFieldByte(line[end]) {
		end++
	}
	return start, end
}

// getFieldValue returns the word in `"name": word`, `name=word` or their quoted forms, where the name is
// line[start:end], or "".
func getFieldValue(line string, start, end int) (word string, isJSON bool) {
	rest, hasValue := strings.CutPrefix(line[end:], "=")
	isJSON = start > 0 && line[start-1] == '"' && strings.HasPrefix(line[end:], `"`)
	if isJSON {
		rest, hasValue = strings.CutPrefix(skipSpace(line[end+1:]), ":")
		rest = skipSpace(rest)
	} else if start > 0 && !isSpace(line[start-1]) {
		return "", false
	}
	rest, isQuoted := strings.CutPrefix(rest, `"`)
	word = getLevelWord(rest)
	if !hasValue || isQuoted && !strings.HasPrefix(skipSpace(rest[len(word):]), `"`) {
		return "", false
	}
	return word, isJSON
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
