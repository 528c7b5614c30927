package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster"
)

// The PUT of a paused writer arrives after the removal, and a rebuild then lists its object.
func TestLateUploadOfDeletedLinesIsHiddenAndSwept(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=1h"}})
	client, store := cluster.getClient(t, 0, "acme"), cluster.openBucket(t)
	cluster.runAdmin(t, "tenant", "set", "acme", "delete_request_cancel_period=1ms").requireExit(0)
	client.push(newStream(labels{"app": "shop"}, baseTime, secretText, "kept"))
	cluster.flush(t)
	cluster.compact(t, 0)
	uploads := map[string][]byte{}
	for _, key := range listKeys(t, store, "tenants/") {
		data, _, err := store.Get(t.Context(), key, "")
		requireNoError(t, err)
		uploads[key] = data
	}
	client.requestDeletion(secretLineQuery)
	cluster.waitUntilProcessed(t, "acme")
	for key, data := range uploads {
		requireNoError(t, store.Put(t.Context(), key, data))
	}
	knownbug.Expect(t, "A late upload outlasts a deletion", "but the text is in", func() error {
		if kinds := cluster.findStoredText(t, secretText); kinds != nil && strings.Contains(string(client.get("delete").body), "processed") {
			return fmt.Errorf("the request is processed, but the text is in %q", kinds)
		}
		return nil
	})

	requireNoError(t, store.Delete(t.Context(), catalog.ManifestKey("acme")))
	cluster.runAdmin(t, "rebuild", catalog.ManifestKey("acme"), "--confirm").requireExit(0)
	var cacheFiles []string
	waitUntil(t, "a search has cached the late object", func() bool {
		requireEqual(t, []string{"kept"}, client.queryLines(`{app="shop"} |~ "."`))
		cacheFiles = cluster.listCacheFiles(t)
		return len(cacheFiles) > 0
	})
	for range 2 {
		requireEqual(t, []string{"kept"}, client.queryLines(`{app="shop"}`))
		cluster.compact(t, 0)
	}
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
	cluster.waitUntilProcessed(t, "acme")
	if slices.ContainsFunc(cluster.listCacheFiles(t), func(path string) bool { return slices.Contains(cacheFiles, path) }) {
		t.Errorf("one of the cache files %v remains", cacheFiles)
	}
}

// No node knows of the upload, as after a restart of the one that has made it. Its only line may be later than the tenant's deletion.
func TestLateLevel0ObjectIsRemovedWithoutAnOperator(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--compaction-interval=1s", "--publish-interval=1h"}})
	client, store := cluster.getClient(t, 0, "acme"), cluster.openBucket(t)
	client.push(newStream(labels{"app": "shop"}, time.Now().Add(9*time.Minute), secretText))
	cluster.flush(t)
	key := listKeys(t, store, "level0/")[0]
	data, _, err := store.Get(t.Context(), key, "")
	requireNoError(t, err)
	cluster.runAdmin(t, "tenant", "delete", "acme", "--confirm", "--wait").requireExit(0)
	cluster.runAdmin(t, "tenant", "resume", "acme").requireExit(0)
	client.push(newStream(labels{"app": "shop"}, time.Now(), "kept"))

	partition, id, _ := catalog.ParseLevel0Key(key)
	id.Sequence += 1000
	// The request cannot become processed again while a node is down.
	cluster.Nodes[2].Kill()
	requireNoError(t, store.Put(t.Context(), catalog.Level0Key(partition, id), data))
	waitUntil(t, "the request is due again", func() bool { return strings.Contains(string(client.get("delete").body), "received") })
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	restartProcesses(t, cluster.Nodes...)
	cluster.waitUntilProcessed(t, "acme")
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
	requireEqual(t, []string{"kept"}, client.queryLines(`{app="shop"}`, "end="+formatTime(time.Now().Add(time.Hour))))
}
