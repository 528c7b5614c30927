package controller_test

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
)

func TestDeadNodeIsReplacedAndRejoins(t *testing.T) {
	c := startSettledCluster(t, 6)
	c.stopNodes(1)
	c.assertUnchangedFor(20 * time.Second)
	c.controller = controller.New(c.config) // A change of controller does not restart the timeout.
	c.assertUnchangedFor(38 * time.Second)
	c.runUntilSettled(5, 8*time.Second)
	c.assertState(1, ring.StateDown)
	c.nodes[1].stoppedAt = time.Time{}
	c.runUntilSettled(6, 5*time.Second)
	c.assertState(1, ring.StateActive)
}

func TestDeadNodeIsKeptUntilThereIsASpare(t *testing.T) {
	c := startSettledCluster(t, 3)
	c.stopNodes(1)
	c.assertUnchangedFor(10 * time.Minute)
	c.addNodes(1)
	c.runFor(10 * time.Second)
	c.runUntilSettled(3, 0)
	c.assertState(1, ring.StateDown)
}

func TestDeadNodeWithoutPartitionsIsFoundByProbes(t *testing.T) {
	c := startSettledCluster(t, 3)
	c.addNodes(1)
	c.nodes[3].Roles = ring.RoleQuerier
	c.runFor(10 * time.Second)
	c.assertState(3, ring.StateActive)
	c.stopNodes(3)
	c.runFor(75 * time.Second)
	c.assertState(3, ring.StateDown)
}

func TestPartialConnectivityEvictsNobody(t *testing.T) {
	c := startSettledCluster(t, 9)
	c.nodes[0].accusesPeers = true
	for _, id := range c.ring.GetNodePartitions("node-0")[0].Replicas {
		if id != "node-0" {
			c.byID[id].isCutFromController = true
			break
		}
	}
	c.assertUnchangedFor(10 * time.Minute)
	if c.controller.ShouldResign(c.now) {
		t.Fatal("expected a controller that reaches most nodes to keep the lease")
	}
}

func TestIsolatedControllerEvictsNobodyAndResigns(t *testing.T) {
	c := startSettledCluster(t, 9)
	c.nodes[0].accusesPeers = true
	for _, node := range c.nodes[1:] {
		node.isCutFromController = true
	}
	c.runUntil("resignation", 15*time.Second, func() bool { return c.controller.ShouldResign(c.now) })
	c.assertUnchangedFor(10 * time.Minute)
}

func TestLostZoneAndItsGradualReturnCauseNoChange(t *testing.T) {
	c := startSettledCluster(t, 12)
	c.stopNodes(0, 3, 6, 9)
	c.assertUnchangedFor(10 * time.Minute)
	for _, index := range []int{0, 3, 6, 9} {
		c.nodes[index].stoppedAt = time.Time{}
		c.assertUnchangedFor(8 * time.Second)
	}
	c.assertUnchangedFor(10 * time.Minute)
}

func TestClusterGrowsWhileZoneIsLost(t *testing.T) {
	c := startSettledCluster(t, 12)
	c.stopNodes(0, 3, 6, 9)
	c.addNodes(3)
	c.stopNodes(12)
	c.runUntilSettled(14, 5*time.Second+pairingDelay) // The placement waits until its new partitions are in sync.
}

// startGrowthBesideDeadNode returns a cluster of three nodes with a pending placement for a fourth. Each new partition has the dead node 2.
func startGrowthBesideDeadNode(t *testing.T) *fakeCluster {
	c := startSettledCluster(t, 3)
	c.stopNodes(2)
	c.runFor(10 * time.Second)
	c.addNodes(1)
	c.runUntil("a pending placement", 3*time.Second, func() bool { return len(c.ring.Placements) == 2 })
	return c
}

func (c *fakeCluster) hasNewWritePlacement() bool { return c.ring.GetWritePlacement().Number > 1 }

func TestPlacementBesideADeadNodeWaitsForPairing(t *testing.T) {
	c := startGrowthBesideDeadNode(t)
	c.assertUnchangedFor(pairingDelay)
	c.runUntil("a writable placement", time.Second, c.hasNewWritePlacement)
}

