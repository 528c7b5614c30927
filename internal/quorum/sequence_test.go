package quorum

import (
	"testing"

	"ringlog/internal/model"
)

// Replicas keep the IDs of small tenants for long after those of large ones, and send them in every summary and listing.
func TestInterleavedClassesGiveOneRangeOfIDsEach(t *testing.T) {
	var state partitionState
	var large, small model.IDSet
	for range 100 {
		large.Add(model.ID{Sequence: state.allocateSequence(true)})
		small.Add(model.ID{Sequence: state.allocateSequence(false)})
	}
	if len(large) != 1 || len(small) != 1 || large.Union(small).Len() != 200 {
		t.Errorf("large tenants have the IDs %v and small ones %v, expected two disjoint ranges of 100", large, small)
	}
}
