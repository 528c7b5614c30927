package cpuload

import (
	"context"
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"ringlog/internal/wait"
)

const (
	// minProcessors leaves room for requests beside a flush and a blocked system call. With fewer, throughput falls and
	// CPU time does not.
	minProcessors = 4
	// The processor count doubles above maxUtilization, and shrinks to the count that gives targetUtilization.
	maxUtilization    = 0.65
	targetUtilization = 0.45
	// shrinkDelay is the period whose peak demand the processor count covers.
	shrinkDelay = 2 * time.Second
	// A process that uses less than maxIdleUsedCores is sampled less often.
	busySampleInterval = 50 * time.Millisecond
	idleSampleInterval = 200 * time.Millisecond
	maxIdleUsedCores   = 0.1
)

var (
	coreCount = runtime.GOMAXPROCS(0)
	// requestThreshold is the number of computing goroutines from which ReportParallelism requests all cores.
	requestThreshold atomic.Int64
	// isProcessorCountReduced is set while the processor count is below coreCount, which means that processors are idle.
	isProcessorCountReduced atomic.Bool
	coreRequests            = wait.NewSignal()
)

// GetCoreCount returns the number of cores that the process may use. Use it instead of runtime.GOMAXPROCS, which
// AdaptProcessorCount changes.
func GetCoreCount() int { return coreCount }

// ReportParallelism announces that goroutineCount goroutines are about to compute without blocking. If they would fill
// the runtime's processors, the process gets all its cores at once. It never blocks.
func ReportParallelism(goroutineCount int64) {
	if goroutineCount >= requestThreshold.Load() {
		coreRequests.Notify()
	}
}

// AdaptProcessorCount keeps GOMAXPROCS at about twice the cores in use, until ctx ends. Each idle processor makes the
// runtime wake a thread for a goroutine that the current thread would soon run, and has its own copy of every pooled
// buffer; see journal/write-path-speed.md. The variable GOMAXPROCS turns it off.
func AdaptProcessorCount(ctx context.Context) {
	if coreCount <= minProcessors || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.GOMAXPROCS(coreCount)
	sampleTime, cpuTime := time.Now(), GetCPUTime()
	policy := processorPolicy{coreCount: coreCount, count: minProcessors, periodStart: sampleTime}
	timer := time.NewTimer(busySampleInterval)
	defer timer.Stop()
	for {
		// With all cores, a request only postpones shrinking, so the next sample can receive it.
		requests := coreRequests
		if policy.count == coreCount {
			requests = nil
		}
		runtime.GOMAXPROCS(policy.count)
		isProcessorCountReduced.Store(policy.count < coreCount)
		requestThreshold.Store(int64(min(policy.count, coreCount/2) - 1))
		select {
		case <-ctx.Done():
			return
		case <-requests:
			policy.observeDemand(time.Now(), coreCount)
		case <-timer.C:
			previousTime, previousCPUTime := sampleTime, cpuTime
			sampleTime, cpuTime = time.Now(), GetCPUTime()
			usedCores := float64(cpuTime-previousCPUTime) / float64(sampleTime.Sub(previousTime))
			policy.observeUsage(sampleTime, usedCores)
			if len(coreRequests) > 0 {
				<-coreRequests
				policy.observeDemand(sampleTime, coreCount)
			}
			if usedCores < maxIdleUsedCores {
				timer.Reset(idleSampleInterval)
			} else {
				timer.Reset(busySampleInterval)
			}
		}
	}
}

// processorPolicy chooses the processor count. It grows at once, and shrinks at the end of a period.
type processorPolicy struct {
	coreCount, count int
	// peakDemand is the highest demand since periodStart.
	peakDemand  int
	periodStart time.Time
}

func (p *processorPolicy) observeUsage(now time.Time, usedCores float64) {
	if usedCores > maxUtilization*float64(p.count) {
		p.observeDemand(now, 2*p.count)
	} else {
		p.observeDemand(now, min(int(math.Ceil(usedCores/targetUtilization)), p.count))
	}
}

func (p *processorPolicy) observeDemand(now time.Time, demand int) {
	demand = min(max(demand, minProcessors), p.coreCount)
	p.peakDemand = max(p.peakDemand, demand)
	if demand > p.count || now.Sub(p.periodStart) >= shrinkDelay {
		p.count, p.peakDemand, p.periodStart = p.peakDemand, demand, now
	}
}
