package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

func (c testCluster) clearDiskCaches(t *testing.T) {
	for _, node := range c.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "object-cache", "*"))
		requireNoError(t, err)
		for _, path := range paths {
			requireNoError(t, os.RemoveAll(path))
		}
	}
}

func TestFirstRecentSearchNeedsNoBucket(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	attemptCount := 0
	// A commit waits only briefly for a busy node, so an attempt on a loaded machine may need the bucket.
	waitUntil(t, "every node answers a new tenant's first searches in an outage", func() bool {
		attemptCount++
		tenant, lines := fmt.Sprint("tenant-", attemptCount), []string{"compacted", "flushed", "unflushed"}
		pushLine := func(index int) {
			cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "recent"}, time.Now(), lines[index]))
		}
		pushLine(0)
		cluster.flush(t)
		cluster.compact(t, 0)
		pushLine(1)
		cluster.flush(t)
		cluster.Objstore.Kill()
		defer restartProcesses(t, cluster.Objstore)
		pushLine(2)

		start := "start=" + formatTime(time.Now().Add(-15*time.Minute))
		for nodeIndex := range cluster.Nodes {
			client := cluster.getClient(t, nodeIndex, tenant)
			if client.get("query_range", `query={app="recent"}`, start).statusCode == http.StatusServiceUnavailable {
				return false
			}
			requireEqual(t, lines, client.queryLines(`{app="recent"}`, start))
			requireEqual(t, "3", client.queryValue(`sum(count_over_time({app="recent"}[15m]))`, time.Now()))
		}
		return true
	})
}
