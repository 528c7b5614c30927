package test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/parallel"
	"ringlog/internal/usage"
)

var usageTenantCount = flag.Int("usage-tenants", 100, "number of tenants in TestUsageMatchesWhatWasSentThroughACrash")

// pushUntilAcknowledged sends body to one node after another, starting at firstNode.
func (c testCluster) pushUntilAcknowledged(t *testing.T, firstNode int, tenant string, body []byte) error {
	deadline := time.Now().Add(startTimeout)
	for node := firstNode; time.Now().Before(deadline); node++ {
		client := c.getClient(t, node%len(c.Nodes), tenant).withHeader("Content-Type", "application/json")
		if received, err := client.trySend(http.MethodPost, pushPath, body); err == nil && received.statusCode == http.StatusNoContent {
			return nil
		}
	}
	return fmt.Errorf("no node acknowledged a push of tenant %s", tenant)
}

// sumUsage returns each tenant's sums over all days, since a test may run at midnight, and the stored bytes of the open day.
func sumUsage(rows []usage.Row) (sums map[string]usage.Row, storedBytes int64) {
	sums = map[string]usage.Row{}
	for _, row := range rows {
		sum := sums[row.Tenant]
		sums[row.Tenant] = usage.Row{
			IngestedBytes: sum.IngestedBytes + row.IngestedBytes, ScannedBytes: sum.ScannedBytes + row.ScannedBytes,
			RefusedBytes: sum.RefusedBytes + row.RefusedBytes,
		}
		if !row.IsFinal {
			storedBytes += row.StoredBytes
		}
	}
	return sums, storedBytes
}

// runAdminUntilSuccess repeats a command that may report a node that has just failed or started.
func (c testCluster) runAdminUntilSuccess(t *testing.T, arguments ...string) (result adminResult) {
	t.Helper()
	waitUntil(t, arguments[0]+" succeeds", func() bool {
		startTime := time.Now()
		lastError := result.stderr
		if result = c.runAdmin(t, arguments...); result.exitCode == 0 || result.stderr != lastError {
			t.Logf("%s took %s %s", arguments[0], time.Since(startTime), result.stderr)
		}
		return result.exitCode == 0
	})
	return result
}

func (c testCluster) requireUsage(t *testing.T, expected map[string]usage.Row) (storedBytes int64) {
	t.Helper()
	actual, storedBytes := sumUsage(decodeOutput[[]usage.Row](c.runAdminUntilSuccess(t, "usage", "--json")))
	requireEqual(t, expected, actual)
	return storedBytes
}

func TestUsageMatchesWhatWasSentThroughACrash(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	getTenant := func(index int) string { return fmt.Sprint("tenant-", index) }
	getLines := func(index, batch int) []string { return numberLines(fmt.Sprintf("batch %d line ", batch), 1+index%17) }
	const clientCount = 32
	sendBatch := func(batch, crashIndex int) {
		requireNoError(t, parallel.Runner{}.RunTasks(*usageTenantCount, clientCount, func(index int) error {
			if index == crashIndex {
				cluster.Nodes[1].Kill()
			}
			body := encodeJSONPush(newStream(labels{"app": "a"}, baseTime, getLines(index, batch)...))
			return cluster.pushUntilAcknowledged(t, index, getTenant(index), body)
		}))
	}
	expected := map[string]usage.Row{}
	for index := range *usageTenantCount {
		expected[getTenant(index)] = usage.Row{IngestedBytes: int64(len(strings.Join(append(getLines(index, 0), getLines(index, 1)...), "")))}
	}

	sendBatch(0, -1)
	cluster.flush(t)
	sendBatch(1, *usageTenantCount/2)
	sendBatch(0, -1) // These copies are in other level-0 objects.
	cluster.requireUsage(t, expected)
	restartProcesses(t, cluster.Nodes[1])
	sendBatch(1, -1) // These are copies of published entries.
	cluster.requireUsage(t, expected)
	cluster.runAdminUntilSuccess(t, "compact", "--deletion-delay=0s")
	storedBytes := cluster.requireUsage(t, expected)
	requireEqual(t, cluster.verifyBucket(t).StoredBytes, storedBytes)

	cluster.runAdmin(t, "tenant", "set", getTenant(0), "retention=1m", "--confirm").requireExit(0)
	cluster.runAdminUntilSuccess(t, "compact", "--deletion-delay=0s")
	if remainingBytes := cluster.requireUsage(t, expected); remainingBytes >= storedBytes {
		t.Errorf("expected fewer than %d stored bytes after an expiry, actual %d", storedBytes, remainingBytes)
	}
}

