package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/localcluster"
	"ringlog/internal/ring"
	"ringlog/internal/slowtest"
	"ringlog/internal/version"
)

// buildNextRelease builds the working tree as a release with one more cluster version, which gates a change of the stored
// formats and one of the messages. This release reads neither. The additions are in testdata/next-release.
func buildNextRelease(t *testing.T) (binaryPath string) {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, wrappedNames := range map[string]string{
		"version/cluster.go": "RaiseVersion", "envelope/envelope.go": "Wrap|Unwrap", "transport/typed.go": "Marshal|Unmarshal",
	} {
		sourcePath, err := filepath.Abs("../internal/" + path)
		requireNoError(t, err)
		source, err := os.ReadFile(sourcePath)
		requireNoError(t, err)
		addition, err := os.ReadFile("testdata/next-release/" + filepath.Dir(path) + ".go.txt")
		requireNoError(t, err)
		source = regexp.MustCompile(`(?m)^(func (?:\([^)]*\) )?)(`+wrappedNames+`)\(`).ReplaceAll(source, []byte("${1}previous$2("))
		replacements[sourcePath] = writeTemporaryFile(t, "source.go", string(source)+string(addition))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, err)
	overlayPath := writeTemporaryFile(t, "overlay.json", string(overlay))
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", directory, "ringlog/cmd/ringlog").CombinedOutput(); err != nil {
		t.Fatalf("build the next release: %v\n%s", err, output)
	}
	return filepath.Join(directory, "ringlog")
}

// failoverClient pushes numbered lines, and checks a search and a count after each push. It knows nothing of readiness, and
// repeats a failed request once, on the next node, which is in another zone.
type failoverClient struct {
	nodes        []apiClient
	requestCount int
	lines        []string
	lineCount    atomic.Int64
}

func (c *failoverClient) sendRequest(method, path string, body []byte) response {
	c.requestCount++
	if received, err := c.nodes[c.requestCount%len(c.nodes)].trySend(method, path, body); err == nil && received.statusCode != http.StatusServiceUnavailable {
		return received
	}
	return c.nodes[(c.requestCount+1)%len(c.nodes)].send(method, path, body)
}

func (c *failoverClient) pushAndSearch(t *testing.T) {
	line := strconv.Itoa(len(c.lines))
	pushed := newStream(labels{"app": "a"}, baseTime.Add(time.Duration(len(c.lines))*time.Millisecond), line)
	c.sendRequest(http.MethodPost, pushPath, encodeJSONPush(pushed)).requireStatus(http.StatusNoContent)
	c.lines = append(c.lines, line)
	c.requireExactResults(t)
	c.requestCount += 2 // With five per push, each kind of request visits each node.
	c.lineCount.Add(1)
}

func (c *failoverClient) requireExactResults(t *testing.T) {
	search := c.sendRequest(http.MethodGet, "/loki/api/v1/query_range?"+encodeParameters(`query={app="a"}`, "direction=forward", "limit=50000"), nil)
	var actual []string
	for _, result := range decodeData[struct{ Result []stream }](search).Result {
		for _, value := range result.Values {
			actual = append(actual, value[1])
		}
	}
	requireEqual(t, c.lines, actual)
	c.sendRequest(http.MethodGet, "/loki/api/v1/query?"+encodeParameters(`query=sum(count_over_time({app="a"}[1h]))`), nil).
		requireStatus(http.StatusOK, fmt.Sprintf(`,"%d"]`, len(c.lines)))
}

