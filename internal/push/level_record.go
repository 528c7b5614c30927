package push

import (
	"strings"

	"ringlog/internal/jsonescape"
)

// lineRecord holds what the JSON members or the logfmt pairs of a line say about its level. It accepts malformed and
// truncated lines, and free text around the fields. It holds offsets, so that a line on the stack stays there.
type lineRecord struct {
	// fields holds the top level, and nestedFields the members of the objects in it.
	fields, nestedFields levelFields
	// otherValue is a level name that is the whole value of an unknown field, as in "type":"error".
	otherValue detection
	// messageStart and messageEnd bound the value of the field among messageNames, with its escapes.
	messageStart, messageEnd int
	messagePrecedence        uint8
	// hasText is true if the line has free text. textEnd is the end of the free text before the first level field, or 0.
	hasText bool
	textEnd int
	// isDecided is true if the rest of the line cannot change the level, and is not read.
	isDecided bool
}

// hasMessage reports whether the line is a record with a message.
func (r *lineRecord) hasMessage() bool { return r.messagePrecedence > 0 && !r.hasText }

// read replaces r with the fields of line.
func (r *lineRecord) read(line string) {
	*r = lineRecord{}
	if rest := skipSpace(line); strings.HasPrefix(rest, "{") {
		end := r.readObject(line, len(line)-len(rest)+1, nil, 0)
		if r.fields.hasLevel || skipSpace(line[end:]) == "" {
			return
		}
	}
	r.readPairs(line)
	var syntax syntaxCursor
	for offset := 0; !r.fields.hasLevel; {
		distance := strings.IndexByte(line[offset:], '{')
		if distance < 0 {
			return
		}
		if offset += distance + 1; !syntax.advanceTo(line, offset) {
			r.textEnd = offset - 1
			offset = r.readObject(line, offset, nil, 0)
		}
	}
}

// findStringEnd returns the offset of the quote that closes the string whose content begins at start, or len(line).
func findStringEnd(line string, start int) int {
	for offset := start; offset < len(line); offset += len(`\"`) {
		if offset = jsonescape.FindDelimiter(viewBytes(line), offset); offset < len(line) && line[offset] == '"' {
			return offset
		}
	}
	return len(line)
}

// skipContainer returns the offset after the object or array whose content begins at offset.
func skipContainer(line string, offset int) int {
	for depth := 1; depth > 0 && offset < len(line); offset++ {
		switch line[offset] {
		case '"':
			offset = findStringEnd(line, offset+1)
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		}
	}
	return min(offset, len(line))
}

func skipSpaceAt(line string, offset int) int {
	for offset < len(line) && isSpace(line[offset]) {
		offset++
	}
	return offset
}

// readObject reads the members of the object whose content begins at offset, and returns the offset after it. The object is
// the value of parent, and depth objects enclose it.
func (r *lineRecord) readObject(line string, offset int, parent *knownField, depth int) int {
	for offset < len(line) && !r.isDecided {
		offset++
		switch line[offset-1] {
		case '}':
			return offset
		case '{', '[':
			offset = skipContainer(line, offset)
		case '"':
			end := findStringEnd(line, offset)
			name := line[offset:end]
			if offset = skipSpaceAt(line, end+1); offset < len(line) && line[offset] == ':' {
				offset = r.readMember(line, skipSpaceAt(line, offset+1), name, parent, depth)
			}
		}
	}
	return len(line)
}

// readMember reads the value at start of the member name, and returns the offset at which readObject continues.
func (r *lineRecord) readMember(line string, start int, name string, parent *knownField, depth int) (next int) {
	if start == len(line) {
		return start
	}
	var field *knownField
	if depth == 0 || parent != nil {
		field = findKnownField(parent, name)
	}
	end := start
	switch line[start] {
	case '{':
		if field != nil {
			r.fields.formats |= field.formats
		}
		if depth == 0 || field != nil && field.isParent {
			return r.readObject(line, start+1, field, depth+1)
		}
		return start
	case '"':
		start++
		end = findStringEnd(line, start)
		next = end + 1
	default:
		for end < len(line) && isWordByte[line[end]] {
			end++
		}
		next = end
	}
	if depth == 0 || field != nil {
		r.addField(field, line, start, end)
	} else if nested := findKnownField(nil, name); nested != nil && depth == 1 {
		r.nestedFields.addField(nested, line[start:end])
	}
	return next
}

