package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/wait"
)

// forever is the length of a schedule that ends with its context.
const forever = time.Duration(math.MaxInt64)

// runLoad sends the pushes, with the searches and faults that accompany them.
func (r *run) runLoad(ctx context.Context) error {
	wait.SleepUntil(ctx, r.Load.StartTime)
	r.createAgents()
	r.mutex.Lock()
	r.startTime = time.Now()
	r.report.StartTime = r.startTime
	r.mutex.Unlock()
	r.firstTimestamp = cmp.Or(r.firstTimestamp, r.toTimestamp(r.startTime.Add(-r.Load.Backlog))-r.load.GetPushSpan())
	r.probes.lastTimes = make([]time.Time, r.load.TenantCount)

	background, backgroundContext := errgroup.WithContext(ctx)
	loadContext, endLoad := context.WithCancel(backgroundContext)
	var group sync.WaitGroup
	for nodeIndex := range r.nodes {
		background.Go(func() error { return r.injectFaults(loadContext, nodeIndex) })
		group.Go(func() { r.followReadiness(loadContext, nodeIndex) })
	}
	if r.local != nil {
		background.Go(func() error { return r.local.guardDisk(loadContext) })
		background.Go(func() error { return r.injectFaults(loadContext, bucketIndex) })
	}
	group.Go(func() { r.recordWindows(loadContext, ctx) })
	group.Go(func() { r.runReaders(loadContext, ctx) })
	group.Go(func() { r.runOtherSearches(loadContext, ctx) })
	background.Go(func() error { return r.runIncidentSearches(loadContext, ctx) })
	for index := range r.Noise.HeavyQueryCount {
		group.Go(func() { r.runHeavyQueries(loadContext, ctx, index) })
	}
	if r.isOpenLoop() {
		r.runOpenLoop(backgroundContext)
	} else {
		r.runClosedLoop(backgroundContext)
	}
	r.mutex.Lock()
	r.report.LoadDuration = time.Since(r.startTime)
	r.mutex.Unlock()
	endLoad()
	group.Wait()
	r.followUps.Wait()
	err := cmp.Or(background.Wait(), ctx.Err())
	if err == nil {
		_, err = r.saveReport(errors.New("the run has not continued after its pushes"))
	}
	if err == nil {
		err = r.resendFailedPushes(ctx)
	}
	if err == nil && r.VerifiesTotals {
		r.totals, err = r.exchangeTotals(ctx)
	}
	return err
}

// getLoadDuration returns 0 until the load has ended.
func (r *run) getLoadDuration() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report.LoadDuration
}

// recordWindows samples the servers at the end of each complete window, until scheduleContext ends.
func (r *run) recordWindows(scheduleContext, ctx context.Context) {
	previous := r.monitor.takeSample(ctx)
	for end := r.Window; wait.SleepUntil(scheduleContext, r.startTime.Add(end)) || end <= r.getLoadDuration(); end += r.Window {
		current := r.monitor.takeSample(ctx)
		r.mutex.Lock()
		r.report.Windows = append(r.report.Windows, WindowUsage{current.getCPUSince(previous), subtractValues(current.counters, previous.counters)})
		r.mutex.Unlock()
		previous = current
		r.Logger.Info("load", "elapsed", end, "acknowledged_lines", int(r.history.GetMark())*r.load.LinesPerPush)
	}
}

// runSchedule calls execute concurrently, rate times a second, from start to end after the start of the load, or
// until ctx ends. No call delays another, and it returns when all have returned. The schedules of different generators interleave.
func (r *run) runSchedule(ctx context.Context, rate float64, start, end time.Duration, execute func(index int, scheduledTime time.Time)) {
	var group sync.WaitGroup
	phase := float64(r.load.GeneratorIndex%r.load.GetSenderCount()) / float64(r.load.GetSenderCount())
	for index := 0; rate > 0; index++ {
		offset := start + time.Duration((float64(index)+phase)/rate*float64(time.Second))
		if offset >= end || !wait.SleepUntil(ctx, r.startTime.Add(offset)) {
			break
		}
		group.Go(func() { execute(index, r.startTime.Add(offset)) })
	}
	group.Wait()
}

// getNoiseEnd returns the time after the start of the load at which the noise ends, at the latest loadDuration.
func (c *Config) getNoiseEnd(loadDuration time.Duration) time.Duration {
	if c.Noise.Duration == 0 {
		return loadDuration
	}
	return min(loadDuration, c.Noise.Start+c.Noise.Duration)
}

func (c *Config) getOpenLoopDuration() time.Duration {
	duration := cmp.Or(c.Load.Duration, forever)
	if c.Load.LineCount > 0 {
		duration = min(duration, time.Duration(float64(c.Load.LineCount)/c.Load.LinesPerSecond*float64(time.Second)))
	}
	return duration
}

func (r *run) runOpenLoop(ctx context.Context) {
	var flows sync.WaitGroup
	startFlow := func(flow int, start, end time.Duration) {
		flows.Go(func() {
			r.runSchedule(ctx, r.getPushRate(flow), start, end,
				func(index int, scheduledTime time.Time) { r.sendAgentPush(ctx, flow, index, scheduledTime) })
		})
	}
	startFlow(ordinaryFlow, 0, r.getOpenLoopDuration())
	startFlow(burstFlow, r.Noise.Start, r.getNoiseEnd(r.getOpenLoopDuration()))
	flows.Go(func() { r.sendBacklog(ctx) })
	flows.Wait()
	wait.SleepUntil(ctx, r.startTime.Add(r.getOpenLoopDuration()))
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
				push, _ := r.newPush(ordinaryFlow, index, time.Now())
				r.sendProbedPush(ctx, r.newOperation(operationPush, push.Tenant, time.Now()), push)
			}
		})
	}
	clients.Wait()
}
