package pipeline

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

var capturePattern = regexp.MustCompile(`<[a-zA-Z_][a-zA-Z0-9_]*>`)

// pattern is a leading literal and a sequence of captures, each followed by a literal.
type pattern struct {
	prefix   []byte
	captures []capture
}

type capture struct {
	// name is nil for <_>.
	name []byte
	// terminator is empty only for a capture that ends the pattern.
	terminator []byte
	literal    *textsearch.Literal
}

func parsePattern(text string) (*pattern, error) {
	literals := append(capturePattern.Split(text, -1), "")
	result := &pattern{prefix: []byte(literals[0])}
	names := capturePattern.FindAllString(text, -1)
	for index, name := range names {
		current := capture{terminator: []byte(literals[index+1]), literal: textsearch.NewLiteral(literals[index+1])}
		if len(current.terminator) == 0 && index+1 < len(names) {
			return nil, fmt.Errorf("the captures %s and %s have no text between them", name, names[index+1])
		}
		if name != "<_>" {
			current.name = []byte(name[1 : len(name)-1])
		}
		result.captures = append(result.captures, current)
	}
	return result, nil
}

func (p *pattern) hasNamedCapture() bool {
	for _, current := range p.captures {
		if current.name != nil {
			return true
		}
	}
	return false
}

func compilePatternFilter(text string) (*pattern, error) {
	result, err := parsePattern(text)
	if err == nil && result.hasNamedCapture() {
		return nil, errors.New("a pattern filter takes only <_>, not a named capture")
	}
	return result, err
}

// Match reports whether p covers line, with or without its framing bytes.
func (p *pattern) Match(line []byte) bool {
	content := model.TrimFraming(line)
	return p.coversText(content) || len(content) < len(line) && p.coversText(line)
}

// coversText reports whether p covers the whole line, with at least one byte for each capture.
func (p *pattern) coversText(line []byte) bool {
	rest, ok := bytes.CutPrefix(line, p.prefix)
	if !ok || len(p.captures) == 0 {
		return ok && len(rest) == 0
	}
	last := len(p.captures) - 1
	if rest, ok = bytes.CutSuffix(rest, p.captures[last].terminator); !ok {
		return false
	}
	for _, current := range p.captures[:last] {
		if len(rest) == 0 {
			return false
		}
		if _, rest, ok = bytes.Cut(rest[1:], current.terminator); !ok {
			return false
		}
	}
	return len(rest) > 0
}

// Requirement returns the literals of p.
func (p *pattern) Requirement() textsearch.Requirement {
	requirements := []textsearch.Requirement{textsearch.NewLiteral(string(p.prefix)).Requirement()}
	for _, current := range p.captures {
		requirements = append(requirements, textsearch.NewLiteral(string(current.terminator)).Requirement())
	}
	return textsearch.RequireAll(requirements...)
}

func compilePatternParser(text string) (stageFactory, error) {
	parsed, err := parsePattern(text)
	if err != nil {
		return nil, err
	}
	if !parsed.hasNamedCapture() {
		return nil, errors.New("the pattern needs a named capture, such as <status>")
	}
	return func(needed projection) stage {
		narrowed := parsed.narrow(&needed)
		return func(s *state) bool {
			narrowed.extract(s)
			return true
		}
	}, nil
}

// narrow returns the part of p up to its last needed capture, without the names of the other captures.
func (p *pattern) narrow(needed *projection) *pattern {
	captures, count := slices.Clone(p.captures), 0
	for index := range captures {
		if name := captures[index].name; name != nil && needed.includes(name) {
			count = index + 1
		} else {
			captures[index].name = nil
		}
	}
	return &pattern{p.prefix, captures[:count]}
}

func (p *pattern) extract(s *state) {
	rest, hasMore := bytes.CutPrefix(model.TrimFraming(s.line), p.prefix)
	for index := 0; hasMore && index < len(p.captures); index++ {
		current, value := &p.captures[index], rest
		if len(current.terminator) > 0 {
			// Most terminators start with a space, at each of which bytes.Cut would stop.
			end := current.literal.Index(rest)
			if hasMore = end >= 0; hasMore {
				value, rest = rest[:end], rest[end+len(current.terminator):]
			}
		}
		if current.name != nil {
			s.add(current.name, value, categoryParsed)
		}
	}
}
