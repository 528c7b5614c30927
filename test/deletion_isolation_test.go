package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

func TestSlowRemovalDelaysNoOtherTenant(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	target, err := url.Parse(cluster.Objstore.HTTPURL)
	requireNoError(t, err)
	var isBlocking, hasBlocked atomic.Bool
	resumed := make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; isBlocking.Load() && strings.Contains(path, "/slow/") && strings.HasSuffix(path, ".data") {
			hasBlocked.Store(true)
			<-resumed
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	for _, node := range cluster.Nodes {
		node.Stop()
		node.Argv = append(node.Argv, "--bucket", bucket.FormatURL(objstore.DefaultBucketName, proxy.URL))
		restartProcesses(t, node)
	}
	for _, tenant := range []string{"slow", "other"} {
		cluster.runAdmin(t, "tenant", "set", tenant, "delete_request_cancel_period=1ms").requireExit(0)
		cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "shop"}, baseTime, secretText, "kept"))
	}
	cluster.flush(t)
	cluster.compact(t, 0)

	isBlocking.Store(true)
	cluster.getClient(t, 0, "slow").requestDeletion(secretLineQuery)
	waitUntil(t, "the first removal reads an object", hasBlocked.Load)
	cluster.getClient(t, 0, "other").requestDeletion(secretLineQuery)
	cluster.waitUntilProcessed(t, "other")
	cluster.getClient(t, 0, "slow").get("delete").requireStatus(http.StatusOK, `"status":"received"`)
	resume()
	cluster.waitUntilProcessed(t, "slow")
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
}

func TestDeletionErasesTheWALOfAFormerIngester(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, node := cluster.getClient(t, 0, "acme"), cluster.Nodes[2]
	cluster.runAdmin(t, "tenant", "set", "acme", "delete_request_cancel_period=1ms").requireExit(0)
	client.push(newStream(labels{"app": "shop"}, baseTime, secretText, "kept"))
	waitUntil(t, "the last node has the text", func() bool { return hasTextInWAL(t, node, secretText) })
	node.Stop()
	node.Argv = append(node.Argv, "--roles=querier")
	startWithoutWaiting(node)
	client.requestDeletion(secretLineQuery)
	cluster.waitUntilProcessed(t, "acme")
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
}
