package simulation

import (
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/slowtest"
)

const defaultSeedCount = 150

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of seeds of TestRandomFaults")
)

// regressionSeeds have each failed once, but later faults have changed their draws. journal/bugs/tests/tests-proved-less-than-they-seemed.md
// names the scripted test of each.
var regressionSeeds = []uint64{
	2259,                     // A stopped node got a partition that its stop marker did not cover.
	2662, 9219, 14348, 15767, // Two processes had one generation.
	40843,  // A process had an earlier generation than its peers had seen.
	52565,  // A commit took a rebuilt manifest for the result of its own PUT.
	68587,  // The controller kept polling the exited one of two processes with one generation.
	15984,  // An operator repeated a version of a ring that was rolled back.
	16068,  // A damaged record was dropped although a stopped replica had flushed its other copy.
	202976, // A survivor did not copy the records that both lost replicas held.
	300240, // A survivor with a new disk was read before it had copied the records of the lost replicas.
	402244, // A replica with a new disk caught up without a lost peer that had returned.
	715376, // The checker expected copies in a partition whose disks were lost before its acknowledgement of a resend arrived.
	700385, // The operator overlooked a rollback of the stop of a canceled start.
}

// expectedEvents must each occur in the default seeds, which shows that the faults and the workload have an effect.
var expectedEvents = []string{
	"a push succeeds", "a query succeeds", "a query replans", "a merge drops a copy", "queries share a manifest read",
	"retention has removed an entry", "a stopped node's disk is discarded", "the controller publishes for stopped replicas",
	"a start refuses a running node's ID", "a superseded process stops", "a start refuses another node's disk",
	"a manifest has several checked objects",
	spareObjectEvent,
	"the controller restores the ring", "an operator rebuilds the ring", "an operator declares a quorum lost",
	sliceEvent, failedSliceEvent,
	"a replica that is in sync acts alone", "an upgrade is finalized",
	"a manifest or ledger is rolled back", "an operator rebuilds a manifest or ledger",
}

const faultPeriod = 40 * time.Second

func (w *world) drawSettings() settings {
	return settings{
		policy: replica.Policy{
			FlushAge: w.drawDuration(time.Second, 20*time.Second), FlushBytes: 256 << w.random.IntN(8),
			PublishAge: w.drawDuration(time.Second, 30*time.Second), PublishBytes: 1024 << w.random.IntN(8),
			FlushConcurrency: 1 + w.random.IntN(3),
		},
		deadTimeout: w.drawDuration(5*time.Second, 30*time.Second), compactionInterval: w.drawDuration(100*time.Millisecond, 5*time.Second),
		deletionDelay: w.drawDuration(time.Nanosecond, 3*time.Second), retention: w.drawDuration(10*time.Second, 2*time.Minute),
		largeRecordRate: drawElement(w.random, 0, 0.5, 0.5, 1), irregularTimestampRate: 0.1, unhealthyRate: 0.3,
	}
}

func (w *world) getFaultRates() []*float64 {
	return []*float64{&w.lossRate, &w.duplicationRate, &w.delayRate, &w.bucketFailureRate, &w.bucketRepetitionRate}
}

// runSeed runs a random cluster under random faults, heals it, and checks that it recovers. Each of workloads starts further work,
// and returns its check.
func runSeed(seed uint64, workloads ...func(*faultInjector) (check func())) *world {
	return runConfiguredSeed(seed, func(*world) {}, workloads...)
}

// runConfiguredSeed is runSeed, and calls configure before the nodes start.
func runConfiguredSeed(seed uint64, configure func(*world), workloads ...func(*faultInjector) (check func())) (w *world) {
	w = newWorld(seed)
	defer w.stopTasks()
	defer func() {
		if value := recover(); value != nil {
			w.fail("panic: %v\n%s", value, debug.Stack())
		}
	}()
	w.settings = w.drawSettings()
	if !slices.Contains(regressionSeeds, seed) {
		// The other seeds publish large tenants as a cluster does before finalize-upgrade.
		w.usesSlices, w.policy.MinSliceAge = seed%3 > 0, time.Duration(seed%3)*500*time.Millisecond
		w.hasReceipts = true
	}
	configure(w)
	w.startCluster(3 + w.random.IntN(4))
	if w.violation != nil {
		return w
	}
	f := &faultInjector{world: w, images: map[*deployment]*disk{}, isBucketClockWrong: w.drawChance(0.2)}
	w.handleExit = f.scheduleRestart
	clients := []*client{w.newClient(0), w.newClient(1)}
	f.startFaults()
	f.startWorkload(clients)
	var checks []func()
	for _, start := range workloads {
		checks = append(checks, start(f))
	}
	w.runFor(faultPeriod)
	if w.violation == nil {
		f.heal()
		f.checkRecovery(clients[0])
	}
	for _, check := range checks {
		if w.violation == nil {
			check()
		}
	}
	return w
}

