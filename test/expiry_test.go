package test

import (
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

// The lines are unflushed when the compaction begins, and one of their replicas is down.
func TestLinesThatHadExpiredAtACompactionNeverReturn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, otherClient := cluster.getClient(t, 0, "acme"), cluster.getClient(t, 0, "other")
	otherClient.push(newStream(labels{"app": "a"}, baseTime, "kept"))
	client.push(newStream(labels{"app": "a"}, time.Now(), numberLines("line ", 2000)...))
	countLines := func(nodeIndex int) int {
		return len(cluster.getClient(t, nodeIndex, "acme").queryLines(`{app="a"}`, "end="+formatTime(time.Now()), "limit=5000"))
	}
	requireEqual(t, 2000, countLines(0))
	cluster.Nodes[2].Kill()
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=1s", "--confirm").requireExit(0)
	waitUntil(t, "the lines have expired", func() bool { return countLines(0) == 0 })
	cluster.runAdmin(t, "compact").requireExit(0)
	cluster.runAdmin(t, "tenant", "unset", "acme", "retention").requireExit(0)
	requireEqual(t, 0, countLines(1))
	store := cluster.openBucket(t)
	requireEqual(t, nil, append(listKeys(t, store, "tenants/acme/"), listKeys(t, store, "level0/")...))

	restartProcesses(t, cluster.Nodes[2])
	cluster.runAdmin(t, "rebuild", "manifests/acme", "--confirm").requireExit(0)
	cluster.runAdmin(t, "compact").requireExit(0)
	for nodeIndex := range cluster.Nodes {
		requireEqual(t, 0, countLines(nodeIndex))
	}
	requireEqual(t, []string{"kept"}, otherClient.queryLines(`{app="a"}`))
}
