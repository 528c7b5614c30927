package syntax

import (
	"fmt"
	"strings"
	"text/template/parse"
	"time"
	"unicode/utf8"

	"ringlog/internal/model"
)

// The limits of a query.
const (
	MaxQueryBytes = 64 << 10
	// MaxCanonicalBytes bounds the result of Format for a valid query. It adds spaces and escapes, and spells operators out.
	MaxCanonicalBytes = 8 * MaxQueryBytes
	// MaxDepth is the limit on nested parentheses and function calls.
	MaxDepth = 100
	// MaxStages is the limit on the stages of one pipeline.
	MaxStages = 256
	// MaxRegexpSize is the limit on the elements of all regular expressions together, with repetitions expanded.
	MaxRegexpSize = 100_000
	// MaxRegexpCount is the limit on the number of regular expressions.
	MaxRegexpCount = 256
	// MaxTemplateCount is the limit on the number of templates.
	MaxTemplateCount = 256
)

// Error is an error at a position in a query. Line and Column start at 1; Column counts characters.
type Error struct {
	Line, Column int
	Message      string
}

func (e *Error) Error() string {
	return fmt.Sprintf("parse error at line %d, col %d: %s", e.Line, e.Column, e.Message)
}

func newError(text string, offset int, message string) *Error {
	before := text[:offset]
	return &Error{
		Line:    strings.Count(before, "\n") + 1,
		Column:  utf8.RuneCountInString(before[strings.LastIndexByte(before, '\n')+1:]) + 1,
		Message: message,
	}
}

// Parse parses a log query or a metric query.
func Parse(text string) (Expr, error) { return ParseWithLimit(text, MaxQueryBytes) }

// ParseWithLimit is Parse for a text of up to maxBytes.
func ParseWithLimit(text string, maxBytes int) (Expr, error) {
	return parseAll(text, maxBytes, func(p *parser) Expr {
		distance := 0
		for p.peek(distance).is("(") {
			distance++
		}
		if p.peek(distance).is("{") {
			return p.parseLogQuery()
		}
		return p.parseMetric(1)
	})
}

// ParseSelector parses a selector alone. Unlike a selector in a query, it may be empty or match every stream.
func ParseSelector(text string) (model.Selector, error) {
	return ParseSelectorWithLimit(text, MaxQueryBytes)
}

// ParseSelectorWithLimit is ParseSelector for a text of up to maxBytes.
func ParseSelectorWithLimit(text string, maxBytes int) (model.Selector, error) {
	return parseAll(text, maxBytes, (*parser).parseMatchers)
}

// parser is a recursive descent parser. Its methods report an error by panicking with an *Error, which parseAll
// recovers.
type parser struct {
	text   string
	tokens []token
	depth  int
	// regexpCount and regexpSize describe the regular expressions parsed so far.
	regexpCount, regexpSize int
	templateCount           int
}

func parseAll[Result any](text string, maxBytes int, parse func(*parser) Result) (result Result, err error) {
	if len(text) > maxBytes {
		return result, fmt.Errorf("query has %d bytes; the limit is %d", len(text), maxBytes)
	}
	tokens, err := tokenize(text)
	if err != nil {
		return result, err
	}
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case *Error:
			err = recovered
		default:
			panic(recovered)
		}
	}()
	p := &parser{text: text, tokens: tokens}
	parsed := parse(p)
	p.expectKind(tokenEnd, "end of query")
	return parsed, nil
}

// is reports whether t is the symbol or the keyword text. Keywords ignore case.
func (t token) is(text string) bool {
	return (t.kind == tokenSymbol || t.kind == tokenName) && strings.EqualFold(t.text, text)
}

// getKeyword returns the lowercase text of a name or symbol, and "" for any other token.
func (t token) getKeyword() string {
	if t.kind != tokenSymbol && t.kind != tokenName {
		return ""
	}
	return strings.ToLower(t.text)
}

func (p *parser) peek(distance int) token { return p.tokens[min(distance, len(p.tokens)-1)] }

