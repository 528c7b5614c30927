package admission

import (
	"context"
	"slices"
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
	// Uploads count as queued for congestionDuration after a push of a burst was very late. They may then be slow because they fill the
	// link. Otherwise they fill at most maxUploadShare of a queue, so slow clients cannot leave the window unused.
	congestionDuration = time.Second
	maxUploadShare     = 0.5
	// A timeout lasts tickCount ticks, or overloadTickCount for an excess push that arrives under overload.
	tickCount         = 10
	overloadTickCount = 3
)

// tenantQueue holds the pushes of one tenant that are not granted yet.
type tenantQueue struct {
	// priority is that of the tenant's latest push.
	priority float64
	// waitingBytes sums waiters, and uploadingBytes the pushes between AdmitUpload and finishUpload.
	waitingBytes, uploadingBytes int64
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
	if !w.isForBursts {
		return func() {}, true
	}
	w.updateQueue(request, 0, request.Bytes)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.updateQueue(request, 0, -request.Bytes)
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
	queue := w.updateQueue(request, request.Bytes, 0)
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

// isQueueFull predicts the wait of request. Pushes within baselines need a recent refusal as evidence too.
func (w *Window) isQueueFull(request WindowRequest, now time.Time) bool {
	own := w.queues[request.Tenant]
	if own == nil {
		return false
	}
	w.released.advance(now)
	isOverloaded, isCongested := w.isOverloadedAt(now), now.Sub(w.congestionTime) < congestionDuration
	isStanding := len(own.waiters) > 0 && now.Sub(own.waiters[0].startTime) >= minStandingTime
	maxBytes := maxQueueTime.Seconds() * w.released.peak
	switch {
	case isOverloaded && request.IsExcess:
		maxBytes = overloadQueueTime.Seconds() * w.released.current
	case isOverloaded, w.isForBursts && maxBytes > 0 && (isStanding || isCongested):
	default:
		return false
	}
	getQueuedBytes := func(queue *tenantQueue) int64 {
		if isCongested {
			return queue.waitingBytes + queue.uploadingBytes
		}
		return queue.waitingBytes + min(queue.uploadingBytes, int64(maxBytes*maxUploadShare))
	}
	precedingBytes := -max(w.getLimitBytes(request)-w.heldBytes, 0)
	for _, queue := range w.queues {
		if queue == own || queue.priority < request.Priority {
			precedingBytes += getQueuedBytes(queue)
		} else if queue.priority == request.Priority {
			precedingBytes += min(getQueuedBytes(queue), getQueuedBytes(own))
		}
	}
	return float64(precedingBytes) > maxBytes
}

// updateQueue adds to the sizes of the queue of the request's tenant, and returns that queue.
func (w *Window) updateQueue(request WindowRequest, waitingBytes, uploadingBytes int64) *tenantQueue {
	queue := w.queues[request.Tenant]
	if queue == nil {
		queue = &tenantQueue{}
		w.queues[request.Tenant] = queue
	}
	if waitingBytes+uploadingBytes > 0 {
		queue.priority = request.Priority
	}
	queue.waitingBytes += waitingBytes
	queue.uploadingBytes += uploadingBytes
	if queue.waitingBytes+queue.uploadingBytes == 0 {
		delete(w.queues, request.Tenant)
	}
	return queue
}

func (w *Window) removeWaiter(queue *tenantQueue, index int) {
	waiter := queue.waiters[index]
	queue.waiters = slices.Delete(queue.waiters, index, index+1)
	w.waiterCount--
	w.updateQueue(waiter.WindowRequest, -waiter.Bytes, 0)
}
