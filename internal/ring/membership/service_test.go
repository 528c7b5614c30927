package membership_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/ring/membership"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/version"
	"ringlog/internal/wait"
	"ringlog/internal/wait/waittest"
)

// testCluster runs real services over loopback, with replicas that hold no data.
type testCluster struct {
	t      *testing.T
	bucket *buckettest.Memory
	config controller.Config
	// servedBucket is bucket, as the services see it.
	servedBucket bucket.Bucket
}

type testNode struct {
	*membership.Service
	node ring.Node
	// stop shuts the node down, and returns when it has stopped.
	stop func()
	// closeServer ends the inbound connections. The node keeps its client and the bucket.
	closeServer func()
	// isBucketCut makes the node's writes fail, so that stop cannot release the lease.
	isBucketCut atomic.Bool
	// beforeRead, unless it is nil, can fail or delay the node's reads of the bucket.
	beforeRead atomic.Pointer[func(context.Context) error]
	versions   *version.Gate
	// hasFault makes the node refuse polls, as during a one-way block.
	hasFault atomic.Bool
	// blockedPeer, unless it is nil, calls the node and accepts no connection.
	blockedPeer atomic.Pointer[model.NodeID]
}

type nodeBucket struct {
	bucket.Bucket
	node *testNode
}

func (b nodeBucket) Get(ctx context.Context, key string, known bucket.ETag) ([]byte, bucket.ETag, error) {
	if beforeRead := b.node.beforeRead.Load(); beforeRead != nil {
		if err := (*beforeRead)(ctx); err != nil {
			return nil, "", err
		}
	}
	return b.Bucket.Get(ctx, key, known)
}

func (b nodeBucket) PutIf(ctx context.Context, key string, data []byte, expected bucket.ETag) (bucket.ETag, error) {
	if b.node.isBucketCut.Load() {
		return "", errors.New("injected write failure")
	}
	return b.Bucket.PutIf(ctx, key, data, expected)
}

func startCluster(t *testing.T, nodeCount int, config controller.Config) (*testCluster, []*testNode) {
	t.Parallel()
	store := buckettest.NewMemory()
	c := &testCluster{t, store, config, store}
	start := time.Now()
	nodes := make([]*testNode, nodeCount)
	for i := range nodes {
		nodes[i] = c.startNode(i)
	}
	waitUntilSettled(t, nodes, nodeCount)
	t.Logf("%d nodes joined in %v", nodeCount, time.Since(start))
	return c, nodes
}

func (c *testCluster) startNode(index int) *testNode {
	id := model.NodeID(fmt.Sprintf("node-%d", index))
	server, client := transporttest.Start(c.t, id)
	n := &testNode{node: ring.Node{
		ID: id, Zone: fmt.Sprintf("zone-%d", index%3),
		RPCAddress: server.GetAddress(), Roles: ring.AllRoles,
	}}
	registration, err := ring.Register(c.t.Context(), c.bucket, ring.Start{Node: n.node, Token: server.GetAddress()})
	if err != nil {
		c.t.Fatal(err)
	}
	n.node.Generation = registration.Generation
	n.versions = version.NewGate(n.node.Versions)
	n.Service = membership.New(membership.Config{
		Bucket: nodeBucket{c.servedBucket, n}, Node: n.node, Client: client, Versions: n.versions,
		GetStatuses: n.getStatuses, CheckFault: n.checkFault, Controller: c.config,
		IsBlockedPeer: func(id model.NodeID) bool { peer := n.blockedPeer.Load(); return peer != nil && *peer == id },
		Publish:       func(context.Context, controller.Publication) (int64, error) { return 0, nil },
	})
	n.RegisterMethods(server)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := errors.Join(n.Refresh(ctx), n.Run(ctx)); err != nil {
			c.t.Error(err)
		}
	})
	n.closeServer = server.Close
	n.stop = func() {
		cancel()
		server.Close()
		running.Wait()
	}
	c.t.Cleanup(n.stop)
	return n
}

func (n *testNode) checkFault() error {
	if n.hasFault.Load() {
		return errors.New("injected one-way block")
	}
	return nil
}

func (n *testNode) getStatuses() (statuses []ring.ReplicaStatus) {
	r := n.Current()
	if r == nil {
		return nil
	}
	for _, partition := range r.GetNodePartitions(n.node.ID) {
		statuses = append(statuses, ring.ReplicaStatus{
			Partition: partition.ID, Ready: true, Generation: n.node.Generation, RingVersion: r.Version, OldestPlacement: math.MaxUint64,
		})
	}
	return statuses
}

