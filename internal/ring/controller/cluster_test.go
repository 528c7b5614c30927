package controller_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/ring/ringtest"
)

const (
	// drainDelay is how long a fake replica takes to publish what a fence has closed.
	drainDelay = 500 * time.Millisecond
	// pairingDelay is how long a replica and its grantor must both have missed the third to be in sync.
	pairingDelay = 3 * time.Second
)

// fakeCluster runs a controller in virtual time against fake nodes, and checks I2 at each new ring. Every replica
// holds data of every writable placement until drainDelay after it learns of the fence.
type fakeCluster struct {
	t          *testing.T
	now        time.Time
	config     controller.Config
	controller *controller.Controller
	baselines  controller.Baselines
	ring       *ring.Ring
	nodes      []*fakeNode
	byID       map[model.NodeID]*fakeNode
	pollCount  int
	history    []ring.State
	// editStatus, if not nil, alters the status of each replica.
	editStatus func(node model.NodeID, status *ring.ReplicaStatus)
	// editStop, if not nil, alters a node that has recorded its stop, before each read of its registration.
	editStop func(*fakeNode)
	// ledgers holds what the controller has published.
	ledgers           map[model.PartitionID]model.IDSet
	failsPublications bool
}

type fakeNode struct {
	ring.Node
	ring *ring.Ring
	// stoppedAt is zero while the node runs.
	stoppedAt time.Time
	// stop and isUnregistered describe the node's registration.
	stop           *ring.Stop
	isUnregistered bool
	isStopping     bool
	// isCutFromController does not affect the node's peers. accusesPeers makes it report them all as silent.
	isCutFromController, isCutFromBucket, accusesPeers bool
	fencedAt                                           time.Time
	drainedBelow                                       uint64
	// creationTimes holds when the process first reported each replica.
	creationTimes map[model.PartitionID]time.Time
}

func newFakeCluster(t *testing.T, config controller.Config) *fakeCluster {
	config.ClusterID = "test"
	return &fakeCluster{
		t: t, now: time.Unix(1e9, 0), config: config, controller: controller.New(config), byID: map[model.NodeID]*fakeNode{},
		ledgers: map[model.PartitionID]model.IDSet{},
	}
}

func startSettledCluster(t *testing.T, nodeCount int) *fakeCluster {
	c := newFakeCluster(t, controller.Config{})
	c.addNodes(nodeCount)
	c.runUntilSettled(nodeCount, 3*time.Second)
	c.runFor(5 * time.Second)
	return c
}

func (c *fakeCluster) addNodes(count int) {
	for _, node := range ringtest.NewNodes(len(c.nodes) + count)[len(c.nodes):] {
		c.byID[node.ID] = &fakeNode{Node: node, creationTimes: map[model.PartitionID]time.Time{}}
		c.nodes = append(c.nodes, c.byID[node.ID])
	}
}

func (n *fakeNode) isReachable() bool { return n.stoppedAt.IsZero() && !n.isCutFromController }

func (c *fakeCluster) stopNodes(indexes ...int) {
	for _, index := range indexes {
		if node := c.nodes[index]; node.stoppedAt.IsZero() {
			node.stoppedAt = c.now
		}
	}
}

func (c *fakeCluster) restartNode(index int) {
	node := c.nodes[index]
	node.stoppedAt, node.ring = time.Time{}, c.ring
	node.Generation++
	clear(node.creationTimes)
	node.RPCAddress = fmt.Sprintf("rpc-%d-%d", index, node.Generation)
}

func (c *fakeCluster) editRing(edit func(*ring.State) error) {
	c.t.Helper()
	next, err := c.ring.Edit(edit)
	if err != nil {
		c.t.Fatal(err)
	}
	c.installRing(next)
}

// isPaired reports whether exactly two replicas of partition run, and both have missed the third for pairingDelay.
func (c *fakeCluster) isPaired(partition ring.Partition) bool {
	runningCount := 0
	for _, id := range partition.Replicas {
		since := c.byID[id].stoppedAt
		if since.IsZero() {
			since = c.byID[id].creationTimes[partition.ID]
			runningCount++
		}
		if since.IsZero() || c.now.Sub(since) < pairingDelay {
			return false
		}
	}
	return runningCount == model.QuorumSize
}

func (c *fakeCluster) getStatus(node *fakeNode) controller.NodeStatus {
	reply := controller.NodeStatus{Node: node.Node, IsStopping: node.isStopping}
	if node.ring == nil {
		return reply
	}
	reply.ClusterID, reply.RingVersion = node.ring.ClusterID, node.ring.Version
	if c.now.Sub(node.fencedAt) >= drainDelay {
		node.drainedBelow = node.ring.Fence
	}
	for _, partition := range node.ring.GetNodePartitions(node.ID) {
		node.creationTimes[partition.ID] = cmp.Or(node.creationTimes[partition.ID], c.now)
		status := ring.ReplicaStatus{
			Partition: partition.ID, Ready: true, Generation: node.Generation, RingVersion: node.ring.Version,
			OldestPlacement: math.MaxUint64, PublishedThrough: int64(node.drainedBelow), IsInSync: c.isPaired(partition),
		}
		for _, placement := range node.ring.Placements {
			if placement.Writable && placement.Number >= node.drainedBelow {
				status.OldestPlacement = min(status.OldestPlacement, placement.Number)
			}
		}
		for rank, id := range partition.Replicas {
			if peer := c.byID[id]; node.accusesPeers && peer != node {
				status.PeerSilence[rank] = time.Hour
			} else if !peer.stoppedAt.IsZero() {
				status.PeerSilence[rank] = c.now.Sub(peer.stoppedAt)
			}
		}
		if c.editStatus != nil {
			c.editStatus(node.ID, &status)
		}
		reply.Replicas = append(reply.Replicas, status)
	}
	return reply
}

