package query_test

import (
	"context"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

// Only the first node cannot read manifests. Readiness does not depend on the bucket, so it keeps receiving queries.
func TestCoordinatorWithoutTheBucketAnswersThroughItsPeers(t *testing.T) {
	unreachable := buckettest.NewMemory()
	unreachable.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
		return status.Errorf(status.Unavailable, "injected outage")
	})
	c := newTestCluster(t, 3, func(config *query.Config) {
		if config.Self.ID == "node-0" {
			config.Catalog = catalog.New(catalog.Config{Bucket: bucket.NewSharded(unreachable)})
		}
	})
	c.pushNumberedLines(1, 1)
	c.flushAll(0)
	for partition := range partitionCount {
		c.publishPartition(partition)
	}
	queryThrough := func(nodeIndex int) error {
		result, err := c.queriers[nodeIndex].Logs.QueryLogs(t.Context(), newLogRequest(`{app=~".+"}`, logs.Forward, 1))
		if err == nil && len(result.Entries) == 0 {
			t.Error("the result is empty, expected one entry")
		}
		return err
	}
	require.NoError(t, queryThrough(1))
	knownbug.Expect(t, "A node without the bucket fails the queries that need it", func() error { return queryThrough(0) })
}
