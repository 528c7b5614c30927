package metric

import (
	"math"
	"math/bits"
	"slices"

	"ringlog/internal/radixsort"
)

// A rankSet counts its members in groups of ranksPerGroup.
const (
	ranksPerWord  = 64
	ranksPerGroup = 64 * ranksPerWord
)

// rankSet is a set of ranks with constant-time updates, of which a window makes far more than it makes look-ups.
type rankSet struct {
	words       []uint64
	groupCounts []int
}

// toggleRanks adds ranks, with the delta 1, or removes them, with the delta -1.
func (s *rankSet) toggleRanks(ranks []uint32, delta int) {
	for _, rank := range ranks {
		s.words[rank/ranksPerWord] ^= 1 << (rank % ranksPerWord)
		s.groupCounts[rank/ranksPerGroup] += delta
	}
}

// findRank returns the member that has count smaller members.
func (s *rankSet) findRank(count int) (rank int) {
	for ; count >= s.groupCounts[rank/ranksPerGroup]; rank += ranksPerGroup {
		count -= s.groupCounts[rank/ranksPerGroup]
	}
	for ; count >= bits.OnesCount64(s.words[rank/ranksPerWord]); rank += ranksPerWord {
		count -= bits.OnesCount64(s.words[rank/ranksPerWord])
	}
	word := s.words[rank/ranksPerWord]
	for range count {
		word &= word - 1
	}
	return rank + bits.TrailingZeros64(word)
}

// encodeSortKey returns an integer that orders values as cmp.Less does, and -0 before 0.
func encodeSortKey(value float64) int64 {
	if math.IsNaN(value) {
		return math.MinInt64
	}
	return flipNegative(int64(math.Float64bits(value)))
}

func decodeSortKey(key int64) float64 {
	if key == math.MinInt64 {
		return math.NaN()
	}
	return math.Float64frombits(uint64(flipNegative(key)))
}

// flipNegative reverses the order of the negative integers.
func flipNegative(key int64) int64 { return key ^ key>>63&math.MaxInt64 }

func appendSortKeys(keys []int64, panes []summary) []int64 {
	for index := range panes {
		for _, value := range panes[index].Detail.Values {
			keys = append(keys, encodeSortKey(value))
		}
	}
	return keys
}

// maxSelectedOverlap is the number of windows containing a sample up to which a selection in each costs less than one sort.
const maxSelectedOverlap = 5

// newSelectionWindow finds the quantile of each window by itself, in linear time.
func newSelectionWindow(panes []summary, quantile float64) windowFunction {
	var keys []int64
	offsets := getSampleOffsets(panes)
	return func(first, end int, _ int64) (float64, bool) {
		keys = appendSortKeys(slices.Grow(keys[:0], offsets[end]-offsets[first]), panes[first:end])
		// No key from orderedCount on is less than an earlier one.
		orderedCount := 0
		return interpolateQuantile(quantile, len(keys), func(index int) float64 {
			if index >= orderedCount {
				selectKey(keys[orderedCount:], index-orderedCount)
				orderedCount = index + 1
			}
			return decodeSortKey(keys[index])
		}), true
	}
}

// selectKey is quickselect: afterwards, no key before keys[index] is greater, and no later one is less.
func selectKey(keys []int64, index int) {
	// The budget is several times the expected work. It keeps the time of any input below quadratic.
	const budgetPerKey = 10
	for budget := budgetPerKey * len(keys); len(keys) > 1; budget -= len(keys) {
		if budget < 0 {
			slices.Sort(keys)
			return
		}
		pivot := keys[len(keys)/2]
		count := partitionKeys(keys, pivot)
		if count == 0 {
			// The keys that equal pivot are the least. No float has the key math.MaxInt64.
			if count = partitionKeys(keys, pivot+1); index < count {
				return
			}
		}
		if index < count {
			keys = keys[:count]
		} else {
			keys, index = keys[count:], index-count
		}
	}
}

// partitionKeys moves the keys below limit to the start, without a branch, and returns their number.
func partitionKeys(keys []int64, limit int64) (count int) {
	for index, key := range keys {
		keys[index], keys[count] = keys[count], key
		increment := 0
		if key < limit {
			increment = 1
		}
		count += increment
	}
	return count
}

// newQuantileWindow sorts all values once, and tracks which ranks are in the window.
func newQuantileWindow(panes []summary, quantile float64) windowFunction {
	offsets := getSampleOffsets(panes)
	keys := appendSortKeys(make([]int64, 0, offsets[len(panes)]), panes)
	order, ranks := radixsort.SortIndexes(keys), make([]uint32, len(keys))
	for rank, index := range order {
		ranks[index] = uint32(rank)
	}
	members := rankSet{make([]uint64, len(keys)/ranksPerWord+1), make([]int, len(keys)/ranksPerGroup+1)}
	getValue := func(index int) float64 { return decodeSortKey(keys[order[members.findRank(index)]]) }
	countedFirst, countedEnd := 0, 0
	return func(first, end int, _ int64) (float64, bool) {
		members.toggleRanks(ranks[offsets[countedEnd]:offsets[end]], 1)
		members.toggleRanks(ranks[offsets[countedFirst]:offsets[first]], -1)
		countedFirst, countedEnd = first, end
		return interpolateQuantile(quantile, offsets[end]-offsets[first], getValue), true
	}
}

// interpolateQuantile returns a quantile of count values. getValue returns the one with index in ascending order.
// Its argument never decreases.
func interpolateQuantile(quantile float64, count int, getValue func(index int) float64) float64 {
	if quantile < 0 || quantile > 1 {
		return math.Copysign(math.Inf(1), quantile)
	}
	rank, weight := math.Modf(quantile * float64(count-1))
	// Adding 0 turns -0 into 0. The two sort as equal, so either may be at the rank.
	lower := getValue(int(rank)) + 0
	if weight == 0 || lower == getValue(int(rank)+1) {
		return lower
	}
	return float64(lower*(1-weight)) + float64(getValue(int(rank)+1)*weight)
}
