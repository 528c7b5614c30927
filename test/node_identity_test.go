package test

import (
	"archive/zip"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// cloneNode returns an unstarted process with the flags of node, but on other ports and on directory.
func cloneNode(t *testing.T, node *localcluster.Process, directory string, arguments ...string) *localcluster.Process {
	t.Helper()
	basePort, err := clustertest.FindFreeBasePort(1)
	requireNoError(t, err)
	httpAddress, rpcAddress := fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1)
	argv := slices.Concat(node.Argv, []string{"--data-dir", directory, "--http-addr", httpAddress, "--rpc-addr", rpcAddress}, arguments)
	clone := &localcluster.Process{ID: node.ID, HTTPURL: "http://" + httpAddress, DataDirectory: directory, Argv: argv}
	t.Cleanup(clone.Kill)
	return clone
}

// getFlag returns the value that applies, which is the last one.
func getFlag(node *localcluster.Process, name string) (value string) {
	for index, argument := range node.Argv {
		if argument == name {
			value = node.Argv[index+1]
		}
	}
	return value
}

func tryStart(t *testing.T, node *localcluster.Process) error {
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	return localcluster.StartProcesses(ctx, node)
}

func requireRefusedStart(t *testing.T, node *localcluster.Process, substrings ...string) {
	t.Helper()
	message := fmt.Sprint(tryStart(t, node))
	for _, expected := range append(substrings, "exit status 1") {
		if !strings.Contains(message, expected) {
			t.Fatalf("expected a refused start with %q, actual: %s", expected, message)
		}
	}
}

// readDataFiles returns the content of each file of a stopped node, except its log.
func readDataFiles(t *testing.T, node *localcluster.Process) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	requireNoError(t, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && path != node.GetLogPath() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func (c testCluster) readRegistration(t *testing.T, id string) string {
	t.Helper()
	store, err := bucket.Open(bucket.Config{URL: c.BucketURL, CredentialsFile: c.CredentialsFile})
	requireNoError(t, err)
	content, _, err := store.Get(t.Context(), "ring/nodes/"+id, "")
	requireNoError(t, err)
	return string(content)
}

// waitUntilUnready waits until /ready of node answers 503 with reason.
func waitUntilUnready(t *testing.T, node *localcluster.Process, reason string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s is unready with %q", node.ID, reason), func() bool {
		received, err := apiClient{t: t, baseURL: node.HTTPURL}.trySend(http.MethodGet, "/ready", nil)
		return err == nil && received.statusCode == http.StatusServiceUnavailable && strings.Contains(string(received.body), reason)
	})
}

func TestConflictingStartsChangeNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--rpc-tls"}})
	load, holder := newSequenceLoad(cluster), cluster.Nodes[0]
	load.pushDuring(t, []int{0, 1, 2}, func() {})
	expectedRegistration := cluster.readRegistration(t, "node-0")

	copiedDirectory := t.TempDir()
	identity, err := os.ReadFile(filepath.Join(holder.DataDirectory, "identity"))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(copiedDirectory, "identity"), identity, 0o600))
	for _, duplicate := range []*localcluster.Process{
		cloneNode(t, holder, t.TempDir()),
		cloneNode(t, holder, t.TempDir(), "--rpc-tls=false"),
		cloneNode(t, holder, t.TempDir(), "--roles=querier"),
		cloneNode(t, holder, copiedDirectory, "--node-id="),
	} {
		requireRefusedStart(t, duplicate, `"node-0" belongs to the running process at `+getFlag(holder, "--rpc-addr"),
			"this process at "+getFlag(duplicate, "--rpc-addr"))
	}

	holder.Kill()
	other := cluster.Nodes[1]
	other.Kill()
	expectedFiles := readDataFiles(t, other)
	requireRefusedStart(t, cloneNode(t, holder, other.DataDirectory), `belongs to node "node-1", but --node-id is "node-0"`)
	requireEqual(t, expectedRegistration, cluster.readRegistration(t, "node-0"))

	otherCluster := startCluster(t, localcluster.Config{NodeCount: 3})
	otherCluster.Nodes[1].Kill()
	expectedRegistration = otherCluster.readRegistration(t, "node-1")
	for _, roles := range []string{"--roles=all", "--roles=querier"} {
		requireRefusedStart(t, cloneNode(t, otherCluster.Nodes[1], other.DataDirectory, roles), otherCluster.getRing(t).ClusterID)
	}
	requireEqual(t, expectedRegistration, otherCluster.readRegistration(t, "node-1"))
	if !reflect.DeepEqual(expectedFiles, readDataFiles(t, other)) {
		t.Error("a refused start changed the data directory")
	}

	// Without --node-id, swapped directories are no conflict.
	cluster.Nodes[0] = cloneNode(t, other, holder.DataDirectory, "--node-id=", "--zone=zone-a")
	cluster.Nodes[1] = cloneNode(t, holder, other.DataDirectory, "--node-id=", "--zone=zone-b")
	restartProcesses(t, cluster.Nodes[:2]...)
	load.requireExactResults(t, 0, 1, 2)
	requireEqual(t, 3, len(cluster.getRing(t).Nodes))
}

