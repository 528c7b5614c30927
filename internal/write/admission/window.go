package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// baseLatencyPeriod is half of the time for which a Window remembers its lowest latency.
const baseLatencyPeriod = 30 * time.Second

// A timeout lasts tickCount ticks, which outlasts a stall. For excess pushes it lasts overloadTickCount within overloadDuration of
// the last such timeout: under lasting overload, a long wait only fills the memory with bodies that are refused in the end.
const (
	tickCount         = 10
	overloadTickCount = 2
	overloadDuration  = 2 * time.Second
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
	targetDelay time.Duration

	mutex                 sync.Mutex
	limitBytes, heldBytes int64
	// ordinaryBytes is the part of heldBytes that is not for oversized pushes.
	ordinaryBytes int64
	// tenantBytes divides heldBytes. It has no zero values.
	tenantBytes map[string]int64
	// waiters is in arrival order.
	waiters []*windowWaiter
	// baseLatencies holds the lowest latency since periodStart, and that of the period before. It is what a slow disk or a
	// long link costs without any queueing.
	baseLatencies [2]time.Duration
	periodStart   time.Time
	// overloadTime is when an excess push last timed out.
	overloadTime time.Time
}

// WindowRequest describes one push.
type WindowRequest struct {
	Tenant string
	Bytes  int64
	// Priority orders the waiters, lowest first. Among equal ones, the tenant that holds the least goes first.
	Priority float64
	// IsExcess means that the tenant is above its baseline.
	IsExcess bool
}

type windowWaiter struct {
	WindowRequest
	granted chan struct{}
}

// NewWindow returns a window whose limit starts at minBytes and never falls below that.
func NewWindow(minBytes int64, targetDelay time.Duration) *Window {
	return &Window{minBytes: minBytes, targetDelay: targetDelay, limitBytes: minBytes, tenantBytes: map[string]int64{}}
}

// GetUsage returns the limit and the number of waiting pushes.
func (w *Window) GetUsage() (limitBytes int64, waiterCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limitBytes, len(w.waiters)
}

// GetBaseLatency returns the lowest recent latency.
func (w *Window) GetBaseLatency() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(w.baseLatencies[0], w.baseLatencies[1])
}

// Acquire waits until it holds request.Bytes, however many. It returns false if timeout passes or ctx ends first.
func (w *Window) Acquire(ctx context.Context, request WindowRequest, timeout time.Duration) bool {
	w.mutex.Lock()
	if (w.hasRoomBesideOversized(request) || w.hasRoom()) && w.isBelowShare(request.Tenant) {
		w.addBytes(request.Tenant, request.Bytes)
		w.mutex.Unlock()
		return true
	}
	waiter := &windowWaiter{request, make(chan struct{})}
	w.waiters = append(w.waiters, waiter)
	w.mutex.Unlock()

	// A ticker drops the ticks that a paused process misses, so a pause refuses no push.
	ticker := time.NewTicker(max(timeout/tickCount, 1))
	defer ticker.Stop()
	for tick := 0; tick < tickCount && (tick < overloadTickCount || !request.IsExcess || !w.isOverloaded()); tick++ {
		select {
		case <-waiter.granted:
			return true
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(w.waiters, waiter)
	if index >= 0 {
		w.waiters = slices.Delete(w.waiters, index, index+1)
		if request.IsExcess && ctx.Err() == nil {
			w.overloadTime = time.Now()
		}
	}
	return index < 0
}

func (w *Window) isOverloaded() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.overloadTime) < overloadDuration
}

// Release returns the bytes of request, and adjusts the limit unless latency is 0.
func (w *Window) Release(request WindowRequest, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if latency > 0 {
		// A push can wait for the whole of one sync before its own begins, so twice the base is no queueing yet.
		if latency > w.targetDelay+2*min(w.baseLatencies[0], w.baseLatencies[1], w.targetDelay*5) {
			w.limitBytes = max(w.limitBytes-request.Bytes/2, w.minBytes)
		} else if len(w.waiters) > 0 {
			w.limitBytes += request.Bytes / 2
		}
	}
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
	w.heldBytes += byteCount
	if !w.isOversized(max(byteCount, -byteCount)) {
		w.ordinaryBytes += byteCount
	}
	w.tenantBytes[tenant] += byteCount
	if w.tenantBytes[tenant] == 0 {
		delete(w.tenantBytes, tenant)
	}
}

// getShareBytes returns how much of the limit one tenant can take, so that its slow pushes never block all others.
func (w *Window) getShareBytes() int64 { return w.limitBytes * 3 / 4 }

func (w *Window) isBelowShare(tenant string) bool { return w.tenantBytes[tenant] < w.getShareBytes() }

// isOversized reports whether one push of byteCount takes a tenant's whole share of the smallest limit.
func (w *Window) isOversized(byteCount int64) bool { return byteCount >= w.minBytes*3/4 }

// hasRoomBesideOversized reports whether request is an ordinary push that fits if the oversized pushes of all tenants together
// count as one share. Those take seconds, and would otherwise close the window of a node whose cores are idle.
func (w *Window) hasRoomBesideOversized(request WindowRequest) bool {
	return !w.isOversized(request.Bytes) && w.ordinaryBytes < w.limitBytes-w.getShareBytes()
}

func (w *Window) hasRoom() bool {
	if w.heldBytes < w.limitBytes {
		return true
	}
	var countedBytes int64
	for _, byteCount := range w.tenantBytes {
		countedBytes += min(byteCount, w.getShareBytes())
	}
	return countedBytes < w.limitBytes
}

// grantWaiters restores the invariant that no waiter could be granted.
func (w *Window) grantWaiters() {
	for len(w.waiters) > 0 {
		next, hasRoom := -1, w.hasRoom()
		for index, waiter := range w.waiters {
			isEligible := (hasRoom || w.hasRoomBesideOversized(waiter.WindowRequest)) && w.isBelowShare(waiter.Tenant)
			if isEligible && (next < 0 || w.compareWaiters(waiter, w.waiters[next]) < 0) {
				next = index
			}
		}
		if next < 0 {
			return
		}
		w.addBytes(w.waiters[next].Tenant, w.waiters[next].Bytes)
		close(w.waiters[next].granted)
		w.waiters = slices.Delete(w.waiters, next, next+1)
	}
}

func (w *Window) compareWaiters(a, b *windowWaiter) int {
	return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(w.tenantBytes[a.Tenant], w.tenantBytes[b.Tenant]))
}
