package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/wait"
)

const (
	searchLimit   = 1000
	readRange     = 10 * time.Second
	heavyTopCount = 10
)

// measureSearch executes and records one search during the load. A failure is in the record.
func (r *run) measureSearch(ctx context.Context, o *operation, search checker.Search) {
	_, _ = r.executeSearch(ctx, o, search)
	r.recordOperation(o, Volume{})
}

// newSearchUntilNow returns a search of all lines that tenant has pushed so far.
func (r *run) newSearchUntilNow(tenant int) checker.Search {
	return checker.Search{Tenant: tenant, Start: r.firstTimestamp, End: r.toTimestamp(time.Now())}
}

// runReaders sends reads until scheduleContext ends. Each covers an acknowledged push of any age and its
// neighbors in time, so that a line that is missing only for a while, as during a flush, is found.
func (r *run) runReaders(scheduleContext, ctx context.Context) {
	r.runSchedule(scheduleContext, r.Searches.ReadsPerSecond, 0, forever, func(index int, scheduledTime time.Time) {
		acknowledgedCount := int(r.history.GetMark())
		if acknowledgedCount == 0 || !r.load.IsSender() {
			return
		}
		push := r.history.GetAcknowledgedPush(rand.IntN(acknowledgedCount))
		if push.Timestamp-r.load.GetPushSpan() < r.firstTimestamp {
			return // The push is from a generator that started earlier than this one.
		}
		search := checker.Search{Tenant: push.Tenant, IsOwnClusterOnly: true, Limit: searchLimit, Forward: index%2 == 0,
			Start: max(r.firstTimestamp, push.Timestamp-int64(readRange)), End: push.Timestamp}
		if search.Forward {
			search.Start = push.Timestamp - r.load.GetPushSpan()
			search.End = search.Start + int64(readRange)
		}
		r.measureSearch(ctx, r.newOperation(operationRead, push.Tenant, scheduledTime), search)
	})
}

// runHeavyQueries keeps one full-range query running during the noise: a count of the matches of a regular
// expression if index is even, and otherwise an aggregation with one group for each stream.
func (r *run) runHeavyQueries(scheduleContext, ctx context.Context, index int) {
	for scheduleContext.Err() == nil && wait.SleepUntil(scheduleContext, r.startTime.Add(r.Noise.Start)) && time.Since(r.startTime) < r.getNoiseEnd(forever) {
		search := r.newSearchUntilNow(r.Noise.HeavyTenant).WithStep(0)
		if index%2 == 0 {
			search.Filter = workload.RegexFilter
		} else {
			search.GroupBy, search.TopCount = workload.PodLabel, heavyTopCount
		}
		o := r.newOperation(operationHeavyQuery, search.Tenant, time.Now())
		if r.measureSearch(ctx, o, search); o.outcome.Succeeded == 0 {
			wait.Sleep(scheduleContext, time.Second)
		}
	}
}

// probeSchedule selects the pushes whose freshness is measured.
type probeSchedule struct {
	mutex     sync.Mutex
	lastTimes []time.Time // by tenant
}

// startProbe measures the time from the scheduled time of the acknowledged push until the first complete answer
// that has its lines, if its tenant is due. Every tenant is probed equally often, as far as it pushes that often,
// and a bursting one at least once a second. The probe goes to a node other than the one that acknowledged the push.
func (r *run) startProbe(ctx context.Context, push workload.Push, pushOperation *operation) {
	if r.Searches.ProbesPerSecond == 0 {
		return
	}

	interval := time.Duration(float64(r.load.TenantCount) / r.Searches.ProbesPerSecond * float64(time.Second))
	if r.groups[push.Tenant] == groupBurst {
		interval = min(interval, time.Second)
	}
	r.probes.mutex.Lock()
	defer r.probes.mutex.Unlock()
	lastTime := &r.probes.lastTimes[push.Tenant]
	if lastTime.IsZero() {
		// A random phase for each tenant spreads the probes over time.
		*lastTime = r.startTime.Add(-rand.N(interval + 1))
	}
	elapsed := pushOperation.scheduledTime.Sub(*lastTime)
	if elapsed < interval {
		return
	}
	*lastTime = lastTime.Add(elapsed.Truncate(interval))
	r.followUps.Go(func() {
		o := r.newOperation(operationFreshness, push.Tenant, pushOperation.scheduledTime)
		o.attemptTimeout = r.Load.AttemptTimeout
		o.firstNode = r.drawNode(pushOperation.lastNode)
		o.reportedNode = o.firstNode
		if r.isFaulty(pushOperation.firstNode) {
			o.reportedNode = pushOperation.firstNode
		}
		r.measureSearch(ctx, o, checker.Search{Tenant: push.Tenant, IsOwnClusterOnly: true, Limit: verificationLimit,
			Start: push.Timestamp - r.load.GetPushSpan(), End: push.Timestamp})
	})
}
