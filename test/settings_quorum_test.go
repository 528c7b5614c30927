package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/admin"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

func TestChangesHoldOnANodeThatMissedThemAndLacksTheBucket(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	t.Run("replica", func(t *testing.T) { checkChangesOnOutdatedNode(t, 2) })
	t.Run("no replica", func(t *testing.T) { checkChangesOnOutdatedNode(t, 3) })
}

// checkChangesOnOutdatedNode pauses the last node of a cluster during changes. The first three nodes are the replicas of each partition.
func checkChangesOnOutdatedNode(t *testing.T, outdatedIndex int) {
	t.Parallel()
	const fileToken = "0123456789abcdef"
	cluster := startCluster(t, localcluster.Config{
		NodeCount: outdatedIndex + 1, ServeArguments: []string{"--operator-token-file", writeTemporaryFile(t, "token", fileToken)},
	})
	outdated, peers, isReplica := cluster.Nodes[outdatedIndex], cluster.Nodes[:outdatedIndex], outdatedIndex < 3
	if !isReplica {
		cluster.runAdmin(t, "remove-node", "node-3", "--wait", "--token", fileToken).requireExit(0)
	}
	operator := cluster.getClient(t, 0, "").withHeader("Authorization", "Bearer "+fileToken)
	keptToken, revokedToken := operator.createToken("acme", "read", "write"), operator.createToken("acme", "read", "write")
	operatorToken := operator.createToken("", "operator")
	anonymous := cluster.getClient(t, outdatedIndex, "acme")
	kept, revoked := anonymous.withToken(keptToken), anonymous.withToken(revokedToken)
	anonymous.withToken(operatorToken).send(http.MethodGet, "/metrics", nil).requireStatus(http.StatusOK)
	keptTail, revokedTail := kept.openTail(`{app="new"}`), revoked.openTail(`{app="new"}`)

	requireNoError(t, outdated.Signal(syscall.SIGSTOP))
	for _, change := range []string{
		"token revoke " + revokedToken.ID, "token revoke " + operatorToken.ID, "tenant set acme retention=365d", "auth set token --confirm",
	} {
		cluster.runAdmin(t, append(strings.Fields(change), "--token", fileToken)...).requireExit(0)
	}
	cluster.getClient(t, 0, "").withToken(keptToken).push(newStream(labels{"app": "new"}, time.Now(), "after the revocation"))

	// An isolated node cannot know of the changes.
	for _, process := range append([]*localcluster.Process{cluster.Objstore}, peers...) {
		requireNoError(t, process.Signal(syscall.SIGSTOP))
		defer func() { requireNoError(t, process.Signal(syscall.SIGCONT)) }()
	}
	requireNoError(t, outdated.Signal(syscall.SIGCONT))
	refusedRequests := []func() response{
		func() response {
			return revoked.sendJSONPush(encodeJSONPush(newStream(labels{"app": "new"}, time.Now(), "refused")))
		},
		func() response { return revoked.get("labels") },
		func() response { return anonymous.get("format_query", `query={app="new"}`) },
		func() response { return anonymous.withToken(operatorToken).send(http.MethodGet, "/metrics", nil) },
	}
	runConcurrently(t, len(refusedRequests), len(refusedRequests), func(index int) {
		refusedRequests[index]().requireStatus(http.StatusServiceUnavailable, "neither a quorum")
	})
	anonymous.withHeader("Authorization", "Bearer "+fileToken).send(http.MethodGet, "/metrics", nil).requireStatus(http.StatusOK)

	for _, peer := range peers[1:] {
		requireNoError(t, peer.Signal(syscall.SIGCONT))
	}
	// After an absence of 3 s, a replica's peers require each other, and it forms no quorum with one of them. The first change has
	// waited for its lease, which takes most of that time.
	if isReplica {
		if first := refusedRequests[0](); first.statusCode == http.StatusServiceUnavailable {
			requireNoError(t, peers[0].Signal(syscall.SIGCONT))
		} else {
			first.requireStatus(http.StatusUnauthorized)
		}
	}
	for _, send := range refusedRequests {
		send().requireStatus(http.StatusUnauthorized)
	}
	kept.push(newStream(labels{"app": "old"}, time.Now().Add(-100*24*time.Hour), "within the longer retention"))
	keptTail.requireLines("after the revocation")
	if message, err := revokedTail.tryRead(); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("expected the tail to close with the revocation, actual lines %q and error %v", message.getLines(), err)
	}
}

