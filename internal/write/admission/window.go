package admission

import (
	"cmp"
	"sync"
	"time"
)

// baseLatencyPeriod is half of the time for which a Window remembers its lowest latency.
const baseLatencyPeriod = 30 * time.Second

// Pushes of bursts that take yieldFactor times the target delay shrink their limit below Window.minBytes, down to one push at a time. A
// size that follows the number of cores says nothing about the capacity of links and disks.
const (
	yieldFactor   = 2
	minYieldBytes = 32 << 10
)

// Window is the flow control of pushes. It bounds the bytes that one node has in progress anywhere in the cluster. Under
// overload the other pushes wait here, where they are ordered and can be refused before they have cost anything, and not
// in the sockets and WAL queues that all tenants share (I9).
//
// Like a TCP congestion window, the limit shrinks with each push whose latency shows too much queueing, and grows with
// each other one while pushes wait. It settles where the median push is at the target. Latency includes the queues of
// the kernel and the network, which no receiver can measure. It is safe for concurrent use.
type Window struct {
	minBytes    int64
	isForBursts bool

	mutex                 sync.Mutex
	targetDelay           time.Duration
	limitBytes, heldBytes int64
	// ordinaryBytes is the part of heldBytes that is not for oversized pushes.
	ordinaryBytes int64
	// tenantBytes divides heldBytes. It has no zero values.
	tenantBytes map[string]int64
	// countedBytes caches the sum of tenantBytes, by the limit for each element.
	countedBytes map[int64]int64
	// queues has no empty elements. waiterCount sums their waiters.
	queues       map[string]*tenantQueue
	waiterCount  int
	lastSequence uint64
	released     throughput
	// baseLatencies holds the lowest latency since periodStart, and that of the period before. It is what a slow disk or a
	// long link costs without any queueing.
	baseLatencies [2]time.Duration
	periodStart   time.Time
	// overloadTime is when a push was last refused, and congestionTime when one last made the limit yield.
	overloadTime, congestionTime time.Time
	// resumeTime is the end of the last pause.
	resumeTime time.Time
}

// WindowRequest describes one push.
type WindowRequest struct {
	Tenant string
	// Bytes is positive.
	Bytes int64
	// Priority orders the tenants, lowest first. Among equal ones, the tenant that holds the least goes first. It is the admitted
	// multiple of the baseline for a tenant above it, and otherwise 0.
	Priority float64
	// IsExcess means that the tenant is bursting, so that an overload shortens its queue. Slow uploads can hide for
	// seconds that it is above its baseline.
	IsExcess bool
	// IsPrefetched means that the body crosses the link even if the push is refused, unlike those of most other pushes.
	IsPrefetched bool
}

// NewWindow returns a window whose limit starts at minBytes.
func NewWindow(minBytes int64, targetDelay time.Duration) *Window {
	return &Window{
		minBytes: minBytes, targetDelay: targetDelay, limitBytes: minBytes,
		tenantBytes: map[string]int64{}, countedBytes: map[int64]int64{}, queues: map[string]*tenantQueue{},
	}
}

// NewBurstWindow returns a window for the pushes of bursting tenants, which yields to other traffic and refuses early.
func NewBurstWindow(minBytes int64, targetDelay time.Duration) *Window {
	w := NewWindow(minBytes, targetDelay)
	w.isForBursts = true
	return w
}

// SetTargetDelay changes the target. A lower one also removes the growth of the limit.
func (w *Window) SetTargetDelay(targetDelay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if targetDelay < w.targetDelay {
		w.limitBytes = min(w.limitBytes, w.minBytes)
	}
	w.targetDelay = targetDelay
}

// GetUsage returns the limit and the number of waiting pushes.
func (w *Window) GetUsage() (limitBytes int64, waiterCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limitBytes, w.waiterCount
}

// GetBaseLatency returns the lowest recent latency.
func (w *Window) GetBaseLatency() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(w.baseLatencies[0], w.baseLatencies[1])
}