func TestUsageSurvivesTheRebuildOfALostManifest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	pushLine := func(line string) { cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, line)) }
	pushLine("sampled")
	cluster.runAdminUntilSuccess(t, "usage")
	pushLine("published")
	// The replaced objects remain, so the rebuilt manifest lists each line twice.
	cluster.runAdminUntilSuccess(t, "compact")
	requireNoError(t, cluster.openBucket(t).Delete(t.Context(), "manifests/acme"))
	cluster.runAdmin(t, "rebuild", "manifests/acme", "--confirm").requireExit(0)
	pushLine("later")
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime.AddDate(0, 0, -5), "backdated"))
	cluster.requireUsage(t, map[string]usage.Row{"acme": {IngestedBytes: int64(len("sampled" + "published" + "later" + "backdated"))}})
}

func TestBackdatedLinesAfterARebuildCountWhileTheSettingsAreDamaged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "sampled"))
	cluster.runAdmin(t, "tenant", "set", "acme", "delete_request_cancel_period=1s").requireExit(0)
	cluster.runAdminUntilSuccess(t, "usage")
	// The rebuilt manifest may have had a purge of any line, so each publication needs the deletions.
	requireNoError(t, cluster.openBucket(t).Delete(t.Context(), "manifests/acme"))
	cluster.runAdmin(t, "rebuild", "manifests/acme", "--confirm").requireExit(0)
	cluster.runAdminUntilSuccess(t, "usage")
	client.push(newStream(labels{"app": "b"}, baseTime.Add(-time.Minute), "backdated"))
	requireNoError(t, cluster.openBucket(t).Put(t.Context(), "settings/root.json", []byte("damaged")))
	cluster.requireUsage(t, map[string]usage.Row{"acme": {IngestedBytes: int64(len("sampled" + "backdated"))}})
}

func TestRefusedBytesSurviveACrashOfTheirNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	const body = "malformed"
	cluster.getClient(t, 0, "acme").sendJSONPush([]byte(body)).requireStatus(http.StatusBadRequest)
	node := cluster.Nodes[0]
	waitUntil(t, "the node has written its counters", func() bool {
		// The pattern excludes the suffix ".tmp".
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "usage-counters", "*[^p]"))
		return err == nil && len(paths) > 0
	})
	node.Kill()
	restartProcesses(t, node)
	waitUntil(t, "the usage has the refused bytes", func() bool {
		sums, _ := sumUsage(decodeOutput[[]usage.Row](cluster.runAdminUntilSuccess(t, "usage", "--json")))
		return sums["acme"].RefusedBytes == int64(len(body))
	})
}

