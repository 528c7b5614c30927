package push

import (
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"ringlog/internal/model"
)

// levelPrefixMismatches drives a shift-or search for a non-word byte followed by the first three letters of a level
// word. The words are in eight groups, by their first letter. Bit g of byte k of an element is set if that character
// cannot stand k bytes before the end of a prefix of group g.
var levelPrefixMismatches = func() (table [256]uint32) {
	groups := []string{"t", "d", "ia", "wn", "ev", "cl", "f", "sp"}
	for character := range table {
		table[character] = ^uint32(0)
		if !isWordByte[character] {
			table[character] >>= 8
		}
	}
	for _, name := range slices.Concat(levelNames[:]...) {
		if name.usage == usedInFieldsOnly {
			continue
		}
		group := slices.IndexFunc(groups, func(initials string) bool { return strings.Contains(initials, name.lowercase[:1]) })
		for index, letter := range []byte(name.lowercase[:3]) {
			bit := uint32(1) << (8*(2-index) + group)
			table[letter&^caseBit] &^= bit
			if name.usage != usedIfUppercaseTag {
				table[letter] &^= bit
			}
		}
	}
	return table
}()

// findLevel returns the level of the earliest whole word that is used as a level, or noLevel. It tests four offsets per step.
func (c *wordClassifier) findLevel() model.Level {
	line, table := c.line, &levelPrefixMismatches
	// The start of the line counts as white space.
	space := uint64(table[' '])
	state := space>>8 | space>>16 | space>>24
	offset := 0
	for ; offset+4 <= len(line); offset += 4 {
		chunk := line[offset : offset+4]
		state |= uint64(table[chunk[0]]) | uint64(table[chunk[1]])<<8 | uint64(table[chunk[2]])<<16 | uint64(table[chunk[3]])<<24
		// A prefix and the byte before it take four bytes, so at most one ends in a chunk.
		if matches := ^uint32(state); matches != 0 {
			if level := c.classifyWord(offset + bits.TrailingZeros32(matches)/8 - 2); level != noLevel {
				return level
			}
		}
		state >>= 32
	}
	for start := max(offset-2, 0); start < len(line)-2; start++ {
		if start > 0 && isWordByte[line[start-1]] {
			continue
		}
		if level := c.classifyWord(start); level != noLevel {
			return level
		}
	}
	return noLevel
}

// wordClassifier decides from its surroundings whether a level name is the level of line.
type wordClassifier struct {
	line string
	// pathEnd is the end of the last path or URL. Nothing before it is read again, so the work is linear in the line.
	pathEnd int
	// acceptsNameParts also accepts a word that is a part of a name or the value of a pair, as origins require.
	acceptsNameParts bool
	// confidence is that of the word that findLevel has found.
	confidence confidence
	// pairValue is the first word before that one that yields to a marked word, as in mode=debug or debug:true.
	pairValue detection
}

// classifyWord returns the level of the word at start, or noLevel. Calls must have increasing values of start.
func (c *wordClassifier) classifyWord(start int) model.Level {
	word := getLevelWord(c.line[start:])
	name := findLevelName(word)
	if name == nil || start < c.pathEnd {
		return noLevel
	}
	before, after := c.line[c.pathEnd:start], c.line[start+len(word):]
	if !name.isUsedAsLevel(before, word, after) || isInKey(before, after) {
		return noLevel
	}
	// These checks precede measurePathRest, which reads the whole token, and must not do that for each of its words.
	isValue := !c.acceptsNameParts && strings.HasSuffix(strings.TrimSuffix(before, `"`), "=")
	isWeakValue := !isUppercase(word) && (isValue || !c.acceptsNameParts && mayBeNameOrKey(before, after))
	if isWeakValue && c.pairValue.confidence != noConfidence || !c.acceptsNameParts && isInName(before, word, after) {
		return noLevel
	}
	if length, isPath := measurePathRest(before, word, after); isPath {
		c.pathEnd = start + len(word) + length
		return noLevel
	}
	switch {
	case isWeakValue:
		c.pairValue = detection{name.level, plainWordConfidence}
		return noLevel
	case isValue:
		c.confidence, c.pairValue = plainWordConfidence, detection{}
	default:
		c.confidence = getWordConfidence(before, word, after)
	}
	return name.level
}

