package ingestrules

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/textsearch"
)

const (
	defaultReplacement  = "<redacted>"
	maxReplacementBytes = 256
	// maxPatternSize limits the result of textsearch.MeasureTree.
	maxPatternSize = 2048
	// maxFinderBytes is the longest text for a textsearch.SubmatchFinder, which reads the whole text in each call. The
	// time for a longer one would be the product of its length and its number of matches.
	maxFinderBytes = 8 << 10
	// minSearchWork is the fixed cost of one search, in the units of checkpoint.Counter.
	minSearchWork = 32
)

// pattern is the compiled pattern and replacement of a rule.
type pattern struct {
	expression *textsearch.Regexp
	// afterContext matches any character and then the pattern as group 1. It is nil unless the pattern has an assertion
	// such as ^ or \b, for which the search after a match must see the preceding character.
	afterContext *textsearch.Regexp
	replacement  []replacementPart
	// alphabet has each byte that a match may include, and minBytes is a positive lower bound of a match's length.
	alphabet [256]bool
	minBytes int
}

// replacementPart is a literal, followed by the text of a group unless groupIndex is 0.
type replacementPart struct {
	literal    string
	groupIndex int
}

func compilePattern(text string, replacement *string) (*pattern, error) {
	if text == "" {
		return nil, errors.New("pattern is missing")
	}
	tree, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf("pattern: %w", err)
	}
	if len(text) > maxTextBytes || textsearch.MeasureTree(tree) > maxPatternSize {
		return nil, fmt.Errorf("pattern exceeds the limit of %d bytes, or of %d instructions", maxTextBytes, maxPatternSize)
	}
	p := &pattern{}
	p.minBytes = max(p.addAlphabet(tree), 1)
	if p.expression, err = textsearch.CompileRegexp(text); err == nil && p.expression.MayHaveAssertion() {
		p.afterContext, err = textsearch.CompileRegexp(`(?s:.)(` + tree.String() + `)`)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("pattern: %w", err)
	case p.expression.Match(nil):
		return nil, errors.New("pattern matches the empty string; use + instead of *")
	case replacement == nil:
		replacement = new(defaultReplacement)
	}
	p.replacement, err = parseReplacement(*replacement, p.expression.SubexpNames())
	return p, err
}

// addAlphabet adds the bytes of tree to p.alphabet, and returns the least number of characters that tree matches. The
// bytes outside ASCII are added all together, so that a candidate splits no character.
func (p *pattern) addAlphabet(tree *syntax.Regexp) (minLength int) {
	addRange := func(first, last rune) {
		if last >= utf8.RuneSelf {
			first, last = min(first, utf8.RuneSelf), math.MaxUint8
		}
		for ; first <= last; first++ {
			p.alphabet[first] = true
		}
	}
	lengths := make([]int, len(tree.Sub))
	for index, child := range tree.Sub {
		lengths[index] = p.addAlphabet(child)
		minLength += lengths[index]
	}
	switch tree.Op {
	case syntax.OpLiteral:
		for _, character := range tree.Rune {
			addRange(character, character)
			for other := unicode.SimpleFold(character); tree.Flags&syntax.FoldCase != 0 && other != character; other = unicode.SimpleFold(other) {
				addRange(other, other)
			}
		}
		return len(tree.Rune)
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(tree.Rune, 2) {
			addRange(bounds[0], bounds[1])
		}
		return 1
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		addRange(0, unicode.MaxRune)
		return 1
	case syntax.OpAlternate:
		return slices.Min(lengths)
	case syntax.OpStar, syntax.OpQuest:
		return 0
	case syntax.OpRepeat:
		return tree.Min * minLength
	default:
		return minLength
	}
}

var referencePattern = regexp.MustCompile(`\$(\$|\w+|\{\w+\})`)

