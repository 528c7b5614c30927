package test

import (
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"ringlog/internal/localcluster"
)

// limitFileSize makes the writes of node beyond maxBytes fail.
func limitFileSize(t *testing.T, node *localcluster.Process, maxBytes uint64) {
	t.Helper()
	requireNoError(t, unix.Prlimit(node.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxBytes, Max: unix.RLIM_INFINITY}, nil))
}

// breakController makes the disk of the ring controller refuse writes, and returns that node.
func breakController(t *testing.T, load sequenceLoad) *localcluster.Process {
	t.Helper()
	current := load.cluster.getRing(t)
	index, _ := current.FindNode(current.Controller)
	faulty := load.cluster.Nodes[index]
	load.pushDuring(t, []int{0, 1, 2, 3}, func() {
		limitFileSize(t, faulty, 0)
		waitUntilUnready(t, faulty, "not writable")
	})
	return faulty
}

func TestNodeWithAFailingDiskIsReplacedAndRecovers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4, ServeArguments: []string{"--dead-node-timeout=3s"}})
	load := newSequenceLoad(cluster)
	faulty := breakController(t, load)
	cluster.waitForStableRing(t, 3)
	load.requireExactResults(t, 0, 1, 2, 3)

	limitFileSize(t, faulty, unix.RLIM_INFINITY)
	cluster.waitForStableRing(t, 4)
	apiClient{t: t, baseURL: faulty.HTTPURL}.send(http.MethodGet, "/ready", nil).requireStatus(http.StatusOK)
	load.requireExactResults(t, 0, 1, 2, 3)
}

func TestAdminCommandsGoOnWithoutAFailingDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4})
	load := newSequenceLoad(cluster)
	faulty := breakController(t, load)
	for index, node := range cluster.Nodes {
		cluster.runAdmin(t, "flush", "--url", node.HTTPURL).requireExit(0, "Flushed 3 nodes", "Skipped "+faulty.ID)
		cluster.compact(t, index)
	}
	cluster.runAdmin(t, "remove-node", faulty.ID, "--wait", "--url", faulty.HTTPURL).requireExit(0, "is removed")
	load.requireExactResults(t, 0, 1, 2, 3)
}
