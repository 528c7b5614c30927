package controller_test

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
)

const markerTimestamp = 12345

// stopWithMarkers stops nodes gracefully. Each of their replicas leaves one unpublished level-0 object.
func (c *fakeCluster) stopWithMarkers(indexes ...int) {
	c.stopNodes(indexes...)
	for _, index := range indexes {
		node := c.nodes[index]
		markers := map[model.PartitionID]*replica.StopMarker{}
		for _, partition := range node.ring.GetNodePartitions(node.ID) {
			markers[partition.ID] = &replica.StopMarker{
				Generation: node.Generation, Notices: model.NewIDSet(model.ID{Sequence: uint64(index)}), PublishedThrough: markerTimestamp,
			}
		}
		node.stop = new(ring.NewStop(node.ring, markers))
	}
}

func (c *fakeCluster) assertFirstPlacementStaysLive() {
	c.t.Helper()
	c.runFor(5 * controller.DefaultDeadTimeout)
	if c.ring.Placements[0].Number != 1 || c.ring.Placements[0].FencedAt == 0 {
		c.t.Fatalf("expected placement 1 to be fenced and live, actual %+v", c.ring.Placements)
	}
}

func TestStoppedMajorityIsRetiredOnceItsObjectsArePublished(t *testing.T) {
	c := startSettledCluster(t, 9)
	c.stopWithMarkers(3, 4, 5, 6, 7, 8)
	c.failsPublications = true
	c.assertUnchangedFor(5 * time.Second)
	c.runFor(controller.DefaultDeadTimeout / 2)
	if c.controller.ShouldResign(c.now) {
		t.Fatal("the controller took the stopped nodes for its own isolation")
	}
	c.assertFirstPlacementStaysLive()
	c.failsPublications = false
	c.runUntilSettled(3, time.Minute)
	if c.ring.PublishedThrough != markerTimestamp {
		t.Fatalf("expected published_through %d, actual %d", markerTimestamp, c.ring.PublishedThrough)
	}
}

func TestUnusableMarkersRetireNothing(t *testing.T) {
	for name, invalidate := range map[string]func(*fakeNode){
		"not caught up": func(node *fakeNode) { clear(node.stop.Markers) },
		"T1 superseded": func(node *fakeNode) {
			for _, marker := range node.stop.Markers {
				marker.Seen = [...]uint64{2, 2, 2}
			}
		},
		"T4 restarted between rounds": func(node *fakeNode) {
			node.Generation++
			for _, marker := range node.stop.Markers {
				marker.Generation++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSettledCluster(t, 3)
			c.stopWithMarkers(0, 1, 2)
			c.addNodes(3)
			c.editStop = invalidate
			c.assertFirstPlacementStaysLive()
		})
	}
}

func TestLostPartitionIsNotRetiredOnAWrongClock(t *testing.T) {
	clockErr, timeOfDay := errors.New("injected clock fault"), time.Unix(2e9, 0)
	c := newFakeCluster(t, controller.Config{GetTimeOfDay: func() (time.Time, error) { return timeOfDay, clockErr }})
	c.addNodes(3)
	c.runUntilSettled(3, 3*time.Second)
	c.editRing(func(state *ring.State) error { return state.DeclarePartitionLost(1) })
	c.assertFirstPlacementStaysLive()
	clockErr = nil
	c.runUntilSettled(3, time.Minute)
	if _, isPublished := c.ledgers[1]; !isPublished || c.ring.PublishedThrough < timeOfDay.UnixNano() {
		t.Fatalf("expected a publication and a bound after %v, actual %t and %d", timeOfDay, isPublished, c.ring.PublishedThrough)
	}
}