func parseReplacement(text string, groupNames []string) (parts []replacementPart, _ error) {
	if len(text) > maxReplacementBytes {
		return nil, fmt.Errorf("replacement has %d bytes; the limit is %d", len(text), maxReplacementBytes)
	}
	start := 0
	for _, bounds := range referencePattern.FindAllStringIndex(text, -1) {
		part, name := replacementPart{literal: text[start:bounds[0]]}, strings.Trim(text[bounds[0]+1:bounds[1]], "{}")
		var err error
		if name == "$" {
			part.literal += "$"
		} else if part.groupIndex, err = strconv.Atoi(name); err != nil {
			part.groupIndex = slices.Index(groupNames, name)
		}
		if name != "$" && (part.groupIndex < 1 || part.groupIndex >= len(groupNames)) {
			return nil, fmt.Errorf("replacement refers to the group %q, which pattern lacks; "+
				"write ${1} before a letter or digit, and $$ for a dollar sign", name)
		}
		parts, start = append(parts, part), bounds[1]
	}
	return append(parts, replacementPart{literal: text[start:]}), nil
}

// replacer applies a pattern. It serves one goroutine, and its results are void once checkpoints has an error.
type replacer struct {
	*pattern
	checkpoints *checkpoint.Counter
	// finder is created for the first text with a match.
	finder *textsearch.SubmatchFinder
}

// findMatches yields the bounds of the groups of each non-empty match, as regexp.Regexp.FindAllSubmatchIndex does. That
// function cannot yield the CPU, and takes quadratic time for some patterns.
func (r *replacer) findMatches(text []byte) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		if len(text) < r.minBytes || r.checkpoints.AddWork(len(text)) != nil || !r.expression.Requirement().Match(text) {
			return
		}
		for position, end := r.findCandidate(text, 0); position < end; position, end = r.findCandidate(text, end) {
			// An assertion must see the byte after the candidate, which no match can include.
			window := text[:min(end+1, len(text))]
			for position < end {
				bounds := r.findNextMatch(window, position)
				if r.checkpoints.Err() != nil {
					return
				}
				if bounds == nil {
					break
				}
				if position = bounds[1]; bounds[0] == position {
					_, size := utf8.DecodeRune(text[position:])
					position += size
				} else if !yield(bounds) {
					return
				}
			}
		}
	}
}

// findCandidate returns the next maximal range of at least minBytes within the alphabet, or an empty one. Each match
// lies in such a range, and a table finds it several times as fast as an automaton.
func (p *pattern) findCandidate(text []byte, position int) (start, end int) {
	for start = position; start+p.minBytes <= len(text); {
		// A byte outside the alphabet at the end of the shortest range excludes all starts before it.
		index := start + p.minBytes - 1
		for index >= start && p.alphabet[text[index]] {
			index--
		}
		if index >= start {
			start = index + 1
			continue
		}
		for end = start + p.minBytes; end < len(text) && p.alphabet[text[end]]; {
			end++
		}
		return start, end
	}
	return len(text), len(text)
}

func (r *replacer) findNextMatch(text []byte, position int) (bounds []int) {
	expression := r.expression
	if position > 0 && r.afterContext != nil {
		expression, position = r.afterContext, position-1
	}
	switch rest := text[position:]; {
	case r.checkpoints.AddWork(minSearchWork) != nil || !expression.MatchWithCheckpoints(rest, r.checkpoints):
		return nil
	case expression == r.expression && len(rest) <= maxFinderBytes:
		if r.finder == nil {
			r.finder = expression.NewSubmatchFinder()
		}
		bounds = r.finder.FindSubmatchIndex(rest, r.checkpoints)
	default:
		bounds = expression.FindSubmatchIndex(rest, r.checkpoints)
	}
	if expression == r.afterContext && bounds != nil {
		bounds = bounds[2:]
	}
	for index := range bounds {
		if bounds[index] >= 0 {
			bounds[index] += position
		}
	}
	return bounds
}

// appendReplaced appends text with each match replaced, and appends nothing if there is no match. It stops early once
// output is longer than maxBytes.
func (r *replacer) appendReplaced(output, text []byte, maxBytes int) (_ []byte, hasMatch bool) {
	start := 0
	for bounds := range r.findMatches(text) {
		output, start, hasMatch = append(output, text[start:bounds[0]]...), bounds[1], true
		for _, part := range r.replacement {
			output = append(output, part.literal...)
			if part.groupIndex > 0 && bounds[2*part.groupIndex] >= 0 {
				output = append(output, text[bounds[2*part.groupIndex]:bounds[2*part.groupIndex+1]]...)
			}
			if len(output) > maxBytes {
				return output, true
			}
		}
	}
	if hasMatch {
		output = append(output, text[start:]...)
	}
	return output, hasMatch
}