// runUnderLoad runs each of steps while three tenants push and search, and waits for more pushes of each after it.
func runUnderLoad(t *testing.T, cluster testCluster, steps ...func()) {
	var isFinished atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isFinished.Store(true)
	clients := []*failoverClient{{}, {}, {}}
	for index, client := range clients {
		for nodeIndex := range cluster.Nodes {
			client.nodes = append(client.nodes, cluster.getClient(t, nodeIndex, fmt.Sprint("tenant-", index)).withHeader("Content-Type", "application/json"))
		}
		running.Go(func() {
			for ticks := time.Tick(20 * time.Millisecond); !isFinished.Load(); <-ticks {
				client.pushAndSearch(t)
			}
		})
	}
	for _, step := range slices.Insert(steps, 0, func() {}) {
		step()
		for _, client := range clients {
			expectedCount := client.lineCount.Load() + int64(len(cluster.Nodes))
			waitUntil(t, "the client has used each node", func() bool { return t.Failed() || client.lineCount.Load() >= expectedCount })
		}
		if t.Failed() {
			t.FailNow()
		}
	}
}

// replaceRelease restarts nodes at once with the binary at binaryPath.
func replaceRelease(t *testing.T, binaryPath string, nodes ...*localcluster.Process) {
	var stops sync.WaitGroup
	for _, node := range nodes {
		node.Argv[0] = binaryPath
		stops.Go(node.Stop)
	}
	stops.Wait()
	restartProcesses(t, nodes...)
}

const finalizedMessage = "is finalized, and the release supports"

func TestRollingUpgrade(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	nextPath := buildNextRelease(t)
	for name, test := range map[string]func(*testing.T, string){
		"zone by zone": testUpgradeByZone, "paused node": testUpgradeWithPausedNode, "repairs": testRepairsKeepTheClusterVersion,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, nextPath)
		})
	}
}

func testUpgradeByZone(t *testing.T, nextPath string) {
	cluster := startCluster(t, localcluster.Config{NodeCount: 6, ServeArguments: []string{"--flush-interval=1s", "--publish-interval=1s"}})
	currentPath := getBinaryPath(t)
	replaceZone := func(zone int, binaryPath string) func() {
		return func() { replaceRelease(t, binaryPath, cluster.Nodes[zone], cluster.Nodes[zone+3]) }
	}
	requireNextFormat := func(expected bool) func() {
		return func() {
			cluster.compact(t, 0)
			root, _, err := cluster.openBucket(t).Get(t.Context(), catalog.ManifestKey("tenant-0"), "")
			requireNoError(t, err)
			requireEqual(t, expected, root[len("RLC")] > 100)
		}
	}
	runUnderLoad(t, cluster,
		replaceZone(0, nextPath), replaceZone(1, nextPath),
		func() {
			cluster.runAdmin(t, "finalize-upgrade").requireExit(1, "2 nodes do not support", "[node-2 node-5]")
		},
		replaceZone(2, nextPath), requireNextFormat(false),
		replaceZone(0, currentPath), replaceZone(1, currentPath), replaceZone(2, currentPath), requireNextFormat(false),
		replaceZone(0, nextPath), replaceZone(1, nextPath), replaceZone(2, nextPath),
		func() {
			cluster.runAdmin(t, "ring").requireExit(0, "An upgrade is in progress")
			cluster.runAdmin(t, "finalize-upgrade").requireExit(0, "Raised the cluster version")
			cluster.runAdmin(t, "finalize-upgrade").requireExit(0, "is already")
		},
		requireNextFormat(true),
		func() {
			node := cluster.Nodes[1]
			node.Stop()
			node.Argv[0] = currentPath
			requireRefusedStart(t, node, "data directory", finalizedMessage)
			requireRefusedStart(t, cloneNode(t, node, t.TempDir()), finalizedMessage)
			replaceRelease(t, nextPath, node)
		})
	requireEqual(t, nil, cluster.verifyBucket(t).Problems)
}

