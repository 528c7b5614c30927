package query_test

import (
	"context"
	"errors"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/logs"
)

func TestAvoidedWorkerScansItsCachedObjectsInABucketOutage(t *testing.T) {
	const objectCount = 60
	c := newTestCluster(t, 6, func(config *query.Config) {
		config.DiskCache = mustSucceed(diskcache.Open(diskcache.Config{
			Directory: t.TempDir(), GetFreeBytes: func(string) (int64, error) { return 1 << 40, nil },
		}))
	})
	for index := range int64(objectCount) {
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart + index, Line: []byte("line")}}})
		c.flushPartition(0, 0)
		c.publishPartition(0)
	}
	coordinator, request := c.queriers[0], newLogRequest(`{app="web"}`, logs.Backward, 1000)
	mustSucceed(coordinator.Logs.QueryLogs(t.Context(), request))

	coordinator.config.Peers.Eject(c.queriers[1].config.Self, len(c.queriers))
	c.store.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
		return errors.New("the bucket is down")
	})
	if result, err := coordinator.Logs.QueryLogs(t.Context(), request); err != nil || len(result.Entries) != objectCount {
		t.Errorf("expected %d entries, actual result %v and error %v", objectCount, result, err)
	}
}
