package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// copyBucket is copyBucketObjects for a running cluster.
func (c testCluster) copyBucket(t *testing.T, transform func([]byte) []byte) localcluster.ExternalBucket {
	t.Helper()
	// The nodes are paused, so that the copy is of one instant.
	for _, node := range c.Nodes {
		requireNoError(t, node.Signal(syscall.SIGSTOP))
		defer func() { requireNoError(t, node.Signal(syscall.SIGCONT)) }()
	}
	return c.copyBucketObjects(t, transform)
}

// copyBucketObjects copies the result of transform for each object to the prefix drill of the same bucket.
func (c testCluster) copyBucketObjects(t *testing.T, transform func([]byte) []byte) localcluster.ExternalBucket {
	t.Helper()
	external := c.getPrefix("drill")
	original := c.openBucket(t)
	copied, err := bucket.Open(bucket.Config{URL: external.URL, CredentialsFile: external.CredentialsFile})
	requireNoError(t, err)
	for _, key := range listKeys(t, original, "") {
		data, _, err := original.Get(t.Context(), key, "")
		if errors.Is(err, bucket.ErrNotFound) {
			continue // The store has applied a DELETE that was in flight.
		}
		requireNoError(t, err)
		requireNoError(t, copied.Put(t.Context(), key, transform(data)))
	}
	return external
}

func TestCopyOfBucketStartsOnlyAfterRestore(t *testing.T) {
	t.Parallel()
	production := startCluster(t, localcluster.Config{NodeCount: 3})
	productionClient := production.getClient(t, 0, "acme")
	pushLine := func(client apiClient, line string) { client.push(newStream(labels{"app": "a"}, baseTime, line)) }
	pushLine(productionClient, "compacted")
	production.flush(t)
	production.compact(t, 0)
	pushLine(productionClient, "flushed")
	production.flush(t)

	external := production.copyBucket(t, bytes.Clone)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	basePort, err := clustertest.FindFreeBasePort(3)
	requireNoError(t, err)
	config := localcluster.Config{Executable: getBinaryPath(t), DataDirectory: t.TempDir(), NodeCount: 3, BasePort: basePort, ExternalBucket: &external}
	if _, err := localcluster.Start(ctx, config); err == nil || !strings.Contains(err.Error(), "ringlog admin restore") {
		t.Fatalf("expected the nodes to refuse the copy, actual error %v", err)
	}
	restoreArguments := []string{"restore", "--salvage", "--confirm", "--bucket-credentials-file", external.CredentialsFile, "--bucket"}
	production.runAdmin(t, append(restoreArguments, production.BucketURL)...).requireExit(1, "--force")
	production.runAdmin(t, append(restoreArguments, external.URL, "--confirm=false")...).requireExit(1, "nothing was changed")
	production.runAdmin(t, append(restoreArguments, external.URL, "--salvage=false")...).requireExit(1, "--from is required")
	production.runAdmin(t, append(restoreArguments, external.URL)...).requireExit(0, "its completeness is unknown")
	started, err := localcluster.Start(ctx, config)
	requireNoError(t, err)
	defer func() {
		clustertest.ReportLogsOnFailure(t, started)
		requireNoError(t, started.Stop())
	}()

	drillClient := testCluster{started}.getClient(t, 0, "acme")
	waitUntil(t, "the copy answers", func() bool { return drillClient.get("query_range", `query={app="a"}`).statusCode == http.StatusOK })
	pushLine(drillClient, "drill")
	pushLine(productionClient, "production")
	requireEqual(t, []string{"compacted", "flushed", "drill"}, drillClient.queryLines(`{app="a"}`))
	requireEqual(t, []string{"compacted", "flushed", "production"}, productionClient.queryLines(`{app="a"}`))
	requireEqual(t, nil, testCluster{started}.verifyBucket(t).Problems)
	for _, drillNode := range started.Nodes {
		if log := drillNode.ReadLogTail(1000); strings.Contains(log, "wrong RPC target") {
			t.Errorf("%s has dialed the original cluster:\n%s", drillNode.ID, log)
		}
	}
}

