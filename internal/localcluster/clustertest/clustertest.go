// Package clustertest builds the project's programs and starts local clusters for tests.
package clustertest

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// StartTimeout limits the start of a cluster or of one process.
const StartTimeout = time.Minute

var binaryDirectory string

// Main must be the body of TestMain. It removes the built programs after the tests.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "ringlog-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

var buildPrograms = sync.OnceValue(func() error {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return fmt.Errorf("go env GOMOD: %w", err)
	}
	// The test cache tracks the directories that a test reads, but not the inputs of its child processes.
	for _, name := range []string{"cmd", "internal", "go.mod"} {
		directory := filepath.Join(filepath.Dir(strings.TrimSpace(string(moduleFile))), name)
		if err := filepath.WalkDir(directory, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binaryDirectory, "ringlog/cmd/...").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
})

// smokeTestNames has the names of the tests that have called MarkSmokeTest.
var smokeTestNames sync.Map

// MarkSmokeTest lets the top-level test t and its subtests run real processes under -short.
func MarkSmokeTest(t *testing.T) { smokeTestNames.Store(t.Name(), true) }

// GetProgramPath returns the path of the program cmd/name, built from the working tree. Under -short, it skips the test
// unless that has called MarkSmokeTest.
func GetProgramPath(t *testing.T, name string) string {
	t.Helper()
	topLevelName, _, _ := strings.Cut(t.Name(), "/")
	if _, isSmokeTest := smokeTestNames.Load(topLevelName); !isSmokeTest {
		slowtest.SkipIfShort(t)
	}
	require.NoError(t, buildPrograms())
	return filepath.Join(binaryDirectory, name)
}

// Start starts a cluster that stops at the end of the test. It supplies the executable, the data directory and the
// ports of config, and a new bucket on the external S3 server if the environment names one.
func Start(t *testing.T, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	config.Executable, config.DataDirectory = GetProgramPath(t, "ringlog"), t.TempDir()
	if config.ExternalBucket == nil {
		config.ExternalBucket = createExternalBucket(t)
	}
	var err error
	config.BasePort, err = FindFreeBasePort(config.NodeCount)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), StartTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		ReportLogsOnFailure(t, cluster)
		require.NoError(t, cluster.Stop())
	})
	return cluster
}

// ReportLogsOnFailure prints the end of each node's log if the test has failed.
func ReportLogsOnFailure(t *testing.T, cluster *localcluster.Cluster) {
	if t.Failed() {
		for _, node := range cluster.Nodes {
			t.Logf("log of %s:\n%s", node.ID, node.ReadLogTail(20))
		}
	}
}
