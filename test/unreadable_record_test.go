package test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"ringlog/internal/localcluster"
)

func overwriteSegments(t *testing.T, node *localcluster.Process) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "wal", "*.segment"))
	requireNoError(t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireNoError(t, err)
		info, err := file.Stat()
		requireNoError(t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte{0xff}, int(info.Size())), 0)
		requireNoError(t, errors.Join(err, file.Close()))
	}
}

// Node 2 is healthy and never has the record, so a query asks it last.
func TestQueryNamesThePartitionWhoseUnreadableRecordAnOperatorCanGiveUp(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--flush-interval=10m"}})
	client := cluster.getClient(t, 0, "acme")
	cluster.Nodes[2].Kill()
	client.push(newStream(labels{"app": "a"}, baseTime, "unreadable"))
	// A slow disk makes the node hedge the push to further partitions. Those copies precede this push in both WALs.
	cluster.getClient(t, 0, "other").push(newStream(labels{"app": "a"}, baseTime, "barrier"))
	for _, node := range cluster.Nodes {
		t.Cleanup(node.Kill) // A stop would wait for the flush of that push, which stays unreadable.
	}
	overwriteSegments(t, cluster.Nodes[0])
	overwriteSegments(t, cluster.Nodes[1])
	restartProcesses(t, cluster.Nodes[2])

	runQuery := func() response { return client.get("query_range", `query={app="a"}`) }
	failure := runQuery().requireStatus(http.StatusServiceUnavailable, "partition")
	partitionPattern := regexp.MustCompile(`partition (\d+)`)
	partitionID := partitionPattern.FindSubmatch(failure.body)[1]
	waitUntil(t, "queries succeed after declare-lost", func() bool {
		// The command needs a current summary of each peer.
		cluster.runAdmin(t, "declare-lost", "--partition", string(partitionID), "--confirm")
		received := runQuery()
		if match := partitionPattern.FindSubmatch(received.body); match != nil {
			partitionID = match[1] // The next partition with a copy.
		}
		return received.statusCode == http.StatusOK
	})
	client.push(newStream(labels{"app": "a"}, baseTime, "later"))
	requireEqual(t, []string{"later"}, client.queryLines(`{app="a"}`))
}