func (p *parser) advance() token {
	current := p.tokens[0]
	if current.kind != tokenEnd {
		p.tokens = p.tokens[1:]
	}
	return current
}

func (p *parser) fail(at token, format string, arguments ...any) {
	panic(newError(p.text, at.offset, fmt.Sprintf(format, arguments...)))
}

func (p *parser) failUnexpected(expected string) {
	p.fail(p.peek(0), "unexpected %s, expected %s", p.peek(0), expected)
}

func (p *parser) accept(text string) bool {
	if !p.peek(0).is(text) {
		return false
	}
	p.advance()
	return true
}

func (p *parser) expect(text string) {
	if !p.accept(text) {
		p.failUnexpected(`"` + text + `"`)
	}
}

func (p *parser) expectKind(kind tokenKind, description string) string {
	if p.peek(0).kind != kind {
		p.failUnexpected(description)
	}
	return p.advance().text
}

func (p *parser) parseName() string   { return p.expectKind(tokenName, "a label name") }
func (p *parser) parseString() string { return p.expectKind(tokenString, "a string") }

// parseNested calls parse one level deeper.
func parseNested[Result any](p *parser, parse func() Result) Result {
	if p.depth++; p.depth > MaxDepth {
		p.fail(p.peek(0), "query is nested more than %d levels deep", MaxDepth)
	}
	result := parse()
	p.depth--
	return result
}

func parseParenthesized[Result any](p *parser, parse func() Result) Result {
	p.expect("(")
	result := parseNested(p, parse)
	p.expect(")")
	return result
}

// parseList parses one or more items, with separator between them.
func parseList[Item any](p *parser, separator string, parseItem func() Item) []Item {
	items := []Item{parseItem()}
	for p.accept(separator) {
		items = append(items, parseItem())
	}
	return items
}

// parseQuantity returns the text of a number, duration or size, with its minus sign if it has one.
func (p *parser) parseQuantity(description string) string {
	sign := ""
	if !p.accept("+") && p.accept("-") {
		sign = "-"
	}
	if length := len(p.peek(0).text); length > MaxQuantityBytes {
		p.fail(p.peek(0), "literal has %d bytes; the limit is %d", length, MaxQuantityBytes)
	}
	return sign + p.expectKind(tokenQuantity, description)
}

func (p *parser) parseNumber() float64 {
	start := p.peek(0)
	text := p.parseQuantity("a number")
	value, ok := parseNumber(text)
	if !ok {
		p.fail(start, "invalid number %q", text)
	}
	return value
}

func (p *parser) parseDuration() time.Duration {
	start := p.peek(0)
	text := p.parseQuantity("a duration")
	duration, ok := parseDuration(text)
	if !ok {
		p.fail(start, "invalid duration %q: the units are ns, us, ms, s, m, h, d, w and y, and the limit is 100y", text)
	}
	return duration
}

// parseRegexp parses a string that holds a regular expression, and checks its size before anything compiles it.
func (p *parser) parseRegexp() string {
	start := p.peek(0)
	pattern := p.parseString()
	if p.regexpCount++; p.regexpCount > MaxRegexpCount {
		p.fail(start, "query has more than %d regular expressions", MaxRegexpCount)
	}
	size, err := MeasureRegexp(pattern, MaxRegexpSize-p.regexpSize)
	if err != nil {
		p.fail(start, "%.200v", err)
	}
	if p.regexpSize += size; p.regexpSize > MaxRegexpSize {
		p.fail(start, "regular expressions have more than %d elements after expanding repetitions and classes", MaxRegexpSize)
	}
	return pattern
}

func (p *parser) parseTemplate() string {
	if p.templateCount++; p.templateCount > MaxTemplateCount {
		p.fail(p.peek(0), "query has more than %d templates", MaxTemplateCount)
	}
	// The compiler checks the functions, but knows no position in the query.
	start, text, tree := p.peek(0), p.parseString(), parse.New("format")
	tree.Mode = parse.SkipFuncCheck
	if _, err := tree.Parse(text, "", "", map[string]*parse.Tree{}); err != nil {
		p.fail(start, "%v", err)
	}
	return text
}
