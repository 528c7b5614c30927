package pipeline

import (
	"bytes"
	"slices"

	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// A block of wide lines has a hundred shapes of fifty pieces, which differ mostly in members that a query does not read.
// A pieceReducer removes those members from one piece. The reduced pieces of all shapes then form a few short examples,
// from which the parser extracts the same labels, and gets the same error, as from the whole lines.
//
// A piece is reduced without its neighbors, so the result states the boundary that it assumes before it. A shape is reduced
// only if each piece ends at a boundary that the next one assumes. Any other shape is parsed whole.

// boundaries is a set of positions in the syntax of a line.
type boundaries uint8

const (
	atLineStart boundaries = 1 << iota
	afterUnquotedField
	// afterQuotedField is before the closing quote.
	afterQuotedField
	atLineEnd
)

// examplePiece is literal, a field unless class is shred.ClassNone, and suffix.
type examplePiece struct {
	literal []byte
	class   shred.Class
	suffix  string
}

// reducedPiece replaces a piece that starts at one of starts. The zero value replaces none.
type reducedPiece struct {
	examplePiece
	starts, end boundaries
}

// pieceReducer returns a result that does not alias piece.
type pieceReducer func(piece *shred.Piece) reducedPiece

// cutFieldQuotes returns the literal of piece without the quotes of the adjacent fields, and the boundaries that those imply.
func cutFieldQuotes(piece *shred.Piece) (text []byte, start, end boundaries) {
	quote := []byte{'"'}
	text, followsQuoted := bytes.CutPrefix(piece.Literal, quote)
	start = afterUnquotedField
	if followsQuoted {
		start = afterQuotedField
	}
	switch {
	case piece.Class == shred.ClassNone:
		return text, start, atLineEnd
	case piece.Class == shred.ClassQuoted && bytes.HasSuffix(text, quote):
		return text[:len(text)-1], start, afterQuotedField
	case piece.Class == shred.ClassQuoted || piece.Class == shred.ClassAny:
		return nil, 0, 0
	}
	return text, start, afterUnquotedField
}

// addField ends p with a field of class, in its quotes.
func (p *examplePiece) addField(class shred.Class) {
	p.class = class
	if class == shred.ClassQuoted {
		p.literal = append(p.literal, '"')
		p.suffix = `"`
	}
}

// reducedObjectStart gives each reduced object a first member, so that all others follow a comma. It yields no label.
const reducedObjectStart = `{"":null`

// newJSONReducer returns a reducer that keeps the members whose key isNeeded. It also keeps all objects and arrays, since
// their nesting decides whether the line is valid.
func newJSONReducer(isNeeded func(key []byte) bool) pieceReducer {
	return func(piece *shred.Piece) reducedPiece {
		text, start, end := cutFieldQuotes(piece)
		if piece.Class == shred.ClassBare || piece.Class == shred.ClassProse {
			return reducedPiece{}
		}
		reduced, scanner := reducedPiece{starts: start, end: end}, jsonScanner{data: text}
		isFirstMember := start == afterUnquotedField && scanner.test('{')
		if isFirstMember {
			reduced.starts = atLineStart
			reduced.literal = []byte(reducedObjectStart)
		}
		for isAtEnd := false; !isAtEnd; {
			switch {
			case scanner.test('}'):
				reduced.literal = append(reduced.literal, '}')
				isFirstMember = false
				isAtEnd = end == atLineEnd && scanner.isValidAtEnd()
			case isFirstMember || scanner.test(','):
				isFirstMember, isAtEnd = reduced.addJSONMember(&scanner, piece.Class, isNeeded)
			default:
				return reducedPiece{}
			}
		}
		return reduced
	}
}

// addJSONMember reads a key and then a value, the start of an object, or the end of the text, where a field of class follows.
func (p *examplePiece) addJSONMember(scanner *jsonScanner, class shred.Class, isNeeded func(key []byte) bool) (isObject, isField bool) {
	start := scanner.position
	key := scanner.readKey()
	isField = class != shred.ClassNone && scanner.isValidAtEnd()
	isArray := isField && class == shred.ClassArray || scanner.peek() == '['
	if isObject = scanner.test('{'); !isObject && !isField {
		scanner.readValue()
	}
	if !isObject && !isArray && !key.hasEscapes && !isNeeded(key.text) {
		return false, isField
	}
	p.literal = append(append(p.literal, ','), scanner.data[start:scanner.position]...)
	if isObject {
		p.literal = append(p.literal[:len(p.literal)-1], reducedObjectStart...)
	} else if isField {
		p.addField(class)
	}
	return isObject, isField
}

// newFlattenerReducer returns the reducer of the json stage without arguments, in which a label name ends with its key.
func newFlattenerReducer(parser *shapeParser) pieceReducer {
	var buffer []byte
	return newJSONReducer(func(key []byte) bool {
		buffer = appendSanitized(append(buffer[:0], '_'), key)
		return slices.ContainsFunc(parser.names, func(name []byte) bool { return bytes.HasSuffix(name, buffer[1:]) })
	})
}

// newKeyReducerFactory returns compiledStage.newReducer for a JSON parser that reads only the members with keys.
func newKeyReducerFactory(keys ...string) func(*shapeParser) pieceReducer {
	if slices.Contains(keys, "") {
		return nil // The parser would find the member of reducedObjectStart.
	}
	return func(*shapeParser) pieceReducer {
		return newJSONReducer(func(key []byte) bool { return slices.Contains(keys, string(key)) })
	}
}

// newLogfmtReducer returns a reducer that keeps the pairs from which parser extracts a label.
func newLogfmtReducer(parser *shapeParser) pieceReducer {
	return func(piece *shred.Piece) reducedPiece {
		text, start, end := cutFieldQuotes(piece)
		// A byte order mark belongs to a key, unless it starts the line.
		if bytes.Contains(text, []byte(model.ByteOrderMark)) {
			return reducedPiece{}
		}
		reduced := reducedPiece{starts: start, end: end}
		if end == afterUnquotedField {
			reduced.end |= atLineEnd
		}
		if start == afterUnquotedField {
			reduced.starts = atLineStart
			if len(text) > 0 && text[0] <= ' ' {
				reduced.starts |= afterUnquotedField
			}
		}
		whole, example := examplePiece{literal: slices.Clip(text)}, &parser.example
		whole.addField(piece.Class)
		example.reset()
		example.addPiece(&whole, 0, false)
		if parser.test(example) < len(example.text) {
			return reducedPiece{}
		}
		for rest := example.text; len(rest) > 0; {
			if rest[0] <= ' ' {
				rest = rest[1:]
				continue
			}
			pairStart := len(example.text) - len(rest)
			_, _, rest, _ = cutLogfmtPair(rest, false)
			pairEnd := len(example.text) - len(rest)
			if parser.parseLine(example.text[pairStart:pairEnd]); len(parser.state.labels) > 0 {
				reduced.literal = append(append(reduced.literal, ' '), text[pairStart:min(pairEnd, len(text))]...)
				if pairEnd > len(text) {
					reduced.addField(piece.Class)
				}
			}
		}
		return reduced
	}
}
