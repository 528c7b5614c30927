package distributor

import (
	"context"
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/status"
	"ringlog/internal/write/admission"
)

// Bursting tenants have their own window, with a lower target. It therefore closes first, and the window of the other
// tenants closes only if the traffic within baselines is itself too much (I9). The sizes are for each core.
//
// Publishing and searches keep the CPUs of a cluster with room busy too, which adds up to 150 ms to each push, and the
// backlog limit finds a lack of CPU time. So the burst's target is low only while a link is full.
const (
	minBurstWindowBytes    = 512 << 10
	burstTargetDelay       = 200 * time.Millisecond
	fullLinkTargetDelay    = 80 * time.Millisecond
	minBaselineWindowBytes = 2 << 20
	baselineTargetDelay    = 400 * time.Millisecond
	// maxWindowWait outlasts a full queue, so that few refusals are slow, and leaves the rest of pushTimeout for storing the push.
	maxWindowWait = 3200 * time.Millisecond
)

var (
	errBurstLimited = status.Errorf(status.RateLimited,
		"the cluster is overloaded: the tenants furthest above their baselines are temporarily limited; nothing of this push was stored")
	errBacklogLimited = status.Errorf(status.RateLimited,
		"the cluster is overloaded: the tenant's burst arrives faster than it can be written to the bucket; "+
			"nothing of this push was stored")
	errOverloaded = status.Errorf(status.Unavailable, "the cluster is overloaded: earlier pushes take too long to be acknowledged")
)

// getSizeTime returns the part of a request's latency that its size explains.
func getSizeTime(byteCount int64) time.Duration {
	const timePerByte = 20 * time.Nanosecond
	return time.Duration(byteCount) * timePerByte
}

// checkRate refuses a push before any CPU is spent on it, or else returns the tenant's burst.
func (d *Distributor) checkRate(j *pushJob) (burst admission.Burst, err error) {
	d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) {
		j.state.lastUsed = time.Now()
		burst = limiter.GetBurst()
		j.isAboveBaseline = burst.IsAboveBaseline
		j.hasCostlyRules = j.state.ruleDebt.isExcessive(j.state.lastUsed)
		if err = limiter.Check(); err != nil {
			d.countRefusal(causeRate)
		} else if j.backlogRoute = d.selectBacklogRoute(j, burst); j.backlogRoute == routeNowhere {
			d.countRefusal(causeBacklog)
			d.burstWindow.RecordRefusal()
			err = errBacklogLimited
		}
	})
	if err != nil {
		d.countUndecoded(j, outcomeRateLimited)
	}
	return burst, err
}

// countUndecoded counts the estimated size of a push that ends with result before it is decoded.
func (d *Distributor) countUndecoded(j *pushJob, result outcome) {
	rawBytes := j.estimateRawBytes()
	d.countBytes(j, result, rawBytes)
	d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) {
		limiter.Offer(rawBytes)
		d.queueRenewalIfDue(j.state)
	})
}

// estimateRawBytes returns the size of the entries in the body, as the tenant's previous push suggests it.
func (j *pushJob) estimateRawBytes() int64 {
	j.state.mutex.Lock()
	defer j.state.mutex.Unlock()
	if j.state.expansion.bodyType != j.getBodyType() {
		return j.bodyBytes
	}
	// A larger body may come from another client, with a far lower ratio.
	return min(int64(float64(j.bodyBytes)*j.state.expansion.ratio), max(j.bodyBytes, j.state.expansion.rawBytes))
}

type bodyType struct {
	format   push.Format
	encoding push.Encoding
}

// expansion is the ratio of raw bytes to body bytes in a push. It says nothing about bodies of another type.
type expansion struct {
	bodyType bodyType
	ratio    float64
	rawBytes int64
}

func (j *pushJob) getBodyType() bodyType { return bodyType{j.request.Format, j.request.Encoding} }

// recordExpansion requires j.state.mutex.
func (j *pushJob) recordExpansion(rawBytes int64) {
	j.state.expansion = expansion{j.getBodyType(), float64(rawBytes) / float64(j.bodyBytes), rawBytes}
}

func (j *pushJob) newWindowRequest(burst admission.Burst) admission.WindowRequest {
	request := admission.WindowRequest{Tenant: j.state.id, Bytes: j.bodyBytes + pushOverheadBytes,
		IsExcess: burst.IsActive}
	// A few pushes are many times the baseline of a small tenant, which must not wait behind those that may be refused.
	if burst.IsAboveBaseline {
		request.Priority = burst.BaselineMultiple
	}
	return request
}

func (d *Distributor) selectWindow(j *pushJob, burst admission.Burst) *admission.Window {
	if j.hasCostlyRules {
		return d.costlyRuleWindow
	}
	if burst.IsActive {
		return d.burstWindow
	}
	return d.baselineWindow
}

// updateBurstWindow runs once in admission.UpdateInterval.
func (d *Distributor) updateBurstWindow() {
	targetDelay := burstTargetDelay
	if d.lossDetector.Update(admission.ReadSegmentCounts()) {
		targetDelay = fullLinkTargetDelay
	}
	d.burstWindow.SetTargetDelay(targetDelay)
	if d.config.IsSlow != nil && d.config.IsSlow() {
		d.burstWindow.SuspendQueueBound()
	}
}