func TestChangesOfTheSettingsFailNoPush(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4})
	operator, load := cluster.getClient(t, 0, ""), newSequenceLoad(cluster)
	cluster.Nodes[3].Kill()
	load.pushDuring(t, []int{0, 1, 2}, func() {
		for range 10 {
			operator.send(http.MethodDelete, "/admin/tokens/"+operator.createToken("acme", "read").ID, nil).requireStatus(http.StatusNoContent)
		}
	})
	load.requireExactResults(t, 1)
}

func TestRingChangeWithUnreadableSettingsFailsNoRequest(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4})
	proxyArguments, isFailing := cluster.startBucketProxy(t, "/settings/")
	stopTogether(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		node.Argv = append(node.Argv, proxyArguments...)
		t.Cleanup(node.Stop) // The final flush needs the proxy.
	}
	restartProcesses(t, cluster.Nodes...)
	cluster.waitForStableRing(t, 4)

	isFailing.Store(true)
	initialVersion := cluster.getRing(t).Version
	// node-1 is alone in its zone, so every partition is replaced.
	cluster.runAdmin(t, "remove-node", "node-1").requireExit(0)
	waitUntil(t, "the new placement is abandoned, or the old one is fenced", func() bool { return cluster.getRing(t).Version >= initialVersion+3 })
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	requireEqual(t, []string{"line"}, client.queryLines(`{app="a"}`))
	isFailing.Store(false)
	cluster.runAdmin(t, "remove-node", "node-1", "--wait").requireExit(0)
}

func TestNoStoredTokenWorksUntilRepairedTokensAreConfirmed(t *testing.T) {
	t.Parallel()
	const fileCredential = "operator-token-from-file"
	arguments := []string{"--auth=token", "--operator-token-file", writeTemporaryFile(t, "token", fileCredential)}
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: arguments})
	operator := cluster.getClient(t, 0, "").withToken(testToken{Credential: fileCredential})
	token, operatorToken := operator.createToken("acme", "read", "write"), operator.createToken("", "operator")
	operatorFlag, client := "--token="+fileCredential, cluster.getClient(t, 1, "").withToken(token)
	var base admin.SettingsVersion
	requireNoError(t, json.Unmarshal(operator.send(http.MethodGet, "/admin/settings/version", nil).requireStatus(http.StatusOK).body, &base))
	store, err := bucket.Open(bucket.Config{URL: cluster.BucketURL, CredentialsFile: cluster.CredentialsFile})
	requireNoError(t, err)
	requireNoError(t, store.Delete(t.Context(), "settings/root.json"))
	cluster.runAdmin(t, "repair-settings", "--confirm", "--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile).
		requireExit(0, "The authentication mode is token", "ringlog admin token confirm", "no node has confirmed")

	waitUntil(t, "the node has read the repair", func() bool { return client.get("labels").statusCode != http.StatusOK })
	// This confirmation began before the repair.
	operator.withHeader(admin.BaseVersionHeader, fmt.Sprint(base.Version)).send(http.MethodPost, "/admin/tokens/confirm", nil).
		requireStatus(http.StatusPreconditionFailed)
	cluster.runAdmin(t, "--token="+operatorToken.Credential, "token", "confirm").requireExit(1, "--operator-token-file")
	pushed := newStream(labels{"app": "a"}, baseTime, "line")
	client.get("labels").requireStatus(http.StatusServiceUnavailable, "ringlog admin token confirm")
	client.sendJSONPush(encodeJSONPush(pushed)).requireStatus(http.StatusServiceUnavailable, "ringlog admin token confirm")
	listed := cluster.runAdmin(t, operatorFlag, "token", "list", "--tenant", "acme")
	listed.requireExit(0, token.ID)
	requireEqual(t, false, strings.Contains(listed.stdout, operatorToken.ID))
	cluster.runAdmin(t, operatorFlag, "token", "confirm").requireExit(0)
	client.push(pushed)
	requireEqual(t, []string{"line"}, client.queryLines(`{app="a"}`))
}
