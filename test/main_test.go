// Package test holds the end-to-end tests. They build the ringlog binary, start real clusters on free loopback ports,
// and use only the HTTP API and the command line.
package test

import (
	"context"
	"flag"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
)

const startTimeout = clustertest.StartTimeout

func TestMain(m *testing.M) {
	// The tests mostly wait for timeouts, so more of them run at once than a small machine has cores. -parallel overrides this.
	if err := flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	clustertest.Main(m)
}

func getBinaryPath(t *testing.T) string {
	t.Helper()
	return clustertest.GetProgramPath(t, "ringlog")
}

var requireNoError = require.NoError

func writeTemporaryFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// waitUntil polls condition, and fails the test with description after startTimeout.
func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waittest.WaitUntil(t, startTimeout, description, condition)
}

// testCluster is a cluster that stops at the end of its test.
type testCluster struct {
	*localcluster.Cluster
}

func startCluster(t *testing.T, config localcluster.Config) testCluster {
	t.Helper()
	return testCluster{clustertest.Start(t, config)}
}

func restartProcesses(t *testing.T, processes ...*localcluster.Process) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	requireNoError(t, localcluster.StartProcesses(ctx, processes...))
}

// getClient returns a client that sends the requests of tenant to one node.
func (c testCluster) getClient(t *testing.T, nodeIndex int, tenant string) apiClient {
	return apiClient{t: t, baseURL: c.Nodes[nodeIndex].HTTPURL, header: http.Header{"X-Scope-Orgid": {tenant}}}
}

// flush flushes the given nodes, or all of them if none is given.
func (c testCluster) flush(t *testing.T, nodeIndexes ...int) {
	t.Helper()
	for index := range c.Nodes {
		if len(nodeIndexes) == 0 || slices.Contains(nodeIndexes, index) {
			c.getClient(t, index, "").send(http.MethodPost, "/admin/flush", nil).requireStatus(http.StatusOK)
		}
	}
}

func (c testCluster) compact(t *testing.T, nodeIndex int) {
	t.Helper()
	c.getClient(t, nodeIndex, "").send(http.MethodPost, "/admin/compact?deletion_delay=0s", nil).requireStatus(http.StatusOK)
}
