package syntax

import (
	"fmt"
	"regexp"
	resyntax "regexp/syntax"
	"strconv"
	"unicode/utf8"

	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

var (
	unicodeClassPattern = regexp.MustCompile(`\\[pP]`)
	caseFlagPattern     = regexp.MustCompile(`\(\?[a-zA-Z]*i`)
	// rangeEndPattern matches the end of a character range that may lie outside Latin-1.
	rangeEndPattern = regexp.MustCompile(`-(?:\\x\{([0-9a-fA-F]+)|([^\x00-\x7f]))`)
)

// MeasureRegexp returns the approximate cost of compiling pattern, in instructions. If the cost exceeds limit, it may
// return any figure above limit, and does not check the syntax.
func MeasureRegexp(pattern string, limit int) (int, error) {
	if model.SplitLiteralList(pattern) != nil {
		return utf8.RuneCountInString(pattern), nil
	}
	size := measureClasses(pattern)
	if size > limit {
		return size, nil
	}
	tree, err := resyntax.Parse(pattern, resyntax.Perl)
	if err != nil {
		return 0, fmt.Errorf("invalid regular expression: %w", err)
	}
	return size + textsearch.MeasureTree(tree), nil
}

// measureClasses bounds the cost of the character classes that are slow to parse. Package regexp copies a table for
// each Unicode class, and folds a case-insensitive range one character at a time.
func measureClasses(pattern string) int {
	const unicodeClassSize, foldedCharactersPerInstruction, lastFoldedCharacter = 400, 4, 0x1FFFF
	size := unicodeClassSize * len(unicodeClassPattern.FindAllStringIndex(pattern, -1))
	if !caseFlagPattern.MatchString(pattern) {
		return size
	}
	for _, match := range rangeEndPattern.FindAllStringSubmatch(pattern, -1) {
		end, _ := utf8.DecodeRuneInString(match[2])
		if match[1] != "" {
			code, _ := strconv.ParseInt(match[1], 16, 32)
			end = rune(code)
		}
		size += int(min(end, lastFoldedCharacter)) / foldedCharactersPerInstruction
	}
	return size
}