func TestOneOfSimultaneousStartsGetsTheID(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.Nodes[0].Kill()
	results := make(chan error)
	const startCount = 3
	for range startCount {
		node := cloneNode(t, cluster.Nodes[0], t.TempDir())
		go func() { results <- tryStart(t, node) }()
	}
	var readyCount, refusedCount int
	for range startCount {
		if err := <-results; err == nil {
			readyCount++
		} else if strings.Contains(err.Error(), "belongs to the running process") {
			refusedCount++
		}
	}
	requireEqual(t, []int{1, startCount - 1}, []int{readyCount, refusedCount})
}

func TestPausedHolderIsSupersededAndExits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	load, paused := newSequenceLoad(cluster), cluster.Nodes[0]
	t.Cleanup(paused.Kill)
	load.pushDuring(t, []int{1, 2}, func() {
		// An acknowledgement needs only the two other replicas.
		waitUntil(t, "node 0 has a record", func() bool { return cluster.getRing(t).Nodes[0].BacklogBytes > 0 })
		requireNoError(t, paused.Signal(syscall.SIGSTOP))
	})
	cluster.Nodes[0] = cloneNode(t, paused, t.TempDir())
	startTime := time.Now()
	restartProcesses(t, cluster.Nodes[0])
	if elapsed := time.Since(startTime); elapsed < 10*time.Second {
		t.Errorf("the ID was taken over after %s, expected at least 10s", elapsed)
	}

	requireNoError(t, paused.Signal(syscall.SIGCONT))
	waitUntil(t, "the superseded process has exited", func() bool { return paused.Signal(syscall.Signal(0)) != nil })
	if lastLine := paused.ReadLogTail(1); !strings.Contains(lastLine, getFlag(cluster.Nodes[0], "--rpc-addr")) {
		t.Errorf("expected the address of the new holder, actual: %s", lastLine)
	}
	if cluster.verifyBucket(t).DistinctEntries == 0 {
		t.Error("the superseded process flushed nothing")
	}
	load.requireExactResults(t, 0, 1, 2)
}

func TestSupersededDeploymentPublishesItsLines(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	expected, paused := numberLines("line ", 10), slices.Clone(cluster.Nodes)
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, expected...))
	for index, node := range paused {
		t.Cleanup(node.Kill)
		requireNoError(t, node.Signal(syscall.SIGSTOP))
		cluster.Nodes[index] = cloneNode(t, node, t.TempDir())
	}
	restartProcesses(t, cluster.Nodes...)
	for _, node := range paused {
		requireNoError(t, node.Signal(syscall.SIGCONT))
	}
	for _, node := range paused {
		waitUntil(t, "the superseded process has exited", func() bool { return node.Signal(syscall.Signal(0)) != nil })
	}
	requireEqual(t, expected, cluster.getClient(t, 0, "acme").queryLines(`{app="a"}`))
}

// These directories record a start token, but no node ID.
func TestDirectoriesOfTheFirstReleaseKeepTheirIDs(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/version1.zip")
	requireNoError(t, err)
	defer archive.Close()
	config := localcluster.Config{Executable: getBinaryPath(t), DataDirectory: t.TempDir(), NodeCount: 3}
	requireNoError(t, os.CopyFS(config.DataDirectory, archive))
	for _, names := range [][2]string{{"node-0", "moved"}, {"node-1", "node-0"}, {"moved", "node-1"}} {
		requireNoError(t, os.Rename(filepath.Join(config.DataDirectory, names[0]), filepath.Join(config.DataDirectory, names[1])))
	}
	config.BasePort, err = clustertest.FindFreeBasePort(config.NodeCount)
	requireNoError(t, err)
	start := func(arguments ...string) error {
		config.ServeArguments = arguments
		ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
		defer cancel()
		cluster, err := localcluster.Start(ctx, config)
		if err != nil {
			return err
		}
		return cluster.Stop()
	}
	if err := start(); !strings.Contains(fmt.Sprint(err), "but --node-id is") {
		t.Fatalf("expected swapped directories to be refused, actual %v", err)
	}
	requireNoError(t, start("--node-id="))
}
