package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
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

var smallWorkload = []string{"--tenants", "4", "--streams", "200", "--lines-per-push", "50", "--attempt-timeout", "1m"}

// incidentWorkload checks no latency, which depends on the machine.
var incidentWorkload = slices.Concat(smallWorkload, []string{"--workload", "varied-mixed", "--check-targets=false"})

func TestRunsAgainstCluster(t *testing.T) {
	binary := clustertest.GetProgramPath(t, "ringlog")
	startCluster := func(t *testing.T) *localcluster.Cluster {
		return clustertest.Start(t, localcluster.Config{NodeCount: nodeCount})
	}

	t.Run("burst and fault in a local cluster", func(t *testing.T) {
		t.Parallel()
		output, err := runBench(t, slices.Concat(incidentWorkload, []string{"--binary", binary, "--data-dir", t.TempDir(),
			"--base-port", strconv.Itoa(findBasePort(t)), "--rate", "2000", "--duration", "2s", "--burst", "3",
			"--noise-start", "1s", "--heavy-queries", "2", "--incident-rate", "4", "--fault", "kill:1@500ms+500ms"})...)
		if err != nil {
			t.Error(err)
		}
		// 80 ordinary pushes, and twice the largest tenant's 48% of 40 pushes in the second of the burst.
		expectOutput(t, output, "acknowledged 5,950 lines", "after compaction counts of 4 tenants checked, 5,950 lines compared",
			"incident common burst", "incident rare burst", "incident absent burst", "incident trace burst", "incident filter burst",
			"incident histogram burst", "freshness neighbor", "heavy query heavy", "copies per entry", "checker 0 violations")
	})

	t.Run("restart, join and backlog", func(t *testing.T) {
		t.Parallel()
		basePort := require.Value(clustertest.FindFreeBasePort(nodeCount + 1))
		output, err := runBench(t, slices.Concat(incidentWorkload, []string{"--binary", binary, "--data-dir", t.TempDir(),
			"--base-port", strconv.Itoa(basePort), "--nodes", "4", "--rate", "1000", "--duration", "2s", "--noise-start", "1s",
			"--backlog", "3s", "--fault", "stop:1@500ms+1ms", "--fault", "join:3@1s", "--skip-compaction", "--verify-each-stage=false"})...)
		if err != nil {
			t.Error(err)
		}
		expectOutput(t, output, "backlog push quiet 60 0", "node-3", "acknowledged 5,000 lines", "5,000 lines compared", "checker 0 violations")
	})

	t.Run("wide suite", func(t *testing.T) {
		t.Parallel()
		path := filepath.Join(t.TempDir(), "report.json")
		output, err := runBench(t, "--urls", startCluster(t).Nodes[0].HTTPURL, "--workload", "wide", "--lines", "6000",
			"--lines-per-push", "100", "--suite-duration", "0s", "--attempt-timeout", "1m", "--report", path)
		comparison, comparisonError := runBench(t, "compare", path, path)
		if err != nil || comparisonError != nil {
			t.Error(err, comparisonError)
		}
		expectOutput(t, output, "otlp: trace ID in metadata after the load", "json: /series compacted", "6,000 lines compared", "checker 0 violations")
		expectOutput(t, comparison, "geometric mean")
	})

	t.Run("month", func(t *testing.T) {
		t.Parallel()
		output, err := runBench(t, "--workload", "month", "--lines", "6000", "--lines-per-push", "50", "--attempt-timeout", "1m",
			"--binary", binary, "--data-dir", t.TempDir(), "--base-port", strconv.Itoa(findBasePort(t)))
		if err != nil {
			t.Error(err)
		}
		expectOutput(t, output, "p99 by service compacted", "dashboard of 7 days compacted", "first GETs", "6,250 lines compared", "checker 0 violations")
	})

	// With three generators, the first only searches.
	for generatorCount, verification := range map[int]string{2: "--verify-totals=false", 3: "--verify-totals"} {
		t.Run(fmt.Sprint(generatorCount, " generators with ", verification), func(t *testing.T) {
			t.Parallel()
			cluster, directory := startCluster(t), t.TempDir()
			startTime := strconv.FormatInt(time.Now().Unix()+1, 10)
			port := findBasePort(t)
			var addresses, paths []string
			for index := range generatorCount {
				addresses = append(addresses, fmt.Sprint("127.0.0.1:", port+index))
				paths = append(paths, filepath.Join(directory, strconv.Itoa(index)))
			}
			var group errgroup.Group
			for index, path := range paths {
				group.Go(func() error {
					_, err := runBench(t, slices.Concat(incidentWorkload, []string{"--urls", strings.Join(cluster.GetNodeURLs(), ","),
						"--objstore-urls", cluster.Objstore.HTTPURL, "--generator-addrs", strings.Join(addresses, ","),
						"--generator-index", strconv.Itoa(index), "--start-at", startTime, "--rate", "2000", "--duration", "1s",
						"--incident-rate", "8", verification, "--report", path})...)
					return err
				})
			}
			if err := group.Wait(); err != nil {
				t.Fatal(err)
			}
			output, err := runBench(t, append([]string{"report"}, paths...)...)
			if err != nil {
				t.Error(err)
			}
			expectOutput(t, output, fmt.Sprintf("%d of %[1]d generators", generatorCount), "acknowledged 2,000 lines", "stored bytes per line",
				"after compaction counts of 4 tenants checked, 2,000 lines compared", "checker 0 violations")
			firstOutput, _ := runBench(t, "report", paths[0]) // It fails, since reports are missing.
			expectOutput(t, firstOutput, "incident common", map[int]string{2: "acknowledged 1,000 lines", 3: "acknowledged 0 lines"}[generatorCount])
		})
	}
}

func TestDefaultsCompareAllLinesOfFaultRunsAndCountBackgroundCompaction(t *testing.T) {
	flags := addRunFlags(pflag.NewFlagSet("", pflag.ContinueOnError))
	if err := flags.set.Parse([]string{"--fault", "kill:1@1s"}); err != nil {
		t.Fatal(err)
	}
	config, err := flags.buildConfig()
	if err != nil || config.VerifiedLineCount < config.Load.LineCount || !config.CompactsInBackground {
		t.Errorf("the configuration is %+v, error %v", config, err)
	}
}

func TestPrintConfigSetsBaselinesToOrdinaryRates(t *testing.T) {
	output, err := runBench(t, "--print-config", "--tenants", "2", "--rate", "3000", "--line-bytes", "1000")
	expected := "tenants: tenant-0: baseline_bytes_per_second: 2000000 tenant-1: baseline_bytes_per_second: 1000000"
	if output != expected || err != nil {
		t.Errorf("the output is %q, error %v; expected %q", output, err, expected)
	}
}
