package admission

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// A window is overloaded for overloadDuration after each push that it refuses.
	overloadDuration = 2 * time.Second
	// A queue may hold maxQueueTime of work at the peak throughput, so that a failover refuses nothing. Under overload, a long queue
	// gains no throughput, so that for excess pushes holds overloadQueueTime of work.
	maxQueueTime      = 2 * time.Second
	overloadQueueTime = 400 * time.Millisecond
	// The throughput shows the capacity only once the first waiter has waited for minStandingTime.
	minStandingTime = 500 * time.Millisecond
	// An upload counts as queued for at most maxUploadTime. That is below overloadQueueTime, so slow clients cannot fill a queue.
	maxUploadTime = 250 * time.Millisecond
	// A timeout lasts tickCount ticks, or overloadTickCount for an excess push that arrives under overload.
	tickCount         = 10
	overloadTickCount = 3
)

// tenantQueue holds the pushes of one tenant that are not granted yet.
type tenantQueue struct {
	// priority is that of the tenant's latest push.
	priority float64
	// queuedBytes sums the waiters and the uploads.
	queuedBytes int64
	// waiters is in arrival order.
	waiters []*windowWaiter
}

type windowWaiter struct {
	WindowRequest
	startTime time.Time
	// sequence is the arrival order.
	sequence uint64
	granted  chan struct{}
}

// AdmitUpload decides on a push before its body is read. It refuses one that would wait too long, so the pushes whose bodies cross
// the link are nearly all stored, and the order within a queue hardly matters. The caller calls finishUpload after a success.
func (w *Window) AdmitUpload(request WindowRequest) (finishUpload func(), isAdmitted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	if w.isQueueFull(request, now) {
		w.overloadTime = now
		return nil, false
	}
	if !w.isOverloadedAt(now) {
		return func() {}, true
	}
	w.addQueuedBytes(request, request.Bytes)
	dequeue := sync.OnceFunc(func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.addQueuedBytes(request, -request.Bytes)
	})
	timer := time.AfterFunc(maxUploadTime, dequeue)
	return func() {
		timer.Stop()
		dequeue()
	}, true
}

// Acquire waits until it holds request.Bytes, however many. It returns false if timeout passes or ctx ends first.
func (w *Window) Acquire(ctx context.Context, request WindowRequest, timeout time.Duration) bool {
	w.mutex.Lock()
	if w.canGrant(request) {
		w.addBytes(request.Tenant, request.Bytes)
		w.mutex.Unlock()
		return true
	}
	w.lastSequence++
	waiter := &windowWaiter{request, time.Now(), w.lastSequence, make(chan struct{})}
	queue := w.addQueuedBytes(request, request.Bytes)
	queue.waiters = append(queue.waiters, waiter)
	w.waiterCount++
	remainingTicks := tickCount
	if request.IsExcess && w.isOverloadedAt(waiter.startTime) {
		remainingTicks = overloadTickCount
	}
	w.mutex.Unlock()

	// A ticker drops the ticks that a paused process misses, so a pause refuses no push.
	ticker := time.NewTicker(max(timeout/tickCount, 1))
	defer ticker.Stop()
	for range remainingTicks {
		select {
		case <-waiter.granted:
			return true
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(queue.waiters, waiter)
	if index >= 0 {
		w.removeWaiter(queue, index)
		if ctx.Err() == nil {
			w.overloadTime = time.Now()
		}
	}
	return index < 0
}

// IsOverloaded reports whether w has refused a push recently.
func (w *Window) IsOverloaded() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isOverloadedAt(time.Now())
}

// The remaining methods require w.mutex.

func (w *Window) isOverloadedAt(now time.Time) bool {
	return now.Sub(w.overloadTime) < overloadDuration
}

// isQueueFull predicts the wait of request. Unless request is excess, it needs a recent timeout as evidence too.
func (w *Window) isQueueFull(request WindowRequest, now time.Time) bool {
	isOverloaded := w.isOverloadedAt(now)
	own := w.queues[request.Tenant]
	if own == nil {
		return false
	}
	w.released.advance(now)
	isStanding := len(own.waiters) > 0 && now.Sub(own.waiters[0].startTime) >= minStandingTime && w.released.peak > 0
	maxBytes := maxQueueTime.Seconds() * w.released.peak
	if request.IsExcess && isOverloaded {
		maxBytes = overloadQueueTime.Seconds() * w.released.current
	} else if !isOverloaded && (!request.IsExcess || !isStanding) {
		return false
	}
	precedingBytes := -max(w.getLimitBytes(request)-w.heldBytes, 0)
	for _, queue := range w.queues {
		if queue == own || queue.priority < request.Priority {
			precedingBytes += queue.queuedBytes
		} else if queue.priority == request.Priority {
			precedingBytes += min(queue.queuedBytes, own.queuedBytes)
		}
	}
	return float64(precedingBytes) > maxBytes
}

// addQueuedBytes returns the queue of the request's tenant.
func (w *Window) addQueuedBytes(request WindowRequest, byteCount int64) *tenantQueue {
	queue := w.queues[request.Tenant]
	if queue == nil {
		queue = &tenantQueue{}
		w.queues[request.Tenant] = queue
	}
	if byteCount > 0 {
		queue.priority = request.Priority
	}
	if queue.queuedBytes += byteCount; queue.queuedBytes == 0 {
		delete(w.queues, request.Tenant)
	}
	return queue
}

func (w *Window) removeWaiter(queue *tenantQueue, index int) {
	waiter := queue.waiters[index]
	queue.waiters = slices.Delete(queue.waiters, index, index+1)
	w.waiterCount--
	w.addQueuedBytes(waiter.WindowRequest, -waiter.Bytes)
}
