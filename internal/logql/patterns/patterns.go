// Package patterns groups lines by their constant text.
//
// A line is a sequence of words and of the delimiters between them. Lines with the same delimiters and nearly the same words
// form a pattern, in which a placeholder stands for each word that varies or has a digit. No word contains a delimiter, so the
// line filter |> matches every line of a pattern, although it never backtracks.
package patterns

import (
	"math/bits"
	"regexp"
	"slices"
	"strings"
)

const (
	placeholder = "<_>"
	// One placeholder stands for the text after maxWordCount words, after the first line break, or after maxDelimiterBytes
	// consecutive delimiters.
	maxWordCount      = 48
	maxDelimiterBytes = 128
	// maxConstantBytes bounds the words of a pattern. A word that exceeds the remainder becomes a placeholder.
	maxConstantBytes = 1024
	// One in wordsPerDifference words of a line may differ from its pattern.
	wordsPerDifference = 5
	// delimiterCharacters is the content of a character class.
	delimiterCharacters = `\s=:,;"'(){}\[\]|&?`
	wordExpression      = `[^` + delimiterCharacters + `]+`
	// furtherLinesExpression begins with delimiters that have a line break.
	furtherLinesExpression = `[` + delimiterCharacters + `]*\n[\s\S]*`
)

var (
	// isDelimiter is indexed by a byte.
	isDelimiter = func() (table [256]bool) {
		wordPattern := regexp.MustCompile(wordExpression)
		for code := range table {
			table[code] = !wordPattern.Match([]byte{byte(code)})
		}
		return table
	}()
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
	// extentLongDelimiter is any text after the first maxDelimiterBytes of a delimiter.
	extentLongDelimiter
)

// FormatRegexp returns a regular expression that matches the lines so far. Unlike in String, a placeholder stands for one word, so
// it matches no line with other delimiters. It is also valid in JavaScript.
func (p *Pattern) FormatRegexp() string {
	var text strings.Builder
	for index, word := range p.words {
		expression := regexp.QuoteMeta(word)
		switch isLast := index == len(p.words)-1; {
		case isLast && p.extent == extentLongDelimiter:
			expression = `[\s\S]+`
		case isLast && p.extent == extentAnyText:
			expression = wordExpression + `[\s\S]*`
		case isLast && p.extent == extentFurtherLines && index == 0 && p.delimiters[0] == "":
			expression = `(?:` + wordExpression + `|(?:` + wordExpression + `)?` + furtherLinesExpression + `)`
		case isLast && p.extent == extentFurtherLines:
			expression = wordExpression + `(?:` + furtherLinesExpression + `)?`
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
	messageMask := added.findMessageWords()
	var variantCounts [maxWordCount + 1]int
	for _, known := range s[key] {
		differences, isSimilar := known.compareWords(added.words)
		switch inMessage := differences & messageMask; {
		case !isSimilar:
		case inMessage == 0:
			known.mergePattern(added)
			return known
		case bits.OnesCount64(inMessage) == 1:
			variantCounts[bits.TrailingZeros64(inMessage)]++
		}
	}
	// A message of one word has no constant that would remain.
	index := slices.IndexFunc(variantCounts[:], func(count int) bool { return count+1 >= minMessageVariants })
	if index >= 0 && messageMask&(1<<(index-1)|1<<(index+1)) != 0 {
		added.words[index] = placeholder
	}
	// The copies keep a pattern from retaining the whole line, or the result that holds it.
	for _, texts := range [][]string{added.delimiters, added.words} {
		for index, text := range texts {
			texts[index] = strings.Clone(text)
		}
	}
	s[strings.Clone(key)] = append(s[key], added)
	return added
}

// compareWords returns a bit for each constant word of p that differs in words, which have the same delimiters. They are
// not similar if too many differ, or two of one phrase, since a parameter is seldom next to another.
func (p *Pattern) compareWords(words []string) (differences uint64, isSimilar bool) {
	remainingDifferences := (len(words) + 1) / wordsPerDifference
	for index, word := range p.words {
		if word == words[index] {
			continue
		}
		if word != placeholder {
			differences |= 1 << index
			remainingDifferences--
		}
		continuesDifference := index > 0 && p.delimiters[index] == " " && p.words[index-1] != words[index-1]
		if remainingDifferences < 0 || continuesDifference && differences>>(index-1) != 0 {
			return 0, false
		}
	}
	return differences, true
}

// mergePattern generalizes p to other, which has the same delimiters.
func (p *Pattern) mergePattern(other *Pattern) {
	for index, word := range other.words {
		if word != p.words[index] {
			p.words[index] = placeholder
		}
	}
	p.extent = max(p.extent, other.extent)
}

// cutRun splits text after its leading delimiters or, unless ofDelimiters, after its leading word.
func cutRun(text string, ofDelimiters bool) (run, rest string) {
	length := 0
	for length < len(text) && isDelimiter[text[length]] == ofDelimiters {
		length++
	}
	return text[:length], text[length:]
}

// splitLine returns a pattern that shares memory with line. The length of a word never ends a pattern, since its expression would
// then match every line with the same beginning.
func splitLine(line string) *Pattern {
	result, freeBytes := &Pattern{extent: extentWord}, maxConstantBytes
	for {
		delimiter, rest := cutRun(line, true)
		switch isLong := len(delimiter) > maxDelimiterBytes; {
		case rest == "" && !isLong:
			result.delimiters = append(result.delimiters, delimiter)
			return result
		case len(result.words) == maxWordCount:
			return result.extendLastWord(extentAnyText)
		case strings.Contains(delimiter[:min(len(delimiter), maxDelimiterBytes)], "\n"):
			return result.extendLastWord(extentFurtherLines)
		case isLong:
			return &Pattern{append(result.delimiters, delimiter[:maxDelimiterBytes], ""), append(result.words, placeholder), extentLongDelimiter}
		}
		var word string
		if word, line = cutRun(rest, false); len(word) > freeBytes || variablePattern.MatchString(word) {
			word = placeholder
		} else {
			freeBytes -= len(word)
		}
		result.delimiters, result.words = append(result.delimiters, delimiter), append(result.words, word)
	}
}

// extendLastWord completes p, which lacks its last delimiter, with a placeholder for its last word and the rest of the line.
func (p *Pattern) extendLastWord(extent wordExtent) *Pattern {
	if len(p.words) == 0 {
		return &Pattern{[]string{"", ""}, []string{placeholder}, extent}
	}
	p.words[len(p.words)-1], p.delimiters, p.extent = placeholder, append(p.delimiters, ""), extent
	return p
}