// isSheddable reports whether j is excess under overload. A hedge of it would only displace another push.
func (d *Distributor) isSheddable(j *pushJob) bool {
	return j.isAboveBaseline && d.burstWindow.IsOverloaded()
}

// scheduleRetry records the result of a client's push, and returns err with the delay after which there is room for a retry. A 429
// waits only for the retries of its own tenant.
func (d *Distributor) scheduleRetry(j *pushJob, err error) error {
	now, byteCount := time.Now(), j.bodyBytes+pushOverheadBytes
	schedule := &d.retries
	switch {
	case err == nil:
		d.retries.RecordStored(now, byteCount)
		j.state.retries.RecordStored(now, byteCount)
		return nil
	case d.config.Peers.IsOutlier(d.config.Server.GetPeer()):
		return err // The other nodes have room, and the rate of this one says nothing about theirs.
	case isRateLimited(err):
		schedule = &j.state.retries
	case !errors.Is(err, errOverloaded):
		return err
	}
	refusal, _ := errors.AsType[*status.Error](err)
	return &status.Error{Code: refusal.Code, RetryAfter: max(refusal.RetryAfter, schedule.ScheduleRetry(now, byteCount)), Cause: err}
}

// routeInWindow is route within the node's flow control.
func (d *Distributor) routeInWindow(ctx context.Context, j *pushJob, burst admission.Burst) (push.Rejection, error) {
	window, request := d.selectWindow(j, burst), j.newWindowRequest(burst)
	waitStart := time.Now()
	if !window.Acquire(ctx, request, maxWindowWait) {
		return push.Rejection{}, d.refuseOverload(j, burst, causeBaselineTimeout, causeBurstTimeout)
	}
	var latency time.Duration
	defer func() { window.Release(request, latency) }()
	start := time.Now()
	rejection, err := d.route(ctx, j)
	if err != nil && status.GetCode(err) == status.Unavailable && getUntimedHash(err) == 0 {
		d.countRefusal(causeNotStored)
	}
	// A refusal or a missing quorum says nothing about queueing.
	if isStored := err == nil && j.hasEntries; isStored || ctx.Err() != nil {
		elapsed := time.Since(start)
		if isStored {
			// A window that has seen only a congested cluster would take its queues for the base latency.
			d.baselineWindow.RecordLatency(elapsed)
			d.burstWindow.RecordLatency(elapsed)
			d.metrics.windows[burst.IsActive].waitSeconds.Add(start.Sub(waitStart).Seconds())
			d.metrics.windows[burst.IsActive].duration.Observe(elapsed.Seconds())
		}
		latency = max(elapsed-getSizeTime(j.estimateRawBytes()), time.Microsecond)
	}
	return rejection, err
}

// refuseOverload counts a push that got no room in its window, and returns its error.
func (d *Distributor) refuseOverload(j *pushJob, burst admission.Burst, baselineCause, burstCause refusalCause) error {
	if j.hasCostlyRules {
		d.countRefusal(causeCostlyRules)
		d.countUndecoded(j, outcomeRateLimited)
		return errCostlyRules
	}
	if burst.IsActive {
		d.countRefusal(burstCause)
	} else {
		d.countRefusal(baselineCause)
	}
	switch {
	case burst.IsAboveBaseline:
		d.countUndecoded(j, outcomeRateLimited)
		return errBurstLimited
	case burst.IsActive:
		d.countUndecoded(j, outcomeFailed)
	default:
		// The resend is not counted twice, or it would put the tenant above its baseline.
		d.countBytes(j, outcomeFailed, j.estimateRawBytes())
	}
	return errOverloaded
}

// maxCurrentAge covers the batching of agents. A push with only older lines is backdated.
const maxCurrentAge = 10 * time.Second

// admit charges a decoded push, or refuses it.
func (d *Distributor) admit(j *pushJob, batch *push.Batch) (isAboveBaseline bool, err error) {
	rawBytes, minCurrentTimestamp := batch.RawBytes, d.config.Clock.Now().Add(-maxCurrentAge).UnixNano()
	// Under overload, a push that is decoded already is stored, since refusing it would waste that work.
	isBackdated := !d.isSheddable(j) && !slices.ContainsFunc(batch.Runs, func(run model.Run) bool {
		return run.Entries[len(run.Entries)-1].Timestamp >= minCurrentTimestamp
	})
	d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) {
		j.recordExpansion(rawBytes)
		if err = limiter.Check(); err == nil && isBackdated {
			err = limiter.CheckBackdated(rawBytes)
		}
		if err == nil {
			limiter.Charge(rawBytes)
			j.admittedBytes = rawBytes
			j.isAdmitted, j.hasEntries = true, true
		} else {
			d.countRefusal(causeRate)
			d.countBytes(j, outcomeRateLimited, rawBytes)
		}
		limiter.Offer(rawBytes)
		d.queueRenewalIfDue(j.state)
		isAboveBaseline = limiter.GetBurst().IsAboveBaseline
	})
	return isAboveBaseline, err
}

// refund reverses this node's charge for a push that another node, or the client's resend, is charged for.
func (d *Distributor) refund(j *pushJob) {
	d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) {
		limiter.Refund(j.admittedBytes)
		d.queueRenewalIfDue(j.state)
	})
}