func TestRepairNeedsAQuorumOfEveryPartition(t *testing.T) {
	c := startSettledCluster(t, 3)
	statuses := []controller.NodeStatus{c.getStatus(c.nodes[0]), c.getStatus(c.nodes[1])}
	if err := controller.ConfirmRing(c.ring, statuses); err != nil {
		t.Fatal(err)
	}
	if controller.ConfirmRing(c.ring, statuses[:1]) == nil {
		t.Fatal("one node of three confirmed the ring")
	}
	statuses[1].RingVersion++
	if err := controller.ConfirmRing(c.ring, statuses); !errors.Is(err, controller.ErrStaleRing) {
		t.Fatalf("expected ErrStaleRing, actual %v", err)
	}

	c.stopNodes(1, 2)
	c.nodes[2].isUnregistered = true
	c.assertUnchangedFor(time.Minute)
	c.restartNode(1)
	c.runUntil("a generation floor", time.Minute, func() bool { return c.ring.GenerationFloor > 0 })
}

func TestVersionThatANodeHasIsNotReused(t *testing.T) {
	c := startSettledCluster(t, 3)
	first := c.ring
	c.addNodes(1)
	c.runUntilSettled(4, time.Minute)
	c.ring = first
	for _, node := range c.nodes {
		node.isCutFromBucket = true
	}
	c.assertUnchangedFor(time.Minute)
}

func TestControllerPublishesForRunningReplicasThatKeepStoppedOnesInTheReadSets(t *testing.T) {
	c := startSettledCluster(t, 9)
	undrained := c.ring.Partitions[0]
	c.editStatus = func(_ model.NodeID, status *ring.ReplicaStatus) {
		if _, isPublished := c.ledgers[undrained.ID]; status.Partition == undrained.ID && !isPublished {
			status.OldestPlacement = 1
		}
	}
	for index, node := range c.nodes {
		if undrained.GetRank(node.ID) < 0 {
			c.stopWithMarkers(index)
		}
	}
	c.runUntilSettled(3, 3*time.Minute)
}

func TestControllerOnlyReplacesMarkersForAnOverdueDrainThatFailsNoQuery(t *testing.T) {
	c := startSettledCluster(t, 6)
	c.editStatus = func(_ model.NodeID, status *ring.ReplicaStatus) {
		if _, hasReplacedMarkers := c.ledgers[controller.AllPartitions]; !hasReplacedMarkers {
			status.OldestPlacement = 1
		}
	}
	c.editRing(func(state *ring.State) error { return state.RemoveNode(c.nodes[5].ID) })
	c.runUntilSettled(5, 3*time.Minute)
	if len(c.ledgers) != 1 {
		t.Errorf("the controller has published for the partitions %v, expected only AllPartitions", c.ledgers)
	}
}

// Running replicas cannot publish beside a corrupt ledger or level-0 section. Only the controller's publication for the partition can.
func TestScaleDownFinishesBesideDamageThatOnlyTheControllerRepairs(t *testing.T) {
	c := startSettledCluster(t, 6)
	c.editStatus = func(_ model.NodeID, status *ring.ReplicaStatus) {
		if _, hasRecovered := c.ledgers[status.Partition]; !hasRecovered && status.Partition == 1 {
			status.OldestPlacement = 1
		}
	}
	c.editRing(func(state *ring.State) error { return state.RemoveNode(c.nodes[5].ID) })
	c.runFor(5 * time.Minute)
	if len(c.ring.Placements) > 1 {
		t.Error("the earlier placement has not drained")
	}
}

func TestControllerDefersNothingWhileNoNodeOrQueryWaitsForTheDrain(t *testing.T) {
	c := startSettledCluster(t, 3)
	c.editStatus = func(_ model.NodeID, status *ring.ReplicaStatus) { status.OldestPlacement = 1 }
	c.addNodes(3)
	c.runFor(5 * time.Minute)
	if _, hasReplacedMarkers := c.ledgers[controller.AllPartitions]; !hasReplacedMarkers || len(c.ledgers) != 1 {
		t.Errorf("the controller has published for the partitions %v, expected only AllPartitions", c.ledgers)
	}
}