// repeatUntilHealed runs action at a random time in each interval.
func (f *faultInjector) repeatUntilHealed(interval time.Duration, action func()) {
	f.schedule(nil, f.drawDuration(0, interval), func() {
		if !f.isHealed {
			action()
		}
	})
	if !f.isHealed {
		f.schedule(nil, interval, func() { f.repeatUntilHealed(interval, action) })
	}
}

func (f *faultInjector) startFaults() {
	for _, rate := range f.getFaultRates() {
		*rate = drawElement(f.random, 0, 0.01, 0.05, 0.2)
	}
	if f.drawChance(0.1) {
		f.interceptBucket = buckettest.ThrottleWrites(f.getTime)
	}
	if maxError := drawElement(f.random, 0, 200*time.Millisecond, time.Minute); !f.isBucketClockWrong {
		for host := range firstClientHost {
			f.clockErrors[host] = f.drawDuration(-maxError, maxError)
		}
	}
	// Each seed uses a random subset of the faults, so that some seeds concentrate on a few.
	omissionRate := drawElement(f.random, 0.5, 0.8)
	faults := slices.DeleteFunc(f.getFaults(), func(fault) bool { return f.drawChance(omissionRate) })
	if len(faults) > 0 {
		f.repeatUntilHealed(f.drawDuration(time.Second, 6*time.Second), func() {
			selected := drawElement(f.random, faults...)
			f.logEvent("fault: %s", selected.name)
			selected.inject()
		})
	}
}

func (f *faultInjector) startWorkload(clients []*client) {
	f.repeatUntilHealed(250*time.Millisecond, func() {
		c, e := drawElement(f.random, clients...), f.addEntry(drawElement(f.random, tenants...))
		f.startTask(c.process, func() { _ = c.pushEntry(e) })
		if f.drawChance(0.05) {
			resent := drawElement(f.random, f.entries...)
			resent = drawElement(f.random, resent, f.newLaterCopy(resent))
			f.startTask(c.process, func() { _ = c.pushEntry(resent) })
		}
	})
	f.repeatUntilHealed(400*time.Millisecond, func() {
		c, timeRange := drawElement(f.random, clients...), model.AllTime
		if f.drawChance(0.5) {
			timeRange.Min = f.getTime().Add(-f.drawDuration(0, 10*time.Second)).UnixNano()
		} else if f.hasReceipts && f.drawChance(0.5) {
			timeRange.Min = f.getTime().Add(-f.drawDuration(0, faultPeriod)).UnixNano()
		}
		f.startTask(c.process, func() { _ = c.runQuery(drawElement(f.random, tenants...), timeRange) })
	})
	f.repeatUntilHealed(2*time.Second, func() {
		if n := f.nodes[f.drawHost()]; n != nil && n.isServing {
			n.startStorageJob(n.runMaintenance)
		}
		for _, tenant := range tenants {
			f.openManifest(tenant)
		}
	})
}

func TestRandomFaults(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // The live heap is small.
	var nextIndex, failureCount atomic.Uint64
	var workers sync.WaitGroup
	var countMutex sync.Mutex
	eventCounts := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < *seedCount && failureCount.Load() < 20; index = nextIndex.Add(1) - 1 {
				w := runSeed(*firstSeed + index)
				if w.violation != nil {
					failureCount.Add(1)
					t.Errorf("seed %d: %v", *firstSeed+index, w.violation)
				}
				countMutex.Lock()
				for name, count := range w.eventCounts {
					eventCounts[name] += count
				}
				countMutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(eventCounts)) {
		t.Logf("%9d times: %s", eventCounts[name], name)
	}
	for _, name := range expectedEvents {
		if eventCounts[name] == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("in none of %d seeds %s", *seedCount, name)
		}
	}
}

func TestRegressionSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, seed := range regressionSeeds {
		if w := runSeed(seed); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for index := range max(*seedCount/7, 1) {
		seed := *firstSeed + index
		if first, second := runSeed(seed), runSeed(seed); first.trace != second.trace {
			t.Errorf("seed %d: the traces of two runs are %x and %x", seed, first.trace, second.trace)
		}
	}
}
