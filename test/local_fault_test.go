package test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// startUnready starts node, and fails if it becomes ready before it has logged one of its periodic reports of why it is
// not, reportCount times.
func startUnready(t *testing.T, node *localcluster.Process, reportCount int) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- localcluster.StartProcesses(ctx, node) }()
	waitUntil(t, node.ID+" reports that it is not ready", func() bool {
		return len(result) > 0 || strings.Count(node.ReadLogTail(10_000), `msg="not ready"`) >= reportCount
	})
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Fatalf("expected %s to stay unready, but its start ended with %v", node.ID, err)
	}
}

func TestDeletedWALFilesNeedBothPeers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	load, damaged := newSequenceLoad(cluster), cluster.Nodes[0]
	cluster.Nodes[2].Kill()
	load.pushDuring(t, []int{0, 1}, func() {})
	damaged.Kill()
	cluster.Nodes[1].Kill()
	paths, err := filepath.Glob(filepath.Join(damaged.DataDirectory, "wal", "*.segment"))
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}

	started := make(chan error, 1)
	go func() { started <- tryStart(t, cluster.Nodes[2]) }()
	// Three reports take longer than a replica with an intact disk waits for its second peer.
	startUnready(t, damaged, 3)
	requireNoError(t, <-started)
	restartProcesses(t, cluster.Nodes[1])
	load.requireExactResults(t, 0, 1, 2)
}

func TestDeletedDirectoriesRefusePushesAndLoseNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, expected := cluster.getClient(t, 0, "acme"), numberLines("line ", 10)
	client.push(newStream(labels{"app": "a"}, baseTime, expected...))
	for _, node := range cluster.Nodes {
		// A file that the node creates meanwhile makes the removal fail.
		waitUntil(t, "the directory is removed", func() bool { return os.RemoveAll(node.DataDirectory) == nil })
	}
	client.sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, baseTime, "refused"))).requireStatus(http.StatusServiceUnavailable)
	for _, node := range cluster.Nodes {
		waitUntilUnready(t, node, "has lost a file")
	}
	waitUntil(t, "the open WAL files are flushed", func() bool { return cluster.verifyBucket(t).DistinctEntries == 10 })
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	restartProcesses(t, cluster.Nodes...)
	requireEqual(t, expected, client.queryLines(`{app="a"}`))
}

// A rolling update that waits for /ready must stop at the first node that these flags take out of its quorums.
func TestFlagsThatRemoveAReplicaKeepTheNodeUnready(t *testing.T) {
	t.Parallel()
	unusedPort, err := clustertest.FindFreeBasePort(1)
	requireNoError(t, err)
	for name, flag := range map[string]string{
		"address": "--advertise-addr=" + net.JoinHostPort("127.0.0.1", strconv.Itoa(unusedPort)),
		"roles":   "--roles=distributor,querier",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{NodeCount: 3})
			// A killed controller takes its own lease back, and so is admitted without a poll over the network.
			current := cluster.getRing(t)
			index, _ := current.FindNode(current.Controller)
			node := cluster.Nodes[index]
			node.Kill()
			requireNoError(t, os.Remove(node.GetLogPath()))
			node.Argv = append(node.Argv, flag)
			startUnready(t, node, 1)
			for _, other := range slices.Delete([]int{0, 1, 2}, index, index+1) {
				cluster.getClient(t, other, "").send(http.MethodGet, "/ready", nil).requireStatus(http.StatusOK)
			}
		})
	}
}

func TestRingChangesAndOtherFailuresKeepANodeReady(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4})
	cluster.runAdmin(t, "remove-node", "node-0", "--wait").requireExit(0, "is removed")
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	for _, index := range []int{0, 3} {
		cluster.getClient(t, index, "").send(http.MethodGet, "/ready", nil).requireStatus(http.StatusOK)
	}
}
