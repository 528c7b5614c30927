package sched

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"go.uber.org/automaxprocs/maxprocs"

	"ringlog/internal/wait"
)

const (
	// minProcessors leaves room for requests beside a flush and a blocked system call. With fewer, throughput falls and
	// CPU time does not.
	minProcessors = 4
	// shrinkDelay is the period whose peak demand the processor count covers.
	shrinkDelay    = 2 * time.Second
	sampleInterval = 100 * time.Millisecond
)

var (
	maxProcessorCount = applyCPUQuota()
	// removedProcessorCount is how far AdaptProcessorCount has lowered GOMAXPROCS.
	removedProcessorCount atomic.Int64
	processorRequests     = wait.NewSignal()
)

// applyCPUQuota returns GOMAXPROCS. By itself the runtime keeps 2 processors under a quota of one core, so a scan beside a
// push would use up the quota and have the kernel throttle both.
func applyCPUQuota() int {
	// After an error, the runtime's own choice stays.
	_, _ = maxprocs.Set(maxprocs.RoundQuotaFunc(func(quota float64) int { return min(int(math.Ceil(quota)), runtime.NumCPU()) }))
	return runtime.GOMAXPROCS(0)
}

// GetCoreCount returns the number of cores that the process may use, by its CPU affinity, its cgroup's quota and the
// variable GOMAXPROCS. Use it instead of runtime.GOMAXPROCS, which AdaptProcessorCount changes.
func GetCoreCount() int { return maxProcessorCount }

func getProcessorCount() int { return maxProcessorCount - int(removedProcessorCount.Load()) }

// reportParallelism doubles a lowered processor count at once if heldCount slots fill it. It never blocks.
func reportParallelism(heldCount int) {
	if count := getProcessorCount(); heldCount >= count && count < maxProcessorCount {
		processorRequests.Notify()
	}
}

// AdaptProcessorCount keeps GOMAXPROCS near the number of goroutines that can run, until ctx ends. Each idle processor
// makes the runtime wake a thread for a goroutine that the current thread would soon run, and has its own copy of every
// pooled buffer; see journal/decisions/write-path-speed.md. The variable GOMAXPROCS turns it off.
func AdaptProcessorCount(ctx context.Context) {
	if maxProcessorCount <= minProcessors || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer setProcessorCount(maxProcessorCount)
	policy := processorPolicy{maxCount: maxProcessorCount, count: minProcessors, periodStart: time.Now()}
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	previousReadyCount := 0
	for {
		setProcessorCount(policy.count)
		select {
		case <-ctx.Done():
			return
		case <-processorRequests:
			policy.observeDemand(time.Now(), maxProcessorCount)
		case <-ticker.C:
			// A single sample may meet the release of a batch of pushes.
			readyCount := countReadyGoroutines()
			policy.observeDemand(time.Now(), min(readyCount, previousReadyCount))
			previousReadyCount = readyCount
		}
	}
}

func setProcessorCount(count int) {
	runtime.GOMAXPROCS(count)
	removedProcessorCount.Store(int64(maxProcessorCount - count))
}

// countReadyGoroutines counts the goroutines, other than the caller, that run or wait for a processor.
func countReadyGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - 1
}

// processorPolicy chooses the processor count. It grows at once, by at most a factor of 2, and shrinks at the end of a
// period.
type processorPolicy struct {
	maxCount, count int
	// peakDemand is the highest demand since periodStart.
	peakDemand  int
	periodStart time.Time
}

func (p *processorPolicy) observeDemand(now time.Time, demand int) {
	demand = min(max(demand, minProcessors), 2*p.count, p.maxCount)
	p.peakDemand = max(p.peakDemand, demand)
	if demand > p.count || now.Sub(p.periodStart) >= shrinkDelay {
		p.count = p.peakDemand
		p.peakDemand = demand
		p.periodStart = now
	}
}
