package pipeline

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

var errInvalidLogfmt = newStageError("LogfmtParserErr", "the line has a malformed key=value pair")

// measureLogfmtWord returns the index of the first white space, control character, = or ", or else len(text).
func measureLogfmtWord(text []byte) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	index := 0
	for ; index+8 <= len(text); index += 8 {
		word := binary.LittleEndian.Uint64(text[index : index+8])
		equals, quotes := word^(ones*'='), word^(ones*'"')
		// The lowest set bit marks the first byte that is at most a space, or is zero in either other word.
		if found := ((word-ones*'!')&^word | (equals-ones)&^equals | (quotes-ones)&^quotes) & highBits; found != 0 {
			return index + bits.TrailingZeros64(found)>>3
		}
	}
	for index < len(text) && text[index] > ' ' && text[index] != '=' && text[index] != '"' {
		index++
	}
	return index
}

// cutLogfmtPair reads the pair that starts text. If it is malformed, rest starts at the white space after it. An
// unquoted value may contain = and ", as a URL does, unless isStrict is set.
func cutLogfmtPair(text []byte, isStrict bool) (key, value token, rest []byte, ok bool) {
	length := measureLogfmtWord(text)
	key.text, rest = text[:length], text[length:]
	if text[0] == '"' { // Go's slog quotes a key as it does a value.
		if quoted, isClosed := cutQuoted(text[1:]); isClosed && bytes.HasPrefix(text[len(quoted.text)+1:], []byte(`"=`)) {
			key, rest = quoted, text[len(quoted.text)+len(`""`):]
		}
	}
	if len(rest) > 1 && rest[0] == '=' && rest[1] == '"' {
		if value, ok = cutQuoted(rest[2:]); !ok {
			return token{}, token{}, nil, false
		}
		return key, value, rest[len(value.text)+len(`=""`):], len(key.text) > 0 && (!isStrict || !value.hasInvalidEscape())
	}
	if len(rest) > 0 && rest[0] == '=' {
		length = measureLogfmtWord(rest[1:])
		for !isStrict && 1+length < len(rest) && rest[1+length] > ' ' {
			length += 1 + measureLogfmtWord(rest[2+length:])
		}
		value.text, rest = rest[1:][:length], rest[1:][length:]
	}
	ok = len(key.text) > 0
	for len(rest) > 0 && rest[0] > ' ' {
		rest, ok = rest[1:], false
	}
	return key, value, rest, ok
}

type logfmtParser struct {
	needed            projection
	strict, keepEmpty bool
	// targets maps a key to its label names. It is nil if all keys are extracted.
	targets map[string][][]byte
	name    []byte
}

func compileLogfmt(node *syntax.Parser) stageFactory {
	var targets map[string][][]byte
	for _, extraction := range node.Extractions {
		if targets == nil {
			targets = map[string][][]byte{}
		}
		targets[extraction.Path] = append(targets[extraction.Path], []byte(extraction.Name))
	}
	return func(needed projection) stage {
		needed.needsErrors = needed.all || needed.needsErrors && node.Strict
		return (&logfmtParser{needed: needed, strict: node.Strict, keepEmpty: node.KeepEmpty, targets: targets}).run
	}
}

func (p *logfmtParser) run(s *state) bool {
	for rest, isComplete := model.TrimFraming(s.line), p.needed.isComplete(s); len(rest) > 0 && !isComplete; {
		if rest[0] <= ' ' {
			rest = rest[1:]
			continue
		}
		key, value, after, ok := cutLogfmtPair(rest, p.strict)
		if !ok && p.strict {
			s.setError(errInvalidLogfmt)
			break
		}
		if rest = after; ok && (len(value.text) > 0 || p.keepEmpty) {
			isComplete = p.addPair(s, key.decode(s), value) && p.needed.isComplete(s)
		}
	}
	return true
}

// addPair reports whether the key is extracted.
func (p *logfmtParser) addPair(s *state, key []byte, value token) bool {
	if p.targets == nil && p.needed.excludesKey(key) {
		return false
	}
	p.name = appendSanitized(p.name[:0], key)
	if p.targets == nil {
		isIncluded := p.needed.includesExtracted(p.name)
		if isIncluded {
			s.add(s.store(p.name), value.decode(s), categoryParsed)
		}
		return isIncluded
	}
	names, ok := p.targets[string(key)]
	if !ok {
		if names, ok = p.targets[string(p.name)]; !ok {
			return false
		}
	}
	decoded := value.decode(s)
	for _, name := range names {
		s.add(name, decoded, categoryParsed)
	}
	return true
}
