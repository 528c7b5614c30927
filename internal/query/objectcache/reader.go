// Package objectcache reads byte ranges of immutable objects. It caches them, shares concurrent reads of one range,
// coalesces nearby ranges into one request, hedges slow requests, and divides what the store can
// serve fairly by tenant.
package objectcache

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/peer/hedge"
)

const (
	// maxShardRequests lets a cold query read some hundred objects in two round trips. Several shards divide twice as
	// many requests, but each has at least minShardRequests.
	maxShardRequests   = 128
	minShardRequests   = 32
	maxRequestAttempts = 3
	minHedgeDelay      = 50 * time.Millisecond
	// hedgeLatencyFactor is the multiple of the mean latency after which a request is hedged.
	hedgeLatencyFactor = 3
	// A request of at most maxDelayedCancellationBytes continues for cancellationDelay when nobody needs it any more.
	// Canceling it closes its connection, and a new one costs more than the rest of the response.
	maxDelayedCancellationBytes = 256 << 10
	cancellationDelay           = 2 * time.Second
)

// Extent is a byte range of an object.
type Extent struct {
	Key            string
	Offset, Length int64
}

// Account attributes reads to one query. Its counters include hedged requests.
type Account struct {
	Tenant string
	// Priority orders the reads of one tenant, lowest first.
	Priority                int64
	RequestCount, ByteCount atomic.Int64
}

// Error is a failed read of the object Key.
type Error struct {
	Key   string
	Cause error
}

func (e *Error) Error() string { return e.Cause.Error() }
func (e *Error) Unwrap() error { return e.Cause }

// Reader makes the bucket requests of all caches of a node.
type Reader struct {
	bucket *bucket.Sharded
	// windows is indexed by shard, so that no read waits for another shard.
	windows []*window
	// meanLatency is a moving average in nanoseconds.
	meanLatency atomic.Int64
	hedgeBudget hedge.Budget
}

// NewReader returns a reader of store.
func NewReader(store *bucket.Sharded) *Reader {
	windows := make([]*window, store.GetShardCount())
	for index := range windows {
		windows[index] = newWindow(min(max(2*maxShardRequests/int64(len(windows)), minShardRequests), maxShardRequests))
	}
	return &Reader{bucket: store, windows: windows}
}

// GetMeanLatency returns the recent mean duration of a request.
func (r *Reader) GetMeanLatency() time.Duration { return time.Duration(r.meanLatency.Load()) }

// CountSaturatedShards returns the number of shards on which most reads were slow recently. Hedges add to their load.
func (r *Reader) CountSaturatedShards() (count int64) {
	for _, shard := range r.windows {
		if shard.isSaturated() {
			count++
		}
	}
	return count
}

func (r *Reader) readExtent(ctx context.Context, account *Account, extent Extent) ([]byte, error) {
	shard := r.windows[r.bucket.GetShardIndex(extent.Key)]
	firstPermit, err := shard.acquire(ctx, account, extent.Length)
	if err != nil {
		return nil, err
	}
	delay := max(minHedgeDelay, hedgeLatencyFactor*r.GetMeanLatency()) + getTransferTime(extent.Length)
	r.hedgeBudget.AddRequest()
	policy := hedge.Policy{
		MaxAttempts:  maxRequestAttempts,
		PollInterval: delay,
		ShouldHedge: func(attempt int, elapsed time.Duration) bool {
			return (attempt == 0 || elapsed > 8*delay) && !shard.isSaturated() && r.hedgeBudget.TrySpend()
		},
		IsRetryable: func(err error) bool { return !errors.Is(err, bucket.ErrNotFound) && ctx.Err() == nil },
	}
	return hedge.Run(ctx, policy, func(ctx context.Context, attempt int) (_ []byte, err error) {
		permit := firstPermit
		if attempt > 0 {
			if permit, err = shard.acquire(ctx, account, extent.Length); err != nil {
				return nil, err
			}
		}
		defer permit.release()
		if deadline, hasDeadline := ctx.Deadline(); ctx.Err() != nil || hasDeadline && time.Until(deadline) < r.GetMeanLatency() {
			// The response would come too late. The caller gets the error of ctx.
			permit.release()
			<-ctx.Done()
			return nil, context.Cause(ctx)
		}
		return r.sendRequest(ctx, shard, account, extent)
	})
}

// sendRequest reads extent from the bucket. The caller holds a permit of shard.
func (r *Reader) sendRequest(ctx context.Context, shard *window, account *Account, extent Extent) ([]byte, error) {
	requestContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var delay time.Duration
	if extent.Length <= maxDelayedCancellationBytes {
		delay = cancellationDelay
	}
	defer context.AfterFunc(ctx, func() { time.AfterFunc(delay, cancel) })()
	account.RequestCount.Add(1)
	account.ByteCount.Add(extent.Length)
	start, data := time.Now(), make([]byte, extent.Length)
	err := r.bucket.ReadRange(requestContext, extent.Key, extent.Offset, data)
	end := time.Now()
	shard.recordRequest(start, end, extent.Length, err != nil && requestContext.Err() == nil && !errors.Is(err, bucket.ErrNotFound))
	if err != nil {
		return nil, &Error{extent.Key, err}
	}
	r.meanLatency.Add((int64(min(end.Sub(start), time.Second)) - r.meanLatency.Load()) / 16)
	return data, nil
}
