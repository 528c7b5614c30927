package query_test

import (
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/transport"
)

// A starting node accepts connections, and serves only probes.
func TestSearchOutlastsAnyNumberOfStartingWorkers(t *testing.T) {
	const nodeCount = 6
	// The ready node is among the first three workers of the object in about half of the clusters.
	const maxClusterCount = 120
	var err error
	for clusterIndex := 0; clusterIndex < maxClusterCount && err == nil; clusterIndex++ {
		readyIndex := clusterIndex % nodeCount
		c := newTestCluster(t, nodeCount)
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart}}})
		c.flushPartition(0, 0)
		c.publishPartition(0)
		for index, server := range c.servers {
			if index != readyIndex {
				server.SetExclusiveMethod(&transport.MethodProbe)
			}
		}
		_, err = c.queriers[readyIndex].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 10))
	}
	knownbug.Expect(t, "A starting zone can fail the queries of other zones", "does not serve RPC method",
		func() error { return err })
}