func TestPlacementWaitsAtMostSixSecondsForPairing(t *testing.T) {
	c := startGrowthBesideDeadNode(t)
	c.editStatus = func(_ model.NodeID, status *ring.ReplicaStatus) { status.IsInSync = false }
	c.assertUnchangedFor(5500 * time.Millisecond)
	c.runUntil("a writable placement", time.Second, c.hasNewWritePlacement)
}

func TestClusterGrowsBesideADeadNodeWhileAnotherStalls(t *testing.T) {
	c := startGrowthBesideDeadNode(t)
	for stallCount := 0; !c.hasNewWritePlacement(); stallCount++ {
		if stallCount == 5 {
			t.Fatalf("expected a writable placement after %d stalls, actual %+v", stallCount, c.ring.State)
		}
		c.stopNodes(1)
		c.runFor(2 * time.Second)
		c.nodes[1].stoppedAt = time.Time{}
		c.runFor(2500 * time.Millisecond)
	}
}

func TestLaterPlacementWaitsForPairingAfterAbandonedOnes(t *testing.T) {
	c := startGrowthBesideDeadNode(t)
	for _, downtime := range []time.Duration{2 * time.Second, 20 * time.Second} {
		c.runFor(2500 * time.Millisecond)
		c.stopNodes(3)
		c.runFor(downtime)
		c.restartNode(3)
		c.runUntil("a pending placement", 5*time.Second, func() bool { return len(c.ring.Placements) == 2 })
	}
	c.assertUnchangedFor(pairingDelay)
	c.runUntil("a writable placement", time.Second, c.hasNewWritePlacement)
}

func TestPartitionsWithoutQuorumWaitForTheOperator(t *testing.T) {
	c := startSettledCluster(t, 3)
	c.stopNodes(1, 2)
	c.addNodes(2)
	if c.runFor(10 * time.Minute); c.ring.Placements[0].Number != 1 {
		t.Fatalf("expected placement 1 to stay live, actual %+v", c.ring.State)
	}
	backlogBytes := int64(1000)
	c.editStatus = func(_ model.NodeID, status *ring.ReplicaStatus) {
		if status.Partition <= 3 {
			status.Ready, status.OldestPlacement, status.BacklogBytes = false, 1, backlogBytes
		}
	}
	for _, node := range c.nodes[1:3] {
		c.editRing(func(state *ring.State) error { return state.DeclareNodeLost(node.ID) })
	}
	for ; backlogBytes > 990; backlogBytes-- {
		if c.runFor(30 * time.Second); len(c.ring.Placements) != 2 {
			t.Fatalf("expected placement 1 to stay live while its survivor flushes, actual %+v", c.ring.State)
		}
	}
	if c.runFor(10 * time.Minute); len(c.ring.Placements) != 2 {
		t.Fatalf("expected placement 1 to stay live while its survivor holds records, actual %+v", c.ring.State)
	}
	c.editStatus = nil
	c.runUntilSettled(3, 10*time.Second)
	c.assertState(1, ring.StateLost)
	if c.ring.PublishedThrough < c.now.UnixNano() {
		t.Fatalf("expected queries to read the manifests after a loss, actual published timestamp %d", c.ring.PublishedThrough)
	}
}

func TestFewUnwritablePartitionsOfALargeRingGetTimeToRecover(t *testing.T) {
	for _, test := range []struct {
		nodeCount, unwritableCount int
		isDelayed                  bool
	}{{30, 2, true}, {30, ring.MinShardSize, false}, {6, 1, false}} {
		c := startSettledCluster(t, test.nodeCount)
		unwritable := c.ring.Partitions[:test.unwritableCount]
		c.editStatus = func(_ model.NodeID, status *ring.ReplicaStatus) {
			if slices.ContainsFunc(unwritable,
				func(partition ring.Partition) bool { return partition.ID == status.Partition }) {
				status.Required = 1
			}
		}
		c.controller = controller.New(c.config) // Its first round polls all nodes.
		if test.isDelayed {
			c.assertUnchangedFor(controller.DefaultDeadTimeout / 2)
		}
		c.runUntil("the partitions are replaced", 12*time.Second, c.hasNewWritePlacement)
	}
}
