package test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

// The lost page has a deletion that ends before the line "unflushed". The manifest still has the full cutoff.
func TestRepairOfTheSettingsKeepsLinesBeforeTheCutoffOfAnExpiry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=3s", "--flush-interval=10m"}})
	client := cluster.getClient(t, 0, "acme")
	lengthenAfterPartialExpiry(t, cluster)
	imported := newStream(labels{"app": "a"}, baseTime.Add(-12*24*time.Hour), "imported")
	client.push(imported)
	repairLostPages(t, cluster)
	client.push(imported)
	cluster.runAdmin(t, "compact").requireExit(0)
	requireEqual(t, []string{"imported", "unflushed"}, slices.Sorted(slices.Values(client.queryLines(`{app="a"}`, "since=25d"))))
}

func TestCopyOfExpiredLinesThatPrecedesALongerRetentionStaysHidden(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime.Add(-10*24*time.Hour), "expired"), newStream(labels{"app": "a"}, baseTime, "recent"))
	cluster.runAdmin(t, "compact").requireExit(0)
	restoreObjects := saveTenantObjects(t, cluster.openBucket(t), "acme")
	cluster.runAdmin(t, "tenant", "set", "acme", `retention_stream=[{selector: '{app="a"}', period: 7d}]`, "--confirm").requireExit(0)
	cluster.compact(t, 0)
	requireEqual(t, int64(1), cluster.verifyBucket(t).StoredEntries)
	restoreObjects()
	cluster.runAdmin(t, "rebuild", "manifests/acme", "--confirm").requireExit(0)
	cluster.runAdmin(t, "tenant", "unset", "acme", "retention_stream", "--confirm").requireExit(0)
	requireEqual(t, []string{"recent"}, client.queryLines(`{app="a"}`, "since=20d"))
}

func TestNodeThatReturnsBeforeALongerRetentionBringsBackNoExpiredLine(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4, ServeArguments: []string{"--flush-interval=10m"}})
	client, absent := cluster.getClient(t, 0, "acme"), cluster.Nodes[3]
	for index := range 32 { // Some are in a partition of the absent node.
		client.push(newStream(labels{"app": "a", "index": strconv.Itoa(index)}, baseTime.Add(-10*24*time.Hour), "expired"))
	}
	absent.Kill()
	cluster.runAdmin(t, "remove-node", absent.ID, "--wait").requireExit(0)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=7d", "--confirm").requireExit(0)
	cluster.compact(t, 0)
	requireEqual(t, int64(0), cluster.verifyBucket(t).StoredEntries)
	restartProcesses(t, absent)
	cluster.flush(t, 3)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=30d").requireExit(0)
	requireEqual(t, 0, len(client.queryLines(`{app="a"}`, "since=20d")))
}

func TestRepairOfTheSettingsKeepsLinesThatAreUnpublishedSinceBeforeAnExpiry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=3s", "--flush-interval=10m"}})
	client := cluster.getClient(t, 0, "acme")
	expireBesideUnflushedStream(t, cluster)
	repairLostPages(t, cluster)
	cluster.runAdmin(t, "compact").requireExit(0)
	requireEqual(t, []string{"unflushed"}, client.queryLines(`{app="a"}`, "since=25d"))
}

func repairLostPages(t *testing.T, cluster testCluster) {
	store := cluster.openBucket(t)
	for _, key := range listKeys(t, store, "settings/page-") {
		requireNoError(t, store.Delete(t.Context(), key))
	}
	cluster.runAdmin(t, "repair-settings", "--confirm", "--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile).requireExit(0)
	cluster.runAdmin(t, "tenant", "apply-retention", "--confirm").requireExit(0)
}
