package controller_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/slowtest"
)

func TestFirstRingNeedsThreeIngesters(t *testing.T) {
	c := newFakeCluster(t, controller.Config{})
	c.addNodes(3)
	c.nodes[2].Roles = ring.RoleQuerier
	c.assertUnchangedFor(time.Minute)
	c.addNodes(1)
	c.runUntilSettled(3, 2*time.Second)
	if len(c.ring.Nodes) != 4 || len(c.ring.GetNodePartitions("node-2")) != 0 {
		t.Fatalf("expected 4 nodes and no replica on the querier, actual %+v", c.ring.State)
	}
}

func TestFirstRingWaitsForExpectedNodes(t *testing.T) {
	c := newFakeCluster(t, controller.Config{ExpectedNodeCount: 5})
	c.addNodes(4)
	c.assertUnchangedFor(5 * time.Second)
	c.addNodes(1)
	c.runUntilSettled(5, 0)

	c = newFakeCluster(t, controller.Config{ExpectedNodeCount: 5})
	c.addNodes(4)
	c.runUntilSettled(4, 15*time.Second)
}

func TestGrowAndShrinkTakeOnePlacementEach(t *testing.T) {
	c := startSettledCluster(t, 6)
	for range 6 {
		c.addNodes(1)
		c.runFor(300 * time.Millisecond)
	}
	c.runUntilSettled(12, 3*time.Second)
	if c.ring.Version != 5 || c.ring.PublishedThrough != 2 {
		t.Fatalf("expected 4 versions for the change and the replicas' published timestamp, actual %+v", c.ring.State)
	}
	for _, node := range c.nodes[6:] {
		c.editRing(func(state *ring.State) error { return state.RemoveNode(node.ID) })
	}
	c.runUntilSettled(6, 3*time.Second)
	c.assertState(6, ring.StateRemoved)
	c.assertUnchangedFor(5 * time.Minute)
	c.restartNode(6)
	c.runUntilSettled(7, 5*time.Second)
}

func TestRestartUpdatesAddressWithoutNewPlacement(t *testing.T) {
	c := startSettledCluster(t, 6)
	c.restartNode(4)
	c.runFor(time.Minute)
	if actual, _ := c.ring.GetNode("node-4"); actual.RPCAddress != "rpc-4-2" || actual.Generation != 2 || c.ring.Version != 2 {
		t.Fatalf("expected version 2 with the new address, actual %+v", c.ring.State)
	}
}

func TestShardsFollowBaselines(t *testing.T) {
	c := startSettledCluster(t, 12)
	c.baselines = controller.Baselines{Default: 4 << 20, Tenants: map[string]int64{"small": 1, "large": 6_400_001, "huge": 1 << 62}}
	c.runFor(5 * time.Second)
	for tenant, expected := range map[string]int{"other": 6, "small": 3, "large": 9, "huge": 12} {
		if _, shard := c.ring.GetWriteShard(tenant); len(shard) != expected {
			t.Errorf("expected %d partitions for tenant %s, actual %d", expected, tenant, len(shard))
		}
	}
	c.baselines.Tenants["huge"] = 1 << 40
	c.assertUnchangedFor(time.Minute)
}

func TestPlacementWaitsForQuorumsAndIsAbandoned(t *testing.T) {
	c := startSettledCluster(t, 3)
	c.nodes[0].isCutFromBucket, c.nodes[1].isCutFromBucket = true, true
	c.addNodes(1)
	c.runUntil("a pending placement", 5*time.Second, func() bool { return len(c.ring.Placements) == 2 })
	c.assertUnchangedFor(10 * time.Second)
	c.runUntil("another attempt", 10*time.Second, func() bool { return c.ring.Version > 2 })
	for _, placement := range c.ring.Placements {
		if placement.Number == 2 || placement.Writable != (placement.Number == 1) {
			t.Fatalf("expected placement 2 to be abandoned, actual %+v", c.ring.Placements)
		}
	}
	c.nodes[0].isCutFromBucket = false
	c.nodes[1].isCutFromBucket = false
	c.runUntilSettled(4, 5*time.Second)
}

func TestAtMostTwoPartitionsMayLag(t *testing.T) {
	for laggingCount, expected := range map[model.PartitionID]uint64{2: 2, 3: 1} {
		c := startSettledCluster(t, 12)
		c.editStatus = func(_ model.NodeID, status *ring.ReplicaStatus) {
			if status.Partition <= laggingCount {
				status.RingVersion = 1
			}
		}
		c.baselines.Default = 10_000_000
		c.runFor(10 * time.Second)
		if actual := c.ring.GetWritePlacement().Number; actual != expected || len(c.ring.Placements) != 2 {
			t.Errorf("%d lagging: expected to write placement %d and to read both, actual %+v", laggingCount, expected, c.ring.Placements)
		}
	}
}

