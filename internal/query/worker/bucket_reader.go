package worker

import (
	"cmp"
	"context"
	"errors"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/peer"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/status"
)

const (
	// maxShardRequests lets a cold query read some hundred objects in a few round trips. Further reads queue by tenant here,
	// instead of in the store.
	maxShardRequests = 64
	// spareShardRequests are further requests that no single tenant gets, since its reads may all wait for a throttled prefix.
	spareShardRequests   = 32
	defaultMinHedgeDelay = 50 * time.Millisecond
	// minBytesPerSecond is the transfer rate that does not make a read late.
	minBytesPerSecond = 20 << 20
)

// bucketReader makes the bucket requests of all tasks of a node.
type bucketReader struct {
	store *bucket.Sharded
	// requests is indexed by shard, so that no read waits for another shard.
	requests []*fairqueue.Semaphore
	shards   *peer.Table[int]
	latency  peer.Latency
	// minHedgeDelay is Config.MinReadHedgeDelay.
	minHedgeDelay time.Duration
}

func newBucketReader(config Config) *bucketReader {
	store := config.Bucket
	r := &bucketReader{store: store, shards: peer.NewTable(func(int) peer.Condition { return peer.Healthy })}
	r.minHedgeDelay = cmp.Or(config.MinReadHedgeDelay, defaultMinHedgeDelay)
	for range store.GetShardCount() {
		r.requests = append(r.requests, fairqueue.New(fairqueue.Config{Capacity: maxShardRequests + spareShardRequests, TenantCapacity: maxShardRequests}))
	}
	return r
}

// readExtent returns the bytes in a buffer of package bufferpool.
func (r *bucketReader) readExtent(ctx context.Context, task *Task, key string, extent block.Extent) ([]byte, error) {
	shard := r.store.GetShardIndex(key)
	permit, err := r.requests[shard].Acquire(ctx, fairqueue.Request{Tenant: task.header.Tenant, Priority: task.header.Priority})
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	if task.hasSeenCorruption {
		ctx = bucket.WithRepeatedReads(ctx)
	}
	data, err := peer.Call(ctx, r.shards, peer.Request[int]{
		Targets: []int{shard, shard}, Latency: &r.latency, MinHedgeDelay: r.minHedgeDelay,
		SizeTime: time.Duration(extent.Length) * time.Second / minBytesPerSecond,
		// Package bucket has retried already.
		IsRetryable: func(error) bool { return false },
	}, func(ctx context.Context, _ int) ([]byte, error) {
		task.bucketRequests.Add(1)
		task.bucketBytes.Add(extent.Length)
		data := bufferpool.Get(int(extent.Length))[:extent.Length]
		return data, r.store.ReadRange(ctx, key, extent.Offset, data)
	})
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return nil, &snapshot.StaleError{ObjectKey: key, Message: "object " + key + " is missing"}
	case err != nil && ctx.Err() == nil && !errors.Is(err, bucket.ErrRejected):
		return nil, status.Errorf(status.Unavailable, "%w", err)
	}
	return data, err
}
