package querier

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/model"
)

func TestFindMedianMatchesSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var footprints []footprint
		for range 1 + random.IntN(12) {
			footprints = append(footprints, footprint{timeRange: model.TimeRange{Max: random.Int64N(6)}, weight: random.Int64N(4)})
		}
		whole := newPart(cell{TimeRange: model.AllTime}, footprints)
		slices.SortFunc(footprints, func(a, b footprint) int { return cmp.Compare(a.timeRange.Max, b.timeRange.Max) })
		index := 0
		for sum := footprints[0].weight; 2*sum < whole.weight; sum += footprints[index].weight {
			index++
		}
		actual := whole.findMedian(func(a, b *footprint) int { return cmp.Compare(a.timeRange.Max, b.timeRange.Max) })
		if expected := footprints[index].timeRange; actual.timeRange != expected {
			t.Fatalf("footprints %v: expected the median %v, actual %v", footprints, expected, actual.timeRange)
		}
	}
}
