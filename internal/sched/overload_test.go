package sched

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"ringlog/internal/wait"
	"ringlog/internal/write/admission"
)

// The model's node has one core, of which the baseline of each tenant takes a tenth: 2% to accept it, and 8% to publish it.
const (
	modelBaseline     = 8 << 20
	modelPushInterval = 100 * time.Millisecond
	modelPushBytes    = modelBaseline / 10
	modelSliceBytes   = 32 << 20
	// Searching a byte costs searchCostDivisor times less than publishing it.
	searchCostDivisor = 20
)

// overloadModel runs the pushes, slices and searches of two tenants through the real scheduler, limiters and
// backpressure.
type overloadModel struct {
	scheduler    *Scheduler
	backpressure admission.Backpressure
	tasks        sync.WaitGroup

	mutex sync.Mutex
	// costFactor multiplies the costs of pushes and slices.
	costFactor float64
	// No slice starts before stallEndTime.
	stallEndTime            time.Time
	burstMultiple           int
	backlogs, receivedBytes map[string]int64
	multiples               map[string]float64
	refusalCounts           map[string]int
	maxBacklog              int64
	maxProbeTime            time.Duration
}

// computeFor holds a slot of class for duration, in steps of at most 10 ms.
func (m *overloadModel) computeFor(ctx context.Context, class Class, tenant string, duration time.Duration) {
	_ = m.scheduler.Run(ctx, Request{Class: class, Tenant: tenant, Priority: time.Now().UnixNano()}, func(checkpoint func() error) (err error) {
		for ; duration > 0 && err == nil; duration -= 10 * time.Millisecond {
			time.Sleep(min(duration, 10*time.Millisecond))
			err = checkpoint()
		}
		return err
	})
}

func (m *overloadModel) getCost(byteCount int64, coreShare float64) time.Duration {
	return time.Duration(m.costFactor * coreShare * float64(byteCount) / modelBaseline * float64(time.Second))
}

// repeatTask calls task after each interval, with m.mutex locked. It runs the result of task, if any, before the next interval.
func (m *overloadModel) repeatTask(ctx context.Context, interval time.Duration, task func() func()) {
	m.tasks.Go(func() {
		for wait.Sleep(ctx, interval) {
			m.mutex.Lock()
			work := task()
			m.mutex.Unlock()
			if work != nil {
				work()
			}
		}
	})
}

func (m *overloadModel) startTenant(ctx context.Context, tenant string, getMultiple func() int) {
	var limiter admission.Limiter
	m.repeatTask(ctx, modelPushInterval, func() func() {
		limiter.Advance(time.Now(), modelBaseline)
		defer func() { m.multiples[tenant] = limiter.GetBaselineMultiple() }()
		for range getMultiple() {
			burst, class := limiter.GetBurst(), Push
			limiter.Offer(modelPushBytes)
			maxMultiple := m.backpressure.GetMaxMultiple(tenant)
			if limiter.Check() != nil || burst.IsAboveBaseline && maxMultiple > 0 && burst.BaselineMultiple > maxMultiple {
				m.refusalCounts[tenant]++
				continue
			}
			if burst.IsAboveBaseline {
				class = HeavyPush
			}
			limiter.Charge(modelPushBytes)
			m.backlogs[tenant] += modelPushBytes
			m.receivedBytes[tenant] += modelPushBytes
			m.maxBacklog = max(m.maxBacklog, m.backlogs[tenant])
			cost := m.getCost(modelPushBytes, 0.02)
			m.tasks.Go(func() { m.computeFor(ctx, class, tenant, cost) })
		}
		return nil
	})
	var sliceTime time.Time
	m.repeatTask(ctx, 10*time.Millisecond, func() func() {
		size := min(m.backlogs[tenant], modelSliceBytes)
		if size < modelSliceBytes && time.Since(sliceTime) < 10*time.Second || time.Now().Before(m.stallEndTime) {
			return nil
		}
		sliceTime = time.Now()
		cost := m.getCost(size, 0.08)
		return func() {
			m.computeFor(ctx, Round, tenant, cost)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.backlogs[tenant] -= size
		}
	})
	m.repeatTask(ctx, time.Second, func() func() {
		return func() {
			start := time.Now()
			m.computeFor(ctx, Search, tenant, 20*time.Millisecond)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.maxProbeTime = max(m.maxProbeTime, time.Since(start))
		}
	})
}

