package test

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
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

	restartProcesses(t, cluster.Nodes[2])
	cluster.runAdmin(t, "rebuild", "manifests/acme", "--confirm").requireExit(0)
	cluster.runAdmin(t, "compact").requireExit(0)
	for nodeIndex := range cluster.Nodes {
		requireEqual(t, 0, countLines(nodeIndex))
	}
	requireEqual(t, []string{"kept"}, otherClient.queryLines(`{app="a"}`))
}

// expireBesideUnflushedStream returns the older stream, which is unflushed while a background compaction expires a newer one.
func expireBesideUnflushedStream(t *testing.T, cluster testCluster) stream {
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime.Add(-10*24*time.Hour), "expired"))
	cluster.runAdmin(t, "compact").requireExit(0)
	unflushed := newStream(labels{"app": "a"}, baseTime.Add(-20*24*time.Hour), "unflushed")
	client.push(unflushed)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=7d", "delete_request_cancel_period=1s", "--confirm").requireExit(0)
	waitUntil(t, "the published line has expired", func() bool { return cluster.verifyBucket(t).StoredEntries == 0 })
	return unflushed
}

// lengthenAfterPartialExpiry returns the result of expireBesideUnflushedStream.
func lengthenAfterPartialExpiry(t *testing.T, cluster testCluster) stream {
	unflushed := expireBesideUnflushedStream(t, cluster)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=30d").requireExit(0)
	return unflushed
}

func TestResetOfTheCutoffReturnsTheStoredLinesBeforeIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=3s", "--flush-interval=10m"}})
	client := cluster.getClient(t, 0, "acme")
	unflushed := lengthenAfterPartialExpiry(t, cluster)
	cluster.runAdmin(t, "compact").requireExit(0)
	requireEqual(t, 0, len(client.queryLines(`{app="a"}`, "since=25d")))
	client.sendJSONPush(encodeJSONPush(unflushed)).requireStatus(http.StatusBadRequest)
	requireEqual(t, true, strings.Contains(cluster.runAdmin(t, "tenant", "get", "acme").stdout, "reset-cutoff"))
	cluster.runAdmin(t, "tenant", "reset-cutoff", "acme").requireExit(1)
	cluster.runAdmin(t, "tenant", "reset-cutoff", "acme", "--confirm").requireExit(0)
	for range 2 {
		requireEqual(t, []string{"unflushed"}, client.queryLines(`{app="a"}`, "since=25d"))
		client.push(unflushed)
		cluster.runAdmin(t, "compact").requireExit(0)
	}
}

// The tenant "new" has no lines at its change, so its expiry shows that background passes have run since.
func TestMistakenShorterRetentionIsUndoneWithinTheCancelPeriod(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=1s"}})
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime.Add(-10*24*time.Hour), "kept"))
	cluster.runAdmin(t, "compact").requireExit(0)
	for _, tenant := range []string{"acme", "new"} {
		cluster.runAdmin(t, "tenant", "set", tenant, "retention=1m", "--confirm").requireExit(0)
	}
	requireEqual(t, 0, len(client.queryLines(`{app="a"}`, "since=20d")))
	cluster.getClient(t, 0, "new").push(newStream(labels{"app": "a"}, time.Now().Add(-54*time.Second), "expired"))
	cluster.flush(t)
	cluster.getClient(t, 0, "").send(http.MethodPost, "/admin/cluster/publish", nil).requireStatus(http.StatusNoContent)
	waitUntil(t, "the line of the new tenant has expired", func() bool { return cluster.verifyBucket(t).StoredEntries <= 1 })
	cluster.runAdmin(t, "tenant", "unset", "acme", "retention").requireExit(0)
	requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`, "since=20d"))
}

func TestPushOfLinesThatMayBeRemovedIsRejected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, oldTime := cluster.getClient(t, 0, "acme"), baseTime.Add(-10*24*time.Hour)
	const rules = `retention_stream=[{selector: '{env="dev"}', period: 2d}, {selector: '{app="audit"}', priority: 1, period: 20d}]`
	cluster.runAdmin(t, "tenant", "set", "acme", rules, "--confirm").requireExit(0)
	client.sendJSONPush(encodeJSONPush(
		newStream(labels{"app": "shop", "env": "dev"}, oldTime, "rejected"), newStream(labels{"app": "shop", "env": "dev"}, baseTime, "recent"),
		newStream(labels{"app": "audit", "env": "dev"}, oldTime, "exempt"), newStream(labels{"app": "shop", "env": "prod"}, oldTime, "unselected"),
	)).requireStatus(http.StatusBadRequest)
	cluster.runAdmin(t, "tenant", "unset", "acme", "retention_stream", "--confirm").requireExit(0)
	requireEqual(t, []string{"exempt", "recent", "unselected"}, slices.Sorted(slices.Values(client.queryLines(`{app=~".+"}`, "since=20d"))))
}

func TestLateCopyOfExpiredLinesStaysHidden(t *testing.T) {
	t.Parallel()
	checkLateCopyIsHidden(t, startCluster(t, localcluster.Config{NodeCount: 3}))
}

func TestLateCopyOfExpiredLinesStaysHiddenIfTheBucketClockIsBehind(t *testing.T) {
	t.Parallel()
	checkLateCopyIsHidden(t, startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--wall-clock-error=1h"}}))
}

// checkLateCopyIsHidden simulates a paused writer: it stores the expired objects again, and a rebuild lists them.
func checkLateCopyIsHidden(t *testing.T, cluster testCluster) {
	store := cluster.openBucket(t)
	for tenant, setting := range map[string][2]string{"whole": {"retention", "2d"}, "stream": {"retention_stream", `[{selector: '{app="a"}', period: 2d}]`}} {
		client, oldTime := cluster.getClient(t, 0, tenant), baseTime.Add(-10*24*time.Hour)
		requireLines := func(expected ...string) {
			t.Helper()
			for nodeIndex := range cluster.Nodes {
				reader := cluster.getClient(t, nodeIndex, tenant)
				requireEqual(t, expected, slices.Sorted(slices.Values(reader.queryLines(`{app="a"}`, "since=20d"))))
				requireEqual(t, strconv.Itoa(len(expected)), reader.queryValue(`sum(count_over_time({app="a"}[20d]))`, time.Now()))
			}
		}
		imported := newStream(labels{"app": "a"}, oldTime, "imported")
		client.push(imported)
		client.push(newStream(labels{"app": "a"}, oldTime, "expired"), newStream(labels{"app": "a"}, baseTime, "recent"))
		cluster.runAdmin(t, "compact").requireExit(0)
		restoreObjects := saveTenantObjects(t, store, tenant)
		cluster.runAdmin(t, "tenant", "set", tenant, setting[0]+"="+setting[1], "--confirm").requireExit(0)
		cluster.compact(t, 0)
		cluster.runAdmin(t, "tenant", "unset", tenant, setting[0], "--confirm").requireExit(0)
		restoreObjects()
		cluster.runAdmin(t, "rebuild", "manifests/"+tenant, "--confirm").requireExit(0)
		requireLines("recent")
		for _, retention := range []string{"40d", "50d"} {
			client.sendJSONPush(encodeJSONPush(imported)).requireStatus(http.StatusBadRequest)
			cluster.runAdmin(t, "compact").requireExit(0)
			requireLines("recent")
			cluster.runAdmin(t, "tenant", "set", tenant, "retention="+retention).requireExit(0)
		}
	}
}
