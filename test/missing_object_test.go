package test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
)

func TestDeclaringStoppedNodesLostOmitsNoMissingObject(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store, client := cluster.openBucket(t), cluster.getClient(t, 0, "acme")
	key := cluster.pushToOneObject(t, client, "level0/", "lost")
	client.push(newStream(labels{"app": "a"}, baseTime, "kept"))
	cluster.flush(t)
	stopTogether(cluster.Nodes...)
	requireNoError(t, store.Delete(t.Context(), key))

	// Queriers cannot replace the partitions, so only their loss makes the controller publish.
	cluster.addNodes(t, 2, "--roles=querier")
	client = cluster.getClient(t, 3, "acme")
	runAdmin := func(arguments ...string) {
		cluster.runAdmin(t, append(arguments, "--confirm", "--url", cluster.Nodes[3].HTTPURL)...).requireExit(0)
	}
	for _, node := range cluster.Nodes[:3] {
		runAdmin("declare-lost", "--node", node.ID)
	}
	waitUntil(t, "the log names the object", func() bool {
		client.get("query_range", `query={app="a"}`).requireStatus(http.StatusServiceUnavailable, "")
		return strings.Contains(cluster.Nodes[3].ReadLogTail(100_000)+cluster.Nodes[4].ReadLogTail(100_000), key+" is missing")
	})
	client.get("query_range", `query={app="a"}`).requireStatus(http.StatusServiceUnavailable, "")
	runAdmin("abandon-object", key)
	waitUntil(t, "queries succeed", func() bool { return client.get("query_range", `query={app="a"}`).statusCode == http.StatusOK })
	requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))
}

func TestRebuiltLedgerLacksOnlyTheUnpublishedObjectOfAnEarlierStop(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store, client := cluster.openBucket(t), cluster.getClient(t, 0, "acme")
	collectedKey := cluster.pushToOneObject(t, client, "level0/", "collected")
	client.push(newStream(labels{"app": "a"}, baseTime, "missing"))
	cluster.flush(t)
	missingKey := slices.DeleteFunc(listKeys(t, store, "level0/"), func(key string) bool { return key == collectedKey })[0]
	backup, _, err := store.Get(t.Context(), missingKey, "")
	requireNoError(t, err)
	stopTogether(cluster.Nodes...)
	restartProcesses(t, cluster.Nodes...)
	requireNoError(t, store.Delete(t.Context(), missingKey))
	cluster.runAdmin(t, "compact", "--deletion-delay=0s").requireExit(1, missingKey)
	requireEqual(t, nil, listKeys(t, store, collectedKey))

	for _, key := range listKeys(t, store, "ledgers/") {
		requireNoError(t, errors.Join(store.Delete(t.Context(), key), store.Delete(t.Context(), "versions/"+key)))
		cluster.runAdmin(t, "rebuild", key, "--confirm").requireExit(0)
	}
	if result := cluster.runAdmin(t, "verify").requireExit(1, missingKey); strings.Contains(result.stdout+result.stderr, collectedKey) {
		t.Fatalf("verify names the collected object %s:\n%s%s", collectedKey, result.stdout, result.stderr)
	}
	requireNoError(t, store.Put(t.Context(), missingKey, backup))
	cluster.compact(t, 0)
	requireEqual(t, 2, cluster.verifyBucket(t).DistinctEntries)
	requireEqual(t, []string{"collected", "missing"}, client.queryLines(`{app="a"}`))
}
