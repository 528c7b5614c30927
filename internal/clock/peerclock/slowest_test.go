package peerclock

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport/transporttest"
)

// testNode has a corrected time that is offset nanoseconds after the real one.
type testNode struct {
	*Reader
	offset, readCount atomic.Int64
}

func (n *testNode) ReadWallClock() time.Time {
	n.readCount.Add(1)
	return time.Now()
}

func (n *testNode) ReadCorrectedClock() (time.Time, bool) {
	return time.Now().Round(0).Add(time.Duration(n.offset.Load())), true
}

// measureLag performs the reads of one vote, and returns by how many hours the slowest known time is behind.
func (n *testNode) measureLag(t *testing.T, current *ring.Ring) int {
	n.ReadPeers(t.Context(), current)
	now, _ := n.ReadCorrectedClock()
	earliest, _ := clock.SelectEarliest(n.GetPeerTimes()).GetBounds(time.Now())
	return int(now.Sub(earliest).Round(time.Hour).Hours())
}

// startNodes returns ten nodes, of which unread is neither a voter of the first nor of any of its voters.
func startNodes(t *testing.T) (nodes []*testNode, current *ring.Ring, unread int) {
	members := ringtest.NewNodes(10)
	for index := range members {
		server, client := transporttest.Start(t, members[index].ID)
		node := &testNode{}
		node.Reader, members[index].RPCAddress = NewReader(server, client, node), server.GetPeer().Address
		nodes = append(nodes, node)
	}
	current = ringtest.NewRing(t, members)
	voters := selectPeers(current.GetServingNodes(), members[0].ID)
	return nodes, current, 1 + slices.IndexFunc(members[1:], func(node ring.Node) bool { return !slices.Contains(voters, node.GetPeer()) })
}

func TestLagCoversANodeThatIsNoVoterAndKeepsAnEarlierTime(t *testing.T) {
	nodes, current, unread := startNodes(t)
	require.Equal(t, 0, nodes[0].measureLag(t, current))
	require.Equal(t, 0, nodes[0].measureLag(t, current))
	require.Equal(t, 1, nodes[unread].readCount.Load())
	for index, node := range nodes {
		if index != unread {
			node.offset.Store(int64(time.Hour))
		}
	}
	for range 3 {
		require.Equal(t, 1, nodes[0].measureLag(t, current))
	}
	nodes[unread].offset.Store(int64(time.Hour))
	require.Equal(t, 0, nodes[0].measureLag(t, current))
}

func TestLagCoversABackwardStepOfOneNodeFromItsRecordOn(t *testing.T) {
	nodes, current, unread := startNodes(t)
	for range 2 {
		require.Equal(t, 0, nodes[0].measureLag(t, current))
	}
	nodes[unread].offset.Store(int64(-time.Hour))
	current = require.Value(current.Edit(func(state *ring.State) error {
		state.AddTimeCorrection(ring.TimeCorrection{From: time.Now().UnixMicro(), To: time.Now().Add(-time.Hour).UnixMicro()})
		return nil
	}))
	for range 2 {
		require.Equal(t, time.Hour, nodes[0].ExtendLag(clock.Lag{}, current).Recent.Round(time.Hour))
		require.Equal(t, 1, nodes[0].measureLag(t, current))
	}
	require.Equal(t, clock.Lag{}, nodes[0].ExtendLag(clock.Lag{}, current))
}

func TestLagCoversAnUnreachableNodeThatAVoterReads(t *testing.T) {
	nodes, current, unread := startNodes(t)
	partitioned := ringtest.Modify(t, current, func(state *ring.State) {
		index := slices.IndexFunc(state.Nodes, func(node ring.Node) bool { return node.ID == nodes[unread].nodeID })
		state.Nodes[index].RPCAddress = "no port"
	})
	voterID := selectPeers(current.GetServingNodes(), nodes[0].nodeID)[0].ID
	voter := nodes[slices.IndexFunc(nodes, func(node *testNode) bool { return node.nodeID == voterID })]
	nodes[unread].offset.Store(int64(-time.Hour))
	require.Equal(t, 0, nodes[0].measureLag(t, partitioned))
	require.Equal(t, 1, voter.measureLag(t, current))
	require.Equal(t, 1, nodes[0].measureLag(t, partitioned))
	// No node relays a relayed time.
	nodes[unread].offset.Store(0)
	require.Equal(t, 0, voter.measureLag(t, current))
	require.Equal(t, 0, nodes[0].measureLag(t, partitioned))
}
