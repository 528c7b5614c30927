package logs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

func TestCandidateListRoundTrip(t *testing.T) {
	expected := candidateList{
		{Key: []byte("a"), Entry: wireEntry{-1, []byte("line"), []byte("metadata"), 1 << 63, 2, 6, 3, 4, 5}},
		{Key: []byte("b"), Entry: wireEntry{Line: make([]byte, 20_000)}},
		{Key: []byte("a")},
	}
	data, _ := expected.MarshalBinary()
	for length := range len(data) + 1 {
		var actual candidateList
		err := actual.UnmarshalBinary(data[:length])
		if err == nil && !cmp.Equal(expected[:len(actual)], actual, cmpopts.EquateEmpty(), cmp.AllowUnexported(candidate{})) ||
			(len(actual) == len(expected)) != (length == len(data)) {
			t.Fatalf("%d of %d bytes give %d candidates and the error %v", length, len(data), len(actual), err)
		}
	}
}

func TestPartitionAgreesWithSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		values := make([]int64, 1+random.IntN(40))
		for index := range values {
			values[index] = random.Int64N(12)
		}
		sorted, index := slices.Sorted(slices.Values(values)), random.IntN(len(values))
		partitionAt(values, index)
		if values[index] != sorted[index] || !slices.Equal(slices.Sorted(slices.Values(values[:index])), sorted[:index]) {
			t.Fatalf("partitionAt(%d) gives %v; expected a prefix like that of %v", index, values, sorted)
		}
	}
}