// splitByController returns the lease holder and the other nodes.
func (c *testCluster) splitByController(nodes []*testNode) (holder *testNode, others []*testNode) {
	lease, err := ring.ReadLease(c.t.Context(), c.bucket)
	if err != nil {
		c.t.Fatal(err)
	}
	for _, n := range nodes {
		if lease.IsHeldBy(n.node) {
			holder = n
		} else {
			others = append(others, n)
		}
	}
	return holder, others
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waittest.WaitUntil(t, time.Minute, description, condition)
}

func waitUntilSettled(t *testing.T, nodes []*testNode, partitionCount int) {
	t.Helper()
	for _, n := range nodes {
		waitUntil(t, fmt.Sprintf("%s has one placement of %d partitions", n.node.ID, partitionCount), func() bool {
			r := n.Current()
			return n.HasJoined() && len(r.Placements) == 1 && len(r.Partitions) == partitionCount
		})
	}
}

func TestNodesThatStartTogetherShareTheFirstRing(t *testing.T) {
	_, nodes := startCluster(t, 10, controller.Config{ExpectedNodeCount: 10})
	view, err := nodes[4].GetStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if view.Version != 1 || view.Controller == "" || len(view.Nodes) != 10 {
		t.Fatalf("expected version 1 with a controller and 10 nodes, actual %+v", view)
	}
	for i, node := range view.Nodes {
		if partition := view.Partitions[i]; !node.Reachable || !partition.HasQuorum || partition.Draining {
			t.Errorf("expected a healthy node and partition, actual %+v and %+v", node, partition)
		}
	}
}

func TestGrowThenRemoveTheController(t *testing.T) {
	slowtest.SkipIfShort(t)
	c, nodes := startCluster(t, 3, controller.Config{})
	require.ErrorCode(t, nodes[0].RemoveNode(t.Context(), "node-1"), status.Conflict)
	require.ErrorCode(t, nodes[0].RemoveNode(t.Context(), "absent"), status.NotFound)
	start := time.Now()
	nodes = append(nodes, c.startNode(3), c.startNode(4))
	waitUntilSettled(t, nodes, 5)
	t.Logf("the join was complete in %v", time.Since(start))

	holder, others := c.splitByController(nodes)
	if err := others[0].RemoveNode(t.Context(), holder.node.ID); err != nil {
		t.Fatal(err)
	}
	waitUntilSettled(t, others, 4)
	if entry, _ := others[0].Current().GetNode(holder.node.ID); entry.State != ring.StateRemoved {
		t.Fatalf("expected state removed, actual %v", entry.State)
	}
	waitUntil(t, "another node holds the lease", func() bool {
		successor, _ := c.splitByController(others)
		return successor != nil
	})
}

func TestControllerCrashThenRestartAtAnotherAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	c, nodes := startCluster(t, 3, controller.Config{ExpectedNodeCount: 3})
	holder, others := c.splitByController(nodes)
	holder.isBucketCut.Store(true)
	holder.stop()
	start := time.Now()
	waitUntil(t, "another node holds the lease", func() bool {
		successor, _ := c.splitByController(others)
		return successor != nil
	})
	t.Logf("the lease moved in %v", time.Since(start))

	index, _ := holder.Current().FindNode(holder.node.ID)
	restarted := c.startNode(index)
	waitUntil(t, "a peer knows the new address", func() bool {
		entry, _ := others[0].Current().GetNode(holder.node.ID)
		return entry.RPCAddress == restarted.node.RPCAddress && entry.Generation == 2
	})
	if actual := others[0].Current().GetWritePlacement().Number; actual != 1 {
		t.Fatalf("expected a restart to keep placement 1, actual %d", actual)
	}
}

func TestDeclareLostReplacesPartitionsWithoutQuorum(t *testing.T) {
	slowtest.SkipIfShort(t)
	c, nodes := startCluster(t, 3, controller.Config{ExpectedNodeCount: 3})
	holder, others := c.splitByController(nodes)
	require.ErrorCode(t, holder.DeclareLost(t.Context(), others[0].node.ID), status.Conflict)
	require.ErrorCode(t, holder.DeclarePartitionLost(t.Context(), 1), status.Conflict)
	for _, n := range others {
		n.stop()
		if err := holder.DeclareLost(t.Context(), n.node.ID); err != nil {
			t.Fatal(err)
		}
	}
	waitUntilSettled(t, []*testNode{c.startNode(3), c.startNode(4), holder}, 3)
	if actual := holder.Current().GetNodePartitions(others[0].node.ID); len(actual) != 0 {
		t.Fatalf("expected the lost node to have no partitions, actual %v", actual)
	}
}

