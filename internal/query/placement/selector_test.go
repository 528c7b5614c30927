package placement

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

type testSelector struct {
	Selector
	now              time.Time
	isSilent, isSlow map[model.NodeID]bool
}

// newTestSelector returns a selector for nodeCount nodes, on all of whose partitions the tenant "acme" has its shard.
func newTestSelector(t *testing.T, nodeCount int) *testSelector {
	state := ringtest.NewRing(t, ringtest.NewNodes(nodeCount)).State
	state.Placements[0].ShardSizes = map[string]int{"acme": len(state.Partitions)}
	current := require.Value(ring.New(state))
	s := &testSelector{isSilent: map[model.NodeID]bool{}, isSlow: map[model.NodeID]bool{}}
	s.GetRing, s.Now = func() *ring.Ring { return current }, func() time.Time { return s.now }
	s.IsResponsive = func(node model.Peer) bool { return !s.isSilent[node.ID] }
	s.IsOutlier = func(node model.Peer) bool { return s.isSlow[node.ID] }
	return s
}

func TestOwnerIsReplacedOnlyAfterAContinuousSilence(t *testing.T) {
	s := newTestSelector(t, 9)
	owners := s.ListOwners("acme", 3)
	requireOwnersAfter := func(delay time.Duration, isSilent bool, expected []model.Peer) {
		t.Helper()
		s.now, s.isSilent[owners[0].ID] = s.now.Add(delay), isSilent
		require.Equal(t, expected, s.ListOwners("acme", 2))
	}
	requireOwnersAfter(0, true, owners[:2])
	requireOwnersAfter(replacementDelay-1, true, owners[:2])
	requireOwnersAfter(0, false, owners[:2])
	requireOwnersAfter(1, true, owners[:2])
	requireOwnersAfter(replacementDelay, true, owners[1:])
	requireOwnersAfter(2*observationTimeout, true, owners[:2])
	requireOwnersAfter(replacementDelay, true, owners[1:])
	requireOwnersAfter(0, false, owners[:2])
}

func TestOutlierIsTheOwnerOnlyIfNoOtherNodeAnswers(t *testing.T) {
	s := newTestSelector(t, 3)
	owners := s.ListOwners("acme", 3)
	s.isSlow[owners[0].ID] = true
	require.Equal(t, owners[1], s.ListOwners("acme", 1)[0])
	s.isSilent[owners[1].ID], s.isSilent[owners[2].ID] = true, true
	for range 2 {
		s.ListOwners("acme", 1)
		s.now = s.now.Add(replacementDelay)
	}
	require.Equal(t, owners[0], s.ListOwners("acme", 1)[0])
}

// tableLayout is the arguments and the results of ChooseTableNodes.
type tableLayout struct{ Nodes, Next []model.NodeID }

func (s *testSelector) chooseLayout(previous tableLayout, isLoaded bool) (chosen tableLayout) {
	chosen.Nodes, chosen.Next = s.ChooseTableNodes("acme", previous.Nodes, previous.Next, slices.Repeat([]bool{isLoaded}, len(previous.Next)))
	return chosen
}

func (s *testSelector) countNodesWithOwner(chosen tableLayout) int {
	ids := slices.Concat(chosen.Nodes, chosen.Next, []model.NodeID{s.ListOwners("acme", 1)[0].ID})
	return len(slices.Compact(slices.Sorted(slices.Values(ids))))
}

func TestStandbyReplacesASilentTableNodeForGood(t *testing.T) {
	s := newTestSelector(t, 126)
	initial := s.chooseLayout(tableLayout{}, false)
	require.Equal(t, [2]int{16, 33}, [2]int{len(initial.Nodes), s.countNodesWithOwner(initial)})
	for index, silent := range initial.Nodes {
		s.isSilent[silent] = true
		require.Equal(t, initial, s.chooseLayout(initial, true))
		s.now = s.now.Add(replacementDelay)
		replaced := s.chooseLayout(initial, false)
		require.Equal(t, slices.Replace(slices.Clone(initial.Nodes), index, index+1, initial.Next[index]), replaced.Nodes)
		require.Equal(t, [2]any{33, false}, [2]any{s.countNodesWithOwner(replaced), slices.Contains(replaced.Next, silent)})
		s.isSilent[silent] = false
		require.Equal(t, replaced, s.chooseLayout(replaced, true))
	}
}

func TestSlowTableNodeLosesItsRangeToALoadedStandby(t *testing.T) {
	s := newTestSelector(t, 126)
	initial := s.chooseLayout(tableLayout{}, false)
	s.isSlow[initial.Nodes[3]] = true
	require.Equal(t, initial, s.chooseLayout(initial, false))
	swapped := s.chooseLayout(initial, true)
	require.Equal(t, [2]model.NodeID{initial.Next[3], initial.Nodes[3]}, [2]model.NodeID{swapped.Nodes[3], swapped.Next[3]})
	require.Equal(t, swapped, s.chooseLayout(swapped, true))

	// If both are slow, a third node loads first.
	s.isSlow[swapped.Nodes[3]] = true
	loading := s.chooseLayout(swapped, true)
	require.Equal(t, [2]any{swapped.Nodes, false}, [2]any{loading.Nodes, s.isSlow[loading.Next[3]]})
	require.Equal(t, loading.Next[3], s.chooseLayout(loading, true).Nodes[3])
}

func TestRangesOutlastASmallerShardAndChangeAfterALoad(t *testing.T) {
	s := newTestSelector(t, 32)
	whole, initial := s.GetRing(), s.chooseLayout(tableLayout{}, false)
	require.Equal(t, 4, len(initial.Nodes))
	for partitionCount, expectedCount := range map[int]int{16: 4, 8: 1} {
		state := whole.Clone()
		state.Placements[0].ShardSizes = map[string]int{"acme": partitionCount}
		changed := require.Value(ring.New(state))
		s.GetRing = func() *ring.Ring { return changed }
		loading := s.chooseLayout(initial, true)
		require.Equal(t, [2]any{initial.Nodes, expectedCount}, [2]any{loading.Nodes, len(loading.Next)})
		require.Equal(t, loading, s.chooseLayout(loading, false))
		require.Equal(t, expectedCount, len(s.chooseLayout(loading, true).Nodes))
	}
}

func TestLastNodeOfASmallClusterHasEveryRole(t *testing.T) {
	s := newTestSelector(t, 3)
	initial, owner := s.chooseLayout(tableLayout{}, false), s.ListOwners("acme", 1)[0].ID
	require.Equal(t, 3, s.countNodesWithOwner(initial))
	for _, node := range s.GetRing().Nodes {
		s.isSilent[node.ID] = node.ID != owner
	}
	s.chooseLayout(initial, false)
	s.now = s.now.Add(replacementDelay)
	require.Equal(t, tableLayout{[]model.NodeID{owner}, []model.NodeID{""}}, s.chooseLayout(initial, false))
}
