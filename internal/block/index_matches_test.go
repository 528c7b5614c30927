package block

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/require"
)

func TestIndexKnowsWhereEveryStreamMatches(t *testing.T) {
	forEachSeed(t, 100, func(t *testing.T, random *rand.Rand) {
		object := writeTestObject(t, WriterOptions{BlockBytes: 200}, generateRuns(random, generateKeys(random)))
		options, blocks := scanAll, object.index.GetBlocks()
		for range random.IntN(3) {
			options.Selector = append(options.Selector, generateMatcher(t, random))
		}
		hasMatch, hasOnlyMatches := make([]bool, len(blocks)), make([]bool, len(blocks))
		object.index.MarkMatches(options, hasMatch, hasOnlyMatches)
		for index := range blocks {
			var matches []bool
			visit := func(stream StreamStats) error {
				matches = append(matches, options.Selector.Matches(stream.Key))
				return nil
			}
			_, err := object.scanBlocks(blocks[index:index+1], scanAll, func(rows *Rows) error { return rows.VisitStreams(Intervals{}, visit) })
			require.NoError(t, err)
			requireEqual(t, "hasOnlyMatches", !slices.Contains(matches, false), hasOnlyMatches[index])
			requireEqual(t, "hasMatch", true, hasMatch[index] || !slices.Contains(matches, true))
		}
	})
}
