package distributor

import (
	"math"
	"sync"
	"time"
)

// latencyHalfLife makes an estimate fall with time as well as with samples. A node in a large cluster has few samples,
// and would otherwise wait seconds for a failed peer a minute after a stall.
const latencyHalfLife = 5 * time.Second

// latencyEstimator derives a timeout from recent latencies, as TCP does. Timeouts therefore lengthen under overload,
// where repeated requests would add to it. The zero value is ready for concurrent use.
type latencyEstimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
	sampleTime      time.Time
}

// getEstimate requires e.mutex.
func (e *latencyEstimator) getEstimate(now time.Time) (mean, deviation time.Duration) {
	if e.sampleTime.IsZero() {
		return e.mean, e.deviation
	}
	factor := math.Exp2(-max(now.Sub(e.sampleTime), 0).Seconds() / latencyHalfLife.Seconds())
	return time.Duration(factor * float64(e.mean)), time.Duration(factor * float64(e.deviation))
}

// observe records the latency of a request of byteCount bytes, or its timeout if it did not finish.
func (e *latencyEstimator) observe(now time.Time, latency time.Duration, byteCount int64) {
	const smoothingSamples = 16
	e.mutex.Lock()
	defer e.mutex.Unlock()
	mean, deviation := e.getEstimate(now)
	difference := max(latency-getTransferTime(byteCount), 0) - mean
	e.mean, e.sampleTime = mean+difference/smoothingSamples, now
	e.deviation = deviation + (difference.Abs()-deviation)/smoothingSamples
}

// getTimeout returns the time, at least minimum, after which a request of byteCount bytes is unusually late.
func (e *latencyEstimator) getTimeout(now time.Time, minimum time.Duration, byteCount int64) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	mean, deviation := e.getEstimate(now)
	return max(2*mean+6*deviation, minimum) + 2*getTransferTime(byteCount)
}

// getTransferTime returns the part of a request's latency that its size explains.
func getTransferTime(byteCount int64) time.Duration {
	const timePerByte = 20 * time.Nanosecond
	return time.Duration(byteCount) * timePerByte
}
