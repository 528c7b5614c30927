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

func (s *testSelector) chooseBoth(current []model.NodeID) (lists [2][]model.NodeID) {
	lists[0], lists[1] = s.ChooseTableNodes("acme", current)
	return lists
}

func (s *testSelector) countNodesWithOwner(ids []model.NodeID) int {
	return len(slices.Compact(slices.Sorted(slices.Values(append([]model.NodeID{s.ListOwners("acme", 1)[0].ID}, ids...)))))
}

func TestSilentTableNodeMovesOnlyItsRangeAndDoesNotGetItBack(t *testing.T) {
	s := newTestSelector(t, 126)
	nodes := s.chooseBoth(nil)[0]
	require.Equal(t, [2]int{16, 17}, [2]int{len(nodes), s.countNodesWithOwner(nodes)})
	for index, silent := range nodes {
		s.isSilent[silent] = true
		require.Equal(t, [2][]model.NodeID{nodes, nodes}, s.chooseBoth(nodes))
		s.now = s.now.Add(replacementDelay)
		replaced := s.chooseBoth(nodes)[0]
		require.Equal(t, [2]any{17, false}, [2]any{s.countNodesWithOwner(replaced), slices.Contains(replaced, silent)})
		require.Equal(t, nodes, slices.Replace(slices.Clone(replaced), index, index+1, silent))
		s.isSilent[silent] = false
		require.Equal(t, [2][]model.NodeID{replaced, replaced}, s.chooseBoth(replaced))
	}
}

func TestSlowTableNodeLosesItsRangeByAHandover(t *testing.T) {
	s := newTestSelector(t, 126)
	nodes := s.chooseBoth(nil)[0]
	s.isSlow[nodes[3]] = true
	current, next := s.ChooseTableNodes("acme", nodes)
	require.Equal(t, [3]any{nodes, 17, false}, [3]any{current, s.countNodesWithOwner(next), slices.Contains(next, nodes[3])})
	require.Equal(t, nodes, slices.Replace(next, 3, 4, nodes[3]))
}

func TestRangesOutlastASmallerShardAndChangeByAHandover(t *testing.T) {
	s := newTestSelector(t, 32)
	nodes := s.chooseBoth(nil)[0]
	require.Equal(t, 4, len(nodes))
	whole := s.GetRing()
	for partitionCount, expectedCount := range map[int]int{16: 4, 8: 1} {
		state := whole.Clone()
		state.Placements[0].ShardSizes = map[string]int{"acme": partitionCount}
		changed := require.Value(ring.New(state))
		s.GetRing = func() *ring.Ring { return changed }
		current, next := s.ChooseTableNodes("acme", nodes)
		require.Equal(t, [2]any{nodes, expectedCount}, [2]any{current, len(next)})
	}
}

func TestSmallClusterHasOneTableNodeBesideTheOwner(t *testing.T) {
	s := newTestSelector(t, 3)
	nodes, owner := s.chooseBoth(nil)[0], s.ListOwners("acme", 1)[0].ID
	require.Equal(t, [2]any{1, false}, [2]any{len(nodes), nodes[0] == owner})
	for _, node := range s.GetRing().Nodes {
		s.isSilent[node.ID] = node.ID != owner
	}
	s.chooseBoth(nodes)
	s.now = s.now.Add(replacementDelay)
	require.Equal(t, []model.NodeID{owner}, s.chooseBoth(nodes)[0])
}
