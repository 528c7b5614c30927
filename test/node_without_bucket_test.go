package test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/ring/membership"
)

// startClusterWithProxiedNode starts three nodes, and then a fourth that loses the bucket while isFailing is set.
func startClusterWithProxiedNode(t *testing.T) (cluster testCluster, isFailing *atomic.Bool) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster = startCluster(t, localcluster.Config{NodeCount: 3})
	proxyArguments, isFailing := cluster.startBucketProxy(t, "/")
	cluster.addNodes(t, 1, proxyArguments...)
	t.Cleanup(func() { isFailing.Store(false) }) // The node's stop needs the bucket.
	cluster.waitForStableRing(t, 4)
	return cluster, isFailing
}

func TestNodeWithoutTheBucketServesOrIsUnreadyAfterARingChange(t *testing.T) {
	cluster, isFailing := startClusterWithProxiedNode(t)
	isFailing.Store(true)
	cluster.addNodes(t, 1)
	waitUntil(t, "a placement with the new node has replaced the previous one", func() bool {
		current := cluster.getRing(t)
		return len(current.Placements) == 1 && slices.ContainsFunc(current.Nodes, func(node membership.NodeStatus) bool {
			return string(node.ID) == cluster.Nodes[4].ID && node.ReplicaCount > 0
		})
	})
	client := cluster.getClient(t, 3, "acme")
	knownbug.Expect(t, "A node without the bucket stays ready and fails after a ring change", func() error {
		const attemptCount = 2 // Each failed attempt waits 5 s for the ring.
		var pushed response
		for range attemptCount {
			pushed = client.sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, time.Now(), "line")))
			// A busy machine can make the node unready for another reason.
			readiness := client.send(http.MethodGet, "/ready", nil)
			if pushed.statusCode == http.StatusNoContent || readiness.statusCode != http.StatusOK && strings.Contains(string(readiness.body), "ring") {
				return nil
			}
		}
		return fmt.Errorf("a push through the ready node got status %d: %s", pushed.statusCode, pushed.body)
	})
}

func TestNodeRestartsWithoutTheBucket(t *testing.T) {
	cluster, isFailing := startClusterWithProxiedNode(t)
	node := cluster.Nodes[3]
	node.Kill()
	isFailing.Store(true)
	defer node.Kill()
	knownbug.Expect(t, "A start needs the bucket", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		return localcluster.StartProcesses(ctx, node)
	})
}
