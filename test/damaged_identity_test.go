package test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/nodekey"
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
	// A key that the bucket does not know is that of another cluster's directory.
	keyPath := filepath.Join(damaged.DataDirectory, nodekey.FileName)
	requireNoError(t, os.Rename(keyPath, keyPath+".saved"))
	_, err := nodekey.LoadDiskKey(damaged.DataDirectory)
	requireNoError(t, err)
	requireRefusedStart(t, damaged, "unknown cluster")
	requireNoError(t, os.Rename(keyPath+".saved", keyPath))

	requireNoError(t, tryStart(t, damaged))
	cluster.Nodes[1].Kill()
	requireEqual(t, []string{"line"}, cluster.getClient(t, 0, "acme").queryLines(`{app="a"}`))
}
