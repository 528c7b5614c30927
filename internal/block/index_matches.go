package block

import (
	"slices"

	"ringlog/internal/model"
)

var negatedTypes = [...]model.MatchType{
	model.MatchEqual: model.MatchNotEqual, model.MatchNotEqual: model.MatchEqual,
	model.MatchRegexp: model.MatchNotRegexp, model.MatchNotRegexp: model.MatchRegexp,
}

// MarkMatches sets hasMatch for each block that SelectBlocks returns, and also hasOnlyMatches if the index shows that all
// its streams satisfy the selector. Both have an element for each block.
func (x *Index) MarkMatches(options ScanOptions, hasMatch, hasOnlyMatches []bool) {
	isCandidate, mayFail := x.markBlocks(x.SelectBlocks(options)), make([]bool, len(x.blocks))
	for i := range isCandidate {
		hasMatch[i] = hasMatch[i] || isCandidate[i]
	}
	for _, negated := range options.Selector {
		if !slices.Contains(isCandidate, true) {
			return
		}
		negated.Type = negatedTypes[negated.Type]
		x.matchBlocks(negated, isCandidate, mayFail, options.Checkpoint)
		for i := range isCandidate {
			isCandidate[i] = isCandidate[i] && !mayFail[i]
		}
	}
	for i := range isCandidate {
		hasOnlyMatches[i] = hasOnlyMatches[i] || isCandidate[i]
	}
}
