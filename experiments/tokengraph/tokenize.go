package tokengraph

import (
	"bytes"
	"strings"

	"github.com/zeebo/xxh3"
)

// syntax says how the value after a token's literal ends.
type syntax uint8

const (
	syntaxEnd    syntax = iota // no value: the literal ends the line
	syntaxQuoted               // a field value, up to the closing quote
	syntaxBare                 // a field value, up to a delimiter
	syntaxWord                 // a word with a digit and without a key
	syntaxID                   // a 128-bit ID without a key
	syntaxRow                  // a row of a multi-line entry, such as a stack frame
)

// maxNameLength bounds the nesting of scopes and the number of positional columns.
const maxNameLength = 96

const delimiters = " \t\n\"&'(),;=?[]{}"

var isDelimiter = func() (table [256]bool) {
	for _, character := range delimiters {
		table[character] = true
	}
	return table
}()

// token is the constant text between two values, such as `,"status":`.
type token struct {
	literal []byte
	syntax  syntax
	index   uint32
	// predicted is the token that last followed this one.
	predicted *token
	// column receives the value after the literal.
	column *column
	// successors holds the index of the next token, for each use of this one.
	successors []uint32
	// scope is the path of the enclosing JSON containers. It is empty outside JSON.
	scope           string
	scopeHash, hash uint64
}

// tokenizer splits lines into tokens and columns. Token 0 is the start of a line, and column 0 stays empty.
type tokenizer struct {
	tokens        []*token
	columns       []*column
	tokensByHash  map[uint64]*token
	columnsByName map[string]*column
	// tokenCache is a direct-mapped cache of tokensByHash.
	tokenCache [1024]*token
}

func (t *tokenizer) tokenizeLines(data []byte, lines []value) {
	t.tokens, t.columns = t.tokens[:0], t.columns[:0]
	if t.tokensByHash == nil {
		t.tokensByHash, t.columnsByName = map[uint64]*token{}, map[string]*column{}
	}
	clear(t.tokensByHash)
	clear(t.columnsByName)
	clear(t.tokenCache[:])
	start := t.addToken(token{column: t.internColumn("~")})
	for _, line := range lines {
		t.tokenizeLine(start, data[:line.end], int(line.start), line.row)
	}
}

// tokenizeLine compares data[position:] with the predicted tokens, and scans for a literal only after a mismatch.
func (t *tokenizer) tokenizeLine(source *token, data []byte, position int, row uint32) {
	for {
		next, end := source.predicted, -1
		if next != nil && bytes.HasPrefix(data[position:], next.literal) {
			end = findValueEnd(data, position+len(next.literal), next.syntax)
		}
		if end < 0 {
			next = t.scanToken(source, data, position)
			source.predicted = next
			end = findValueEnd(data, position+len(next.literal), next.syntax)
		}
		source.successors = append(source.successors, next.index)
		if next.syntax == syntaxEnd {
			return
		}
		next.column.addValue(data[position+len(next.literal):end], row)
		source, position = next, end
	}
}

// findValueEnd returns the end of the value at start, or -1 if there is none with valueSyntax.
func findValueEnd(data []byte, start int, valueSyntax syntax) int {
	switch valueSyntax {
	case syntaxQuoted:
		end := findQuoteOrEscape(data, start)
		for end < len(data) && data[end] == '\\' {
			end = findQuoteOrEscape(data, min(end+2, len(data)))
		}
		return end
	case syntaxBare:
		if end := findDelimiter(data, start); end > start {
			return end
		}
	case syntaxWord, syntaxID:
		end := findDelimiter(data, start)
		if word := data[start:end]; hasDigit(word) && skipKeySuffix(data, end) == end && classifyWord(word) == valueSyntax {
			return end
		}
	case syntaxRow:
		if length := bytes.IndexByte(data[start:], '\n'); length >= 0 {
			return start + length
		}
		return len(data)
	case syntaxEnd:
		if start == len(data) {
			return start
		}
	}
	return -1
}

// skipKeySuffix returns the position after the `=` or `":` at wordEnd, or wordEnd if there is neither.
func skipKeySuffix(data []byte, wordEnd int) int {
	switch rest := data[wordEnd:]; {
	case len(rest) > 0 && rest[0] == '=':
		return wordEnd + 1
	case len(rest) < 2 || rest[0] != '"' || rest[1] != ':':
		return wordEnd
	case len(rest) > 2 && rest[2] == ' ':
		return wordEnd + 3
	}
	return wordEnd + 2
}

