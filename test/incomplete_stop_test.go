package test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/vfs"
)

func TestStoppedIngestersThatRestartAsQueriersAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{shortDeadTimeout}})
	load := newSequenceLoad(cluster)
	load.pushDuring(t, []int{0, 1, 2}, func() {})
	stopTogether(cluster.Nodes...)
	for _, node := range cluster.Nodes[1:] {
		node.Argv = append(node.Argv, "--roles=querier")
	}
	startWithoutWaiting(cluster.Nodes...)
	cluster.addNodes(t, 2, shortDeadTimeout)
	load.waitForExactResults(t, 3)
}

func startWithoutWaiting(nodes ...*localcluster.Process) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = localcluster.StartProcesses(ctx, nodes...) // It returns the error of ctx.
}

func TestEveryExitWithUnflushedRecordsWarns(t *testing.T) {
	t.Parallel()
	clustertest.RequireObjstore(t)
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	flushed, crashed, interrupted := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	countLogLines := func(node *localcluster.Process, text string) int {
		return strings.Count(node.ReadLogTail(10_000), text)
	}
	client := cluster.getClient(t, 2, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "flushed"))
	flushed.Stop()
	client.push(newStream(labels{"app": "a"}, baseTime, "unflushed"))
	cluster.Objstore.Kill()
	crashed.Kill()

	requireNoError(t, interrupted.Signal(syscall.SIGTERM))
	waitUntil(t, "the node has closed its listener", func() bool {
		response, err := http.Get(interrupted.HTTPURL + "/ready")
		return err != nil || response.Body.Close() != nil
	})
	interrupted.Stop()
	for _, node := range cluster.Nodes[:2] {
		waitCount := countLogLines(node, "waiting for the bucket")
		startWithoutWaiting(node)
		waitUntil(t, "the start waits for the bucket", func() bool { return countLogLines(node, "waiting for the bucket") > waitCount })
		node.Stop()
	}
	for node, expected := range map[*localcluster.Process]int{flushed: 0, crashed: 1, interrupted: 1} {
		requireEqual(t, expected, countLogLines(node, "acknowledged lines may be lost"))
	}
}

// Opening a named pipe blocks, like any access to a stalled disk.
func TestNodeOnAStalledDiskWarnsAndExitsAfterSIGTERM(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	node := cluster.Nodes[0]
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, "unflushed"))
	node.Kill()
	identityPath := filepath.Join(node.DataDirectory, "identity")
	requireNoError(t, os.Remove(identityPath))
	requireNoError(t, syscall.Mkfifo(identityPath, 0o600))
	startWithoutWaiting(node)
	waitUntil(t, "the node has started", func() bool { return strings.Count(node.ReadLogTail(10_000), "msg=starting") == 2 })
	requireNoError(t, node.Signal(syscall.SIGTERM))
	waitUntil(t, "the node warns", func() bool { return strings.Contains(node.ReadLogTail(10), "acknowledged lines may be lost") })
}

// The write that ties the disk to the ring is the last step of a start. A directory in place of its temporary file fails it.
func TestStartThatFailsAtItsFirstRingRestoresTheStopMarkers(t *testing.T) {
	t.Parallel()
	clustertest.RequireObjstore(t)
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	node := cluster.Nodes[0]
	node.Stop()
	target, err := url.Parse(cluster.Objstore.HTTPURL)
	requireNoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Count(node.ReadLogTail(10_000), "opened the WAL") == 2 {
			_ = os.Mkdir(filepath.Join(node.DataDirectory, "identity"+vfs.TemporarySuffix), 0o700) // It exists after the first request.
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	node.Argv = append(node.Argv, "--bucket", bucket.FormatURL(objstore.DefaultBucketName, proxy.URL))
	startWithoutWaiting(node)
	waitUntil(t, "the start fails", func() bool { return strings.Contains(node.ReadLogTail(10_000), "is a directory") })
	requireEqual(t, true, strings.Contains(node.ReadLogTail(10_000), "recorded the previous stop again"))
}

func TestCrashedIngesterThatRestartsAsAQuerierReportsItsWAL(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	node := cluster.Nodes[2]
	cluster.Nodes[1].Kill()
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, "unflushed"))
	node.Kill()
	node.Argv = append(node.Argv, "--roles=querier")
	startWithoutWaiting(cluster.Nodes[1:]...)
	waitUntil(t, "the ring lists the WAL", func() bool { return cluster.getRing(t).Nodes[2].HasUnflushedWAL })
}
