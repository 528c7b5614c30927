package test

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// startClusterCommand runs `ringlog cluster`, and returns its process and the content of cluster.json.
func startClusterCommand(t *testing.T, dataDirectory string, basePort int, arguments ...string) (*exec.Cmd, testCluster) {
	t.Helper()
	arguments = append([]string{"cluster", "--data-dir", dataDirectory, "--base-port", strconv.Itoa(basePort)}, arguments...)
	launcher := exec.CommandContext(t.Context(), getBinaryPath(t), arguments...)
	launcher.Stderr = os.Stderr
	launcher.Cancel = func() error { return launcher.Process.Signal(syscall.SIGTERM) }
	requireNoError(t, localcluster.StartCommand(launcher))
	t.Cleanup(func() { _ = launcher.Wait() })
	cluster := testCluster{&localcluster.Cluster{}}
	waitUntil(t, "cluster.json exists", func() bool {
		content, err := os.ReadFile(filepath.Join(dataDirectory, "cluster.json"))
		return err == nil && json.Unmarshal(content, cluster.Cluster) == nil
	})
	t.Cleanup(func() { clustertest.ReportLogsOnFailure(t, cluster.Cluster) })
	return launcher, cluster
}

func isListening(process *localcluster.Process) bool {
	connection, err := net.Dial("tcp", strings.TrimPrefix(process.HTTPURL, "http://"))
	if err == nil {
		connection.Close()
	}
	return err == nil
}

func TestClusterCommandLifecycle(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	dataDirectory := t.TempDir()
	basePort, err := clustertest.FindFreeBasePort(3)
	requireNoError(t, err)
	launcher, cluster := startClusterCommand(t, dataDirectory, basePort, "--memory-limit", "256MiB", "--objstore-latency", "2ms")
	requireEqual(t, filepath.Join(dataDirectory, "objstore"), cluster.Objstore.DataDirectory)
	requireEqual(t, "http://127.0.0.1:"+strconv.Itoa(basePort+2), cluster.Nodes[2].HTTPURL)

	const fileContent = "first\nrepeated\nrepeated\n\nlast\n"
	runCommand(t, "push", "--url", cluster.Nodes[0].HTTPURL, "--tenant", "files", writeTemporaryFile(t, "app.log", fileContent))
	requireFileContent := func(cluster testCluster) {
		t.Helper()
		requireEqual(t, fileContent, strings.Join(cluster.getClient(t, 2, "files").queryLines(`{service_name=~".+"}`), "\n")+"\n")
	}

	// The launcher survives a child, whose argv restarts it without an environment.
	node := cluster.Nodes[2]
	requireNoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	waitUntil(t, "the killed node stops listening", func() bool { return !isListening(node) })
	restarted := exec.CommandContext(t.Context(), node.Argv[0], node.Argv[1:]...)
	restarted.Env, restarted.Dir = []string{}, t.TempDir()
	requireNoError(t, localcluster.StartCommand(restarted))
	waitUntil(t, "the restarted node is ready", func() bool {
		received, err := cluster.getClient(t, 2, "").trySend(http.MethodGet, "/ready", nil)
		return err == nil && received.statusCode == http.StatusOK
	})
	requireFileContent(cluster)

	for _, command := range []*exec.Cmd{restarted, launcher} {
		requireNoError(t, command.Process.Signal(syscall.SIGTERM))
		requireNoError(t, command.Wait())
	}
	for _, process := range append(cluster.Nodes, cluster.Objstore) {
		if isListening(process) {
			t.Fatalf("%s outlived the launcher", process.ID)
		}
	}

	_, cluster = startClusterCommand(t, dataDirectory, basePort, "--demo")
	requireFileContent(cluster)
	waitUntil(t, "demo traffic is searchable", func() bool {
		return len(cluster.getClient(t, 1, "default").queryLines(`{service_name=~".+"}`, "limit=1")) == 1
	})
}

func runCommand(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(getBinaryPath(t), arguments...).CombinedOutput(); err != nil {
		t.Fatalf("ringlog %q: %v\n%s", arguments, err, output)
	}
}

func TestClusterCommandNamesTheCauseOfAFailedStart(t *testing.T) {
	t.Parallel()
	basePort, err := clustertest.FindFreeBasePort(3)
	requireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	for expected, arguments := range map[string][]string{
		"at least 3":             {"--nodes", "2"},
		"address already in use": {"--base-port", strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)},
		"--memory-limit":         {"--memory-limit", "1MiB"},
		"retension":              {"--config", writeTemporaryFile(t, "limits.yaml", "limits:\n  retension: 1h\n")},
	} {
		arguments = append([]string{"cluster", "--data-dir", t.TempDir(), "--base-port", strconv.Itoa(basePort)}, arguments...)
		output, err := exec.Command(getBinaryPath(t), arguments...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("%q: expected a failure that mentions %q, actual error %v with output:\n%s", arguments, expected, err, output)
		}
	}
}

func TestClusterCommandOnAUsedDataDirectory(t *testing.T) {
	t.Parallel()
	basePort, err := clustertest.FindFreeBasePort(3)
	requireNoError(t, err)
	dataDirectory := t.TempDir()
	for index := range 5 {
		directory := filepath.Join(dataDirectory, "node-"+strconv.Itoa(index))
		requireNoError(t, os.Mkdir(directory, 0o700))
		requireNoError(t, os.WriteFile(filepath.Join(directory, "ringlog.log"), []byte("error of an earlier start\n"), 0o600))
	}
	output, err := exec.Command(getBinaryPath(t), "cluster", "--data-dir", dataDirectory, "--base-port", strconv.Itoa(basePort),
		"--memory-limit", "1MiB").CombinedOutput()
	if actual := string(output); err == nil || !strings.Contains(actual, "pass --nodes 5") ||
		!strings.Contains(actual, "--memory-limit") || strings.Contains(actual, "earlier start") {
		t.Errorf("expected a warning about 5 nodes and only the error of this start, actual error %v with output:\n%s", err, output)
	}
}
