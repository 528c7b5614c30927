package test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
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

func TestNodeWithoutTheBucketAcceptsPushesAfterARingChange(t *testing.T) {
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
	client.push(newStream(labels{"app": "a"}, time.Now(), "line"))
}

func TestNodeWithoutTheBucketIsUnreadyAndEvaluatesRulesUntilItsLinkReturns(t *testing.T) {
	cluster, isFailing := startClusterWithProxiedNode(t)
	const tenantCount = 16 // The node is the first candidate of some of them.
	for index := range tenantCount {
		cluster.getClient(t, 0, fmt.Sprint("tenant-", index)).send(http.MethodPost, lokiAPIPath+"rules/shop",
			[]byte("name: g\ninterval: 1s\nrules: [{alert: A, expr: vector(1) > 1}]")).requireStatus(http.StatusAccepted)
	}
	countEvaluatedTenants := func(nodeIndex int) float64 { return cluster.getMetric(t, nodeIndex, "ringlog_ruler_tenants") }
	waitUntil(t, "each tenant has one evaluator", func() bool {
		return countEvaluatedTenants(3) > 0 && countEvaluatedTenants(0)+countEvaluatedTenants(1)+countEvaluatedTenants(2)+countEvaluatedTenants(3) == tenantCount
	})
	isFailing.Store(true)
	hasOnlyUnreadyNode := func(id string) bool {
		return !slices.ContainsFunc(cluster.getRing(t).Nodes, func(node membership.NodeStatus) bool {
			return !node.Reachable || node.Ready == (string(node.ID) == id)
		})
	}
	waitUntil(t, "only the node without the bucket is unready", func() bool { return hasOnlyUnreadyNode(cluster.Nodes[3].ID) })
	// The ruler checks the readiness every 3 s.
	countEvaluations := func() float64 {
		return cluster.getMetric(t, 3, `ringlog_ruler_operations_total{operation="evaluate",outcome="ok"}`)
	}
	expectedCount := countEvaluations() + 5*max(countEvaluatedTenants(3), 1)
	waitUntil(t, "the unready node has evaluated each rule 5 times", func() bool { return countEvaluations() >= expectedCount })
	isFailing.Store(false)
	waitUntil(t, "all nodes are ready", func() bool { return hasOnlyUnreadyNode("") })
}

func TestNodeRestartsWithoutTheBucket(t *testing.T) {
	cluster, isFailing := startClusterWithProxiedNode(t)
	node := cluster.Nodes[3]
	node.Kill()
	isFailing.Store(true)
	defer node.Kill()
	knownbug.Expect(t, "A start needs the bucket", "waiting for the bucket", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		return localcluster.StartProcesses(ctx, node)
	})
}
