package objectcache

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/sched/fairqueue"
)

const (
	// minRequestWeight stands for the cost of a request apart from its bytes.
	minRequestWeight = 128 << 10
	minWindowBytes   = maxRequestBytes
	// A request is slow if it takes more than twice the base latency, plus maxQueueDelay, plus the transfer time at
	// minBytesPerSecond.
	maxQueueDelay     = 150 * time.Millisecond
	minBytesPerSecond = 20 << 20
	// The base latency is the lowest of the last one or two baseLatencyPeriod, and at most maxBaseLatency.
	baseLatencyPeriod = time.Minute
	maxBaseLatency    = 500 * time.Millisecond
	// The window changes once in a round, which has at least minRoundDuration and minRoundRequests.
	minRoundDuration   = 100 * time.Millisecond
	minRoundRequests   = 4
	saturationDuration = 10 * time.Second
)

// window limits the reads in flight to one endpoint of the bucket. It halves their bytes while most of them are slow,
// so that the queue forms here, where it is fair by tenant, and not in the store, where it delays every tenant and the
// flushes too.
type window struct {
	bytes, requests *fairqueue.Semaphore
	maxBytes        int64

	mutex     sync.Mutex
	sizeBytes int64
	round     round
	// reducedAt is the time of the last reduction. Requests that began earlier say nothing about its effect.
	reducedAt time.Time
	// minLatencies holds the lowest latency of the previous period, and of the one that began at periodStart.
	minLatencies [2]time.Duration
	periodStart  time.Time
}

// round summarizes the requests since the window was last reconsidered.
type round struct {
	start                   time.Time
	requestCount, slowCount int
	peakBytes               int64
}

// windowPermit is the room for one request.
type windowPermit struct{ bytes, request fairqueue.Permit }

func (p *windowPermit) release() {
	p.request.Release()
	p.bytes.Release()
}

func newWindow(maxRequests int64) *window {
	maxBytes := maxRequests * maxRequestBytes
	return &window{
		bytes: fairqueue.New(fairqueue.Config{Capacity: maxBytes}), requests: fairqueue.New(fairqueue.Config{Capacity: maxRequests}),
		maxBytes: maxBytes, sizeBytes: maxBytes, minLatencies: [2]time.Duration{maxBaseLatency, maxBaseLatency},
	}
}

// acquire waits for the room for a read of length bytes.
func (w *window) acquire(ctx context.Context, account *Account, length int64) (permit windowPermit, err error) {
	request := fairqueue.Request{Tenant: account.Tenant, Priority: account.Priority}
	bytes := request
	bytes.Weight = min(max(length, minRequestWeight), minWindowBytes)
	if permit.bytes, err = w.bytes.Acquire(ctx, bytes); err != nil {
		return permit, err
	}
	if permit.request, err = w.requests.Acquire(ctx, request); err != nil {
		permit.release()
	}
	return permit, err
}

// isSaturated reports whether most reads were slow within the last saturationDuration.
func (w *window) isSaturated() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.reducedAt) < saturationDuration
}

func getTransferTime(length int64) time.Duration {
	return time.Duration(length) * time.Second / minBytesPerSecond
}

// recordRequest adapts the window to a read of length bytes that ran from start to end, and still holds its permit.
// A failed read counts as slow.
func (w *window) recordRequest(start, end time.Time, length int64, hasFailed bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if start.Before(w.reducedAt) {
		return
	}
	heldBytes, _ := w.bytes.GetLoad()
	w.round.peakBytes = max(w.round.peakBytes, heldBytes)
	w.round.requestCount++
	if hasFailed || w.isSlow(end.Sub(start), length, end) {
		w.round.slowCount++
	}
	if w.round.requestCount < minRoundRequests || end.Sub(w.round.start) < minRoundDuration {
		return
	}
	if 2*w.round.slowCount > w.round.requestCount {
		w.sizeBytes, w.reducedAt = max(min(w.sizeBytes, w.round.peakBytes)/2, minWindowBytes), end
	} else if 4*w.round.slowCount < w.round.requestCount {
		w.sizeBytes = min(w.sizeBytes+w.sizeBytes/4, w.maxBytes)
	}
	w.bytes.SetCapacity(w.sizeBytes)
	w.round = round{start: end}
}

// isSlow adds latency to the base latency, and compares the two. It requires w.mutex.
func (w *window) isSlow(latency time.Duration, length int64, now time.Time) bool {
	if now.Sub(w.periodStart) > baseLatencyPeriod {
		w.minLatencies, w.periodStart = [2]time.Duration{w.minLatencies[1], maxBaseLatency}, now
	}
	w.minLatencies[1] = min(w.minLatencies[1], latency)
	baseLatency := min(w.minLatencies[0], w.minLatencies[1])
	return latency > 2*baseLatency+maxQueueDelay+getTransferTime(length)
}
