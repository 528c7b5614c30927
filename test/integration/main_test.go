//go:build integration

// Package integration holds the tests that need other programs: VictoriaLogs, SeaweedFS, Prometheus, Alertmanager, the emulators of
// two clouds, Node.js and Chromium. .ci/install-tools installs them. A missing program fails its test.
package integration

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
)

const toolDirectory = "../../.ci/tools/bin"

func TestMain(m *testing.M) { clustertest.Main(m) }

// findProgram returns the absolute path of a program in toolDirectory or in $PATH.
func findProgram(t *testing.T, name string) string {
	t.Helper()
	toolPath, err := filepath.Abs(filepath.Join(toolDirectory, name))
	require.NoError(t, err)
	for _, candidate := range []string{toolPath, name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	t.Fatalf("the program %s is neither in .ci/tools/bin nor in $PATH; .ci/install-tools installs it", name)
	return ""
}

// startServer runs a program in a new directory with files, until the end of the test.
func startServer(t *testing.T, name string, files map[string]string, arguments ...string) {
	t.Helper()
	directory := t.TempDir()
	for fileName, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte(content), 0o600))
	}
	var log strings.Builder
	server := exec.CommandContext(t.Context(), findProgram(t, name), arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &log, &log
	// SeaweedFS writes log files to its temporary directory.
	server.Env = append(os.Environ(), "TMPDIR="+directory)
	require.NoError(t, localcluster.StartCommand(server))
	t.Cleanup(func() {
		_ = server.Wait() // The end of the test's context kills the server.
		if t.Failed() {
			t.Logf("end of the log of %s:\n%s", name, log.String()[max(0, log.Len()-4000):])
		}
	})
}

// runCommand runs command with further NAME=VALUE variables, requires success, and returns the output.
func runCommand(t *testing.T, command *exec.Cmd, variables ...string) string {
	t.Helper()
	command.Env = append(os.Environ(), variables...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

// newNodeCommand returns a command that runs Node.js in the directory node.
func newNodeCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	if _, err := os.Stat("node/node_modules"); err != nil {
		t.Fatalf("the npm packages are missing; .ci/install-tools installs them: %v", err)
	}
	command := exec.CommandContext(t.Context(), findProgram(t, "node"), arguments...)
	command.Dir = "node"
	return command
}
