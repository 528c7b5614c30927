package test

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"io"
	"net/http"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/nodekey"
	"ringlog/internal/ring"
)

func TestNodeWithANewerRingIsUnreadyAndDoesNotRepairIt(t *testing.T) {
	t.Parallel()
	const reason = "format version 100 is not supported"
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store := cluster.openBucket(t)
	original, _, err := store.Get(t.Context(), ring.Key, "")
	requireNoError(t, err)
	var newer bytes.Buffer
	writer := gzip.NewWriter(&newer)
	_, err = io.WriteString(writer, `{"format":100}`)
	requireNoError(t, err)
	requireNoError(t, writer.Close())
	requireNoError(t, store.Put(t.Context(), ring.Key, newer.Bytes()))

	// A flush of the cluster reads the ring.
	cluster.getClient(t, 0, "").send(http.MethodPost, "/admin/cluster/flush", nil).requireStatus(http.StatusServiceUnavailable, reason)
	waitUntilUnready(t, cluster.Nodes[0], reason)
	cluster.Nodes[2].Kill()
	startWithoutWaiting(cluster.Nodes[2])
	waitUntilUnready(t, cluster.Nodes[2], reason)
	cluster.runAdmin(t, append([]string{"repair-ring", "--confirm"}, cluster.getBucketArguments()...)...).requireExit(1, reason)
	stored, _, err := store.Get(t.Context(), ring.Key, "")
	requireNoError(t, err)
	requireEqual(t, newer.Bytes(), stored)

	requireNoError(t, store.Put(t.Context(), ring.Key, original))
	waitUntilAllReady(t, cluster)
}

func waitUntilAllReady(t *testing.T, cluster testCluster) {
	t.Helper()
	for index, node := range cluster.Nodes {
		waitUntil(t, node.ID+" is ready", func() bool {
			received, err := cluster.getClient(t, index, "").trySend(http.MethodGet, "/ready", nil)
			return err == nil && received.statusCode == http.StatusOK
		})
	}
}

// replaceByNewerProtocol kills node, and answers at its RPC address with the preface of protocol 100 until stop is called.
func replaceByNewerProtocol(t *testing.T, node *localcluster.Process) (stop func()) {
	node.Kill()
	credentials, err := nodekey.IssueCredentials("newer", nodekey.GenerateKey())
	requireNoError(t, err)
	listener, err := tls.Listen("tcp", getFlag(node, "--rpc-addr"), &tls.Config{Certificates: []tls.Certificate{credentials.Certificate}})
	requireNoError(t, err)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_, _ = io.WriteString(connection, "RLRPC\x64\x00\x00\x00")
			_, _ = io.Copy(io.Discard, connection)
			connection.Close()
		}
	}()
	stop = func() { listener.Close() }
	t.Cleanup(stop)
	return stop
}

func TestNodeWhosePeersHaveAnotherProtocolIsUnready(t *testing.T) {
	t.Parallel()
	const reason = "RPC protocol version 100"
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	stopFirst := replaceByNewerProtocol(t, cluster.Nodes[1])
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	client.send(http.MethodGet, "/ready", nil).requireStatus(http.StatusOK)
	stopSecond := replaceByNewerProtocol(t, cluster.Nodes[2])
	waitUntilUnready(t, cluster.Nodes[0], reason)
	stopFirst()
	stopSecond()
	startWithoutWaiting(cluster.Nodes[1:]...)
	waitUntilAllReady(t, cluster)
}
