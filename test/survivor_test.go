package test

import (
	"net/http"
	"slices"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/ring/membership"
)

// waitUntilPairsAreInSync waits until each partition has two replicas that are in sync. Node 0 must run.
func waitUntilPairsAreInSync(t *testing.T, cluster testCluster) {
	t.Helper()
	waitUntil(t, "two replicas of each partition are in sync", func() bool {
		return !slices.ContainsFunc(cluster.getRing(t).Partitions, func(partition membership.PartitionStatus) bool {
			return !partition.HasQuorum || partition.InSync != partition.Ready
		})
	})
}

func TestZoneAndThenANodeFail(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 6})
	load, survivors := newSequenceLoad(cluster), []int{0, 3, 5}
	load.pushDuring(t, survivors, func() {
		cluster.Nodes[1].Kill()
		cluster.Nodes[4].Kill()
		waitUntilPairsAreInSync(t, cluster)
	})
	load.pushDuring(t, survivors, cluster.Nodes[2].Kill)
	load.requireExactResults(t, survivors...)
	waitUntil(t, "no partition has the failed node", func() bool { return cluster.getRing(t).Nodes[2].ReplicaCount == 0 })
	load.isStrict = true
	load.pushDuring(t, survivors, func() { cluster.runAdmin(t, "flush").requireExit(0) })
}

func TestOneOfThreeNodesAnswersAndConfirmsSettings(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	load := newSequenceLoad(cluster)
	load.pushDuring(t, []int{0, 1}, func() {
		cluster.Nodes[2].Kill()
		waitUntilPairsAreInSync(t, cluster)
	})
	cluster.Nodes[1].Kill()
	load.requireExactResults(t, 0)
	cluster.runAdmin(t, "tenant", "set", "acme", "baseline_bytes_per_second=1MB").requireExit(0)
	cluster.runAdmin(t, "ring").requireExit(0, "node-0 (in sync)")
	cluster.runAdmin(t, "flush").requireExit(0)
	cluster.runAdmin(t, "backup", "--to", cluster.getPrefix("backups").URL, "--bucket-credentials-file", cluster.CredentialsFile).requireExit(0)
	cluster.getClient(t, 0, "acme").sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, baseTime, "line"))).
		requireStatus(http.StatusServiceUnavailable)

	// Node 0 requires node 1, so pushes wait for new partitions.
	restartProcesses(t, cluster.Nodes[2])
	load.pushDuring(t, []int{0, 2}, func() {})
	load.requireExactResults(t, 0, 2)
}
