package test

import (
	"strings"
	"syscall"
	"testing"

	"ringlog/internal/localcluster"
)

// A node without partitions has no peer whose silence would show the takeover.
func TestSupersededNodeWithoutPartitionsExits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.addNodes(t, 1, "--roles=querier")
	paused := cluster.Nodes[3]
	t.Cleanup(paused.Kill)
	requireNoError(t, paused.Signal(syscall.SIGSTOP))
	cluster.Nodes[3] = cloneNode(t, paused, t.TempDir())
	restartProcesses(t, cluster.Nodes[3])

	requireNoError(t, paused.Signal(syscall.SIGCONT))
	waitUntil(t, "the superseded process has exited", func() bool { return paused.Signal(syscall.Signal(0)) != nil })
	requireEqual(t, true, strings.Contains(paused.ReadLogTail(1), getFlag(cluster.Nodes[3], "--rpc-addr")))
}