// startMonitor does what peer.Monitor and the node do with the scheduler's usage.
func (m *overloadModel) startMonitor(ctx context.Context) {
	var previousBusyTime, previousSearchTime time.Duration
	var load admission.Load
	weight := 1 - math.Exp(-admission.UpdateInterval.Seconds()/1.5)
	m.repeatTask(ctx, admission.UpdateInterval, func() func() {
		busyTime, searchTime, _ := m.scheduler.ReadUsage()
		busyShare := (busyTime - previousBusyTime).Seconds() / admission.UpdateInterval.Seconds()
		searchShare := (searchTime - previousSearchTime).Seconds() / admission.UpdateInterval.Seconds()
		previousBusyTime, previousSearchTime = busyTime, searchTime
		load.Saturation += weight * (busyShare - load.Saturation)
		load.WriteShare += weight * (busyShare - searchShare - load.WriteShare)
		load.PeerSaturation = load.Saturation
		m.backpressure.Update(load, map[string]admission.Backlog{"burst": {
			UnpublishedBytes: m.backlogs["burst"], ReceivedBytes: m.receivedBytes["burst"],
			BaselineMultiple: m.multiples["burst"],
		}}, 1)
		clear(m.receivedBytes)
		return nil
	})
}

// periodResult describes one call of runPeriod.
type periodResult struct {
	burstRefusals, quietRefusals int
	maxBacklog                   int64
	maxProbeTime                 time.Duration
}

func (m *overloadModel) runPeriod(burstMultiple int, duration time.Duration) periodResult {
	m.mutex.Lock()
	m.burstMultiple, m.refusalCounts, m.maxBacklog, m.maxProbeTime = burstMultiple, map[string]int{}, 0, 0
	m.mutex.Unlock()
	time.Sleep(duration)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return periodResult{m.refusalCounts["burst"], m.refusalCounts["quiet"], m.maxBacklog, m.maxProbeTime}
}

// reduceCapacity stalls the slices for stallTime, and multiplies all costs by costMultiple.
func (m *overloadModel) reduceCapacity(stallTime time.Duration, costMultiple float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stallEndTime = time.Now().Add(stallTime)
	m.costFactor *= costMultiple
}

// runOverloadModel repeats scanCount scans of the bursting tenant's backlog.
func runOverloadModel(t *testing.T, costFactor float64, scanCount int, test func(*testing.T, *overloadModel)) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		m := &overloadModel{scheduler: scheduler, costFactor: costFactor, backlogs: map[string]int64{}, receivedBytes: map[string]int64{}}
		m.multiples = map[string]float64{}
		ctx, cancel := context.WithCancel(t.Context())
		defer m.tasks.Wait()
		defer cancel()
		m.startTenant(ctx, "burst", func() int { return m.burstMultiple })
		m.startTenant(ctx, "quiet", func() int { return 1 })
		m.startMonitor(ctx)
		for range scanCount {
			m.repeatTask(ctx, time.Second, func() func() {
				cost := m.getCost(m.backlogs["burst"], 0.08/searchCostDivisor)
				return func() { m.computeFor(ctx, Search, "burst", cost) }
			})
		}
		m.runPeriod(1, 10*time.Second+modelPushInterval/2)
		test(t, m)
	})
}