func TestRefusedPartitionLossNamesTheCommandForAnAbsentReplica(t *testing.T) {
	c, nodes := startCluster(t, 3, controller.Config{ExpectedNodeCount: 3})
	holder, others := c.splitByController(nodes)
	others[0].stop()
	waitUntil(t, "the refusal names the stopped node", func() bool {
		err := holder.DeclarePartitionLost(t.Context(), 1)
		return err != nil && strings.Contains(err.Error(), "declare-lost --node "+string(others[0].node.ID))
	})
}

func TestRunningNodeThatRefusesPollsIsNotDeclaredLost(t *testing.T) {
	c, nodes := startCluster(t, 3, controller.Config{ExpectedNodeCount: 3})
	holder, others := c.splitByController(nodes)
	faulty, dead := others[0], others[1]
	faulty.hasFault.Store(true)
	dead.stop()
	if err := holder.DeclarePartitionLost(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	partition, _ := holder.Current().GetPartition(1)
	for rank, id := range partition.Replicas {
		if expected := id == dead.node.ID; partition.Lost[rank] != expected {
			t.Errorf("the replica on %s is lost = %t, expected %t", id, partition.Lost[rank], expected)
		}
	}
	require.ErrorCode(t, holder.DeclareLost(t.Context(), faulty.node.ID), status.Conflict)
}

func TestRunningNodeThatAcceptsNoConnectionIsNotDeclaredLost(t *testing.T) {
	c, nodes := startCluster(t, 3, controller.Config{ExpectedNodeCount: 3})
	holder, others := c.splitByController(nodes)
	blocked := others[0]
	blocked.closeServer()
	others[1].blockedPeer.Store(&blocked.node.ID)
	require.ErrorCode(t, holder.DeclareLost(t.Context(), blocked.node.ID), status.Conflict)
	others[1].blockedPeer.Store(nil)
	if err := holder.DeclareLost(t.Context(), blocked.node.ID); err != nil {
		t.Errorf("the node no longer calls a peer, but was not declared lost: %v", err)
	}
}

// A write of the ring takes three requests, so it may take longer than the 5 s of one.
func TestRingIsWrittenToASlowBucket(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	store := buckettest.NewMemory()
	store.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPutIf && key == ring.Key && !wait.Sleep(ctx, 5500*time.Millisecond) {
			return ctx.Err()
		}
		return apply()
	})
	c := &testCluster{t, store, controller.Config{ExpectedNodeCount: 3}, store}
	waitUntilSettled(t, []*testNode{c.startNode(0), c.startNode(1), c.startNode(2)}, 3)
}

func TestBucketOutageKeepsTheRingAndDelaysChanges(t *testing.T) {
	slowtest.SkipIfShort(t)
	c, nodes := startCluster(t, 4, controller.Config{ExpectedNodeCount: 4})
	c.bucket.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
		return errors.New("injected outage")
	})
	require.ErrorCode(t, nodes[0].RemoveNode(t.Context(), "node-3"), status.Unavailable)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := nodes[0].WaitForVersion(ctx, 2)
	require.ErrorCode(t, err, status.Unavailable)
	if view, err := nodes[1].GetStatus(t.Context()); err != nil || view.Version != 1 {
		t.Fatalf("expected the status of version 1, actual %+v, %v", view, err)
	}

	// From here on, every write applies but loses its reply.
	c.bucket.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if err := apply(); err != nil || operation != bucket.OperationPutIf {
			return err
		}
		return errors.New("injected lost reply")
	})
	if err := nodes[0].RemoveNode(t.Context(), "node-3"); err != nil {
		t.Fatal(err)
	}
	waitUntilSettled(t, nodes[:3], 3)
}

// A copy in place, as for a change of the encryption key, gives an object a new ETag.
func TestRingChangesAfterItsObjectGetsANewETag(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	store := &retaggingBucket{Memory: buckettest.NewMemory()}
	c := &testCluster{t, store.Memory, controller.Config{ExpectedNodeCount: 3}, store}
	nodes := []*testNode{c.startNode(0), c.startNode(1), c.startNode(2)}
	waitUntilSettled(t, nodes, 3)
	store.isRetagged.Store(true)
	waitUntilSettled(t, append(nodes, c.startNode(3)), 4)
}

// retaggingBucket appends a suffix to each ETag of the ring once isRetagged is set.
type retaggingBucket struct {
	*buckettest.Memory
	isRetagged atomic.Bool
}

