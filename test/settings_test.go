package test

import (
	"context"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

func TestOneNodeCannotShortenTheRetention(t *testing.T) {
	t.Parallel()
	limits := writeTemporaryFile(t, "limits.yaml", "limits: {retention: 365d}")
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ConfigFile: limits})
	cluster.addNodes(t, 1) // It has no file.
	client := cluster.getClient(t, 3, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime.Add(-100*24*time.Hour), "old line"))
	isLineStored := func() bool {
		cluster.flush(t)
		cluster.compact(t, 3)
		received := client.get("query_range", `query={app="a"}`, "since=200d").requireStatus(http.StatusOK)
		return strings.Contains(string(received.body), "old line")
	}
	requireNoError(t, os.WriteFile(limits, []byte("tenants: {acme: {retention: 2d}, unused: {retention: 2d}}"), 0o600))
	waitUntil(t, "the tenant without data has the retention of the file", func() bool {
		return strings.Contains(cluster.runAdmin(t, "tenant", "get", "unused").stdout, " 2d ")
	})
	requireEqual(t, true, isLineStored())

	store, err := bucket.Open(bucket.Config{URL: cluster.BucketURL, CredentialsFile: cluster.CredentialsFile})
	requireNoError(t, err)
	requireNoError(t, store.Delete(t.Context(), "settings/root.json"))
	cluster.runAdmin(t, "verify").requireExit(1, "settings/root.json")
	cluster.Nodes[3].Stop()
	restarted := make(chan error, 1)
	go func() { restarted <- localcluster.StartProcesses(t.Context(), cluster.Nodes[3]) }()
	waitUntil(t, "the starting node names the missing object", func() bool {
		received, err := client.trySend(http.MethodGet, "/ready", nil)
		return err == nil && received.statusCode == http.StatusServiceUnavailable && strings.Contains(string(received.body), "settings/root.json")
	})
	cluster.runAdmin(t, "repair-settings").requireExit(0)
	requireNoError(t, <-restarted)
	cluster.runAdmin(t, "tenant", "apply-retention").requireExit(1, `"acme" from 1y to 2d`, "--confirm")
	requireEqual(t, true, isLineStored())
	cluster.runAdmin(t, "tenant", "apply-retention", "--confirm").requireExit(0)
	requireEqual(t, false, isLineStored())
}

func TestAuthModeOfTheBucketOverridesAWeakerFlag(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--auth=header"}})
	client := cluster.getClient(t, 1, "acme")
	operatorFlag := "--token=" + client.createToken("", "operator").Credential
	cluster.runAdmin(t, "auth", "get").requireExit(0, "header")
	cluster.runAdmin(t, "auth", "set", "token").requireExit(1, "--confirm")
	cluster.runAdmin(t, "auth", "set", "token", "--confirm").requireExit(0)
	client.get("labels").requireStatus(http.StatusUnauthorized, "token")

	cluster.Nodes[2].Stop()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := localcluster.StartProcesses(ctx, cluster.Nodes[2]); err == nil || !strings.Contains(err.Error(), "has the mode token") {
		t.Fatalf("expected the start with --auth=header to be refused, actual error %v", err)
	}
	cluster.runAdmin(t, operatorFlag, "auth", "set", "header", "--confirm").requireExit(0)
	client.get("labels").requireStatus(http.StatusOK)
}

func TestRevocationHoldsOnANodeThatCannotReadTheBucket(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	proxyArguments, isFailing := cluster.startBucketProxy(t, "/")
	cluster.addNodes(t, 1, append(proxyArguments, "--roles=distributor")...)
	waitUntil(t, "node 0 knows the added node", func() bool { return len(cluster.getRing(t).Nodes) == 4 })
	token := cluster.getClient(t, 0, "").createToken("acme", "read")
	client := cluster.getClient(t, 3, "").withToken(token)
	client.get("labels").requireStatus(http.StatusOK)
	isFailing.Store(true)
	defer isFailing.Store(false)
	cluster.runAdmin(t, "token", "revoke", token.ID).requireExit(0)
	client.get("labels").requireStatus(http.StatusUnauthorized, "revoked")
}

func TestRevocationAppliesAtOnceOnARemovedNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4})
	cluster.runAdmin(t, "remove-node", "node-3", "--wait").requireExit(0)
	for range 3 {
		token := cluster.getClient(t, 0, "").createToken("acme", "read")
		client := cluster.getClient(t, 3, "").withToken(token)
		client.get("labels").requireStatus(http.StatusOK)
		cluster.runAdmin(t, "token", "revoke", token.ID).requireExit(0)
		client.get("labels").requireStatus(http.StatusUnauthorized, "revoked")
	}
}
