package test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/localcluster"
	"ringlog/internal/ring"
)

// The lost page has a reset of the cutoff, which the manifest does not show.
func TestRepairOfTheSettingsKeepsLinesBeforeTheCutoffOfAnExpiry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=3s", "--flush-interval=10m"}})
	client := cluster.getClient(t, 0, "acme")
	lengthenAfterPartialExpiry(t, cluster)
	waitUntil(t, "the floor is copied", func() bool { return strings.Contains(readExpiryCopy(t, cluster), "floors") })
	cluster.runAdmin(t, "tenant", "reset-cutoff", "acme", "--confirm").requireExit(0)
	waitUntil(t, "the reset is copied", func() bool { return !strings.Contains(readExpiryCopy(t, cluster), "floors") })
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
	cluster.runAdmin(t, "tenant", "reset-cutoff", "acme", "--confirm").requireExit(0)
	requireEqual(t, []string{"unflushed"}, client.queryLines(`{app="a"}`, "since=25d"))
}

// readExpiryCopy returns "" while the object is missing.
func readExpiryCopy(t *testing.T, cluster testCluster) string {
	data, _, _ := cluster.openBucket(t).Get(t.Context(), "cluster/expired-lines", "")
	return string(data)
}

func repairLostPages(t *testing.T, cluster testCluster) {
	store := cluster.openBucket(t)
	for _, key := range listKeys(t, store, "settings/page-") {
		requireNoError(t, store.Delete(t.Context(), key))
	}
	cluster.runAdmin(t, "repair-settings", "--confirm", "--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile).requireExit(0)
	cluster.runAdmin(t, "tenant", "apply-retention", "--confirm").requireExit(0)
}

func TestRebuiltRingFlushesABackfillWithoutAFlushOfTheCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--flush-interval=10m"}})
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "dev"}, baseTime.Add(-48*time.Hour), "expired"))
	cluster.runAdmin(t, "tenant", "set", "acme", `retention_stream=[{selector: '{app="dev"}', period: 24h}]`, "--confirm").requireExit(0)
	cluster.compact(t, 0)
	client.push(newStream(labels{"app": "a"}, baseTime.Add(-72*time.Hour), "backfill"))
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	requireNoError(t, cluster.openBucket(t).Delete(t.Context(), ring.Key))
	cluster.runAdmin(t, "repair-ring", "--confirm", "--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile).requireExit(0)
	restartProcesses(t, cluster.Nodes...)
	waitUntil(t, "a search succeeds", func() bool {
		return client.get("query_range", `query={app="a"}`, "since=20d").statusCode == http.StatusOK
	})
	requireEqual(t, []string{"backfill"}, client.queryLines(`{app="a"}`, "since=20d"))
}

// expireFlushedLine is flushOldLine, and then expires that line.
func expireFlushedLine(t *testing.T, cluster testCluster) (uploadCopy func()) {
	uploadCopy = flushOldLine(t, cluster)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=7d", "--confirm").requireExit(0)
	cluster.compact(t, 0)
	requireEqual(t, int64(0), cluster.verifyBucket(t).StoredEntries)
	return uploadCopy
}

// flushOldLine pushes and flushes a line. uploadCopy stores a second level-0 object with that line, like a replica whose PUT has
// timed out, or that is paused and then killed.
func flushOldLine(t *testing.T, cluster testCluster) (uploadCopy func()) {
	store := cluster.openBucket(t)
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime.Add(-10*24*time.Hour), "expired"))
	cluster.flush(t)
	key := listKeys(t, store, "level0/")[0]
	data, _, err := store.Get(t.Context(), key, "")
	requireNoError(t, err)
	return func() {
		partition, id, _ := catalog.ParseLevel0Key(key)
		id.Sequence += 1000
		requireNoError(t, store.Put(t.Context(), catalog.Level0Key(partition, id), data))
	}
}

func TestLongerRetentionReturnsNoExpiredLineOfAPausedUpload(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--publish-interval=1h"}})
	client, uploadCopy := cluster.getClient(t, 0, "acme"), expireFlushedLine(t, cluster)
	uploadCopy()
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=30d").requireExit(0)
	cluster.compact(t, 0)
	requireEqual(t, 0, len(client.queryLines(`{app="a"}`, "since=20d")))

	// A backup publishes every stored object.
	cluster.runAdmin(t, "tenant", "reset-cutoff", "acme", "--confirm").requireExit(0)
	expireFlushedLine(t, cluster)()
	cluster.getClient(t, 0, "").send(http.MethodPost, "/admin/cluster/publish", nil).requireStatus(http.StatusNoContent)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=30d").requireExit(0)
	cluster.compact(t, 0)
	requireEqual(t, 0, len(client.queryLines(`{app="a"}`, "since=20d")))
}

func TestLongerRetentionReturnsNoCopyThatIsNewerThanAStoredLine(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=3s", "--flush-interval=10m"}})
	uploadCopy := flushOldLine(t, cluster)
	lengthenAfterPartialExpiry(t, cluster)
	uploadCopy()
	cluster.compact(t, 0)
	lines := cluster.getClient(t, 0, "acme").queryLines(`{app="a"}`, "since=25d")
	requireEqual(t, 0, len(lines))
}

func TestLongerRetentionReturnsNoCopyThatABackupOfAStoppedClusterPublishes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	uploadCopy := expireFlushedLine(t, cluster)
	var stops sync.WaitGroup
	for _, node := range cluster.Nodes {
		stops.Go(node.Stop)
	}
	stops.Wait()
	uploadCopy()
	cluster.runAdmin(t, append([]string{"backup", "--to", cluster.getPrefix("backups").URL}, cluster.getBucketArguments()...)...).requireExit(0)
	restartProcesses(t, cluster.Nodes...)
	cluster.runAdminUntilSuccess(t, "tenant", "set", "acme", "retention=30d")
	cluster.runAdminUntilSuccess(t, "compact")
	lines := cluster.getClient(t, 0, "acme").queryLines(`{app="a"}`, "since=20d")
	requireEqual(t, 0, len(lines))
}

func TestLongerRetentionReturnsNoExpiredLineOfARebuiltLedger(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--publish-interval=1h"}})
	store := cluster.openBucket(t)
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime.Add(-10*24*time.Hour), "expired"))
	cluster.flush(t)
	key := listKeys(t, store, "level0/")[0]
	data, _, err := store.Get(t.Context(), key, "")
	requireNoError(t, err)
	cluster.compact(t, 0)
	// A later publication removes the object from the sources of the manifest.
	expireFlushedLine(t, cluster)
	requireNoError(t, store.Put(t.Context(), key, data))
	partition, _, _ := catalog.ParseLevel0Key(key)
	ledgerKey := fmt.Sprint("ledgers/", partition)
	for _, lost := range []string{ledgerKey, "versions/" + ledgerKey} {
		requireNoError(t, store.Delete(t.Context(), lost))
	}
	cluster.runAdmin(t, "rebuild", ledgerKey, "--confirm").requireExit(0)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=30d").requireExit(0)
	cluster.compact(t, 0)
	requireEqual(t, 0, len(cluster.getClient(t, 0, "acme").queryLines(`{app="a"}`, "since=20d")))
}
