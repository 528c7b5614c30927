package bench

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/wait"
)

// The index of a push, modulo flowCount, is its flow.
const (
	ordinaryFlow = iota
	burstFlow
	flowCount
)

// These fractions of the pushes of workload.ContentVaried are late by lateDelay, late by up to maxLateDelay, or, in an
// open loop, sent again up to maxResendDelay after their acknowledgement.
const (
	lateFraction     = 0.02
	veryLateFraction = 0.005
	resentFraction   = 0.02

	lateDelay      = 15 * time.Second
	maxLateDelay   = 5 * time.Minute
	maxResendDelay = 2 * time.Minute
)

// maxBurstMultiple is the multiple of a baseline up to which no push may be refused.
const maxBurstMultiple = 10

// getPushRate returns the pushes per second of flow in an open loop, for this generator.
func (r *run) getPushRate(flow int) float64 {
	if !r.load.IsSender() {
		return 0
	}
	rate := r.Load.LinesPerSecond / float64(r.load.LinesPerPush*r.load.GetSenderCount())
	if flow == ordinaryFlow {
		return rate
	}
	burstShare := 0.0
	for tenant := 0; r.hasBurst() && tenant < r.Noise.BurstTenantCount; tenant++ {
		burstShare += r.load.GetShare(r.Noise.BurstTenant + tenant)
	}
	return rate * burstShare * (r.Noise.BurstMultiple - 1)
}

// newPush returns the push with index in flow, which is sent at sendTime, and the delay of its resend, or 0 for none.
func (r *run) newPush(flow, index int, sendTime time.Time) (push workload.Push, resendDelay time.Duration) {
	push = workload.Push{Index: index*flowCount + flow, GeneratorIndex: r.load.GeneratorIndex, Timestamp: r.toTimestamp(sendTime)}
	push.Tenant = r.load.ChooseTenant(push.Index, r.load.TenantCount)
	multiple := 1.0
	if flow == burstFlow {
		push.Tenant = r.Noise.BurstTenant + r.load.ChooseTenant(push.Index, r.Noise.BurstTenantCount)
		push.HotStreamCount = r.Noise.HotStreamCount
		multiple = r.Noise.BurstMultiple - 1
	}
	if r.load.Content != workload.ContentVaried {
		return push, 0
	}
	if r.isOpenLoop() {
		push.OrderCount = r.getOrderCount(push, multiple)
	}
	source := rand.New(rand.NewPCG(r.load.Seed, uint64(push.GetFirstLineID())))
	var delay time.Duration
	switch point := source.Float64(); {
	case point < lateFraction:
		delay = lateDelay
	case point < lateFraction+veryLateFraction:
		delay = time.Duration(source.Int64N(int64(maxLateDelay)))
	case point > 1-resentFraction-r.Load.ExtraResentFraction && r.isOpenLoop():
		resendDelay = 1 + time.Duration(source.Int64N(int64(maxResendDelay)))
	}
	if push.Timestamp-int64(delay)-r.load.GetPushSpan() >= r.firstTimestamp {
		push.Timestamp -= int64(delay)
	}
	return push, resendDelay
}

// getOrderCount returns the number of order IDs that gives each rareMatchCount lines in a flow with multiple times
// the ordinary rate of the tenant of push.
func (r *run) getOrderCount(push workload.Push, multiple float64) int {
	serviceCount := r.load.GetServiceCount(push.Tenant)
	if push.HotStreamCount > 0 {
		serviceCount = min(serviceCount, push.HotStreamCount, workload.HotServiceCount)
	}
	lineCount := r.Load.LinesPerSecond * r.load.GetShare(push.Tenant) * multiple * incidentRange.Seconds()
	return 1 + int(lineCount)/(serviceCount*workload.LinesPerOrderID*rareMatchCount)
}

// runPreload sends, as fast as they are accepted, the pushes that the load and its burst would have sent until now.
func (r *run) runPreload(ctx context.Context) error {
	r.startTime = time.Now()
	firstTime := r.startTime.Add(-r.Load.Preload)
	r.firstTimestamp = r.toTimestamp(firstTime) - r.load.GetPushSpan()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Load.Concurrency)
	for push := range r.generatePastPushes(firstTime, r.Load.Preload) {
		group.Go(func() error {
			return r.sendNewPush(ctx, r.newOperation(operationPreload, push.Tenant, time.Now()), push)
		})
		if ctx.Err() != nil {
			break
		}
	}
	return group.Wait()
}

// sendBacklog sends the pushes of LoadConfig.Backlog, oldest first, as fast as they are accepted.
func (r *run) sendBacklog(ctx context.Context) {
	// firstBacklogIndex is beyond the index of every scheduled push.
	const firstBacklogIndex, backlogConcurrency = 1 << 33, 256
	if r.Load.Backlog == 0 || !wait.SleepUntil(ctx, r.startTime.Add(r.Noise.Start)) {
		return
	}
	var group errgroup.Group
	group.SetLimit(backlogConcurrency)
	rate, firstTime := r.getPushRate(ordinaryFlow), time.Now().Add(-r.Load.Backlog)
	for index := 0; float64(index) < rate*r.Load.Backlog.Seconds() && ctx.Err() == nil; index++ {
		group.Go(func() error {
			push, _ := r.newPush(ordinaryFlow, firstBacklogIndex+index, firstTime.Add(toDuration(float64(index)/rate)))
			o := r.newOperation(operationBacklog, push.Tenant, time.Now())
			o.retryDeadline, o.policy = r.getDrainDeadline(), agentPolicies[cmp.Or(r.Load.Agents.Backoff, BackoffIgnoringRetryAfter)]
			_ = r.sendNewPush(ctx, o, push) // A failure is in the record.
			return nil
		})
	}
	_ = group.Wait() // No call fails.
}

