package admission

import (
	"context"
	"slices"
	"time"
)

// A queue is bounded by the time that its pushes would take at the measured throughput.
const (
	// maxQueueTime applies to the peak throughput, so that a failover refuses nothing. For excess pushes, a refusal halves it, and it
	// returns over recoveryTime. A fluctuating overload would otherwise fill it again and again, and its last pushes would time out.
	maxQueueTime = 2 * time.Second
	recoveryTime = 20 * time.Second

	// A window is overloaded for overloadDuration after each refusal. A long queue then gains no throughput, so excess pushes get
	// overloadQueueTime. Prefetched ones get more, so that the refusals fall on pushes whose bodies they keep off the link.
	overloadDuration    = 2 * time.Second
	overloadQueueTime   = 400 * time.Millisecond
	prefetchedQueueTime = 650 * time.Millisecond

	// Before an overload, no bound applies until a push has waited for maxStallTime, which outlasts the detection of a silent node.
	// For bursts, it applies from minStandingTime, when the throughput shows the capacity, or during congestion.
	maxStallTime    = 2500 * time.Millisecond
	minStandingTime = 500 * time.Millisecond
	// If pushes are in progress, minPauseTime without an event suggests a pause of the process. No bound applies for maxStallTime after it.
	minPauseTime = time.Second

	// Uploads count as queued for congestionDuration after a sign of congestion, since they may be what fills the link. Otherwise
	// they fill at most maxUploadShare of a queue, so slow clients cannot leave the window unused.
	congestionDuration = time.Second
	maxUploadShare     = 0.5

	// A timeout lasts tickCount ticks, or overloadTickCount for an excess push that arrives under overload.
	tickCount         = 12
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
	if w.advance(now); w.isQueueFull(request, now) {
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

// SuspendQueueBound admits every upload for maxStallTime, as after a pause. It is for a node that is unready: its
// throughput then says nothing about its capacity, and its queue ends when the clients have left.
func (w *Window) SuspendQueueBound() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.resumeTime = time.Now()
}

// RecordRefusal makes w overloaded for a refusal by another limit, which a long queue here would only turn into slow
// refusals.
func (w *Window) RecordRefusal() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.overloadTime = time.Now()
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

// advance registers an arrival or a release.
func (w *Window) advance(now time.Time) {
	if w.heldBytes > 0 && now.Sub(w.released.updateTime) > minPauseTime {
		w.resumeTime = now
	}
	w.released.advance(now)
}

// isQueueFull predicts the wait of request.
func (w *Window) isQueueFull(request WindowRequest, now time.Time) bool {
	own := w.queues[request.Tenant]
	if own == nil || now.Sub(w.resumeTime) < maxStallTime {
		return false
	}
	isOverloaded, isCongested := w.isOverloadedAt(now), now.Sub(w.congestionTime) < congestionDuration
	var waitTime time.Duration
	if len(own.waiters) > 0 {
		waitTime = now.Sub(own.waiters[0].startTime)
	}
	maxBytes := maxQueueTime.Seconds() * w.released.peak
	if request.IsExcess {
		maxBytes *= 0.5 + 0.5*min(now.Sub(w.overloadTime).Seconds()/recoveryTime.Seconds(), 1)
	}
	switch {
	case isOverloaded && request.IsExcess:
		maxBytes = overloadQueueTime.Seconds() * w.released.current
		if request.IsPrefetched {
			maxBytes = prefetchedQueueTime.Seconds() * w.released.current
		}
	case isOverloaded, waitTime >= maxStallTime, w.isForBursts && maxBytes > 0 && (waitTime >= minStandingTime || isCongested):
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
