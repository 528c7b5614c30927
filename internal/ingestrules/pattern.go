package ingestrules

import (
	"errors"
	"fmt"
	"iter"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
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
)

// pattern is the compiled pattern and replacement of a rule.
type pattern struct {
	expression *textsearch.Regexp
	// afterContext matches any character and then the pattern as group 1. It is nil unless the pattern has an assertion
	// such as ^ or \b, for which the search after a match must see the preceding character.
	afterContext *textsearch.Regexp
	replacement  []replacementPart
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
		for position := 0; position < len(text); {
			bounds := r.findNextMatch(text, position)
			if bounds == nil || r.checkpoints.Err() != nil {
				return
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

func (r *replacer) findNextMatch(text []byte, position int) (bounds []int) {
	expression := r.expression
	if position > 0 && r.afterContext != nil {
		expression, position = r.afterContext, position-1
	}
	switch rest := text[position:]; {
	case r.checkpoints.AddWork(1) != nil || !expression.MatchWithCheckpoints(rest, r.checkpoints):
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
