package pipeline

import (
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// placeholders holds a value of each class, and blanks the value that a parser may treat as missing, if there is one.
var (
	placeholders = [...]string{
		shred.ClassAny: "x", shred.ClassQuoted: "x", shred.ClassScalar: "1", shred.ClassBare: "x", shred.ClassProse: "x", shred.ClassArray: "[]",
	}
	blanks = [len(placeholders)][]byte{shred.ClassQuoted: {}, shred.ClassScalar: []byte("null")}
)

// exampleLine is a line of one shape, with a placeholder for each field.
type exampleLine struct {
	text   []byte
	fields []exampleField
}

// exampleField is the range of a placeholder. position is the index of its piece in the example.
type exampleField struct {
	start, end, position int
	class                shred.Class
}

// noPosition is the position of no piece.
const noPosition = -1

func (e *exampleLine) reset() {
	e.text = e.text[:0]
	e.fields = e.fields[:0]
}

// addPiece appends the piece at position. If isBlank is true, its field becomes the blank of its class, as a literal.
func (e *exampleLine) addPiece(piece *examplePiece, position int, isBlank bool) {
	e.text = append(e.text, piece.literal...)
	if isBlank {
		e.text = append(e.text, blanks[piece.class]...)
	} else if piece.class != shred.ClassNone {
		start := len(e.text)
		e.text = append(e.text, placeholders[piece.class]...)
		e.fields = append(e.fields, exampleField{start, len(e.text), position, piece.class})
	}
	e.text = append(e.text, piece.suffix...)
}

// locate returns the range of value in e.text, which is empty unless value is a non-empty slice of it.
func (e *exampleLine) locate(value []byte) (start, end int) {
	start = cap(e.text) - cap(value)
	if len(value) == 0 || start < 0 || start >= len(e.text) || &e.text[start] != &value[0] {
		return 0, 0
	}
	return start, start + len(value)
}

// shapeTest returns the length of a prefix of the example that a parser splits into the same complete tokens in every line
// of the shape, with no field in a key.
type shapeTest func(example *exampleLine) (length int)

// newJSONShapeTest returns the test of a json stage. entersArrays is true if it extracts elements of arrays.
func newJSONShapeTest(entersArrays bool) shapeTest {
	return func(e *exampleLine) (length int) {
		if len(e.fields) > 0 {
			scanner := newJSONScanner(e.text[:e.fields[0].start])
			if first := scanner.peek(); first != 0 && first != '{' && first != '[' && first != model.ByteOrderMark[0] {
				return len(e.text) // The parser fails before the first field.
			}
		}
		fields, depth := e.fields, 0
		for position := 0; len(fields) > 0; position++ {
			field := &fields[0]
			switch character := e.text[position]; {
			case position == field.start:
				isOpaque := field.class == shred.ClassScalar ||
					field.class == shred.ClassArray && !entersArrays && depth+shred.MaxArrayDepth < maxJSONDepth
				if !isOpaque || !isMemberValue(e.text[:field.start], e.text[field.end:]) {
					return length
				}
				position = field.end - 1
				fields = fields[1:]
			case character == '{' || character == '[':
				depth++
			case character == '}' || character == ']':
				depth--
			case character == ',':
				length = position + 1
			case character == '"':
				content, isClosed := cutQuoted(e.text[position+1:])
				end := position + 1 + len(content.text)
				if !isClosed || field.start < end {
					if field.class != shred.ClassQuoted || field.start != position+1 || field.end != end ||
						!isMemberValue(e.text[:position], e.text[end+1:]) {
						return length
					}
					fields = fields[1:]
				}
				position = end
			}
		}
		return len(e.text)
	}
}

// isMemberValue reports whether the text between before and after is the whole value of a member of a JSON object.
func isMemberValue(before, after []byte) bool {
	last := len(before) - 1
	for last >= 0 && before[last] == ' ' {
		last--
	}
	next := skipSpace(after, 0)
	return last >= 0 && before[last] == ':' && next < len(after) && (after[next] == ',' || after[next] == '}')
}

// newLogfmtShapeTest returns the test of a logfmt stage that is not strict.
func newLogfmtShapeTest(keepEmpty bool) shapeTest {
	return func(e *exampleLine) int {
		fields := e.fields
		contentStart, _ := e.locate(model.TrimFraming(e.text))
		for rest := e.text[contentStart:]; len(fields) > 0; {
			if rest[0] <= ' ' {
				rest = rest[1:]
				continue
			}
			pairStart := len(e.text) - len(rest)
			if rest[0] == '"' {
				// A field up to the byte after the closing quote decides whether this is a quoted key.
				if key, isClosed := cutQuoted(rest[1:]); !isClosed || fields[0].start <= pairStart+len(key.text)+len(`""`) {
					return pairStart
				}
			}
			var value token
			_, value, rest, _ = cutLogfmtPair(rest, false)
			pairEnd := len(e.text) - len(rest)
			start, end := e.locate(value.text)
			isQuoted := start > 0 && e.text[start-1] == '"'
			for ; len(fields) > 0 && fields[0].start < pairEnd; fields = fields[1:] {
				isOpaque := false
				switch field := fields[0]; field.class {
				case shred.ClassQuoted:
					isOpaque = isQuoted && field.start == start && field.end == end
				case shred.ClassBare, shred.ClassScalar:
					isOpaque = !isQuoted && field.start >= start && field.end <= end
				case shred.ClassProse:
					// Words without an equals sign give no label.
					isOpaque = !keepEmpty && field.start == pairStart && field.end == pairEnd
				default:
				}
				if !isOpaque {
					return pairStart
				}
			}
		}
		return len(e.text)
	}
}
