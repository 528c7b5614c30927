package admission

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// SaturationLoad is the load above which a Window holds the median latency through a node at targetLatency.
	// Saturation alone is no overload: queries and compaction use whatever CPU is left.
	SaturationLoad = 0.85
	// A Window is congested for congestionLifetime after a push that made it shrink.
	congestionLifetime = 500 * time.Millisecond
)

// Window bounds the bytes of bursting tenants' pushes that one node has in progress anywhere in the cluster. The other
// pushes wait here, lowest usage first, and not in the connections and WAL queues that all tenants share (I9). That
// takes effect with the first excess push, whereas a Shedder needs completed ones. It is safe for concurrent use.
//
// Like a TCP congestion window, the limit grows while it delays pushes and shrinks while they are congested.
type Window struct {
	minBytes int64

	mutex                 sync.Mutex
	limitBytes, heldBytes int64
	// waiters is sorted by usage, and then by arrival.
	waiters        []*windowWaiter
	lastCongestion time.Time
}

type windowWaiter struct {
	usage     float64
	byteCount int64
	granted   chan struct{}
}

// NewWindow returns a window whose limit starts at minBytes and never falls below that.
func NewWindow(minBytes int64) *Window { return &Window{minBytes: minBytes, limitBytes: minBytes} }

// TryAcquire holds byteCount bytes, however many, if less than the limit is held.
func (w *Window) TryAcquire(byteCount int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.heldBytes >= w.limitBytes {
		return false
	}
	w.heldBytes += byteCount
	return true
}

// Acquire waits until it holds byteCount bytes for a tenant with the given usage. It returns false if ctx ends first.
func (w *Window) Acquire(ctx context.Context, byteCount int64, usage float64) bool {
	waiter := &windowWaiter{usage: usage, byteCount: byteCount, granted: make(chan struct{})}
	w.mutex.Lock()
	index := sort.Search(len(w.waiters), func(index int) bool { return w.waiters[index].usage > usage })
	w.waiters = slices.Insert(w.waiters, index, waiter)
	w.grantWaiters()
	w.mutex.Unlock()

	select {
	case <-waiter.granted:
		return true
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index = slices.Index(w.waiters, waiter); index >= 0 {
		w.waiters = slices.Delete(w.waiters, index, index+1)
	}
	return index < 0
}

// Release returns the bytes of a push that ended at now, and adjusts the limit. load is the highest CPU utilization,
// from 0 to 1, of the nodes that handled the push.
func (w *Window) Release(now time.Time, byteCount int64, latency time.Duration, load float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if latency > maxLatency || latency > targetLatency && load > SaturationLoad {
		w.limitBytes, w.lastCongestion = max(w.limitBytes-byteCount/2, w.minBytes), now
	} else if len(w.waiters) > 0 {
		w.limitBytes += byteCount / 2
	}
	w.heldBytes -= byteCount
	w.grantWaiters()
}

// Cancel returns the bytes of a push that was refused or invalid, and so says nothing about congestion.
func (w *Window) Cancel(byteCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.heldBytes -= byteCount
	w.grantWaiters()
}

// IsCongested reports whether overload explains a long wait. Otherwise the cause is a stall, such as a failover.
func (w *Window) IsCongested(now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return now.Sub(w.lastCongestion) < congestionLifetime
}

// grantWaiters requires w.mutex. Afterwards, nothing waits while less than the limit is held.
func (w *Window) grantWaiters() {
	count := 0
	for ; count < len(w.waiters) && w.heldBytes < w.limitBytes; count++ {
		w.heldBytes += w.waiters[count].byteCount
		close(w.waiters[count].granted)
	}
	w.waiters = slices.Delete(w.waiters, 0, count)
}