// translateETag returns the ETag that Memory knows in place of etag, and the suffix for those that Memory returns.
func (b *retaggingBucket) translateETag(key string, etag bucket.ETag) (translated, suffix bucket.ETag) {
	if key != ring.Key || !b.isRetagged.Load() {
		return etag, ""
	}
	if original, hasSuffix := strings.CutSuffix(string(etag), "-copy"); hasSuffix || etag == "" {
		return bucket.ETag(original), "-copy"
	}
	return "outdated", "-copy"
}

func (b *retaggingBucket) Get(ctx context.Context, key string, known bucket.ETag) ([]byte, bucket.ETag, error) {
	known, suffix := b.translateETag(key, known)
	data, etag, err := b.Memory.Get(ctx, key, known)
	return data, etag + suffix, err
}

func (b *retaggingBucket) PutIf(ctx context.Context, key string, data []byte, expected bucket.ETag) (bucket.ETag, error) {
	expected, suffix := b.translateETag(key, expected)
	etag, err := b.Memory.PutIf(ctx, key, data, expected)
	return etag + suffix, err
}

func TestRemovalDoesNotCountADeadIngester(t *testing.T) {
	c, nodes := startCluster(t, 4, controller.Config{ExpectedNodeCount: 4})
	holder, others := c.splitByController(nodes)
	others[0].stop()
	require.ErrorCode(t, holder.RemoveNode(t.Context(), others[1].node.ID), status.Conflict)
	if err := holder.RemoveNode(t.Context(), others[0].node.ID); err != nil {
		t.Fatalf("expected the removal of the dead node to succeed, actual %v", err)
	}
}

func TestRefusedRemovalOfSeveralNodesRemovesNone(t *testing.T) {
	_, nodes := startCluster(t, 4, controller.Config{ExpectedNodeCount: 4})
	require.ErrorCode(t, nodes[0].RemoveNode(t.Context(), "node-1", "node-2"), status.Conflict)
	require.ErrorCode(t, nodes[0].RemoveNode(t.Context(), "node-1", "absent"), status.NotFound)
	if node, _ := nodes[0].Current().GetNode("node-1"); node.State != ring.StateActive {
		t.Fatalf("expected state active, actual %v", node.State)
	}
}

// Reading a registration with a stop takes two requests.
func TestControllerReadsStopMarkersFromASlowBucket(t *testing.T) {
	slowtest.SkipIfShort(t)
	c, nodes := startCluster(t, 3, controller.Config{ExpectedNodeCount: 3})
	holder, others := c.splitByController(nodes)
	for _, n := range others {
		n.stop()
		markers := map[model.PartitionID]*replica.StopMarker{}
		for _, partition := range n.Current().Partitions {
			markers[partition.ID] = &replica.StopMarker{Generation: n.node.Generation, Seen: partition.Generations}
		}
		if err := ring.WriteStop(t.Context(), c.bucket, ring.Start{Node: n.node, Token: n.node.RPCAddress}, ring.NewStop(n.Current(), markers)); err != nil {
			t.Fatal(err)
		}
	}
	c.bucket.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		isOfStoppedNode := slices.ContainsFunc(others, func(n *testNode) bool { return strings.HasSuffix(key, "/"+string(n.node.ID)) })
		if operation == bucket.OperationGet && isOfStoppedNode && !wait.Sleep(ctx, 800*time.Millisecond) {
			return ctx.Err()
		}
		return apply()
	})
	waitUntilSettled(t, []*testNode{c.startNode(3), c.startNode(4), holder}, 3)
	waitUntil(t, "the stopped nodes are replaced", func() bool { return len(holder.Current().GetNodePartitions(others[0].node.ID)) == 0 })
}

func TestNodeKnowsWhichControllerHasPolledIt(t *testing.T) {
	c, nodes := startCluster(t, 3, controller.Config{ExpectedNodeCount: 3})
	holder, others := c.splitByController(nodes)
	waitUntil(t, "the node has a poll of the controller", func() bool {
		poller := others[0].GetLastPoller()
		return poller != nil && poller.GetPeer() == holder.node.GetPeer()
	})
}

func TestAdvancedRingVersionIsKnownToAllNodes(t *testing.T) {
	_, nodes := startCluster(t, 3, controller.Config{})
	require.NoError(t, nodes[0].AdvanceRingVersion(t.Context()))
	expected := nodes[0].Current().ManifestEpoch
	for _, n := range nodes {
		if actual := n.Current().ManifestEpoch; actual != expected || actual == 0 {
			t.Errorf("%s has the manifest epoch %d, expected %d", n.node.ID, actual, expected)
		}
	}
}
