package logs

import (
	"ringlog/internal/block"
	"ringlog/internal/query/plan"
)

// leadingFraction is the least part of a phase's weight in which the result can lie without a further phase.
const leadingFraction = 1.0 / 3

// resultShares holds some plausible distributions of a result over the sources of a phase. Each adds up to 1 or 0, so the
// quotas that allow for all of them still follow the limit.
type resultShares [][]float64

// estimateShares allows for a result in all of sources, in the leading ones, or in the leading ones that lie within keys. The
// others may have few entries of keys, whatever their weight.
func estimateShares(sources []plan.Source, keys block.KeyRange) resultShares {
	weights, containedWeights := make([]float64, len(sources)), make([]float64, len(sources))
	for index, source := range sources {
		weights[index] = float64(source.GetWeight())
		if section := source.Section; len(keys.From) > 0 && section != nil && keys.Contains(section.FirstKey) && keys.Contains(section.LastKey) {
			containedWeights[index] = weights[index]
		}
	}
	return resultShares{normalizeLeading(weights, 1), normalizeLeading(weights, leadingFraction), normalizeLeading(containedWeights, leadingFraction)}
}

// normalizeLeading returns the share of each weight among the leading ones that make up fraction of their sum.
func normalizeLeading(weights []float64, fraction float64) []float64 {
	var total, leading float64
	for _, weight := range weights {
		total += weight
	}
	count := 0
	for ; leading < fraction*total; count++ {
		leading += weights[count]
	}
	shares := make([]float64, len(weights))
	for index, weight := range weights[:count] {
		shares[index] = weight / leading
	}
	return shares
}

// getMaxShare returns the largest fraction of the result that a distribution gives the sources with indexes.
func (r resultShares) getMaxShare(indexes []int) (maxShare float64) {
	for _, shares := range r {
		var share float64
		for _, index := range indexes {
			share += shares[index]
		}
		maxShare = max(maxShare, share)
	}
	return maxShare
}
