package test

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/model"
	"ringlog/internal/nodekey"
	"ringlog/internal/ring"
	"ringlog/internal/ring/keyring"
	"ringlog/internal/transport"
)

// startBucketProxy returns the flags of a node whose requests to the bucket fail while isFailing is set, if their path contains pathPart.
func (c testCluster) startBucketProxy(t *testing.T, pathPart string) (arguments []string, isFailing *atomic.Bool) {
	target, err := url.Parse(c.Objstore.HTTPURL)
	requireNoError(t, err)
	isFailing = new(atomic.Bool)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isFailing.Load() && strings.Contains(request.URL.Path, pathPart) {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	return []string{"--bucket", bucket.FormatURL(objstore.DefaultBucketName, proxy.URL)}, isFailing
}

// callAsNode sends an RPC to the first node, as a process that reads the bucket, has diskKey and claims to be the node id.
// Without diskKey, it uses no TLS.
func (c testCluster) callAsNode(t *testing.T, id model.NodeID, diskKey ed25519.PrivateKey) error {
	store, err := bucket.Open(bucket.Config{URL: c.BucketURL, CredentialsFile: c.CredentialsFile})
	requireNoError(t, err)
	cluster, err := identity.Read(t.Context(), store)
	requireNoError(t, err)
	stored, err := ring.ReadUnverified(t.Context(), store, ring.Stored{})
	requireNoError(t, err)
	config := transport.ClientConfig{ClusterID: cluster.GetRPCName()}
	if diskKey != nil {
		credentials, err := nodekey.IssueCredentials(id, diskKey)
		requireNoError(t, err)
		config.TLS = &transport.TLSConfig{Certificate: credentials.Certificate, AuthorizePeer: keyring.NewStaticAuthorizer(stored.Ring.Nodes...)}
	}
	client := transport.NewClient(config)
	defer client.Close()
	_, err = client.Call(t.Context(), stored.Ring.Nodes[0].GetPeer(), transport.MethodListNotices)
	return err
}

func TestOnlyTheKeyOfAMemberGivesANodesAuthorityOnLoopback(t *testing.T) {
	t.Parallel()
	const operatorToken = "operator-token-from-file"
	arguments := []string{"--auth=token", "--operator-token-file", writeTemporaryFile(t, "token", operatorToken)}
	cluster := startCluster(t, localcluster.Config{NodeCount: 4, ServeArguments: arguments})
	operator := cluster.getClient(t, 0, "").withToken(testToken{Credential: operatorToken})
	if cluster.callAsNode(t, "node-3", nil) == nil {
		t.Error("a client without TLS was served")
	}
	requireRefusedKey := func(id model.NodeID, diskKey ed25519.PrivateKey) {
		t.Helper()
		if err := cluster.callAsNode(t, id, diskKey); err == nil || !strings.Contains(err.Error(), "refused this node's key") {
			t.Errorf("expected a refusal of the key of %s, actual %v", id, err)
		}
	}
	requireRefusedKey("node-3", nodekey.GenerateKey())
	requireRefusedKey("unregistered", nodekey.GenerateKey())

	diskKey, err := nodekey.LoadDiskKey(cluster.Nodes[3].DataDirectory)
	requireNoError(t, err)
	requireNoError(t, cluster.callAsNode(t, "node-3", diskKey))
	cluster.runAdmin(t, "remove-node", "node-3", "--wait", "--token", operatorToken).requireExit(0)
	requireRefusedKey("node-3", diskKey)

	client := cluster.getClient(t, 3, "").withToken(operator.createToken("acme", "read", "write"))
	client.push(newStream(labels{"app": "a"}, baseTime, "through the removed node"))
	requireEqual(t, []string{"through the removed node"}, client.queryLines(`{app="a"}`))
}

func TestPeersWithoutTheBucketAcceptARestartAndLaterAnEmptiedDisk(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	proxyArguments, isFailing := cluster.startBucketProxy(t, "/")
	for _, peer := range cluster.Nodes[:2] {
		peer.Stop()
		peer.Argv = append(peer.Argv, proxyArguments...)
		restartProcesses(t, peer)
		t.Cleanup(peer.Stop) // The final flush needs the proxy.
	}
	restarted, client := cluster.Nodes[2], cluster.getClient(t, 2, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "first"))
	isFailing.Store(true)
	restarted.Kill()
	restartProcesses(t, restarted)
	client.push(newStream(labels{"app": "a"}, baseTime.Add(1), "second"))

	restarted.Kill()
	requireNoError(t, os.RemoveAll(restarted.DataDirectory))
	startWithoutWaiting(restarted)
	waitUntilUnready(t, restarted, "catching up")
	waitUntil(t, "a peer cannot verify the key", func() bool {
		return strings.Contains(cluster.Nodes[0].ReadLogTail(10_000), "verify the new key of node")
	})
	isFailing.Store(false)
	waitUntilAllReady(t, cluster)
	requireEqual(t, []string{"first", "second"}, client.queryLines(`{app="a"}`))
}
