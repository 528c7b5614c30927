package radixsort

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortIndexesEqualsStableSort(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		base, mask := random.Uint64(), random.Uint64()&random.Uint64()>>random.IntN(64)<<random.IntN(64)
		keys, expected := make([]int64, seed), make([]uint32, seed)
		for index := range keys {
			keys[index] = int64(base ^ random.Uint64()&mask)
			expected[index] = uint32(index)
		}
		slices.SortStableFunc(expected, func(a, b uint32) int { return cmp.Compare(keys[a], keys[b]) })
		if actual := SortIndexes(keys); !slices.Equal(actual, expected) {
			t.Fatalf("the order of %v is %v; expected %v", keys, actual, expected)
		}
	}
}