func TestUsageSurvivesAStopAndARestore(t *testing.T) {
	t.Parallel()
	limits := writeTemporaryFile(t, "limits.yaml", "limits: {max_line_bytes: 20, remote_write_url: 'http://user:secret@receiver.invalid'}")
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ConfigFile: limits})
	client := cluster.getClient(t, 0, "acme")
	body := encodeJSONPush(newStream(labels{"app": "a"}, baseTime, "0123456789"))
	client.sendJSONPush(body).requireStatus(http.StatusNoContent)
	client.sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, baseTime, strings.Repeat("x", 30)))).requireStatus(http.StatusBadRequest)
	expected := usage.Row{IngestedBytes: 10, RefusedBytes: 30}
	for node := range cluster.Nodes {
		expected.ScannedBytes += decodeData[struct {
			Stats struct {
				Summary struct{ TotalBytesProcessed int64 }
			}
		}](cluster.getClient(t, node, "acme").get("query_range", `query={app="a"}`)).Stats.Summary.TotalBytesProcessed
	}
	cluster.Nodes[2].Stop()
	restored := cluster.restoreFromBackup(t)

	ownUsage := client.get("usage").requireStatus(http.StatusOK, `"max_line_bytes":20`).body
	var own struct{ Days []usage.Row }
	requireNoError(t, json.Unmarshal(ownUsage, &own))
	sums, _ := sumUsage(own.Days)
	requireEqual(t, map[string]usage.Row{"acme": expected}, sums)
	if expected.ScannedBytes == 0 || strings.Contains(string(ownUsage), "receiver") {
		t.Errorf("expected scanned bytes and no URL of the operator, actual %s", ownUsage)
	}
	requireNoError(t, restored.pushUntilAcknowledged(t, 0, "acme", body))
	restored.requireUsage(t, sums)
	restored.runAdmin(t, "usage", "--tenant=acme", "--no-sample", "--csv").requireExit(0, "day,tenant,ingested_bytes,", ",acme,10,")
	restored.runAdmin(t, "usage", "--no-sample").requireExit(0, "INGESTED", "10 B")
	restored.runAdmin(t, "usage", "--from=yesterday").requireExit(1, "YYYY-MM-DD")
	restored.runAdmin(t, "usage", "--tenant=").requireExit(1, "--tenant must not be empty")
}

// The backup procedure of release 0d9a875 copies the version marker of a day, but not its document.
func TestSalvageOfACopyWithoutUsageLeavesNoDamage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.runAdminUntilSuccess(t, "usage")
	external := cluster.getPrefix("copy")
	copied, err := bucket.Open(bucket.Config{URL: external.URL, CredentialsFile: external.CredentialsFile})
	requireNoError(t, err)
	copyObjects(t, cluster.openBucket(t), copied, slices.Concat(listBackupSteps()...))
	cluster.runAdmin(t, "restore", "--salvage", "--confirm", "--force", "--bucket", external.URL, "--bucket-credentials-file", external.CredentialsFile).requireExit(0)
	keys, err := usage.ListDayKeys(t.Context(), copied)
	requireNoError(t, err)
	// After midnight, the copy also lacks a final day, which cannot be computed again.
	requireEqual(t, len(keys) == 1, usage.VerifyDay(t.Context(), copied, keys[0]) == nil)
}

func TestTenantDeletionBillsUnpublishedLinesThatPrecedeAnEarlierRemoval(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	cluster.runAdmin(t, "tenant", "set", "acme", "delete_request_cancel_period=1s").requireExit(0)
	client.push(newStream(labels{"app": "shop"}, baseTime, secretText))
	client.requestDeletion(secretLineQuery)
	cluster.waitUntilProcessed(t, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime.Add(-time.Hour), "backdated"))
	cluster.runAdmin(t, "tenant", "delete", "acme", "--confirm").requireExit(0)
	cluster.requireUsage(t, map[string]usage.Row{"acme": {IngestedBytes: int64(len(secretText + "backdated"))}})
}

func TestUsageOfBackdatedLinesSurvivesTheRebuildOfAnIntactManifest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	client.requestDeletion(secretLineQuery)
	cluster.runAdminUntilSuccess(t, "usage")
	client.push(newStream(labels{"app": "a"}, baseTime.AddDate(0, 0, -3), "earlier"))
	cluster.runAdminUntilSuccess(t, "compact")
	cluster.runAdmin(t, "rebuild", "manifests/acme", "--confirm").requireExit(0)
	client.push(newStream(labels{"app": "a"}, baseTime.AddDate(0, 0, -2), "later"))
	cluster.requireUsage(t, map[string]usage.Row{"acme": {IngestedBytes: int64(len("earlier" + "later"))}})
}