func getWordConfidence(before, word, after string) confidence {
	isColumn := endsWithAny(before, "\t") && startsWithAny(after, "\t")
	// winston writes "info: " after its timestamp.
	followsTimestamp := startsWithAny(after, ":") && endsWithAny(strings.TrimSuffix(before, " "), "0123456789Z]")
	if isUppercase(word) || isTag(before, word, after) || isColumn || followsTimestamp {
		return markedWordConfidence
	}
	return plainWordConfidence
}

// nameSeparators join the parts of the name of a logger, a header, a host or a mailbox.
var nameSeparators = [...]string{".", "-", "@", "+", "$", ":", "::"}

// mayBeNameOrKey reports whether the word between before and after ends a qualified name, as in "sqlite3.Warning:", or
// has a value after its colon. The form does not distinguish debug:true from error:timeout.
func mayBeNameOrKey(before, after string) bool {
	if !startsWithAny(after, ":") || endsWithAny(before, ":") {
		return false
	}
	return len(after) > 1 && isWordByte[after[1]] || endsWithAny(before, ".") && !isSyslogFacility(before[:len(before)-1])
}

// isInName reports whether word is only a part of a name, as in uvicorn.error, app:error, trace-id, info@example.com,
// --debug and debug/main.go, or of a word with accented letters.
func isInName(before, word, after string) bool {
	previous, _ := utf8.DecodeLastRuneInString(before)
	next, _ := utf8.DecodeRuneInString(after)
	if unicode.Is(unicode.Latin, previous) || unicode.Is(unicode.Latin, next) {
		return true
	}
	var left, right string
	for _, separator := range nameSeparators {
		if rest, isJoined := strings.CutSuffix(before, separator); isJoined && rest != "" && isWordByte[rest[len(rest)-1]] {
			left = separator
		}
		if rest, isJoined := strings.CutPrefix(after, separator); isJoined && rest != "" && isWordByte[rest[0]] {
			right = separator
		}
	}
	switch {
	case left == "" && right == "":
		return !isUppercase(word) && (strings.HasSuffix(before, " --") || strings.HasSuffix(before, " -") || startsWithAny(after, "/"))
	case left == "." && (right == "" || right == ":"):
		// Monolog writes app.ERROR:, Java java.lang.Error:, and syslog daemon.err.
		isChannelTag := startsWithAny(after, ":") && (isUppercase(word) || word == "Error" || word == "Warning")
		return !isChannelTag && !isSyslogFacility(before[:len(before)-1])
	case left == ":" && (right == "" || right == ":"):
		return !isUppercase(word) && !isLevelAfterColon(before, after)
	case left == "" && right == ":":
		return !isUppercase(word) && strings.EqualFold(word, "trace")
	case isUppercase(word) && (left == "::" || right == "::"):
		return false
	case isUppercase(word) && (left == "-" || right == "-"):
		// A layout such as TIME-LOGGER-LEVEL-MESSAGE begins with the time or the level.
		name := getLastName(before)
		return before != "" && (name == "" || !isDigit(name[0])) || startsWithAny(skipName(after), "=:") && right != ""
	}
	return true
}

// isLevelAfterColon reports whether the word after the colon that ends before is a level as in [core:error],
// a.c:10:error, "ld:error: " and level:error. The name of a logger can have those forms too, but then its level follows.
func isLevelAfterColon(before, after string) bool {
	name := getLastName(before[:len(before)-1])
	if field := findKnownField(nil, name); field != nil && len(field.rules) > 0 {
		return true
	}
	nextWord := getLevelWord(strings.TrimLeft(after[:min(len(after), maxNameBytes)], " \t:-|[]<>"))
	if findLevelName(nextWord) != nil && isUppercase(nextWord) {
		return false
	}
	followsFacility := isSyslogFacility(name) && !endsWithAny(before[:len(before)-1-len(name)], ":")
	return isDigit(name[0]) || followsFacility || strings.HasPrefix(after, ": ") || startsWithAny(after, "]>|")
}

// isSyslogFacility reports whether the name that text ends with is a facility.
func isSyslogFacility(text string) bool { return slices.Contains(syslogFacilities, getLastName(text)) }

// maxNameBytes bounds the text that is read on each side of a word, so that the work is linear in the line.
const maxNameBytes = 64

func isNameByte(character byte) bool {
	return isWordByte[character] || character == '.' || character == '-'
}