func TestRetirementNeedsValidQuorum(t *testing.T) {
	// In each case, node-2 is stopped, and the status of node-1 must not count.
	for name, edit := range map[string]func(c *fakeCluster, node model.NodeID, status *ring.ReplicaStatus){
		"undrained": func(_ *fakeCluster, node model.NodeID, status *ring.ReplicaStatus) {
			if node == "node-1" {
				status.OldestPlacement = 1
			}
		},
		"unfenced": func(_ *fakeCluster, node model.NodeID, status *ring.ReplicaStatus) {
			if node == "node-1" {
				status.RingVersion = min(status.RingVersion, 3)
			}
		},
		"catching up": func(c *fakeCluster, node model.NodeID, status *ring.ReplicaStatus) {
			status.Ready = node != "node-1" || c.ring.Fence == 1
		},
		"T1 superseded": func(_ *fakeCluster, _ model.NodeID, status *ring.ReplicaStatus) {
			status.SeenGenerations = [3]uint64{2, 2, 2}
		},
		"T4 restarted since the previous round": func(c *fakeCluster, node model.NodeID, status *ring.ReplicaStatus) {
			if node == "node-1" {
				status.Generation = uint64(c.now.UnixMilli())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSettledCluster(t, 3)
			c.stopNodes(2)
			c.editStatus = func(node model.NodeID, status *ring.ReplicaStatus) { edit(c, node, status) }
			c.addNodes(1)
			if c.runFor(30 * time.Second); c.ring.Fence != 2 || len(c.ring.Placements) != 2 {
				t.Fatalf("expected placement 1 to be fenced and live, actual %+v", c.ring.State)
			}
			c.editStatus = nil
			c.runUntilSettled(4, 5*time.Second)
		})
	}
}

func TestThousandNodes(t *testing.T) {
	c := newFakeCluster(t, controller.Config{})
	c.baselines.Tenants = map[string]int64{}
	for i := range 30_000 {
		c.baselines.Tenants[fmt.Sprint("tenant-", i)] = 500_000_000 / int64(i+1)
	}
	c.addNodes(1000)
	c.runUntilSettled(1000, 3*time.Second)
	c.runFor(5 * time.Second)
	c.pollCount = 0
	if c.assertUnchangedFor(time.Minute); c.pollCount > 60 {
		t.Fatalf("expected at most 60 polls in an idle minute, actual %d", c.pollCount)
	}
	c.addNodes(1)
	c.runUntil("a writable placement", 5*time.Second, func() bool { return c.ring.GetWritePlacement().Number > 1 })
	c.runUntilSettled(1001, 5*time.Second)
}

func runRandomFaults(t *testing.T, seed uint64) []ring.State {
	random := rand.New(rand.NewPCG(seed, 0))
	c := startSettledCluster(t, 3+random.IntN(10))
	for range 30 {
		index := random.IntN(len(c.nodes))
		switch node := c.nodes[index]; random.IntN(9) {
		case 0:
			c.addNodes(1 + random.IntN(2))
		case 1:
			c.stopNodes(index)
		case 2, 3:
			node.isCutFromBucket, node.isCutFromController = false, false
			c.restartNode(index)
		case 4:
			node.isCutFromBucket = !node.isCutFromBucket
		case 5:
			node.isCutFromController = !node.isCutFromController
		case 6:
			// A refusal to remove the node leaves the ring unchanged.
			next, _ := c.ring.Edit(func(state *ring.State) error { return state.RemoveNode(node.ID) })
			c.installRing(next)
		case 7:
			c.baselines.Default = random.Int64N(20_000_000)
		case 8:
			c.controller = controller.New(c.config)
		}
		c.runFor(time.Duration(random.ExpFloat64() * random.ExpFloat64() * float64(10*time.Second)))
	}
	// The first restart lets the leaving nodes drain, and the second makes them join again.
	c.addNodes(3)
	for range 2 {
		for index, node := range c.nodes {
			node.isCutFromBucket, node.isCutFromController = false, false
			c.restartNode(index)
		}
		c.runFor(30 * time.Second)
	}
	c.runUntilSettled(len(c.nodes), 0)
	c.assertUnchangedFor(time.Minute)
	return c.history
}

func TestRandomFaultsAreSafeConvergeAndReplayExactly(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			if first, second := runRandomFaults(t, seed), runRandomFaults(t, seed); !reflect.DeepEqual(first, second) {
				t.Fatal("expected equal histories from equal seeds")
			}
		})
	}
}