// scanLiteral returns the end of the literal at position, its last word, and the syntax of the next value.
func scanLiteral(data []byte, position int) (end int, lastWord []byte, next syntax) {
	for position < len(data) {
		if data[position] == '\n' {
			return position + 1, data[position : position+1], syntaxRow
		}
		if isDelimiter[data[position]] {
			position++
			continue
		}
		wordEnd := findDelimiter(data, position)
		valueStart := skipKeySuffix(data, wordEnd)
		if valueStart == wordEnd && hasDigit(data[position:wordEnd]) {
			return position, lastWord, classifyWord(data[position:wordEnd])
		}
		if lastWord != nil && data[position-1] == '\'' && wordEnd < len(data) && data[wordEnd] == '\'' {
			return position, lastWord, syntaxBare // A string constant, as in SQL.
		}
		lastWord = data[position:wordEnd]
		if valueStart > wordEnd && valueStart < len(data) {
			if data[valueStart] == '"' {
				return valueStart + 1, lastWord, syntaxQuoted
			}
			if !isDelimiter[data[valueStart]] {
				return valueStart, lastWord, syntaxBare
			}
		}
		position = valueStart
	}
	return position, lastWord, syntaxEnd
}

func classifyWord(word []byte) syntax {
	if (len(word) == 2*idBytes || len(word) == uuidLength) && hasIDRun(word) {
		return syntaxID
	}
	return syntaxWord
}

func (t *tokenizer) scanToken(source *token, data []byte, position int) *token {
	end, lastWord, valueSyntax := scanLiteral(data, position)
	literal := data[position:end]
	// Outside JSON, a literal without a word identifies its value only together with the previous column.
	isPositional := lastWord == nil && source.scope == ""
	context := source.scopeHash
	if isPositional {
		context = source.column.nameHash
	}
	hash := xxh3.Hash(literal) + context*3 + uint64(valueSyntax)
	cached := &t.tokenCache[hash%uint64(len(t.tokenCache))]
	if *cached == nil || (*cached).hash != hash {
		*cached = t.tokensByHash[hash]
	}
	if known := *cached; known != nil && known.syntax == valueSyntax && bytes.Equal(known.literal, literal) {
		return known
	}
	scope := updateScope(source.scope, literal)
	name := scope + string(lastWord)
	switch {
	case valueSyntax == syntaxEnd:
		name = "~"
	case valueSyntax == syntaxID:
		name = "~ID"
	case isPositional && len(source.column.name) > maxNameLength:
		name = source.column.name
	case isPositional:
		name = "~" + source.column.name + string(literal)
	case valueSyntax >= syntaxWord:
		name = "~" + name
	}
	*cached = t.addToken(token{literal: literal, syntax: valueSyntax, column: t.internColumn(name), scope: scope,
		scopeHash: xxh3.HashString(scope), hash: hash})
	t.tokensByHash[hash] = *cached
	return *cached
}

// updateScope applies the brackets of literal to scope. Inside `{"http":{`, the scope is ".http.".
func updateScope(scope string, literal []byte) string {
	var key []byte
	for position := 0; position < len(literal); position++ {
		switch character := literal[position]; {
		case !isDelimiter[character] && character != ':':
			key = literal[position:findDelimiter(literal, position)]
			position += len(key) - 1
		case (character == '{' || character == '[' && scope != "") && len(scope) < maxNameLength:
			scope += string(key) + "."
			key = nil
		case (character == '}' || character == ']') && scope != "":
			scope = scope[:strings.LastIndexByte(scope[:len(scope)-1], '.')+1]
		}
	}
	return scope
}

func (t *tokenizer) addToken(fields token) *token {
	added := appendReused(&t.tokens)
	fields.index = uint32(len(t.tokens) - 1)
	fields.successors = added.successors[:0]
	*added = fields
	return added
}

func (t *tokenizer) internColumn(name string) *column {
	found := t.columnsByName[name]
	if found == nil {
		found = appendReused(&t.columns)
		found.reset(name, len(t.columns)-1)
		t.columnsByName[name] = found
	}
	return found
}

// appendReused extends list by one element. It reuses the element of an earlier block, with its buffers, if possible.
func appendReused[T any](list *[]*T) *T {
	var element *T
	if spare := (*list)[len(*list):cap(*list)]; len(spare) > 0 {
		element = spare[0]
	}
	if element == nil {
		element = new(T)
	}
	*list = append(*list, element)
	return element
}

func isDigit(character byte) bool { return character-'0' < 10 }

func hasDigit(text []byte) bool {
	for _, character := range text {
		if isDigit(character) {
			return true
		}
	}
	return false
}

func findDelimiterScalar(data []byte, position int) int {
	for position < len(data) && !isDelimiter[data[position]] {
		position++
	}
	return position
}

func findQuoteOrEscapeScalar(data []byte, position int) int {
	for position < len(data) && data[position] != '"' && data[position] != '\\' {
		position++
	}
	return position
}