// getLastName returns the name that text ends with.
func getLastName(text string) string {
	start := len(text)
	for start > max(0, len(text)-maxNameBytes) && isNameByte(text[start-1]) {
		start--
	}
	return text[start:]
}

// skipName returns text without the name that it starts with.
func skipName(text string) string {
	end := 0
	for end < min(len(text), maxNameBytes) && isNameByte(text[end]) {
		end++
	}
	return text[end:]
}

func isUppercase(word string) bool { return word[0]&caseBit == 0 && word[len(word)-1]&caseBit == 0 }

func endsWithAny(text, characters string) bool {
	return text != "" && strings.IndexByte(characters, text[len(text)-1]) >= 0
}

func startsWithAny(text, characters string) bool {
	return text != "" && strings.IndexByte(characters, text[0]) >= 0
}

func (n *levelName) isUsedAsLevel(before, word, after string) bool {
	switch n.usage {
	case usedIfMarked:
		isNumber := n.lowercase == "inf" && endsWithAny(before, "+-=")
		return !isNumber && (isUppercase(word) || word == "Information" || isTag(before, word, after))
	case usedIfUppercaseTag:
		return isUppercase(word) && isTag(before, word, after)
	}
	return n.usage == usedAnywhere
}

var syslogFacilities = strings.Fields("kern user mail daemon auth syslog lpr news uucp cron authpriv ftp " +
	"local0 local1 local2 local3 local4 local5 local6 local7")

// isTag reports whether word is delimited as in [notice], [core:notice], | NOTICE |, Notice: or daemon.notice.
func isTag(before, word, after string) bool {
	if strings.HasPrefix(after, ":") && (before == "" || word[0]&caseBit == 0) {
		return true
	}
	before, after = strings.TrimRight(before, " "), strings.TrimLeft(after, " ")
	if endsWithAny(before, "[<|:") && startsWithAny(after, "]>|") {
		return true
	}
	if !endsWithAny(before, ".:") {
		return false
	}
	before = strings.TrimRight(before[:len(before)-1], " ")
	return slices.ContainsFunc(syslogFacilities, func(facility string) bool { return strings.HasSuffix(before, facility) })
}

// isInKey reports whether the word between before and after is a logfmt key, or lies in the quoted key of an object.
func isInKey(before, after string) bool {
	const maxKeyBytes = 64
	if strings.HasPrefix(after, "=") || strings.HasPrefix(after, "':") && strings.HasSuffix(before, "'") {
		return true
	}
	closingQuote := strings.IndexByte(after[:min(len(after), maxKeyBytes)], '"')
	if closingQuote < 0 || !strings.HasPrefix(skipSpace(after[closingQuote+1:]), ":") {
		return false
	}
	before = before[max(0, len(before)-2*maxKeyBytes):]
	openingQuote := strings.LastIndexByte(before, '"')
	return openingQuote >= 0 && endsWithAny(strings.TrimRight(before[:openingQuote], "\\ \t\r\n"), "{,")
}

// isPathByte holds the bytes that may appear in a URL or a file path.
var isPathByte = func() (table [256]bool) {
	for character := range table {
		table[character] = character > ' ' && strings.IndexByte(`"'<>|`, byte(character)) < 0
	}
	return table
}()

// measurePathRest reports whether word lies in a URL or a file path, and returns how many bytes of after belong to it.
func measurePathRest(before, word, after string) (length int, isPath bool) {
	start := len(before)
	for start > 0 && isPathByte[before[start-1]] {
		start--
	}
	token := before[start:]
	separator := strings.LastIndexAny(token, `/\?`)
	if separator < 0 {
		return 0, false
	}
	hasQuery := strings.Contains(token, "?")
	if !hasQuery {
		// Neither [main/INFO] nor /src/a.c:10:error is a path to its end.
		if isUppercase(word) && token[0] != '/' && !strings.Contains(token, "://") && !strings.Contains(token, "=/") ||
			strings.ContainsAny(token[separator:], pathTerminators) {
			return 0, false
		}
	}
	for length < len(after) && isPathByte[after[length]] && (hasQuery || !startsWithAny(after[length:], pathTerminators)) {
		hasQuery = hasQuery || after[length] == '?'
		length++
	}
	return length, true
}

// pathTerminators end a path that has no query string.
const pathTerminators = ",;:[]()"
