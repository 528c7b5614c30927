package test

import (
	"bytes"
	"context"
	"net/http"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/tenant"
)

func TestTokensWithMutualTLSBetweenNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--auth=token"}})
	store, err := bucket.Open(bucket.Config{URL: cluster.BucketURL, CredentialsFile: cluster.CredentialsFile})
	requireNoError(t, err)
	createClient := func(nodeIndex int, tenantID string, scope tenant.Scope) apiClient {
		_, credential, err := tenant.NewRegistry(store).CreateToken(t.Context(), tenantID, []tenant.Scope{scope}, "test")
		requireNoError(t, err)
		return cluster.getClient(t, nodeIndex, "").withHeader("Authorization", "Bearer "+credential)
	}
	writer, reader := createClient(0, "acme", tenant.ScopeWrite), createClient(1, "acme", tenant.ScopeRead)
	writer.push(newStream(labels{"app": "a"}, baseTime, "secret"))
	requireEqual(t, []string{"secret"}, reader.queryLines(`{app="a"}`))
	requireEqual(t, nil, createClient(1, "other", tenant.ScopeRead).queryLines(`{app="a"}`))
	writer.get("labels").requireStatus(http.StatusForbidden, "read")
	cluster.getClient(t, 2, "acme").get("labels").requireStatus(http.StatusUnauthorized, "token")
}

func TestNodeWaitsForTheBucket(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.Objstore.Stop()
	cluster.Nodes[0].Stop()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	started := make(chan error, 1)
	go func() { started <- localcluster.StartProcesses(ctx, cluster.Nodes[0]) }()
	waitUntil(t, "the node reports that it waits for the bucket", func() bool {
		received, err := cluster.getClient(t, 0, "").trySend(http.MethodGet, "/ready", nil)
		return err == nil && received.statusCode == http.StatusServiceUnavailable && bytes.Contains(received.body, []byte("bucket"))
	})
	restartProcesses(t, cluster.Objstore)
	requireNoError(t, <-started)
}

func TestNodeWithoutTheIngesterRoleServesEveryEndpoint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.addNodes(t, 1, "--roles", "querier")
	load := newSequenceLoad(cluster)
	load.pushDuring(t, []int{3}, func() { cluster.flush(t) })
	load.requireExactResults(t, 0, 3)
	cluster.compact(t, 3)
	load.requireExactResults(t, 0, 3)
}
