package block

import (
	"cmp"
	"fmt"
	"slices"

	"ringlog/internal/model"
)

// getTerms returns the table that knows the most about the label name.
func (x *Index) getTerms(name string) *termTable {
	if x.largeTerms != nil && !x.terms.hasValues(name) {
		return x.largeTerms
	}
	return &x.terms
}

// HasLabelNames reports whether x has the names of all labels.
func (x *Index) HasLabelNames() bool { return !x.omitsTerms }

// HasLabelValues reports whether x has the values of the label name. If not, the result of WithPostings may have them.
func (x *Index) HasLabelValues(name string) bool {
	return !x.omitsTerms && (x.largeTerms != nil || x.terms.hasValues(name))
}

// NeedsPostings reports whether SelectBlocks may select fewer blocks after WithPostings.
func (x *Index) NeedsPostings(options ScanOptions) bool {
	return !x.omitsTerms && slices.ContainsFunc(options.Selector, func(matcher model.Matcher) bool {
		return !isServiceEquality(matcher) && !x.HasLabelValues(matcher.Name)
	})
}

func isServiceEquality(matcher model.Matcher) bool {
	return matcher.Type == model.MatchEqual && matcher.Name == model.ServiceNameLabel
}

// getServiceKeys returns a range with all keys of the service that selector requires, or with all keys.
func getServiceKeys(selector model.Selector) KeyRange {
	index := slices.IndexFunc(selector, isServiceEquality)
	if index < 0 {
		return KeyRange{}
	}
	// The service is followed by a separator, a namespace, a separator, and a name, which cannot start with a separator.
	service := selector[index].Value
	end := append([]byte(service), model.KeySeparator, model.KeySeparator, model.KeySeparator)
	return KeyRange{end[:len(service)+1], end}
}

// SelectBlocks returns, in order, the blocks that may have an entry selected by the selector, the key range and the
// time range of options. Each matcher for whose label HasLabelValues holds is satisfied by some stream of such a block,
// but not always by the same one. An error of options.Checkpoint ends the matching early, and leaves more blocks selected.
func (x *Index) SelectBlocks(options ScanOptions) []Info {
	isSelected, isMatch := make([]bool, len(x.blocks)), make([]bool, len(x.blocks))
	serviceKeys := getServiceKeys(options.Selector)
	for i := range x.blocks {
		info := &x.blocks[i]
		isSelected[i] = options.TimeRange.Overlaps(info.TimeRange) && serviceKeys.Overlaps(info.FirstKey, info.LastKey) &&
			options.KeyRange.Overlaps(info.FirstKey, info.LastKey)
	}
	// Regular expressions go last, since they skip the values whose blocks are already excluded.
	for _, isRegexp := range []bool{false, true} {
		for _, matcher := range options.Selector {
			if isRegexp == (matcher.Type == model.MatchRegexp || matcher.Type == model.MatchNotRegexp) {
				x.matchBlocks(matcher, isSelected, isMatch, options.Checkpoint)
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

// matchBlocks sets isMatch[i] if isCandidate[i] is set and a stream of block i may satisfy matcher.
func (x *Index) matchBlocks(matcher model.Matcher, isCandidate, isMatch []bool, checkpoint func() error) {
	if x.omitsTerms {
		copy(isMatch, isCandidate)
		return
	}
	x.getTerms(matcher.Name).matchBlocks(matcher, isCandidate, isMatch, newCounter(checkpoint))
}

// GetLabelNames returns the sorted label names of the streams of blocks, which is a subsequence of GetBlocks. For a
// block that a query selects only in part, its head gives the exact answer. It panics unless HasLabelNames holds.
func (x *Index) GetLabelNames(blocks []Info) []string {
	if x.omitsTerms {
		panic("GetLabelNames was called on an index without terms")
	}
	var names []string
	terms, isIncluded := &x.terms, x.markBlocks(blocks)
	for i := range terms.names.Len() {
		for term := terms.termOffsets[i]; term < terms.termOffsets[i+1]; term++ {
			if terms.hasPosting(int(term), isIncluded) {
				names = append(names, string(terms.names.Get(i)))
				break
			}
		}
	}
	return names
}

// GetLabelValues returns the sorted values of the label name in the streams of blocks. See GetLabelNames. It panics
// unless HasLabelValues(name) holds, since the result would be incomplete.
func (x *Index) GetLabelValues(name string, blocks []Info) []string {
	if !x.HasLabelValues(name) {
		panic(fmt.Sprintf("GetLabelValues(%q) was called on an index without these values", name))
	}
	var values []string
	terms, isIncluded := x.getTerms(name), x.markBlocks(blocks)
	for term, to := terms.findTerms(name); term < to; term++ {
		if value := terms.values.Get(term); len(value) > 0 && terms.hasPosting(term, isIncluded) {
			values = append(values, string(value))
		}
	}
	return values
}

func (x *Index) markBlocks(blocks []Info) []bool {
	isIncluded := make([]bool, len(x.blocks))
	for i := range blocks {
		index, isFound := slices.BinarySearchFunc(x.blocks, blocks[i].getExtent(frameHead).Offset, func(b Info, offset int64) int {
			return cmp.Compare(b.getExtent(frameHead).Offset, offset)
		})
		if isFound {
			isIncluded[index] = true
		}
	}
	return isIncluded
}
