package peer

import (
	"math"
	"sync"
	"time"
)

// A node in a large cluster has few samples. Unless they age, it waits seconds for a failed peer long after a stall.
const (
	// A sample has the weight minSampleWeight, or more if the earlier ones have aged by sampleHalfLife meanwhile.
	minSampleWeight = 1.0 / 16
	sampleHalfLife  = 5 * time.Second
	// estimateLifetime is the time after the last sample for which an estimate is used.
	estimateLifetime = 20 * time.Second
	// unlimitedDelay exceeds every timeout.
	unlimitedDelay = 1000 * time.Hour
)

// Latency derives a hedge delay from recent latencies, as TCP does its timeout. It therefore lengthens under overload,
// where repeated requests would add to it. The zero value is ready for concurrent use.
type Latency struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
	sampleTime      time.Time
}

// getAge requires e.mutex.
func (e *Latency) getAge(now time.Time) time.Duration {
	if e.sampleTime.IsZero() {
		return 0
	}
	return now.Sub(e.sampleTime)
}

// AddSample records the latency of a call that has ended at now.
func (e *Latency) AddSample(now time.Time, latency time.Duration) {
	if e == nil {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	weight := max(1-math.Exp2(-e.getAge(now).Seconds()/sampleHalfLife.Seconds()), minSampleWeight)
	difference := max(latency, 0) - e.mean
	e.mean += time.Duration(weight * float64(difference))
	// The distance from an aged mean says little about the variation of the latency.
	e.deviation = time.Duration((1-weight)*float64(e.deviation) + minSampleWeight*float64(difference.Abs()))
	e.sampleTime = now
}

// GetHedgeDelay returns the time, at least minimum, after which a call is unusually late.
func (e *Latency) GetHedgeDelay(now time.Time, minimum time.Duration) time.Duration {
	if e == nil {
		return unlimitedDelay
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.getAge(now) >= estimateLifetime {
		return minimum
	}
	return max(2*e.mean+6*e.deviation, minimum)
}
