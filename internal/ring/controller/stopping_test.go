package controller_test

import (
	"testing"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/ring/controller"
)

// isNeeded is the decision of a node that has polled all running ones.
func (c *fakeCluster) isNeeded(node *fakeNode) bool {
	var statuses []controller.NodeStatus
	for _, other := range c.nodes {
		if other.isReachable() {
			statuses = append(statuses, c.getStatus(other))
		}
	}
	return controller.IsNeededUntilReplaced(c.ring, statuses, node.ID)
}

func TestStoppingQuorumIsReplacedWhileItRuns(t *testing.T) {
	c := startSettledCluster(t, 9)
	replicas := c.ring.Partitions[0].Replicas
	first, second := c.byID[replicas[0]], c.byID[replicas[1]]
	first.isStopping, second.isStopping = true, true
	require.Equal(t, true, c.isNeeded(first) && c.isNeeded(second))
	c.controller.HandleReport(c.now, c.ring, first.Node)
	c.runFor(5 * time.Second)
	require.Equal(t, 0, len(c.ring.GetNodePartitions(first.ID))+len(c.ring.GetNodePartitions(second.ID)))
	require.Equal(t, false, c.isNeeded(first) || c.isNeeded(second))
}

func TestStopOfOneZoneOrOfTheClusterChangesNoRing(t *testing.T) {
	for _, isWholeCluster := range []bool{false, true} {
		c := startSettledCluster(t, 9)
		for _, node := range c.nodes {
			node.isStopping = isWholeCluster || node.Zone == c.nodes[0].Zone
		}
		require.Equal(t, false, c.isNeeded(c.nodes[0]))
		c.controller.HandleReport(c.now, c.ring, c.nodes[0].Node)
		c.assertUnchangedFor(10 * time.Second)
	}
}
