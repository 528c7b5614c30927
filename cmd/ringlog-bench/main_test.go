package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

const nodeCount = 3

func TestMain(m *testing.M) { clustertest.Main(m) }

func findBasePort(t *testing.T) int {
	basePort, err := clustertest.FindFreeBasePort(nodeCount)
	if err != nil {
		t.Fatal(err)
	}
	return basePort
}

// runBench runs the command with arguments, and returns its output with single spaces.
func runBench(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(t.Output())
	err := command.ExecuteContext(t.Context())
	return strings.Join(strings.Fields(output.String()), " "), err
}

func expectOutput(t *testing.T, output string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

var smallWorkload = []string{"--tenants", "4", "--streams", "200", "--lines-per-push", "50", "--verify-lines", "-1"}

func TestRunsAgainstCluster(t *testing.T) {
	binary := clustertest.GetProgramPath(t, "ringlog")
	startCluster := func(t *testing.T) *localcluster.Cluster {
		return clustertest.Start(t, localcluster.Config{NodeCount: nodeCount})
	}

	t.Run("burst and fault in a local cluster", func(t *testing.T) {
		t.Parallel()
		output, err := runBench(t, slices.Concat(smallWorkload, []string{"--binary", binary, "--data-dir", t.TempDir(),
			"--base-port", strconv.Itoa(findBasePort(t)), "--rate", "2000", "--duration", "2s", "--burst", "3",
			"--noise-start", "1s", "--heavy-queries", "2", "--incident-rate", "4", "--fault", "kill:1@500ms+500ms"})...)
		if err != nil {
			t.Error(err)
		}
		// 80 ordinary pushes, and twice the largest tenant's 48% of 40 pushes in the second of the burst.
		expectOutput(t, output, "acknowledged 5,950 lines", "after compaction counts of 4 tenants checked, 5,950 lines compared",
			"incident histogram burst", "freshness neighbor", "heavy query heavy", "copies per entry", "checker 0 violations")
	})

	for _, verification := range []string{"--verify-totals=false", "--verify-totals"} {
		t.Run("two generators with "+verification, func(t *testing.T) {
			t.Parallel()
			cluster, directory := startCluster(t), t.TempDir()
			startTime := strconv.FormatInt(time.Now().Unix()+1, 10)
			var group errgroup.Group
			for _, index := range []string{"0", "1"} {
				group.Go(func() error {
					_, err := runBench(t, slices.Concat(smallWorkload, []string{"--urls", strings.Join(cluster.GetNodeURLs(), ","),
						"--objstore-urls", cluster.Objstore.HTTPURL, "--generator-count", "2", "--generator-index", index,
						"--start-at", startTime, "--rate", "2000", "--duration", "1s", "--incident-rate", "8",
						verification, "--report", filepath.Join(directory, index)})...)
					return err
				})
			}
			if err := group.Wait(); err != nil {
				t.Fatal(err)
			}
			output, err := runBench(t, "report", filepath.Join(directory, "0"), filepath.Join(directory, "1"))
			if err != nil {
				t.Error(err)
			}
			expectOutput(t, output, "2 of 2 generators", "acknowledged 2,000 lines", "stored bytes per line",
				"after load counts of 4 tenants checked", "checker 0 violations")
		})
	}

	t.Run("lost push", func(t *testing.T) {
		t.Parallel()
		nodeURL, _ := url.Parse(startCluster(t).Nodes[0].HTTPURL)
		proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(nodeURL) }}
		var pushCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/push") && pushCount.Add(1) == 7 {
				writer.WriteHeader(http.StatusNoContent)
				return
			}
			proxy.ServeHTTP(writer, request)
		}))
		defer server.Close()
		output, err := runBench(t, slices.Concat(smallWorkload, []string{"--urls", server.URL, "--lines", "1000", "--verify-each-stage=false"})...)
		if expected := "2 answers were wrong"; err == nil || err.Error() != expected {
			t.Errorf("the error is %v; expected %s", err, expected)
		}
		expectOutput(t, output, "wrong count", "missing line")
	})
}

func TestPrintConfigSetsBaselinesToOrdinaryRates(t *testing.T) {
	output, err := runBench(t, "--print-config", "--tenants", "2", "--rate", "3000", "--line-bytes", "1000")
	expected := "tenants: tenant-0: baseline_bytes_per_second: 2000000 tenant-1: baseline_bytes_per_second: 1000000"
	if output != expected || err != nil {
		t.Errorf("the output is %q, error %v; expected %q", output, err, expected)
	}
}
