package test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster"
)

func TestNodeWithDamagedIdentityAndOwnerFilesRejoins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	damaged, client := cluster.Nodes[0], cluster.getClient(t, 1, "acme")
	// The acknowledgement then proves that the WAL of damaged has a record.
	requireNoError(t, cluster.Nodes[2].Signal(syscall.SIGSTOP))
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	requireNoError(t, cluster.Nodes[2].Signal(syscall.SIGCONT))
	damaged.Kill()
	for _, name := range []string{"identity", "wal/owner"} {
		requireNoError(t, os.Truncate(filepath.Join(damaged.DataDirectory, name), 10))
	}
	knownbug.Expect(t, "A damaged identity needs an operator", func() error { return tryStart(t, damaged) })
	requireEqual(t, []string{"line"}, client.queryLines(`{app="a"}`))
}
