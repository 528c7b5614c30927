package distributor

import (
	"sync"
	"time"
)

// latencyEstimator derives a timeout from recent latencies, as TCP does. Timeouts therefore lengthen under overload,
// where repeated requests would add to it. The zero value is ready for concurrent use.
type latencyEstimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
}

// observe records the latency of a request of byteCount bytes, or its timeout if it did not finish.
func (e *latencyEstimator) observe(latency time.Duration, byteCount int64) {
	const smoothingSamples = 16
	e.mutex.Lock()
	defer e.mutex.Unlock()
	difference := max(latency-getTransferTime(byteCount), 0) - e.mean
	e.mean += difference / smoothingSamples
	e.deviation += (difference.Abs() - e.deviation) / smoothingSamples
}

// getTimeout returns the time, at least minimum, after which a request of byteCount bytes is unusually late.
func (e *latencyEstimator) getTimeout(minimum time.Duration, byteCount int64) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return max(2*e.mean+6*e.deviation, minimum) + 2*getTransferTime(byteCount)
}

// getTransferTime returns the part of a request's latency that its size explains.
func getTransferTime(byteCount int64) time.Duration {
	const timePerByte = 20 * time.Nanosecond
	return time.Duration(byteCount) * timePerByte
}