// generatePastPushes yields the pushes of all flows for duration from firstTime, and counts them as preloaded.
func (r *run) generatePastPushes(firstTime time.Time, duration time.Duration) iter.Seq[workload.Push] {
	return func(yield func(workload.Push) bool) {
		for offset := time.Duration(0); offset < duration; offset += time.Millisecond {
			for flow := range flowCount {
				for float64(r.preloadedCounts[flow]) < offset.Seconds()*r.getPushRate(flow) {
					push, _ := r.newPush(flow, r.preloadedCounts[flow], firstTime.Add(offset))
					r.preloadedCounts[flow]++
					if !yield(push) {
						return
					}
				}
			}
		}
	}
}

// sendProbedPush sends push for the first time, and starts its freshness probe if one is due.
func (r *run) sendProbedPush(ctx context.Context, o *operation, push workload.Push) (isAcknowledged bool) {
	if r.sendNewPush(ctx, o, push) != nil {
		return false
	}
	r.startProbe(ctx, push, o)
	return true
}

// sendAgentPush sends the push of an open loop with index in flow, unless it is dropped, and starts its resend.
func (r *run) sendAgentPush(ctx context.Context, flow, index int, scheduledTime time.Time) {
	push, resendDelay := r.newPush(flow, r.preloadedCounts[flow]+index, scheduledTime)
	o := r.newOperation(operationPush, push.Tenant, scheduledTime)
	o.lag, o.retryDeadline, o.policy = time.Since(scheduledTime), r.getDrainDeadline(), agentPolicies[r.Load.Agents.Backoff]
	queued, isDropped := r.assignAgent(ctx, push.Tenant, o.retryDeadline)
	defer queued.releasePermit()
	o.policy.ShouldRetry = func(error) bool { return queued.acquirePermit(ctx, o.retryDeadline) }
	pendingCount := r.getPendingPushCount(push.Tenant)
	defer pendingCount.Add(-1)
	if pendingCount.Add(1) > maxPendingPushes || isDropped {
		r.recordDroppedPush(o)
		return
	}
	if !r.sendProbedPush(ctx, o, push) {
		return
	}
	resendTime := o.endTime.Add(resendDelay)
	if resendDelay == 0 || resendTime.Sub(r.startTime) >= r.getOpenLoopDuration() {
		return
	}
	r.followUps.Go(func() {
		if wait.SleepUntil(ctx, resendTime) {
			o := r.newOperation(operationResend, push.Tenant, resendTime)
			o.retryDeadline, o.policy = r.getDrainDeadline(), agentPolicies[r.Load.Agents.Backoff]
			_, _ = r.sendPush(ctx, o, push) // a failure is in the record
			r.recordOperation(o, Volume{})
		}
	})
}

// sendPush sends push as the operation o until it is acknowledged or fails.
func (r *run) sendPush(ctx context.Context, o *operation, push workload.Push) (Volume, error) {
	encodingStart := time.Now()
	request, rawBytes := r.load.NewRequest(push)
	o.lag += time.Since(encodingStart)
	o.attemptTimeout = r.Load.AttemptTimeout
	err := r.executeOperation(ctx, o, func(ctx context.Context, node *client.Client) error {
		return r.system.sendPush(ctx, node, push.Tenant, request)
	})
	if err != nil {
		return Volume{}, err
	}
	return Volume{int64(r.load.LinesPerPush), int64(rawBytes)}, nil
}

// sendNewPush sends push for the first time, and records the outcome.
func (r *run) sendNewPush(ctx context.Context, o *operation, push workload.Push) error {
	r.history.RecordEvent(push, checker.Sent)
	acknowledged, err := r.sendPush(ctx, o, push)
	if err == nil {
		r.history.RecordEvent(push, checker.Acknowledged)
	} else if ctx.Err() == nil && o.outcome.Unavailable+o.outcome.Errors == 0 {
		r.history.RecordEvent(push, checker.Refused)
	}
	r.recordOperation(o, acknowledged)
	return err
}

// resendFailedPushes repeats each push that may or may not be stored, so that every later count has one right value.
func (r *run) resendFailedPushes(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Load.Concurrency)
	for _, push := range r.history.ListPendingPushes() {
		group.Go(func() error {
			o := r.newOperation(operationRecovery, push.Tenant, time.Now())
			acknowledged, err := r.sendPush(ctx, o, push)
			r.recordOperation(o, acknowledged)
			if err != nil {
				return fmt.Errorf("resend a failed push: %w", err)
			}
			r.history.RecordEvent(push, checker.Acknowledged)
			return nil
		})
	}
	return group.Wait()
}
