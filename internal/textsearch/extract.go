package textsearch

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// The bounds on expanding a regular expression into strings.
const (
	maxClassRunes    = 4
	maxProductTerms  = 16
	maxTermBytes     = 128
	maxAnalysisDepth = 32
	// maxTotalTerms bounds the terms of all products, and with them the time of an analysis, which has no checkpoint.
	maxTotalTerms = 1 << 18
)

// foldEscapes are the two non-ASCII characters that simple case folding equates with an ASCII letter. A term that
// ignores case only matches ASCII, so a clause must also accept a line that holds the escape of one of its letters.
var foldEscapes = []struct {
	letter  byte
	literal *Literal
}{{'k', NewLiteral("\u212a")}, {'s', NewLiteral("\u017f")}}

// term is a string that a regular expression can match.
type term struct {
	text string
	// hasFoldedLetter and hasExactLetter say whether text has ASCII letters that do, and do not, ignore case. A term
	// with both is searched without regard to case.
	hasFoldedLetter, hasExactLetter bool
}

// summary describes the strings that a regular expression matches.
type summary struct {
	// terms, if not nil, covers every match.
	terms []term
	// hasAssertion is true if a term matches only in some contexts, such as at a word boundary.
	hasAssertion bool
	// requirement is used only if terms is nil.
	requirement Requirement
}

func (s summary) getRequirement() Requirement {
	if s.terms == nil {
		return s.requirement
	}
	literals, escapes := s.compileTerms()
	return NewClause(append(literals, escapes...)...).Requirement()
}

// compileTerms returns a literal for each term, and the fold escapes that the terms need.
func (s summary) compileTerms() (literals, escapes []*Literal) {
	for _, t := range s.terms {
		literal := newLiteral(t.text, t.hasFoldedLetter)
		literals = append(literals, literal)
		for _, escape := range foldEscapes {
			if t.hasFoldedLetter && slices.Contains(literal.text, escape.letter) && !slices.Contains(escapes, escape.literal) {
				escapes = append(escapes, escape.literal)
			}
		}
	}
	return literals, escapes
}

// isSufficient reports whether every line that contains a term matches.
func (s summary) isSufficient() bool {
	return s.terms != nil && !s.hasAssertion &&
		!slices.ContainsFunc(s.terms, func(t term) bool { return t.hasFoldedLetter && t.hasExactLetter })
}

// summarizer is the analysis of one expression.
type summarizer struct {
	// spareClassRunes is the number of characters that further classes within alternations may have beyond maxClassRunes. The
	// parser makes such classes of a list, whose alternatives id0|id1|…|id9 become id[0-9].
	spareClassRunes  int
	alternationDepth int
	// totalTermCount counts toward maxTotalTerms.
	totalTermCount int
}

func (s *summarizer) summarize(tree *syntax.Regexp, depth int) summary {
	if depth > maxAnalysisDepth {
		return summary{}
	}
	switch tree.Op {
	case syntax.OpEmptyMatch:
		return summary{terms: []term{{}}}
	case syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText, syntax.OpWordBoundary,
		syntax.OpNoWordBoundary:
		return summary{terms: []term{{}}, hasAssertion: true}
	case syntax.OpLiteral:
		if text := string(tree.Rune); len(text) == len(tree.Rune) && len(text) <= maxTermBytes {
			hasLetter, ignoresCase := slices.ContainsFunc([]byte(text), isLetter), tree.Flags&syntax.FoldCase != 0
			return summary{terms: []term{{text, hasLetter && ignoresCase, hasLetter && !ignoresCase}}}
		}
		parts := make([]summary, len(tree.Rune))
		for index, character := range tree.Rune {
			parts[index] = summarizeRune(character, tree.Flags&syntax.FoldCase != 0)
		}
		return s.concatenate(parts)
	case syntax.OpCharClass:
		if s.alternationDepth == 0 {
			return summarizeClass(tree.Rune, maxClassRunes)
		}
		result := summarizeClass(tree.Rune, max(min(s.spareClassRunes, utf8.RuneSelf), maxClassRunes))
		s.spareClassRunes -= len(result.terms)
		return result
	case syntax.OpAlternate:
		s.alternationDepth++
		defer func() { s.alternationDepth-- }()
	}
	parts := make([]summary, len(tree.Sub))
	for index, child := range tree.Sub {
		parts[index] = s.summarize(child, depth+1)
	}
	switch {
	case tree.Op == syntax.OpCapture:
		return parts[0]
	case tree.Op == syntax.OpConcat:
		return s.concatenate(parts)
	case tree.Op == syntax.OpAlternate:
		return alternate(parts)
	case tree.Op == syntax.OpQuest:
		return alternate(append(parts, summary{terms: []term{{}}}))
	case tree.Op == syntax.OpPlus || tree.Op == syntax.OpRepeat && tree.Min > 0:
		return summary{requirement: parts[0].getRequirement()}
	}
	return summary{}
}

