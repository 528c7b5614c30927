package distributor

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
)

// latencyEstimator derives a timeout from recent latencies, as TCP does. Timeouts therefore lengthen under overload,
// where repeated requests would add to it. The zero value is ready for concurrent use.
type latencyEstimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
	sampleTime      time.Time
}

// getAge requires e.mutex.
func (e *latencyEstimator) getAge(now time.Time) time.Duration {
	if e.sampleTime.IsZero() {
		return 0
	}
	return now.Sub(e.sampleTime)
}

// observe records the latency of a request of byteCount bytes, or its timeout if it did not finish.
func (e *latencyEstimator) observe(now time.Time, latency time.Duration, byteCount int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	weight := max(1-math.Exp2(-e.getAge(now).Seconds()/sampleHalfLife.Seconds()), minSampleWeight)
	difference := max(latency-getTransferTime(byteCount), 0) - e.mean
	e.mean += time.Duration(weight * float64(difference))
	// The distance from an aged mean says little about the variation of the latency.
	e.deviation = time.Duration((1-weight)*float64(e.deviation) + minSampleWeight*float64(difference.Abs()))
	e.sampleTime = now
}

// getTimeout returns the time, at least minimum, after which a request of byteCount bytes is unusually late.
func (e *latencyEstimator) getTimeout(now time.Time, minimum time.Duration, byteCount int64) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.getAge(now) < estimateLifetime {
		minimum = max(2*e.mean+6*e.deviation, minimum)
	}
	return minimum + 2*getTransferTime(byteCount)
}

// getTransferTime returns the part of a request's latency that its size explains.
func getTransferTime(byteCount int64) time.Duration {
	const timePerByte = 20 * time.Nanosecond
	return time.Duration(byteCount) * timePerByte
}
