package block

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// SelectBlocks returns, in order, the blocks that may have an entry selected by the selector, the key range and the
// time range of options. Each matcher is satisfied by some stream of such a block, but not always by the same one.
func (x *Index) SelectBlocks(options ScanOptions) []Info {
	isSelected, isMatch := make([]bool, len(x.blocks)), make([]bool, len(x.blocks))
	for i := range x.blocks {
		info := &x.blocks[i]
		isSelected[i] = options.TimeRange.Overlaps(info.TimeRange) && options.KeyRange.Overlaps(info.FirstKey, info.LastKey)
	}
	// Regular expressions go last, since they skip the values whose blocks are already excluded.
	for _, isRegexp := range []bool{false, true} {
		for _, matcher := range options.Selector {
			if isRegexp == (matcher.Type == model.MatchRegexp || matcher.Type == model.MatchNotRegexp) {
				x.matchBlocks(matcher, isSelected, isMatch)
				isSelected, isMatch = isMatch, isSelected
			}
		}
	}
	var blocks []Info
	for i := range x.blocks {
		if isSelected[i] {
			blocks = append(blocks, x.blocks[i])
		}
	}
	return blocks
}

// matchBlocks sets isMatch[i] if isCandidate[i] is set and a stream of block i satisfies matcher.
func (x *Index) matchBlocks(matcher model.Matcher, isCandidate, isMatch []bool) {
	from, to := x.findTerms(matcher.Name)
	clear(isMatch)
	if matcher.Matches(nil) {
		copy(isMatch, isCandidate)
	}
	if from < to && len(x.values.Get(from)) == 0 {
		for block := range x.getPostings(from) {
			isMatch[block] = false
		}
		from++
	}
	if matcher.Type == model.MatchEqual {
		from, to = findString(&x.values, from, to, matcher.Value)
	}
	for term := from; term < to; term++ {
		isEvaluated := false
		for block := range x.getPostings(term) {
			if !isCandidate[block] || isMatch[block] {
				continue
			}
			if !isEvaluated && !matcher.Matches(x.values.Get(term)) {
				break
			}
			isEvaluated, isMatch[block] = true, true
		}
	}
}

// findString returns the index range, of length 0 or 1, at which the sorted strings from..to of list equal value.
func findString(list *frame.Strings, from, to int, value string) (int, int) {
	target := []byte(value)
	index, isFound := sort.Find(to-from, func(i int) int { return bytes.Compare(target, list.Get(from+i)) })
	if !isFound {
		return 0, 0
	}
	return from + index, from + index + 1
}

// findTerms returns the range of the terms of the label name.
func (x *Index) findTerms(name string) (from, to int) {
	from, to = findString(&x.names, 0, x.names.Len(), name)
	return int(x.termOffsets[from]), int(x.termOffsets[to])
}

// GetLabelNames returns the sorted label names of the streams of blocks, which is a subsequence of GetBlocks. For a
// block that a query selects only in part, VisitStreams gives the exact answer.
func (x *Index) GetLabelNames(blocks []Info) []string {
	var names []string
	isIncluded := x.markBlocks(blocks)
	for i := range x.names.Len() {
		for term := x.termOffsets[i]; term < x.termOffsets[i+1]; term++ {
			if x.hasPosting(int(term), isIncluded) {
				names = append(names, string(x.names.Get(i)))
				break
			}
		}
	}
	return names
}

// GetLabelValues returns the sorted values of the label name in the streams of blocks. See GetLabelNames.
func (x *Index) GetLabelValues(name string, blocks []Info) []string {
	var values []string
	isIncluded := x.markBlocks(blocks)
	for term, to := x.findTerms(name); term < to; term++ {
		if value := x.values.Get(term); len(value) > 0 && x.hasPosting(term, isIncluded) {
			values = append(values, string(value))
		}
	}
	return values
}

func (x *Index) markBlocks(blocks []Info) []bool {
	isIncluded := make([]bool, len(x.blocks))
	for _, info := range blocks {
		index, isFound := slices.BinarySearchFunc(x.blocks, info.Body.Offset, func(b Info, offset int64) int {
			return cmp.Compare(b.Body.Offset, offset)
		})
		if isFound {
			isIncluded[index] = true
		}
	}
	return isIncluded
}

func (x *Index) hasPosting(term int, isIncluded []bool) bool {
	for block := range x.getPostings(term) {
		if isIncluded[block] {
			return true
		}
	}
	return false
}
