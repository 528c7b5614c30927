package syntax

import (
	"slices"

	"ringlog/internal/model"
)

// The memory of a compiled query, and of running it, for each byte and each token of its text and for each instruction of its
// regular expressions.
const (
	memoryPerTextByte    = 8
	memoryPerToken       = 128
	memoryPerInstruction = 160
)

// tokensBeforeRegexp lists the tokens after which a string may be a regular expression.
var tokensBeforeRegexp = []string{"|~", "!~", "=~", "regexp", ","}

// EstimateMemory approximates the bytes that a query or selector needs once it is compiled, at a fraction of that cost. It
// reports no errors, which parsing does.
func EstimateMemory(text string) int64 {
	if len(text) > MaxCanonicalBytes {
		return 0
	}
	tokens, _ := tokenize(text)
	instructionCount, isInSelector, mayBeRegexp := 0, false, false
	for _, next := range tokens {
		switch {
		case next.is("or"):
		case next.kind != tokenString:
			isInSelector = next.is("{") || isInSelector && !next.is("}")
			mayBeRegexp = slices.Contains(tokensBeforeRegexp, next.text)
		case mayBeRegexp && (!isInSelector || model.SplitLiteralList(next.text) == nil):
			size, _ := MeasureRegexp(next.text, MaxRegexpSize-instructionCount)
			instructionCount = min(instructionCount+size, MaxRegexpSize)
		}
	}
	return int64(len(text)*memoryPerTextByte + len(tokens)*memoryPerToken + instructionCount*memoryPerInstruction)
}
