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
	now      time.Time
	isSilent map[model.NodeID]bool
}

// newTestSelector returns a selector for nodeCount nodes, on all of whose partitions the tenant "acme" has its shard.
func newTestSelector(t *testing.T, nodeCount int) *testSelector {
	state := ringtest.NewRing(t, ringtest.NewNodes(nodeCount)).State
	state.Placements[0].ShardSizes = map[string]int{"acme": len(state.Partitions)}
	current := require.Value(ring.New(state))
	s := &testSelector{isSilent: map[model.NodeID]bool{}}
	s.GetRing, s.Now = func() *ring.Ring { return current }, func() time.Time { return s.now }
	s.IsResponsive = func(node model.Peer) bool { return !s.isSilent[node.ID] }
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

func TestSilentTableNodeMovesOnlyItsRange(t *testing.T) {
	s := newTestSelector(t, 126)
	nodes := s.ListTableNodes("acme")
	countDistinct := func(ids []model.NodeID) int {
		return len(slices.Compact(slices.Sorted(slices.Values(append([]model.NodeID{s.ListOwners("acme", 1)[0].ID}, ids...)))))
	}
	require.Equal(t, [2]int{16, 17}, [2]int{len(nodes), countDistinct(nodes)})
	for index, silent := range nodes {
		s.isSilent[silent] = true
		require.Equal(t, nodes, s.ListTableNodes("acme"))
		s.now = s.now.Add(replacementDelay)
		replaced := s.ListTableNodes("acme")
		require.Equal(t, [2]any{17, false}, [2]any{countDistinct(replaced), slices.Contains(replaced, silent)})
		require.Equal(t, nodes, slices.Replace(slices.Clone(replaced), index, index+1, silent))
		s.isSilent[silent] = false
		s.requireHandover(t, replaced, nodes)
	}
}

// requireHandover requires that the nodes change from previous to next, after a period in which those are preloaded.
func (s *testSelector) requireHandover(t *testing.T, previous, next []model.NodeID) {
	t.Helper()
	for _, step := range []struct {
		delay    time.Duration
		expected [2][]model.NodeID
	}{{0, [2][]model.NodeID{previous}}, {preloadDelay, [2][]model.NodeID{previous, next}}, {handoverDelay - preloadDelay, [2][]model.NodeID{next}}} {
		s.now = s.now.Add(step.delay)
		require.Equal(t, step.expected, [2][]model.NodeID{s.ListTableNodes("acme"), s.ListNextTableNodes("acme")})
	}
}

func TestRangesOutlastADownNodeAndChangeByAHandover(t *testing.T) {
	s := newTestSelector(t, 33)
	whole, nodes := s.GetRing(), s.ListTableNodes("acme")
	failed := slices.IndexFunc(whole.Nodes, func(node ring.Node) bool {
		return !slices.Contains(nodes, node.ID) && node.ID != s.ListOwners("acme", 1)[0].ID
	})
	setState := func(state ring.NodeState) {
		current := whole.Clone()
		current.Nodes[failed].State, current.Placements[0].Partitions = state, current.Placements[0].Partitions[1:]
		changed := require.Value(ring.New(current))
		s.GetRing = func() *ring.Ring { return changed }
	}
	setState(ring.StateDown)
	require.Equal(t, [2]any{8, nodes}, [2]any{len(nodes), s.chooseTableNodes(s.GetRing(), "acme")})
	setState(ring.StateRemoved)
	fewer := s.chooseTableNodes(s.GetRing(), "acme")
	require.Equal(t, 4, len(fewer))
	s.requireHandover(t, nodes, fewer)
}

func TestSmallClusterHasOneTableNodeBesideTheOwner(t *testing.T) {
	s := newTestSelector(t, 3)
	nodes, owner := s.ListTableNodes("acme"), s.ListOwners("acme", 1)[0].ID
	require.Equal(t, [2]any{1, false}, [2]any{len(nodes), nodes[0] == owner})
	for _, node := range s.GetRing().Nodes {
		s.isSilent[node.ID] = node.ID != owner
	}
	// Each silent node is noticed only when it is the next choice.
	for range 3 {
		s.ListTableNodes("acme")
		s.now = s.now.Add(replacementDelay)
	}
	require.Equal(t, []model.NodeID{owner}, s.ListTableNodes("acme"))
}