// runNodeUntilExit starts a further node with an empty directory, and returns its output.
func (c testCluster) runNodeUntilExit(t *testing.T, bucketURL string) string {
	t.Helper()
	port, err := clustertest.FindFreeBasePort(1)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	output, _ := exec.CommandContext(ctx, getBinaryPath(t), "serve", "--local-cluster", "--node-id=further", "--data-dir", t.TempDir(),
		fmt.Sprint("--http-addr=127.0.0.1:", port), fmt.Sprint("--rpc-addr=127.0.0.1:", port+1),
		"--bucket", bucketURL, "--bucket-credentials-file", c.CredentialsFile).CombinedOutput()
	return string(output)
}

// The identity in this copy lists the copy's URL, as it does when one URL leads to two stores.
func TestRunningNodesExposeACopyWithTheirURL(t *testing.T) {
	t.Parallel()
	production := startCluster(t, localcluster.Config{NodeCount: 3})
	copied := production.copyBucket(t, func(data []byte) []byte {
		return regexp.MustCompile(`"path":"[^"]+`).ReplaceAll(data, []byte("$0/drill"))
	})
	if output := production.runNodeUntilExit(t, copied.URL); !strings.Contains(output, "runs on another copy") {
		t.Fatalf("expected the node to refuse the copy, actual output:\n%s", output)
	}
}

func TestMissingIdentityNeedsRebind(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	requireNoError(t, cluster.openBucket(t).Delete(t.Context(), "cluster/id.json"))
	cluster.runAdmin(t, "verify").requireExit(1, "cluster/id.json")
	cluster.runAdmin(t, append([]string{"rebind"}, cluster.getBucketArguments()...)...).requireExit(1, "a cluster runs on this bucket")
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	startResult := make(chan error, 1)
	go func() { startResult <- localcluster.StartProcesses(t.Context(), cluster.Nodes...) }()
	waitUntil(t, "the node names the missing object", func() bool {
		answer, err := client.trySend(http.MethodGet, "/ready", nil)
		return err == nil && answer.statusCode == http.StatusServiceUnavailable && strings.Contains(string(answer.body), "cluster/id.json")
	})
	cluster.runAdmin(t, append([]string{"rebind"}, cluster.getBucketArguments()...)...).requireExit(0)
	requireNoError(t, <-startResult)
	requireEqual(t, []string{"line"}, client.queryLines(`{app="a"}`))
}

// An interrupted restore of an earlier release left different IDs in the ring and in the identity.
func TestClusterIDThatDiffersFromTheRingNeedsRebind(t *testing.T) {
	t.Parallel()
	const problem = "but the ring names cluster"
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	discardDisks(t, cluster.Nodes[0])
	store, err := bucket.Open(bucket.Config{URL: cluster.BucketURL, CredentialsFile: cluster.CredentialsFile})
	requireNoError(t, err)
	requireNoError(t, identity.Rebind(t.Context(), store, "other"))
	cluster.runAdmin(t, append([]string{"verify"}, cluster.getBucketArguments()...)...).requireExit(1, problem)

	ctx, cancel := context.WithCancel(t.Context())
	var start sync.WaitGroup
	start.Go(func() { _ = localcluster.StartProcesses(ctx, cluster.Nodes[0]) }) // The node does not become ready.
	waitUntil(t, "the node names both IDs", func() bool {
		answer, err := client.trySend(http.MethodGet, "/ready", nil)
		return err == nil && strings.Contains(string(answer.body), problem)
	})
	cancel()
	start.Wait()
	cluster.Nodes[0].Kill()
	cluster.runAdmin(t, append([]string{"rebind", "--force"}, cluster.getBucketArguments()...)...).requireExit(0)
	restartProcesses(t, cluster.Nodes...)
}

