package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/query/wire"
)

func TestReadsOfATenantDoNotFillTheBucketQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 10 * time.Millisecond
		store := buckettest.NewMemory()
		var requestCount atomic.Int64
		store.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
			requestCount.Add(1)
			time.Sleep(latency)
			return apply()
		})
		reader := newBucketReader(Config{Bucket: bucket.NewSharded(store)})
		readByte := func(tenant string) {
			_, _ = reader.readExtent(t.Context(), &Task{header: wire.Header{Tenant: tenant}}, "key", block.Extent{Length: 1})
		}
		var reads sync.WaitGroup
		defer reads.Wait()
		for range 10 * maxShardRequests {
			reads.Go(func() { readByte("busy") })
		}
		synctest.Wait()
		start, runningCount := time.Now(), requestCount.Load()
		readByte("other")
		if runningCount != maxShardRequests || time.Since(start) > latency {
			t.Errorf("%d requests ran at once, and another tenant's read took %s", runningCount, time.Since(start))
		}
	})
}