func (c *fakeCluster) readHolder(node *fakeNode) ring.Holder {
	if node.isUnregistered {
		return ring.Holder{}
	}
	if node.stop != nil && c.editStop != nil {
		c.editStop(node)
	}
	return ring.Holder{Node: node.Node, Stop: node.stop}
}

func (c *fakeCluster) runRound() {
	for _, node := range c.nodes {
		if node.isReachable() && (controller.NeedsAdmission(c.ring, node.Node) || controller.HasSilentPeer(c.getStatus(node).Replicas)) {
			c.controller.HandleReport(c.now, c.ring, node.Node)
		}
	}
	var statuses []controller.NodeStatus
	for _, target := range c.controller.SelectTargets(c.now, c.ring) {
		c.pollCount++
		node := c.byID[target.ID]
		if !node.isReachable() || node.RPCAddress != target.RPCAddress {
			continue
		}
		if !node.isCutFromBucket {
			if node.ring != nil && node.ring.Fence != c.ring.Fence {
				node.fencedAt = c.now
			}
			node.ring = c.ring
		}
		statuses = append(statuses, c.getStatus(node))
	}
	for _, id := range c.controller.SelectRegistrations(statuses) {
		c.controller.ObserveHolder(id, c.readHolder(c.byID[id]))
	}
	for _, publication := range c.controller.SelectPublications() {
		if !c.failsPublications {
			c.ledgers[publication.Partition] = c.ledgers[publication.Partition].Union(publication.Notices)
			c.controller.MarkPublished(publication, 0)
		}
	}
	next, err := c.controller.Decide(c.now, c.ring, statuses, c.baselines)
	if err != nil {
		c.t.Fatal(err)
	}
	c.installRing(next)
	c.now = c.now.Add(c.controller.GetRoundDelay(c.now))
}

func (c *fakeCluster) installRing(next *ring.Ring) {
	if next == nil {
		return
	}
	if c.ring != nil {
		c.checkTransition(c.ring, next)
	}
	c.ring, c.history = next, append(c.history, next.State)
}

// checkTransition verifies I2 against the nodes' actual state, not against what they reported.
func (c *fakeCluster) checkTransition(previous, next *ring.Ring) {
	countFailing := func(partitions []ring.Partition, passes func(*fakeNode, ring.Partition) bool) (failing int) {
		for _, partition := range partitions {
			passing := slices.DeleteFunc(partition.Replicas[:], func(id model.NodeID) bool { return !passes(c.byID[id], partition) })
			if len(passing) < model.QuorumSize && !partition.IsLost() {
				failing++
			}
		}
		return failing
	}
	if number := next.GetWritePlacement().Number; number != previous.GetWritePlacement().Number {
		lagging := countFailing(previous.Partitions, func(node *fakeNode, _ ring.Partition) bool {
			return node.stop != nil || node.ring != nil && node.ring.Version >= number
		})
		if lagging >= ring.MinShardSize {
			c.t.Fatalf("placement %d became writable while %d partitions did not know it", number, lagging)
		}
	}
	for _, placement := range previous.Placements {
		if !placement.Writable || slices.ContainsFunc(next.Placements, func(p ring.Placement) bool { return p.Number == placement.Number }) {
			continue
		}
		undrained := countFailing(previous.GetPlacementPartitions(&placement), func(node *fakeNode, partition ring.Partition) bool {
			if marker := (ring.Holder{Node: node.Node, Stop: node.stop}).GetStopMarker(partition); marker != nil {
				return len(marker.Notices.Subtract(c.ledgers[partition.ID])) == 0
			}
			return node.drainedBelow > placement.Number
		})
		if undrained > 0 {
			c.t.Fatalf("placement %d was retired while %d partitions held its data", placement.Number, undrained)
		}
	}
	if next.Fence < previous.Fence || next.PublishedThrough < previous.PublishedThrough {
		c.t.Fatalf("ring version %d lowers the fence or the published timestamp", next.Version)
	}
}

func (c *fakeCluster) runFor(duration time.Duration) {
	for end := c.now.Add(duration); c.now.Before(end); {
		c.runRound()
	}
}

func (c *fakeCluster) runUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	start := c.now
	for !condition() {
		if c.now.Sub(start) > timeout {
			c.t.Fatalf("expected %s within %v of virtual time, actual rings: %+v", description, timeout, c.history[max(0, len(c.history)-1):])
		}
		c.runRound()
	}
}

func (c *fakeCluster) runUntilSettled(partitionCount int, timeout time.Duration) {
	c.t.Helper()
	c.runUntil(fmt.Sprintf("one placement of %d partitions", partitionCount), timeout, func() bool {
		return c.ring != nil && len(c.ring.Placements) == 1 && len(c.ring.Partitions) == partitionCount
	})
}

func (c *fakeCluster) assertUnchangedFor(duration time.Duration) {
	c.t.Helper()
	expected := c.ring
	if c.runFor(duration); c.ring != expected {
		c.t.Fatalf("expected the ring to stay unchanged for %v, actual %+v", duration, c.ring.State)
	}
}

func (c *fakeCluster) assertState(index int, expected ring.NodeState) {
	c.t.Helper()
	if actual, found := c.ring.GetNode(c.nodes[index].ID); !found || actual.State != expected {
		c.t.Fatalf("expected node %d to be %v, actual %+v", index, expected, actual)
	}
}
