package test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/tenant"
)

func TestRemovedNodeErasesItsDiskBeforeARequestIsProcessed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4})
	client, removed := cluster.getClient(t, 0, "acme"), cluster.Nodes[3]
	cluster.runAdmin(t, "tenant", "set", "acme", "delete_request_cancel_period=1ms").requireExit(0)
	var cacheFiles []string
	waitUntil(t, "the node has cached the text", func() bool {
		client.push(newStream(labels{"app": "shop"}, time.Now(), secretText))
		cluster.flush(t)
		cluster.getClient(t, 3, "acme").queryLines(secretLineQuery)
		cacheFiles = listNodeFiles(t, removed, "object-cache")
		return len(cacheFiles) > 0
	})
	cluster.runAdmin(t, "remove-node", removed.ID, "--wait").requireExit(0)
	client.requestDeletion(secretLineQuery)
	cluster.waitUntilProcessed(t, "acme")
	requireEqual(t, false, slices.ContainsFunc(listNodeFiles(t, removed, "object-cache"), func(path string) bool { return slices.Contains(cacheFiles, path) }))
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
}

func TestReplacedNodeErasesItsWALWhenItReturns(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4, ServeArguments: []string{"--flush-interval=1h", "--dead-node-timeout=3s"}})
	client, replaced := cluster.getClient(t, 0, "acme"), cluster.Nodes[3]
	cluster.runAdmin(t, "tenant", "set", "acme", "delete_request_cancel_period=1ms").requireExit(0)
	var keptLines []string
	pushLines := func(lines ...string) {
		keptLines = append(keptLines, fmt.Sprint("kept ", len(keptLines)))
		body := encodeJSONPush(newStream(labels{"app": "shop", "pod": fmt.Sprint(len(keptLines))}, baseTime, append(lines, keptLines[len(keptLines)-1])...))
		waitUntil(t, "the push is accepted", func() bool { return client.sendJSONPush(body).statusCode == http.StatusNoContent })
	}
	// A small tenant writes to one partition, which may not have the node.
	var tenants []string
	waitUntil(t, "the node has the text", func() bool {
		tenants = append(tenants, fmt.Sprint("tenant-", len(tenants)))
		cluster.getClient(t, 0, tenants[len(tenants)-1]).push(newStream(labels{"app": "shop"}, baseTime, secretText))
		return hasTextInWAL(t, replaced, secretText)
	})
	pushLines(secretText)
	replaced.Kill()
	client.requestDeletion(secretLineQuery)
	for _, tenantID := range tenants {
		cluster.runAdmin(t, "tenant", "delete", tenantID, "--confirm").requireExit(0)
	}
	for _, tenantID := range append(tenants, "acme") {
		pushLines()
		cluster.waitUntilProcessed(t, tenantID)
	}
	requireEqual(t, []string{"wal"}, cluster.findStoredText(t, secretText))

	restartProcesses(t, replaced)
	waitUntil(t, "the node has erased its WAL", func() bool { return !hasTextInWAL(t, replaced, secretText) })
	// The node may have flushed its old records first.
	waitUntil(t, "the text is removed without a command", func() bool { return cluster.findStoredText(t, secretText) == nil })
	requireEqual(t, slices.Sorted(slices.Values(keptLines)), slices.Sorted(slices.Values(client.queryLines(`{app="shop"}`))))
}

// The ring cannot show such a disk if its node has meanwhile run on an empty one, or if it is a snapshot.
func TestDiskThatReturnsAfterTheQueryWasErasedBringsBackNoDeletedLine(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{
		NodeCount: 4, ServeArguments: []string{"--flush-interval=1h", "--dead-node-timeout=3s"},
	})
	replaced, tenantID, tenantCount := cluster.Nodes[3], "", 0
	// A small tenant writes to one partition, which may not have the node.
	waitUntil(t, "the node has the text", func() bool {
		tenantID, tenantCount = fmt.Sprint("tenant-", tenantCount), tenantCount+1
		cluster.getClient(t, 0, tenantID).push(newStream(labels{"app": "shop"}, baseTime, secretText, "kept "+tenantID+"."))
		return hasTextInWAL(t, replaced, "kept "+tenantID+".")
	})
	client := cluster.getClient(t, 0, tenantID)
	cluster.runAdmin(t, "tenant", "set", tenantID, "delete_request_cancel_period=1ms").requireExit(0)
	replaced.Kill()
	client.requestDeletion(secretLineQuery)
	cluster.waitUntilProcessed(t, tenantID)

	store, err := bucket.Open(bucket.Config{URL: cluster.BucketURL, CredentialsFile: cluster.CredentialsFile})
	requireNoError(t, err)
	registry := tenant.NewRegistry(store)
	for _, sweepTime := range []time.Time{time.Now(), time.Now().Add(25 * time.Hour)} {
		requireNoError(t, registry.Refresh(t.Context()))
		requireNoError(t, registry.EraseQueries(t.Context(), tenantID, registry.GetLifecycle(tenantID), sweepTime))
	}
	requireEqual(t, "", registry.GetLifecycle(tenantID).DeleteRequests[0].Query)

	restartProcesses(t, replaced)
	waitUntil(t, "the node has erased its WAL", func() bool { return !hasTextInWAL(t, replaced, secretText) })
	cluster.compact(t, 3)
	requireEqual(t, []string{"kept " + tenantID + "."}, cluster.getClient(t, 3, tenantID).queryLines(`{app="shop"}`))
}