// addField adds the value line[start:end] of field, which is nil for an unknown name. It reports whether that is
// the first level of the line.
func (r *lineRecord) addField(field *knownField, line string, start, end int) (isFirstLevel bool) {
	if !r.fields.hasLevel && end-start <= maxLevelWordBytes && (field == nil || field.messagePrecedence > 0) {
		r.addOtherValue(line[start:end])
	}
	if field == nil {
		return false
	}
	if field.messagePrecedence > r.messagePrecedence && (end > start || line[start-1] == '"') {
		r.messageStart, r.messageEnd, r.messagePrecedence = start, end, field.messagePrecedence
	}
	hadLevel := r.fields.hasLevel
	if r.fields.addField(field, line[start:end]); hadLevel || !r.fields.hasLevel {
		return false
	}
	r.isDecided = field == commonLevelField && line[start] >= 'A' && !mayOverrideCommonLevel(line[end:])
	return true
}

// addOtherValue keeps the value with the strongest confidence, and of those the most severe.
func (r *lineRecord) addOtherValue(value string) {
	name := findLevelName(value)
	if name == nil || !name.isUsedAsLevel("=", value, "") {
		return
	}
	found := detection{name.level, getWordConfidence("", value, "")}
	if found.confidence > r.otherValue.confidence || found.confidence == r.otherValue.confidence && found.level > r.otherValue.level {
		r.otherValue = found
	}
}

// readPairs reads each key=value of line that follows white space and lies outside quotes.
func (r *lineRecord) readPairs(line string) {
	offset, textEnd, startsWithText := 0, 0, false
	for offset < len(line) && !r.isDecided {
		start := skipSpaceAt(line, offset)
		equals := findUnquotedEquals(line, start)
		if equals == len(line) {
			r.hasText = r.hasText || start < len(line)
			return
		}
		keyStart := equals
		for keyStart > start && line[keyStart-1] > ' ' {
			keyStart--
		}
		if keyStart > start {
			r.hasText, textEnd, startsWithText = true, keyStart, startsWithText || offset == 0
			// Beside free text, the other fields matter only with a level field.
			if offset == 0 && !mayHaveLevelKey(line, equals) && strings.IndexByte(line, '{') < 0 {
				return
			}
		}
		var valueStart, valueEnd int
		valueStart, valueEnd, offset = findPairValue(line, equals+1)
		// A number in a sentence, as in "battery level=50", is not a level.
		if valueStart == valueEnd || startsWithText && isDigit(line[valueStart]) {
			continue
		}
		if r.addField(findKnownField(nil, line[keyStart:equals]), line, valueStart, valueEnd) {
			r.textEnd = textEnd
		}
	}
}

// findUnquotedEquals returns the offset of the first equals sign from offset on that lies outside quotes, or len(line).
func findUnquotedEquals(line string, offset int) int {
	for equals := -1; offset < len(line); {
		if equals < offset {
			distance := strings.IndexByte(line[offset:], '=')
			if distance < 0 {
				break
			}
			equals = offset + distance
		}
		distance := strings.IndexByte(line[offset:equals], '"')
		if distance < 0 {
			return equals
		}
		offset = findStringEnd(line, offset+distance+1) + 1
	}
	return len(line)
}

// findPairValue returns the bounds of the value at offset, without its quotes or a separator, and the offset after it.
func findPairValue(line string, offset int) (start, end, next int) {
	if strings.HasPrefix(line[offset:], `"`) {
		end = findStringEnd(line, offset+1)
		return offset + 1, end, end + 1
	}
	for end = offset; end < len(line) && !isSpace(line[end]); {
		end++
	}
	for next = end; endsWithAny(line[offset:end], ",;:.)]'"); {
		end--
	}
	if startsWithAny(line[offset:end], "'") { // Python's structlog writes level='info'.
		offset++
	}
	return offset, end, next
}