// A node of the earlier release is paused, and resumes after an operator has removed it and finalized the upgrade.
func testUpgradeWithPausedNode(t *testing.T, nextPath string) {
	cluster := startCluster(t, localcluster.Config{NodeCount: 4})
	for _, node := range cluster.Nodes[:3] {
		replaceRelease(t, nextPath, node)
	}
	paused, pausedClient, client := cluster.Nodes[3], cluster.getClient(t, 3, "acme"), cluster.getClient(t, 0, "acme")
	pausedClient.push(newStream(labels{"app": "a"}, baseTime, "before"))
	requireEqual(t, []string{"before"}, pausedClient.queryLines(`{app="a"}`))
	requireNoError(t, paused.Signal(syscall.SIGSTOP))
	cluster.runAdmin(t, "finalize-upgrade").requireExit(1, "[node-3]")
	cluster.runAdmin(t, "remove-node", "node-3", "--wait").requireExit(0)
	cluster.runAdmin(t, "finalize-upgrade").requireExit(0, "Raised the cluster version")
	client.push(newStream(labels{"app": "a"}, baseTime.Add(time.Second), "after"))

	requireNoError(t, paused.Signal(syscall.SIGCONT))
	waitUntil(t, "the resumed node has stopped", func() bool {
		received, err := pausedClient.trySend(http.MethodGet, "/loki/api/v1/query_range?"+encodeParameters(`query={app="a"}`), nil)
		if err == nil {
			received.requireStatus(http.StatusServiceUnavailable)
		}
		return err != nil
	})
	if log := paused.ReadLogTail(1000); !regexp.MustCompile("stopping.*" + finalizedMessage).MatchString(log) {
		t.Errorf("expected the cause of the stop in the log:\n%s", log)
	}
	requireEqual(t, []string{"before", "after"}, client.queryLines(`{app="a"}`))
}

func testRepairsKeepTheClusterVersion(t *testing.T, nextPath string) {
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	replaceRelease(t, nextPath, cluster.Nodes...)
	cluster.runAdmin(t, "finalize-upgrade").requireExit(0, "Raised the cluster version")
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	backups, restored := cluster.getPrefix("backups").URL, cluster.getPrefix("restored").URL
	flags := []string{"--bucket-credentials-file", cluster.CredentialsFile, "--url", cluster.Nodes[0].HTTPURL}
	runNextRelease := func(arguments ...string) {
		if output, err := exec.Command(nextPath, slices.Concat([]string{"admin"}, arguments, flags)...).CombinedOutput(); err != nil {
			t.Fatalf("%q failed with %v:\n%s", arguments, err, output)
		}
	}
	runBothReleases := func(arguments ...string) {
		cluster.runAdmin(t, slices.Concat(arguments, flags)...).requireExit(1, finalizedMessage)
		runNextRelease(arguments...)
	}
	runBothReleases("backup", "--to", backups)
	runBothReleases("restore", "--from", backups, "--bucket", restored)
	runBothReleases("verify", "--bucket", restored)
	runBothReleases("token", "list", "--bucket", cluster.BucketURL)

	for _, node := range cluster.Nodes {
		node.Kill()
	}
	store := cluster.openBucket(t)
	requireNoError(t, store.Delete(t.Context(), ring.Key))
	runBothReleases("repair-ring", "--confirm", "--bucket", cluster.BucketURL)
	requireNoError(t, store.Delete(t.Context(), "versions/"+ring.Key))
	requireRefusedStart(t, cloneNode(t, &localcluster.Process{Argv: slices.Concat([]string{getBinaryPath(t)}, cluster.Nodes[0].Argv[1:])}, t.TempDir()), finalizedMessage)

	// Without the ring and its marker, only the data directories have the version.
	requireNoError(t, store.Delete(t.Context(), ring.Key))
	runNextRelease("repair-ring", "--confirm", "--bucket", cluster.BucketURL)
	restartProcesses(t, cluster.Nodes...)
	requireEqual(t, version.Supported.Max+1, cluster.getRing(t).ClusterVersion)
	waitUntil(t, "the cluster answers", func() bool { return client.get("query_range", `query={app="a"}`).statusCode == http.StatusOK })
	requireEqual(t, []string{"line"}, client.queryLines(`{app="a"}`))
}
