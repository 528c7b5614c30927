package pipeline

import (
	"ringlog/internal/jsonescape"
	"ringlog/internal/model"
)

// maxJSONDepth is the nesting depth above which a line is not valid JSON.
const maxJSONDepth = 128

// jsonScanner reads JSON without allocating. It accepts any bytes and escapes inside a string, and the numbers NaN,
// Infinity and -Infinity, which Python writes. After a syntax error, hasFailed is true and the scanner is at the end of its input.
type jsonScanner struct {
	data      []byte
	position  int
	depth     int
	hasFailed bool
}

// token is the source text of a value. The text of a string excludes its quotes.
type token struct {
	text       []byte
	hasEscapes bool
}

func newJSONScanner(line []byte) jsonScanner { return jsonScanner{data: model.TrimFraming(line)} }

func (j *jsonScanner) fail() { j.position, j.hasFailed = len(j.data), true }

// peek skips white space, and returns the next byte, or 0 at the end.
func (j *jsonScanner) peek() byte {
	for ; j.position < len(j.data); j.position++ {
		character := j.data[j.position]
		if character > ' ' || character != ' ' && character != '\t' && character != '\n' && character != '\r' {
			return character
		}
	}
	return 0
}

func (j *jsonScanner) test(character byte) bool {
	if j.peek() != character {
		return false
	}
	j.position++
	return true
}

// closerDistance is the difference between } and {, and between ] and [.
const closerDistance = 2

// open enters the object or array that starts with opener, and reports whether it has an element.
func (j *jsonScanner) open(opener byte) bool {
	if !j.test(opener) || j.depth == maxJSONDepth {
		j.fail()
		return false
	}
	if j.test(opener + closerDistance) {
		return false
	}
	j.depth++
	return true
}

// next follows an element of the container that starts with opener, and reports whether another one follows.
func (j *jsonScanner) next(opener byte) bool {
	if j.test(',') {
		return true
	}
	if j.depth--; !j.test(opener + closerDistance) {
		j.fail()
	}
	return false
}

// isValidAtEnd reports whether the input had no error, and has nothing left but white space.
func (j *jsonScanner) isValidAtEnd() bool {
	j.peek()
	return !j.hasFailed && j.position == len(j.data)
}

func (j *jsonScanner) readKey() token {
	key := j.readString()
	if !j.test(':') {
		j.fail()
	}
	return key
}

func (j *jsonScanner) readString() token {
	if j.test('"') {
		if content, ok := cutQuoted(j.data[j.position:]); ok {
			j.position += len(content.text) + 1
			return content
		}
	}
	j.fail()
	return token{}
}

// readValue reads a value of any type.
func (j *jsonScanner) readValue() token {
	first := j.peek()
	start := j.position
	switch first {
	case '"':
		text := j.readString()
		j.requireScalarEnd()
		return text
	case '{', '[':
		for hasMore := j.open(first); hasMore; hasMore = j.next(first) {
			if first == '{' {
				j.readKey()
			}
			j.readValue()
		}
	case 't':
		j.skipWord("true")
	case 'f':
		j.skipWord("false")
	case 'n':
		j.skipWord("null")
	case 'N':
		j.skipWord("NaN")
	default:
		j.skipNumber()
	}
	return token{text: j.data[start:j.position]}
}

func (j *jsonScanner) skipWord(word string) {
	if end := j.position + len(word); end <= len(j.data) && string(j.data[j.position:end]) == word {
		j.position = end
		j.requireScalarEnd()
	} else {
		j.fail()
	}
}

// requireScalarEnd fails if the text continues with anything but a separator. The scalar that was read is then only a
// prefix of what the writer meant, as 0 is of 007.
func (j *jsonScanner) requireScalarEnd() {
	end := j.position
	if next := j.peek(); next != ',' && next != '}' && next != ']' && j.position < len(j.data) {
		j.fail()
	} else {
		j.position = end
	}
}

func (j *jsonScanner) skipNumber() {
	j.skipEither('-', '-')
	if j.position < len(j.data) && j.data[j.position] == 'I' {
		j.skipWord("Infinity")
		return
	}
	if !j.skipEither('0', '0') {
		j.skipDigits()
	}
	if j.skipEither('.', '.') {
		j.skipDigits()
	}
	if j.skipEither('e', 'E') {
		j.skipEither('+', '-')
		j.skipDigits()
	}
	if j.position == len(j.data) && j.depth > 0 {
		j.fail() // The line is truncated, so the number may have had more digits.
	}
	j.requireScalarEnd()
}

func (j *jsonScanner) skipEither(a, b byte) bool {
	if j.position == len(j.data) || j.data[j.position] != a && j.data[j.position] != b {
		return false
	}
	j.position++
	return true
}

func (j *jsonScanner) skipDigits() {
	if end := findNonDigit(j.data, j.position); end == j.position {
		j.fail()
	} else {
		j.position = end
	}
}

// skipExcludedMembers passes over the members that needed excludes, as long as they are strings or plain numbers, have
// at most one space before their key and value, and are followed by a comma. It is the hot path of a projection, so it
// keeps its state in registers; the other methods read whatever it leaves.
func (j *jsonScanner) skipExcludedMembers(needed *projection) {
	data := j.data
	for position := skipSpace(data, j.position); position+2 < len(data); position = skipSpace(data, j.position) {
		if data[position] != '"' || !needed.excludesKey(data[position+1:position+2]) {
			return
		}
		if position = jsonescape.FindDelimiter(data, position+2); position+3 >= len(data) || data[position] != '"' || data[position+1] != ':' {
			return
		}
		switch position = skipSpace(data, position+2); {
		case data[position] == '"':
			for position = jsonescape.FindDelimiter(data, position+1); position < len(data) && data[position] != '"'; {
				position = jsonescape.FindDelimiter(data, position+2)
			}
			position++
		case data[position]-'1' < 9:
			if position = findNonDigit(data, position+1); position+1 < len(data) && data[position] == '.' && data[position+1]-'0' <= 9 {
				position = findNonDigit(data, position+2)
			}
		default:
			return
		}
		if position >= len(data) || data[position] != ',' {
			return
		}
		j.position = position + 1
	}
}

func skipSpace(data []byte, index int) int {
	if index < len(data) && data[index] == ' ' {
		return index + 1
	}
	return index
}

func findNonDigit(data []byte, index int) int {
	for index < len(data) && data[index]-'0' <= 9 {
		index++
	}
	return index
}

// cutQuoted returns the bytes of data before its first unescaped double quote, and whether there is one.
func cutQuoted(data []byte) (content token, ok bool) {
	for index := jsonescape.FindDelimiter(data, 0); index < len(data); index = jsonescape.FindDelimiter(data, index+2) {
		if data[index] == '"' {
			content.text = data[:index]
			return content, true
		}
		content.hasEscapes = true
	}
	return token{}, false
}

// decode returns the value of t, which it stores in s if it has escapes.
func (t token) decode(s *state) []byte {
	if !t.hasEscapes {
		return t.text
	}
	return s.commit(t.appendValue(s.arena))
}

// appendValue appends t without its escapes. Those that JSON lacks are decoded only if jsonescape.IsEscaped holds.
func (t token) appendValue(dst []byte) []byte {
	return jsonescape.AppendUnescaped(dst, t.text, jsonescape.IsEscaped(t.text))
}

func (t token) hasInvalidEscape() bool { return t.hasEscapes && jsonescape.HasInvalidEscape(t.text) }