func TestDirectoryThatRanOnTheOldBucketAfterAMoveIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	moved := cluster.copyBucketObjects(t, bytes.Clone)
	restoreIdentity := cluster.removeIdentity(t)
	cluster.runAdmin(t, "rebind", "--force", "--confirm", "--bucket", moved.URL, "--bucket-credentials-file", moved.CredentialsFile).requireExit(0)
	restoreIdentity()
	setBucket := func(node *localcluster.Process, url string) { node.Argv = append(node.Argv, "--bucket", url) }
	requireRefusal := func(node *localcluster.Process) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
		defer cancel()
		if err := localcluster.StartProcesses(ctx, node); err == nil || !strings.Contains(err.Error(), "has run on another copy") {
			t.Fatalf("expected %s to refuse its directory, actual error %v", node.ID, err)
		}
	}

	stale := cluster.Nodes[2]
	ctx, cancel := context.WithCancel(t.Context())
	var start sync.WaitGroup
	start.Go(func() { _ = localcluster.StartProcesses(ctx, stale) }) // The node has no peers, so it may stay unready.
	waitUntil(t, "the node has opened its WAL again", func() bool { return strings.Count(stale.ReadLogTail(1000), "opened the WAL") == 2 })
	cancel()
	start.Wait()
	stale.Kill()
	for _, node := range cluster.Nodes {
		setBucket(node, moved.URL)
	}
	requireRefusal(stale)
	discardDisks(t, stale)
	restartProcesses(t, cluster.Nodes...)
	requireEqual(t, []string{"line"}, client.queryLines(`{app="a"}`))

	cluster.Nodes[0].Kill()
	setBucket(cluster.Nodes[0], cluster.BucketURL)
	requireRefusal(cluster.Nodes[0])
}

// removeIdentity makes the cluster's bucket look lost to the rebind of a copy, until restore is called.
func (c testCluster) removeIdentity(t *testing.T) (restore func()) {
	const key = "cluster/id.json"
	store := c.openBucket(t)
	content, _, err := store.Get(t.Context(), key, "")
	requireNoError(t, err)
	requireNoError(t, store.Delete(t.Context(), key))
	return func() { requireNoError(t, store.Put(t.Context(), key, content)) }
}

func TestMoveWhoseCopyEndedBeforeAPublicationIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--publish-interval", "1s"}})
	client := cluster.getClient(t, 0, "acme")
	moved := cluster.copyBucket(t, bytes.Clone)
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	cluster.runAdmin(t, "flush").requireExit(0)
	var observer *localcluster.Process
	waitUntil(t, "a replica has recorded the publication", func() bool {
		for _, observer = range cluster.Nodes {
			paths, _ := filepath.Glob(filepath.Join(observer.DataDirectory, "replicas", "*.state"))
			for _, path := range paths {
				if state, _ := os.ReadFile(path); bytes.Contains(state, []byte("LastPublishedNotices")) {
					return true
				}
			}
		}
		return false
	})
	for _, node := range cluster.Nodes {
		node.Kill()
		node.Argv = append(node.Argv, "--bucket", moved.URL)
	}
	rebindArguments := []string{"rebind", "--force", "--bucket", moved.URL, "--bucket-credentials-file", moved.CredentialsFile}
	restoreIdentity := cluster.removeIdentity(t)
	cluster.runAdmin(t, rebindArguments...).requireExit(1, "its completeness is unknown")
	cluster.runAdmin(t, append(rebindArguments, "--confirm")...).requireExit(0)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := localcluster.StartProcesses(ctx, observer); err == nil || !strings.Contains(err.Error(), "was copied before the node stopped") {
		t.Fatalf("expected %s to refuse the bucket, actual error %v", observer.ID, err)
	}

	copied, err := bucket.Open(bucket.Config{URL: moved.URL, CredentialsFile: moved.CredentialsFile})
	requireNoError(t, err)
	for _, key := range listKeys(t, copied, "") {
		requireNoError(t, copied.Delete(t.Context(), key))
	}
	restoreIdentity()
	cluster.copyBucketObjects(t, bytes.Clone)
	cluster.removeIdentity(t)
	cluster.runAdmin(t, append(rebindArguments, "--confirm")...).requireExit(0)
	restartProcesses(t, cluster.Nodes...)
	requireEqual(t, []string{"line"}, client.queryLines(`{app="a"}`))
}