// Release returns the bytes of request, and adjusts the limit unless latency is 0.
func (w *Window) Release(request WindowRequest, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.advance(now)
	if latency > 0 {
		// A push can wait for the whole of one sync before its own begins, so twice the base is no queueing yet.
		switch delay := latency - 2*min(w.baseLatencies[0], w.baseLatencies[1], w.targetDelay*5); {
		case w.isForBursts && delay > yieldFactor*w.targetDelay:
			w.congestionTime = now
			w.limitBytes = max(w.limitBytes-request.Bytes/2, min(minYieldBytes, w.minBytes))
		case w.limitBytes < w.minBytes:
			w.limitBytes = min(w.limitBytes+request.Bytes/4, w.minBytes)
		case delay > w.targetDelay:
			w.limitBytes = max(w.limitBytes-request.Bytes/2, w.minBytes)
		case w.waiterCount > 0:
			w.limitBytes += request.Bytes / 2
		}
	}
	w.released.addBytes(request.Bytes)
	w.addBytes(request.Tenant, -request.Bytes)
	w.grantWaiters()
}

// RecordLatency offers the whole latency of a stored push as the base. Any other push may have waited for no disk, and would
// make all stored ones look late.
func (w *Window) RecordLatency(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.periodStart.IsZero() {
		w.baseLatencies[0] = latency
	}
	if now := time.Now(); now.Sub(w.periodStart) >= baseLatencyPeriod {
		w.baseLatencies = [2]time.Duration{latency, w.baseLatencies[0]}
		w.periodStart = now
	}
	w.baseLatencies[0] = min(w.baseLatencies[0], latency)
}

// The remaining methods require w.mutex.

func (w *Window) addBytes(tenant string, byteCount int64) {
	clear(w.countedBytes)
	w.heldBytes += byteCount
	if !w.isOversized(max(byteCount, -byteCount)) {
		w.ordinaryBytes += byteCount
	}
	w.tenantBytes[tenant] += byteCount
	if w.tenantBytes[tenant] == 0 {
		delete(w.tenantBytes, tenant)
	}
}

// getLimitBytes returns the limit for request. A tenant that gets less than its baseline does not yield below w.minBytes.
func (w *Window) getLimitBytes(request WindowRequest) int64 {
	if request.Priority < 1 {
		return max(w.limitBytes, w.minBytes)
	}
	return w.limitBytes
}

// getShareBytes returns how much of limitBytes one tenant can take, so that its slow pushes never block all others.
func getShareBytes(limitBytes int64) int64 { return limitBytes * 3 / 4 }

// isOversized reports whether one push of byteCount takes a tenant's whole share of w.minBytes.
func (w *Window) isOversized(byteCount int64) bool { return byteCount >= getShareBytes(w.minBytes) }

func (w *Window) canGrant(request WindowRequest) bool {
	limitBytes := w.getLimitBytes(request)
	shareBytes := getShareBytes(limitBytes)
	if w.tenantBytes[request.Tenant] >= shareBytes {
		return false
	}
	// For an ordinary push, the oversized pushes of all tenants together count as one share. Those take seconds, and would otherwise
	// close the window of a node whose cores are idle.
	if w.heldBytes < limitBytes || !w.isOversized(request.Bytes) && w.ordinaryBytes < limitBytes-shareBytes {
		return true
	}
	// grantWaiters asks for each waiting tenant, so a sum for each would take quadratic time under the mutex.
	countedBytes, isCached := w.countedBytes[shareBytes]
	if !isCached {
		for _, byteCount := range w.tenantBytes {
			countedBytes += min(byteCount, shareBytes)
		}
		w.countedBytes[shareBytes] = countedBytes
	}
	return countedBytes < limitBytes
}

// grantWaiters restores the invariant that the first waiter of no tenant could be granted.
func (w *Window) grantWaiters() {
	for {
		var next *tenantQueue
		for _, queue := range w.queues {
			if len(queue.waiters) > 0 && (next == nil || w.compareQueues(queue, next) < 0) && w.canGrant(queue.waiters[0].WindowRequest) {
				next = queue
			}
		}
		if next == nil {
			return
		}
		waiter := next.waiters[0]
		w.removeWaiter(next, 0)
		w.addBytes(waiter.Tenant, waiter.Bytes)
		close(waiter.granted)
	}
}

func (w *Window) compareQueues(a, b *tenantQueue) int {
	first, second := a.waiters[0], b.waiters[0]
	return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(w.tenantBytes[first.Tenant], w.tenantBytes[second.Tenant]),
		cmp.Compare(first.sequence, second.sequence))
}
