package bench

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/wait"
)

const (
	// maxInFlight bounds the pending operations of one schedule. Operations beyond it are sent late, which their
	// latency shows.
	maxInFlight = 4096
	// forever is the length of a schedule that ends with its context.
	forever = time.Duration(math.MaxInt64)
)

// The ordinary pushes have even indexes, and the pushes of a burst have odd ones.
const (
	ordinaryFlow = iota
	burstFlow
	flowCount
)

// runLoad sends the pushes, with the searches and faults that accompany them.
func (r *run) runLoad(ctx context.Context) error {
	if err := r.assignGroups(ctx); err != nil {
		return err
	}
	wait.SleepUntil(ctx, r.Load.StartTime)
	r.startTime = time.Now()
	r.firstTimestamp = r.startTime.UnixNano() - r.load.GetPushSpan()
	r.probes.lastTimes = make([]time.Time, r.load.TenantCount)

	background, backgroundContext := errgroup.WithContext(ctx)
	loadContext, endLoad := context.WithCancel(backgroundContext)
	for nodeIndex := range r.nodes {
		background.Go(func() error { return r.injectFaults(loadContext, nodeIndex) })
	}
	var group sync.WaitGroup
	group.Go(func() { r.recordWindows(loadContext) })
	group.Go(func() { r.runReaders(loadContext, ctx) })
	group.Go(func() { r.runIncidentSearches(loadContext, ctx) })
	for index := range r.Noise.HeavyQueryCount {
		group.Go(func() { r.runHeavyQueries(loadContext, index) })
	}
	if r.isOpenLoop() {
		r.runOpenLoop(backgroundContext)
	} else {
		r.runClosedLoop(backgroundContext)
	}
	r.report.LoadDuration = time.Since(r.startTime)
	endLoad()
	group.Wait()
	r.probes.pending.Wait()
	err := cmp.Or(background.Wait(), ctx.Err())
	if err == nil && r.VerifiesTotals {
		r.totals, err = r.exchangeTotals(ctx)
	}
	return err
}

// recordWindows samples the CPU use of the servers at the end of each window.
func (r *run) recordWindows(ctx context.Context) {
	previous := r.monitor.sampleCPU(ctx)
	for end := r.Window; wait.SleepUntil(ctx, r.startTime.Add(end)); end += r.Window {
		current := r.monitor.sampleCPU(ctx)
		r.mutex.Lock()
		r.report.WindowCPUSeconds = append(r.report.WindowCPUSeconds, current.getCPUSince(previous))
		r.mutex.Unlock()
		previous = current
		r.Logger.Info("load", "elapsed", end, "acknowledged_lines", int(r.history.GetMark())*r.load.LinesPerPush)
	}
}

// runSchedule calls execute concurrently, rate times a second, from start to end after the start of the load, or
// until ctx ends. It returns when all calls have returned. The schedules of different generators interleave.
func (r *run) runSchedule(ctx context.Context, rate float64, start, end time.Duration, execute func(index int, scheduledTime time.Time)) {
	var group errgroup.Group
	group.SetLimit(maxInFlight)
	phase := float64(r.load.GeneratorIndex) / float64(r.load.GeneratorCount)
	for index := 0; rate > 0; index++ {
		offset := start + time.Duration((float64(index)+phase)/rate*float64(time.Second))
		if offset >= end || !wait.SleepUntil(ctx, r.startTime.Add(offset)) {
			break
		}
		group.Go(func() error {
			execute(index, r.startTime.Add(offset))
			return nil
		})
	}
	_ = group.Wait() // no call fails
}

// getNoiseEnd returns the time after the start of the load at which the noise ends, at the latest loadDuration.
func (c *Config) getNoiseEnd(loadDuration time.Duration) time.Duration {
	if c.Noise.Duration == 0 {
		return loadDuration
	}
	return min(loadDuration, c.Noise.Start+c.Noise.Duration)
}

func (r *run) runOpenLoop(ctx context.Context) {
	duration := cmp.Or(r.Load.Duration, forever)
	if r.Load.LineCount > 0 {
		duration = min(duration, time.Duration(float64(r.Load.LineCount)/r.Load.LinesPerSecond*float64(time.Second)))
	}
	pushRate := r.Load.LinesPerSecond / float64(r.load.LinesPerPush*r.load.GeneratorCount)
	var burst sync.WaitGroup
	if r.hasBurst() {
		burstShare := 0.0
		for tenant := range r.Noise.BurstTenantCount {
			burstShare += r.load.GetShare(tenant)
		}
		burst.Go(func() {
			r.runSchedule(ctx, pushRate*burstShare*(r.Noise.BurstMultiple-1), r.Noise.Start, r.getNoiseEnd(duration),
				func(index int, scheduledTime time.Time) { r.sendPush(ctx, burstFlow, index, scheduledTime) })
		})
	}
	r.runSchedule(ctx, pushRate, 0, duration,
		func(index int, scheduledTime time.Time) { r.sendPush(ctx, ordinaryFlow, index, scheduledTime) })
	burst.Wait()
}

func (r *run) runClosedLoop(ctx context.Context) {
	lineCount, duration := cmp.Or(r.Load.LineCount, math.MaxInt)/r.load.GeneratorCount, cmp.Or(r.Load.Duration, forever)
	var pushCount atomic.Int64
	var clients sync.WaitGroup
	for range r.Load.Concurrency {
		clients.Go(func() {
			for ctx.Err() == nil && time.Since(r.startTime) < duration {
				index := int(pushCount.Add(1) - 1)
				if index*r.load.LinesPerPush >= lineCount {
					return
				}
				r.sendPush(ctx, ordinaryFlow, index, time.Now())
			}
		})
	}
	clients.Wait()
}

// sendPush sends the push with index in flow until it is acknowledged or fails, and records the outcome.
func (r *run) sendPush(ctx context.Context, flow, index int, scheduledTime time.Time) {
	push := workload.Push{Index: index*flowCount + flow, GeneratorIndex: r.load.GeneratorIndex, Timestamp: scheduledTime.UnixNano()}
	if flow == burstFlow {
		push.Tenant, push.HotStreamCount = r.load.ChooseTenant(push.Index, r.Noise.BurstTenantCount), r.Noise.HotStreamCount
	} else {
		push.Tenant = r.load.ChooseTenant(push.Index, r.load.TenantCount)
	}
	body, rawBytes := r.load.EncodePush(push)
	idempotencyKey := strconv.FormatInt(push.Timestamp, 36) + "-" + r.load.GetClusterName() + "-" + strconv.Itoa(push.Index)
	o := r.newOperation(operationPush, push.Tenant, scheduledTime)
	// In an open loop, retries of refused pushes would raise the offered rate above the stated one.
	o.attemptTimeout, o.retriesRefusals = r.Load.AttemptTimeout, !r.isOpenLoop()
	r.history.RecordSent(push)
	err := r.executeOperation(ctx, o, func(ctx context.Context, node *client.Client) error {
		return r.system.sendPush(ctx, node, push.Tenant, body, idempotencyKey)
	})
	var acknowledged Volume
	if err == nil {
		r.history.RecordAcknowledged(push)
		acknowledged = Volume{int64(r.load.LinesPerPush), int64(rawBytes)}
		r.startProbe(ctx, push, o)
	} else if ctx.Err() == nil && o.outcome.Unavailable+o.outcome.Errors == 0 {
		r.history.RecordRefused(push)
	}
	r.recordOperation(o, acknowledged)
}
