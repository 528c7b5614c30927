package test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"ringlog/internal/slowtest"
)

// runWithStateFixtures runs test for each fixture that has deletions, rules, usage, a backup and an export.
func runWithStateFixtures(t *testing.T, test func(t *testing.T, archivePath string)) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	for _, name := range []string{"version4.zip", "version5.zip"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, "testdata/"+name)
		})
	}
}

// selectCompactedPushes returns the entries that the tenant varied had when testdata/write-fixture made its backup and its export.
func selectCompactedPushes(t *testing.T, directory string) *fixtureTenant {
	return readMatchingPushes(t, filepath.Join(directory, "pushes/varied/compacted*.json"))["varied"]
}

func TestDataOfLaterReleasesOpensWhole(t *testing.T) {
	runWithStateFixtures(t, func(t *testing.T, archivePath string) {
		// The tenant pruned stores 2 lines, and imported the 1,690 of the export.
		requireFixtureOpensWhole(t, archivePath, true, 2+1690, "checked", "deferred", "joined", "packed", "paged", "varied")
	})
}

// requireFixtureTenantState checks what write_tenant_state of testdata/write-fixture has stored.
func requireFixtureTenantState(t *testing.T, cluster testCluster, directory string) {
	client := cluster.getClient(t, 0, "pruned")
	timeRange := []string{"start=2027-01-10T00:00:00Z", "end=2027-01-11T00:00:00Z"}
	waitUntil(t, "the cluster answers", func() bool { return client.get("labels", timeRange...).statusCode == http.StatusOK })
	requireEqual(t, []string{"kept"}, client.queryLines(`{app="fixture"}`, timeRange...))
	client.get("delete").requireStatus(http.StatusOK, `"status":"received"`, `hidden`, `erased`)
	client.get("rules").requireStatus(http.StatusOK, "AlwaysFiring")
	cluster.runAdmin(t, "tenant", "status", "removed", "--wait").requireExit(0, "is deleted")

	readIngestedBytes := func(report []byte) int64 {
		var rows []struct {
			IngestedBytes int64 `json:"ingested_bytes"`
		}
		requireNoError(t, json.Unmarshal(report, &rows))
		requireEqual(t, 1, len(rows))
		return rows[0].IngestedBytes
	}
	recorded, err := os.ReadFile(filepath.Join(directory, "usage.json"))
	requireNoError(t, err)
	current := cluster.runAdmin(t, "usage", "--tenant=pruned", "--from=2027-01-10", "--to=2027-01-10", "--json").requireExit(0)
	requireEqual(t, readIngestedBytes(recorded), readIngestedBytes([]byte(current.stdout)))
}

func TestDeletionsRulesUsageAndExportOfEarlierReleasesRemain(t *testing.T) {
	runWithStateFixtures(t, testStateAndExportRemain)
}

func testStateAndExportRemain(t *testing.T, archivePath string) {
	cluster, directory := startFixtureCluster(t, archivePath, true)
	requireFixtureTenantState(t, cluster, directory)

	// The release has imported the export as the tenant imported.
	cluster.runAdmin(t, "tenant", "set", "copy", "retention=50y").requireExit(0)
	for _, tenant := range []string{"imported", "copy"} {
		cluster.runRinglog(t, "import", filepath.Join(directory, "export.jsonl"), "--tenant", tenant).requireExit(0)
		selectCompactedPushes(t, directory).requireContent(cluster.getClient(t, 1, tenant))
	}
}

func TestBackupsOfEarlierReleasesRestoreWhole(t *testing.T) {
	runWithStateFixtures(t, testBackupRestoresWhole)
}

func testBackupRestoresWhole(t *testing.T, archivePath string) {
	directory := extractFixture(t, archivePath)
	backups, _ := serveFixtureBucket(t, filepath.Join(directory, "backup"))
	restored, _ := serveFixtureBucket(t, t.TempDir())
	runCommand(t, "admin", "restore", "--from", backups.URL, "--from-credentials-file", backups.CredentialsFile,
		"--bucket", restored.URL, "--bucket-credentials-file", restored.CredentialsFile)
	cluster := startOnBucket(t, *restored)
	requireFixtureTenantState(t, cluster, directory)
	selectCompactedPushes(t, directory).requireContent(cluster.getClient(t, 1, "varied"))
}