func TestOverloadRefusesOnlyTheExcessAndEndsWithinThirtySeconds(t *testing.T) {
	const maxProbeTime, overloadTime = 5 * time.Second, 2 * time.Minute
	// The offered writes need 1.1 cores at a cost factor of 1.
	// TestDeepOverloadOfASlowNodeEndsWithinThirtySeconds has the recovery from 3 times the capacity to a rate above the baseline.
	for loadFactor, recoveryMultiple := range map[float64]int{1.5: 4, 2: 3, 3: 1} {
		runOverloadModel(t, loadFactor/1.1, 1, func(t *testing.T, m *overloadModel) {
			// What was accepted before the limit is published in the second period.
			first, drain := m.runPeriod(admission.BurstFactor, overloadTime), m.runPeriod(admission.BurstFactor, overloadTime)
			last := m.runPeriod(admission.BurstFactor, overloadTime)
			recovery, later := m.runPeriod(recoveryMultiple, 30*time.Second), m.runPeriod(recoveryMultiple, time.Minute)
			for _, result := range []periodResult{first, drain, last, recovery, later} {
				if result.quietRefusals > 0 || result.maxProbeTime > maxProbeTime {
					t.Errorf("at %.1f times the capacity, a baseline was refused or a probe took over %s: %+v", loadFactor, maxProbeTime, result)
				}
			}
			// The backlog peaks at 12 s of the burst, and settles at 12 s of work.
			capacity := (admission.BurstFactor+1)/loadFactor - 1
			if last.burstRefusals == 0 ||
				max(first.maxBacklog, drain.maxBacklog) > 12*admission.BurstFactor*modelBaseline ||
				last.maxBacklog > int64(12*capacity*modelBaseline) {
				t.Errorf("at %.1f times the capacity, the backlog does not shrink: %+v, %+v, %+v", loadFactor, first, drain, last)
			}
			checkAcceptedRate := func(result periodResult, minShare float64) {
				// Both rates are in multiples of the baseline, and exclude the quiet tenant.
				rate := admission.BurstFactor - float64(result.burstRefusals)/float64(overloadTime/modelPushInterval)
				if rate < minShare*capacity {
					t.Errorf("at %.1f times the capacity, the accepted rate is %.1f, expected about %.1f", loadFactor, rate, capacity)
				}
			}
			checkAcceptedRate(last, 0.8)
			checkAcceptedRate(drain, 0.8)
			if later.burstRefusals > 0 {
				t.Errorf("at %.1f times the capacity, the overload outlasts the burst by 30s: %+v", loadFactor, later)
			}
			m.runPeriod(1, time.Minute)
			if result := m.runPeriod(1, 10*time.Second); result.maxBacklog > 8*modelSliceBytes {
				t.Errorf("at %.1f times the capacity, the backlog does not drain: %+v", loadFactor, result)
			}
		})
	}
}

func TestDeepOverloadOfASlowNodeEndsWithinThirtySeconds(t *testing.T) {
	for _, recoveryMultiple := range []int{1, 2} {
		runOverloadModel(t, 3/1.1, 1, func(t *testing.T, m *overloadModel) {
			m.runPeriod(admission.BurstFactor, 2*time.Minute)
			m.runPeriod(recoveryMultiple, 30*time.Second)
			if result := m.runPeriod(recoveryMultiple, time.Minute); result.burstRefusals > 0 ||
				result.maxBacklog > 8*modelSliceBytes {
				t.Errorf("at %d times the baseline, the overload outlasts the burst by 30s: %+v", recoveryMultiple,
					result)
			}
		})
	}
}

func TestTemporaryLossOfCapacityRefusesNoBurstThatFits(t *testing.T) {
	for name, fault := range map[string]struct {
		stallTime    time.Duration
		costMultiple float64
	}{
		"a failed node":    {3 * time.Second, 1.5},
		"a stalled bucket": {15 * time.Second, 1},
	} {
		runOverloadModel(t, 0.7/1.1, 2, func(t *testing.T, m *overloadModel) {
			before := m.runPeriod(admission.BurstFactor, 20*time.Second)
			m.reduceCapacity(fault.stallTime, fault.costMultiple)
			during := m.runPeriod(admission.BurstFactor, 15*time.Second)
			m.reduceCapacity(0, 1/fault.costMultiple)
			after := m.runPeriod(admission.BurstFactor, time.Minute)
			if before.burstRefusals+during.burstRefusals+after.burstRefusals > 0 {
				t.Errorf("%s: writes of 0.7 cores were refused: %+v, then %+v, then %+v", name, before, during, after)
			}
		})
	}
}

func TestBurstThatFitsBesideItsSearchesIsNotRefused(t *testing.T) {
	runOverloadModel(t, 0.75/1.1, 1, func(t *testing.T, m *overloadModel) {
		if result := m.runPeriod(admission.BurstFactor, 2*time.Minute); result.burstRefusals > 0 {
			t.Errorf("writes of 0.75 cores were refused: %+v", result)
		}
	})
}

func TestFloodOfItsOwnSearchesLeavesTheBacklogOfABurstBounded(t *testing.T) {
	runOverloadModel(t, 0.9/1.1, 6, func(t *testing.T, m *overloadModel) {
		if result := m.runPeriod(admission.BurstFactor, 2*time.Minute); result.maxBacklog > 5<<29 {
			t.Errorf("the backlog exceeds 2.5 GiB: %+v", result)
		}
	})
}

func TestFloodOfSearchesRefusesNoBurstThatFitsAlone(t *testing.T) {
	runOverloadModel(t, 0.9/1.1, 6, func(t *testing.T, m *overloadModel) {
		if result := m.runPeriod(admission.BurstFactor, 2*time.Minute); result.burstRefusals > 0 {
			t.Errorf("writes of 0.9 cores were refused: %+v", result)
		}
	})
}
