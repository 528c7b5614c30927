package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
)

// addNodes starts count more nodes, which stop with the cluster.
func (c testCluster) addNodes(t *testing.T, count int, serveArguments ...string) {
	t.Helper()
	var added []*localcluster.Process
	for index := len(c.Nodes); len(added) < count; index++ {
		basePort, err := clustertest.FindFreeBasePort(1)
		requireNoError(t, err)
		id, directory, httpAddress := fmt.Sprint("node-", index), t.TempDir(), fmt.Sprint("127.0.0.1:", basePort)
		argv := slices.Concat([]string{
			getBinaryPath(t), "serve", "--local-cluster", "--node-id", id, "--zone", fmt.Sprintf("zone-%c", 'a'+index%3), "--data-dir", directory,
			"--http-addr", httpAddress, "--rpc-addr", fmt.Sprint("127.0.0.1:", basePort+1),
		}, c.getBucketArguments(), serveArguments)
		node := &localcluster.Process{ID: id, HTTPURL: "http://" + httpAddress, DataDirectory: directory, Argv: argv}
		t.Cleanup(node.Stop)
		added = append(added, node)
	}
	restartProcesses(t, added...)
	c.Nodes = append(c.Nodes, added...)
}

// waitForStableRing waits until no ring change is in progress, and exactly nodeCount nodes, all active, are replicas.
func (c testCluster) waitForStableRing(t *testing.T, nodeCount int) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the ring is stable with %d nodes", nodeCount), func() bool {
		current := c.getRing(t)
		replicas := slices.DeleteFunc(current.Nodes, func(node membership.NodeStatus) bool { return node.ReplicaCount == 0 })
		return len(current.Placements) == 1 && len(replicas) == nodeCount &&
			!slices.ContainsFunc(replicas, func(node membership.NodeStatus) bool { return node.State != ring.StateActive })
	})
}

func newStrictLoad(cluster testCluster) sequenceLoad {
	load := newSequenceLoad(cluster)
	load.writers, load.isStrict = load.writers[:2], true
	return load
}

func TestGrowingAndShrinkingFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	// The load has its own list of nodes, which addNodes does not change.
	load := newStrictLoad(testCluster{&localcluster.Cluster{Nodes: cluster.Nodes}})
	load.pushDuring(t, []int{0, 1, 2}, func() {
		cluster.addNodes(t, 3)
		cluster.waitForStableRing(t, 6)
	})
	load.cluster = cluster
	load.pushDuring(t, []int{0, 4, 5}, func() {
		cluster.runAdmin(t, "remove-node", "node-1", "node-2", "node-3", "--wait").requireExit(0, "node-3 is removed")
		for _, node := range cluster.Nodes[1:4] {
			node.Kill()
		}
	})
	cluster.waitForStableRing(t, 3)
	load.requireExactResults(t, 0, 4, 5)
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	load := newStrictLoad(cluster)
	for index, node := range cluster.Nodes {
		load.pushDuring(t, slices.Delete([]int{0, 1, 2}, index, index+1), func() {
			node.Stop()
			restartProcesses(t, node)
		})
	}
	load.requireExactResults(t, 0, 1, 2)
}

func TestDeadNodeIsReplacedWithoutAnOperator(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4, ServeArguments: []string{"--dead-node-timeout=3s"}})
	load := newSequenceLoad(cluster)
	load.writers = load.writers[:2]
	load.pushDuring(t, []int{0, 2, 3}, cluster.Nodes[1].Kill)
	cluster.waitForStableRing(t, 3)
	// With three replicas again, the partitions survive another failure.
	load.pushDuring(t, []int{0, 3}, cluster.Nodes[2].Kill)
	load.requireExactResults(t, 0, 3)
}

func TestNodeRestartsWhileAnotherStaysDead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 5})
	load := newSequenceLoad(cluster)
	load.pushDuring(t, []int{0, 2, 3, 4}, cluster.Nodes[1].Kill)
	cluster.Nodes[0].Kill()
	start := time.Now()
	restartProcesses(t, cluster.Nodes[0])
	load.pushDuring(t, []int{0, 2, 3, 4}, func() {})
	load.requireExactResults(t, 0, 4)
	if elapsed := time.Since(start); elapsed > 30*time.Second {
		t.Fatalf("expected a ready node, pushes and searches within 30s, actual %s", elapsed)
	}
}
