package test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestTailSendsEachEntryOnceWhileItsTenantIsPacked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--publish-interval=1s"}})
	client := cluster.getClient(t, 0, "acme")
	client.pushProtobuf(tailedQuery, "backlog")
	tail := client.openTail(tailedQuery)
	tail.requireLines("backlog")
	const tenantCount, clientCount = 1000, 50
	var pushes sync.WaitGroup
	for first := range clientCount {
		pushes.Go(func() {
			for index := first; index < tenantCount; index += clientCount {
				cluster.getClient(t, 1, fmt.Sprint("small-", index)).pushProtobuf(tailedQuery, "line")
			}
		})
	}
	pushes.Wait()
	client.push(newStream(tailedLabels, baseTime.Add(-time.Hour), "late"))
	cluster.flush(t)
	waitUntil(t, "every entry is packed", func() bool {
		var entryCount float64
		for node := range cluster.Nodes {
			entryCount += cluster.getMetric(t, node, "ringlog_compactor_packed_entries_total")
		}
		return entryCount >= tenantCount+2
	})
	tail.requireLines("late")
	tail.requireNoRepeats()
}
