package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster"
)

// The lost page has a deletion that ends before the line "unflushed". The manifest still has the full cutoff.
func TestRepairOfTheSettingsKeepsLinesBeforeTheCutoffOfAnExpiry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=3s", "--flush-interval=10m"}})
	client, store := cluster.getClient(t, 0, "acme"), cluster.openBucket(t)
	lengthenAfterPartialExpiry(t, cluster)
	imported := newStream(labels{"app": "a"}, baseTime.Add(-12*24*time.Hour), "imported")
	client.push(imported)
	for _, key := range listKeys(t, store, "settings/page-") {
		requireNoError(t, store.Delete(t.Context(), key))
	}
	cluster.runAdmin(t, "repair-settings", "--confirm", "--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile).requireExit(0)
	cluster.runAdmin(t, "tenant", "apply-retention", "--confirm").requireExit(0)
	client.push(imported)
	cluster.runAdmin(t, "compact").requireExit(0)
	requireEqual(t, []string{"imported", "unflushed"}, slices.Sorted(slices.Values(client.queryLines(`{app="a"}`, "since=25d"))))
}

// The copy is stored before the change, so it equals a line that no expiry has reached.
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
	knownbug.Expect(t, "A longer retention can return a copy of expired lines", func() error {
		if lines := client.queryLines(`{app="a"}`, "since=20d"); slices.Contains(lines, "expired") {
			return fmt.Errorf("the query returned %q, expected only the recent line", lines)
		}
		return nil
	})
}