func summarizeRune(character rune, ignoresCase bool) summary {
	ranges := []rune{character, character}
	if !ignoresCase {
		return summarizeClass(ranges, maxClassRunes)
	}
	for other := unicode.SimpleFold(character); other != character; other = unicode.SimpleFold(other) {
		ranges = append(ranges, other, other)
	}
	if smallest := slices.Min(ranges); smallest < utf8.RuneSelf && isLetter(byte(smallest)) {
		return summary{terms: []term{{text: string(smallest), hasFoldedLetter: true}}}
	}
	return summarizeClass(ranges, maxClassRunes)
}

// summarizeClass summarizes the characters in ranges, which holds pairs of inclusive bounds.
func summarizeClass(ranges []rune, maxRunes int) summary {
	var terms []term
	for bounds := range slices.Chunk(ranges, 2) {
		for character := bounds[0]; character <= bounds[1]; character++ {
			// U+FFFD also matches every byte that is not valid UTF-8.
			if len(terms) == maxRunes || character == utf8.RuneError || !utf8.ValidRune(character) {
				return summary{}
			}
			terms = append(terms, term{
				text: string(character), hasExactLetter: character < utf8.RuneSelf && isLetter(byte(character)),
			})
		}
	}
	return summary{terms: terms}
}

func alternate(parts []summary) summary {
	var union summary
	for _, part := range parts {
		if part.terms == nil {
			requirements := make([]Requirement, len(parts))
			for index := range parts {
				requirements[index] = parts[index].getRequirement()
			}
			return summary{requirement: RequireAny(requirements...)}
		}
		union.terms = append(union.terms, part.terms...)
		union.hasAssertion = union.hasAssertion || part.hasAssertion
	}
	return union
}

// concatenate multiplies out each maximal sequence of parts that has few enough terms.
func (s *summarizer) concatenate(parts []summary) summary {
	var finished []Requirement
	current := summary{terms: []term{{}}}
	for _, part := range parts {
		if product, ok := s.multiply(current, part); ok {
			current = product
		} else {
			finished = append(finished, current.getRequirement())
			current = part
		}
	}
	if finished == nil {
		return current
	}
	return summary{requirement: RequireAll(append(finished, current.getRequirement())...)}
}

func (s *summarizer) multiply(left, right summary) (summary, bool) {
	count := len(left.terms) * len(right.terms)
	if count == 0 || count > max(maxProductTerms, len(left.terms), len(right.terms)) || s.totalTermCount+count > maxTotalTerms {
		return summary{}, false
	}
	s.totalTermCount += count
	product := summary{terms: make([]term, 0, count), hasAssertion: left.hasAssertion || right.hasAssertion}
	for _, prefix := range left.terms {
		for _, suffix := range right.terms {
			if len(prefix.text)+len(suffix.text) > maxTermBytes {
				return summary{}, false
			}
			product.terms = append(product.terms, term{
				text:            prefix.text + suffix.text,
				hasFoldedLetter: prefix.hasFoldedLetter || suffix.hasFoldedLetter,
				hasExactLetter:  prefix.hasExactLetter || suffix.hasExactLetter,
			})
		}
	}
	return product, true
}
