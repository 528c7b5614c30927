package test

import (
	"bytes"
	"errors"
	"io/fs"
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

func TestNodeWithOnlyCorruptFilesCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	damaged, peer := cluster.Nodes[0], cluster.Nodes[1]
	// The acknowledgement then proves that the WAL of damaged has a record.
	requireNoError(t, cluster.Nodes[2].Signal(syscall.SIGSTOP))
	cluster.getClient(t, 1, "acme").push(newStream(labels{"app": "a"}, baseTime, "line"))
	damaged.Kill()
	requireNoError(t, filepath.WalkDir(damaged.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.WriteFile(path, bytes.Repeat([]byte{0xa5}, 4096), 0o600)
	}))

	// An empty disk needs both peers, so the files must remain while one is paused.
	startWithoutWaiting(damaged)
	waitUntilUnready(t, damaged, "catching up")
	quarantineDirectory := filepath.Join(damaged.DataDirectory, "quarantine")
	segments, err := filepath.Glob(filepath.Join(quarantineDirectory, "*", "wal", "*.segment"))
	requireNoError(t, err)
	requireEqual(t, true, len(segments) > 0)

	requireNoError(t, cluster.Nodes[2].Signal(syscall.SIGCONT))
	waitUntilAllReady(t, cluster)
	waitUntil(t, "the quarantined files are deleted", func() bool {
		_, err := os.Stat(quarantineDirectory)
		return errors.Is(err, fs.ErrNotExist)
	})
	peer.Kill()
	requireEqual(t, []string{"line"}, cluster.getClient(t, 0, "acme").queryLines(`{app="a"}`))
}
