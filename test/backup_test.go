package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/storage/layout"
)

// listBackupSteps returns the key prefixes that each command of docs/backup.md copies.
func listBackupSteps() [][]string {
	data := []string{"level0/", "settings/page-", "tenants/"}
	return [][]string{data, {"verify/"}, {"cluster/"}, {"versions/"}, {"ledgers/"}, {"manifests/"}, {"settings/"}, {"ring/"}, data}
}

func copyObjects(t *testing.T, source, target bucket.Bucket, prefixes []string) {
	t.Helper()
	for _, prefix := range prefixes {
		for _, key := range listKeys(t, source, prefix) {
			if data, _, err := source.Get(t.Context(), key, ""); !errors.Is(err, bucket.ErrNotFound) {
				requireNoError(t, err)
				requireNoError(t, target.Put(t.Context(), key, data))
			}
		}
	}
}

func startOnBucket(t *testing.T, external localcluster.ExternalBucket) testCluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	basePort, err := clustertest.FindFreeBasePort(3)
	requireNoError(t, err)
	started, err := localcluster.Start(ctx, localcluster.Config{
		Executable: getBinaryPath(t), DataDirectory: t.TempDir(), NodeCount: 3, BasePort: basePort, ExternalBucket: &external,
	})
	requireNoError(t, err)
	t.Cleanup(func() {
		clustertest.ReportLogsOnFailure(t, started)
		requireNoError(t, started.Stop())
	})
	return testCluster{started}
}

// Each step of a backup is followed by a new tenant, lines of an old one, a new token and a compaction.
func TestBackupsOfABusyClusterRestoreEveryFlushedLine(t *testing.T) {
	t.Parallel()
	production := startCluster(t, localcluster.Config{NodeCount: 4})
	linesByTenant := map[string][]string{}
	var tokenIDs []string
	changeCluster := func() {
		line := fmt.Sprintf("line %02d", len(tokenIDs))
		for _, tenant := range []string{"acme", fmt.Sprint("new-", len(tokenIDs))} {
			production.getClient(t, 0, tenant).push(newStream(labels{"app": "a"}, baseTime, line))
			linesByTenant[tenant] = append(linesByTenant[tenant], line)
		}
		production.runAdmin(t, "flush").requireExit(0)
		production.runAdmin(t, "compact").requireExit(0)
		created := decodeOutput[struct{ ID string }](production.runAdmin(t, "token", "create", "--tenant", "acme", "--scope", "read", "--json"))
		tokenIDs = append(tokenIDs, created.ID)
	}
	changeCluster()
	for _, name := range []string{"stable-ring", "changing-ring"} {
		external := localcluster.ExternalBucket{URL: strings.Replace(production.BucketURL, "?", "/"+name+"?", 1), CredentialsFile: production.CredentialsFile}
		copied, err := bucket.Open(bucket.Config{URL: external.URL, CredentialsFile: external.CredentialsFile})
		requireNoError(t, err)
		flushedLines, earlierTokenIDs := maps.Clone(linesByTenant), tokenIDs
		for _, prefixes := range listBackupSteps() {
			copyObjects(t, production.openBucket(t), copied, prefixes)
			if name == "changing-ring" && prefixes[0] == "versions/" {
				production.runAdmin(t, "remove-node", production.Nodes[3].ID, "--wait").requireExit(0)
			}
			changeCluster()
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			production.runAdmin(t, "restore", "--bucket", external.URL, "--bucket-credentials-file", external.CredentialsFile).requireExit(0)
			restored := startOnBucket(t, external)
			for tenant, pushed := range linesByTenant {
				client := restored.getClient(t, 0, tenant)
				waitUntil(t, "the copy answers "+tenant, func() bool { return client.get("query_range", `query={app="a"}`).statusCode == http.StatusOK })
				// The copy may also have lines that were flushed during the backup.
				actual := client.queryLines(`{app="a"}`)
				requireEqual(t, slices.Concat(pushed[:max(len(flushedLines[tenant]), min(len(actual), len(pushed)))]), slices.Concat(actual))
			}
			restored.runAdmin(t, "token", "list").requireExit(0, earlierTokenIDs...)
			requireEqual(t, nil, restored.verifyBucket(t).Problems)
		})
	}
}

// A backup would silently omit the objects under a prefix that layout.Areas lacks.
func TestClusterWritesOnlyKnownPrefixes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	cluster.runAdmin(t, "token", "create", "--tenant", "acme", "--scope", "read").requireExit(0)
	cluster.flush(t)
	cluster.runAdmin(t, "compact").requireExit(0)
	requireEqual(t, []string{"line"}, client.queryLines(`{app="a"}`))
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	for _, key := range listKeys(t, cluster.openBucket(t), "") {
		if _, isKnown := layout.FindArea(key); !isKnown {
			t.Errorf("layout.Areas has no prefix of object %s", key)
		}
	}
}
