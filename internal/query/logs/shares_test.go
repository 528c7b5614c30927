package logs

import (
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
)

func TestLeadingSourcesAndThoseOfOneServiceGetLargerShares(t *testing.T) {
	keys := block.KeyRange{From: []byte("b"), To: []byte("c")}
	var sources []plan.Source
	for _, bounds := range []string{"az", "az", "az", "ab", "bb", "bb", "bc", "az"} {
		sources = append(sources, plan.Source{Section: &snapshot.Section{FirstKey: []byte(bounds[:1]), LastKey: []byte(bounds[1:])}})
	}
	shares := estimateShares(sources, keys)
	for index, expected := range []float64{1.0 / 3, 1.0 / 3, 1.0 / 3, 1.0 / 8, 1, 1.0 / 8, 1.0 / 8, 1.0 / 8} {
		if actual := shares.getMaxShare([]int{index}); actual != expected {
			t.Errorf("source %d: expected the share %v, actual %v", index, expected, actual)
		}
	}
}
