// Package patterns groups lines by their constant text.
//
// A line is a sequence of words and of the delimiters between them. Lines with the same delimiters and nearly the same words
// form a pattern, in which a placeholder stands for each word that varies or has a digit. No word contains a delimiter, so the
// line filter |> matches every line of a pattern, although it never backtracks.
package patterns

import (
	"regexp"
	"strings"
)

const (
	placeholder = "<_>"
	// One placeholder stands for the text after maxWordCount words or maxPrefixBytes, or after the first line break.
	maxWordCount   = 48
	maxPrefixBytes = 1024
	// One in wordsPerDifference words of a line may differ from its pattern.
	wordsPerDifference = 5
	// delimiterCharacters is the content of a character class.
	delimiterCharacters    = `\s=:,;"'(){}\[\]|&?`
	wordExpression         = `[^` + delimiterCharacters + `]+`
	furtherLinesExpression = `(?:` + wordExpression + `|(?:` + wordExpression + `)?[` + delimiterCharacters + `]*\n[\s\S]*)`
	// If maxPrefixBytes have one word at most, then that or the delimiters take half of them, which is at least 128 characters.
	longPrefixExpression = `(?:[^` + delimiterCharacters + `]{128}|(?:` + wordExpression + `)?[` + delimiterCharacters + `]{128})[\s\S]*`
)

var (
	wordPattern = regexp.MustCompile(wordExpression)
	// The operand of |> has no escape for "<", and a response has none for invalid UTF-8.
	variablePattern = regexp.MustCompile(`[0-9<\x{FFFD}]`)
)

// Pattern is the common text of some lines.
type Pattern struct {
	// delimiters has one more element than words.
	delimiters, words []string
	// extent is the widest that the last word has had.
	extent wordExtent
}

// wordExtent says what the last word of a pattern stands for.
type wordExtent uint8

const (
	extentWord wordExtent = iota
	// extentFurtherLines adds everything after the first line break.
	extentFurtherLines
	extentAnyText
)

// FormatRegexp returns a regular expression that matches the lines so far. Unlike in String, a placeholder stands for one word, so
// it matches no line with other delimiters. It is also valid in JavaScript.
func (p *Pattern) FormatRegexp() string {
	var text strings.Builder
	for index, word := range p.words {
		expression := regexp.QuoteMeta(word)
		switch isLast := index == len(p.words)-1; {
		case isLast && p.extent == extentAnyText && index == 0 && p.delimiters[0] == "":
			expression = `(?:` + furtherLinesExpression + `|` + longPrefixExpression + `)`
		case isLast && p.extent == extentAnyText:
			expression = `[\s\S]+`
		case isLast && p.extent == extentFurtherLines:
			expression = furtherLinesExpression
		case word == placeholder:
			expression = wordExpression
		}
		text.WriteString(regexp.QuoteMeta(p.delimiters[index]) + expression)
	}
	return "^" + text.String() + regexp.QuoteMeta(p.delimiters[len(p.words)]) + "$"
}

// String returns the operand of |> that matches the lines so far.
func (p *Pattern) String() string {
	var text strings.Builder
	for index, word := range p.words {
		text.WriteString(p.delimiters[index] + word)
	}
	return text.String() + p.delimiters[len(p.words)]
}

// Set holds the patterns of the lines that were added, by their delimiters.
type Set map[string][]*Pattern

// AddLine returns the pattern of line, which later lines may generalize.
func (s Set) AddLine(line string) *Pattern {
	added := splitLine(line)
	key := strings.Join(added.delimiters, placeholder)
	for _, known := range s[key] {
		if known.tryMerge(added.words) {
			known.extent = max(known.extent, added.extent)
			return known
		}
	}
	s[key] = append(s[key], added)
	return added
}

// tryMerge generalizes p to a line with the same delimiters, unless too many of its words differ.
func (p *Pattern) tryMerge(words []string) bool {
	remainingDifferences := (len(words) + 1) / wordsPerDifference
	for index, word := range p.words {
		if word != placeholder && word != words[index] {
			if remainingDifferences--; remainingDifferences < 0 {
				return false
			}
		}
	}
	for index, word := range words {
		if word != p.words[index] {
			p.words[index] = placeholder
		}
	}
	return true
}

func splitLine(line string) *Pattern {
	// The copy keeps a pattern from retaining the whole line, or the result that holds it.
	line = strings.Clone(line[:min(len(line), maxPrefixBytes+1)])
	prefix, _, hasLineBreak := strings.Cut(line[:min(len(line), maxPrefixBytes)], "\n")
	result := &Pattern{extent: extentWord}
	offset := 0
	for _, bounds := range wordPattern.FindAllStringIndex(prefix, maxWordCount) {
		word := line[bounds[0]:bounds[1]]
		if variablePattern.MatchString(word) {
			word = placeholder
		}
		result.delimiters = append(result.delimiters, line[offset:bounds[0]])
		result.words = append(result.words, word)
		offset = bounds[1]
	}
	extent := extentAnyText
	if hasLineBreak && len(result.words) < maxWordCount {
		extent = extentFurtherLines
	}
	switch rest := line[offset:]; {
	case len(line) <= maxPrefixBytes && !wordPattern.MatchString(rest):
		result.delimiters = append(result.delimiters, rest)
	case len(result.words) == 0:
		return &Pattern{[]string{"", ""}, []string{placeholder}, extent}
	default:
		result.words[len(result.words)-1], result.extent = placeholder, extent
		result.delimiters = append(result.delimiters, "")
	}
	return result
}
