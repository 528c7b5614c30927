package test

import (
	"net/http"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestMissingManifestFailsOnlyItsTenantUntilItIsRebuilt(t *testing.T) {
	t.Parallel()
	const key = "manifests/acme"
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store := cluster.openBucket(t)
	damaged, intact := cluster.getClient(t, 1, "acme"), cluster.getClient(t, 1, "other")
	pushAndFlush := func(line string) {
		damaged.push(newStream(labels{"app": "a"}, baseTime, line))
		intact.push(newStream(labels{"app": "a"}, baseTime, line))
		cluster.flush(t)
	}
	pushAndFlush("first")
	cluster.compact(t, 0)
	requireNoError(t, store.Delete(t.Context(), key))
	pushAndFlush("second")

	damaged.get("query_range", `query={app="a"}`).requireStatus(http.StatusServiceUnavailable, key)
	cluster.runAdmin(t, "compact", "--deletion-delay=0s").requireExit(1, key)
	if len(listKeys(t, store, "level0/deferred/acme/")) == 0 {
		t.Error("no section of acme is deferred, so its level-0 object stays unpublished")
	}
	cluster.runAdmin(t, "verify").requireExit(1, key)
	requireEqual(t, []string{"first", "second"}, intact.queryLines(`{app="a"}`))

	cluster.runAdmin(t, "rebuild", "acme", "--confirm").requireExit(1, "manifests/TENANT")
	cluster.runAdmin(t, "rebuild", "ledgers/33", "--confirm").requireExit(1, "partition 33 has never existed")
	cluster.runAdmin(t, "rebuild", key).requireExit(1, "Nothing was changed")
	cluster.runAdmin(t, "rebuild", key, "--confirm").requireExit(0)
	requireEqual(t, []string{"first", "second"}, damaged.queryLines(`{app="a"}`))
	cluster.compact(t, 2)
	report := cluster.verifyBucket(t)
	requireEqual(t, []int64{4, 4, 0}, []int64{report.DistinctEntries, report.StoredEntries, report.UnreferencedCount})
}

func TestVerificationNamesEachMissingClusterObject(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=400d").requireExit(0)
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, "line"))
	cluster.flush(t)
	cluster.compact(t, 0)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	store := cluster.openBucket(t)
	arguments := append([]string{"verify"}, cluster.getBucketArguments()...)
	for _, prefix := range []string{"cluster/id.json", "ring/ring", "ring/nodes/", "settings/root", "manifests/", "ledgers/"} {
		key := listKeys(t, store, prefix)[0]
		original, _, err := store.Get(t.Context(), key, "")
		requireNoError(t, err)
		requireNoError(t, store.Delete(t.Context(), key))
		cluster.runAdmin(t, arguments...).requireExit(1, key)
		requireNoError(t, store.Put(t.Context(), key, original))
	}
	cluster.runAdmin(t, arguments...).requireExit(0)
}

func TestShortMaintenanceTimersGiveExactAnswersAndTheFinalForm(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{
		"--flush-interval=100ms", "--publish-interval=100ms", "--compaction-interval=200ms", "--deletion-delay=0s",
	}})
	var expected []string
	for round, line := range numberLines("line ", 40) {
		client := cluster.getClient(t, round%3, "acme")
		yesterday := baseTime.Truncate(24 * time.Hour).Add(-time.Hour)
		client.push(newStream(labels{"app": "a"}, yesterday.Add(time.Duration(round)), line))
		expected = append(expected, line)
		for start := time.Now(); time.Since(start) < 50*time.Millisecond; {
			requireEqual(t, expected, client.queryLines(`{app="a"}`, "since=3d"))
		}
	}
	waitUntil(t, "the day is one object, and nothing else is stored", func() bool {
		requireEqual(t, expected, cluster.getClient(t, 0, "acme").queryLines(`{app="a"}`, "since=3d"))
		report := cluster.verifyBucket(t)
		return report.ObjectCount == 1 && report.StoredEntries == 40 && report.Level0ObjectCount+report.UnreferencedCount == 0
	})
}
