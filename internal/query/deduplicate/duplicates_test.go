package deduplicate

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/storage/probe"
)

// newRandomCopy returns a copy of the entry with entryIndex. Entries whose indexes differ by 100 have equal fingerprints.
func newRandomCopy(random *rand.Rand, entryIndex, source int) Copy {
	return Copy{
		Timestamp: int64(entryIndex % 25), Hash: uint32(entryIndex % 4), Digest: probe.Digest{byte(entryIndex)},
		Arrival: random.Int64N(3), Position: random.Uint32N(3), Source: source,
	}
}

func TestOnlyTheEarliestCopyOutsideTheBaseCounts(t *testing.T) {
	const entryCount = 200
	type order struct {
		arrival  int64
		position uint32
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var base []Copy
		isInBase := map[probe.Digest]bool{}
		for _, entryIndex := range random.Perm(entryCount)[:random.IntN(30)] {
			found := newRandomCopy(random, entryIndex, 0)
			base, isInBase[found.Digest] = append(base, found), true
		}

		sources := make([][]Copy, 2+random.IntN(5))
		var lists []*FingerprintList
		expected := map[probe.Digest]order{}
		for source := range sources {
			var fingerprints []probe.Fingerprint
			for _, entryIndex := range random.Perm(entryCount)[:random.IntN(60)] {
				stored := newRandomCopy(random, entryIndex, source)
				sources[source], fingerprints = append(sources[source], stored), append(fingerprints, stored.GetFingerprint())
				first, isKnown := expected[stored.Digest]
				isEarlier := stored.Arrival < first.arrival || stored.Arrival == first.arrival && stored.Position < first.position
				if !isInBase[stored.Digest] && (!isKnown || isEarlier) {
					expected[stored.Digest] = order{stored.Arrival, stored.Position}
				}
			}
			list, err := DecodeFingerprints(EncodeFingerprints(fingerprints), 1)
			if err != nil {
				t.Fatal(err)
			}
			lists = append(lists, list)
		}

		shared, err := FindSharedFingerprints(lists, t.Context().Err)
		if err != nil {
			t.Fatal(err)
		}
		candidates := make([][]Copy, len(sources))
		for source, copies := range sources {
			candidates[source] = slices.DeleteFunc(slices.Clone(copies), func(stored Copy) bool {
				return !slices.Contains(shared[source], stored.GetFingerprint())
			})
		}
		actual, actualCount := map[probe.Digest]order{}, 0
		for source, duplicates := range ListDuplicates(lists, [][]Copy{base}, candidates) {
			for _, stored := range sources[source] {
				if !slices.ContainsFunc(duplicates, func(duplicate Copy) bool { return duplicate.Digest == stored.Digest }) {
					actual[stored.Digest] = order{stored.Arrival, stored.Position}
					actualCount++
				}
			}
		}
		if actualCount != len(expected) || !maps.Equal(actual, expected) {
			t.Fatalf("seed %d: %d copies count, expected the earliest copies of %d entries", seed, actualCount, len(expected))
		}
	}
}
