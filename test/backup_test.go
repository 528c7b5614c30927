package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/storage/layout"
)

// listBackupSteps returns the key prefixes that each command of the backup procedure of release 0d9a875 copies.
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
func TestSalvageOfACopyOfABusyClusterKeepsEveryFlushedLine(t *testing.T) {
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
		external := production.getPrefix(name)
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
			production.runAdmin(t, "restore", "--salvage", "--confirm", "--bucket", external.URL, "--bucket-credentials-file", external.CredentialsFile).requireExit(0)
			startTime := time.Now()
			restored := startOnBucket(t, external)
			const maxRecoveryWait = 15 * time.Second // After that, a node is ready although its ring is recovering.
			if time.Since(startTime) < maxRecoveryWait {
				restored.getClient(t, 0, "acme").queryLines(`{app="a"}`)
			}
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

// getPrefix returns a prefix of the cluster's bucket as a bucket of its own.
func (c testCluster) getPrefix(prefix string) localcluster.ExternalBucket {
	return localcluster.ExternalBucket{URL: strings.Replace(c.BucketURL, "?", "/"+prefix+"?", 1), CredentialsFile: c.CredentialsFile}
}

// runAdminWithKills repeats an admin command until it finishes before it is killed, after a random and growing time.
func (c testCluster) runAdminWithKills(t *testing.T, random *rand.Rand, arguments ...string) {
	t.Helper()
	arguments = append(arguments, "--url", c.Nodes[0].HTTPURL, "--bucket-credentials-file", c.CredentialsFile)
	for timeout := 20 * time.Millisecond; timeout < startTimeout; timeout += time.Duration(random.Int64N(int64(timeout))) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		output, err := exec.CommandContext(ctx, getBinaryPath(t), append([]string{"admin"}, arguments...)...).CombinedOutput()
		isKilled := ctx.Err() != nil
		if cancel(); err == nil {
			return
		} else if !isKilled {
			t.Fatalf("%q failed with %v:\n%s", arguments, err, output)
		}
	}
	t.Fatalf("%q did not finish within %s", arguments, startTimeout)
}

func TestKilledBackupRestoreAndMoveOfABusyClusterKeepEveryAcknowledgedLine(t *testing.T) {
	t.Parallel()
	production, random := startCluster(t, localcluster.Config{NodeCount: 3}), rand.New(rand.NewPCG(1, 2))
	backups, restored, moved := production.getPrefix("backups"), production.getPrefix("restored"), production.getPrefix("moved")
	const tenantCount = 8
	var lines []string
	pushLine := func() {
		lines = append(lines, fmt.Sprintf("line %02d", len(lines)))
		for tenant := range tenantCount {
			production.getClient(t, tenant%3, fmt.Sprint("tenant-", tenant)).push(newStream(labels{"app": "a"}, baseTime, lines[len(lines)-1]))
		}
	}
	compactionCtx, stopCompaction := context.WithCancel(t.Context())
	var compaction sync.WaitGroup
	t.Cleanup(compaction.Wait)
	binaryPath := getBinaryPath(t)
	compaction.Go(func() {
		for compactionCtx.Err() == nil {
			// A compaction may fail beside a publication. The next one repeats it.
			_ = exec.CommandContext(compactionCtx, binaryPath, "admin", "compact", "--deletion-delay=0s", "--url", production.Nodes[1].HTTPURL).Run()
		}
	})
	for range 3 {
		pushLine()
		production.runAdminWithKills(t, random, "backup", "--to", backups.URL)
		production.runAdminWithKills(t, random, "backup", "prune", "--from", backups.URL, "--keep=1", "--confirm")
	}
	backedUpLines := lines
	production.runAdminWithKills(t, random, "move", "--bucket", production.BucketURL, "--to", moved.URL, "--prepare")
	stopCompaction()
	pushLine()
	production.runAdmin(t, append([]string{"move", "--to", moved.URL}, production.getBucketArguments()...)...).requireExit(1, "is running")
	var stops sync.WaitGroup
	for _, node := range production.Nodes {
		stops.Go(node.Stop)
	}
	stops.Wait()
	production.runAdminWithKills(t, random, "restore", "--from", backups.URL, "--bucket", restored.URL)
	production.runAdminWithKills(t, random, "move", "--bucket", production.BucketURL, "--to", moved.URL)
	for url, expected := range map[string]string{backups.URL: "it holds backups", production.BucketURL: "has moved to"} {
		if output := production.runNodeUntilExit(t, url); !strings.Contains(output, expected) {
			t.Errorf("expected a node on %s to exit with %q, actual output:\n%s", url, expected, output)
		}
	}
	for external, expected := range map[localcluster.ExternalBucket][]string{restored: backedUpLines, moved: lines} {
		t.Run(fmt.Sprint(len(expected), " lines"), func(t *testing.T) {
			t.Parallel()
			cluster := startOnBucket(t, external)
			for tenant := range tenantCount {
				client := cluster.getClient(t, 0, fmt.Sprint("tenant-", tenant))
				waitUntil(t, "the cluster answers", func() bool { return client.get("query_range", `query={app="a"}`).statusCode == http.StatusOK })
				requireEqual(t, expected, client.queryLines(`{app="a"}`))
			}
			requireEqual(t, nil, cluster.verifyBucket(t).Problems)
			knownbug.Expect(t, "A restore or a move reports a possible loss", "has logged", func() error {
				if slices.ContainsFunc(cluster.Nodes, hasReportedLoss) {
					return fmt.Errorf("a node has logged %q", possibleLossMessage)
				}
				return nil
			})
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
