package admission

import (
	"sync/atomic"
	"time"
)

const (
	// The refused fraction of a tenant's pushes grows from 0 at minLag to maxRefusedFraction at maxLag. minLag exceeds the longest
	// interval between two rounds.
	minLag = 15 * time.Second
	maxLag = 30 * time.Second
	// maxRefusedFraction leaves the largest burst its baseline.
	maxRefusedFraction = 1 - 1.0/BurstFactor
	// A lag means that the cluster lacks CPU time once the median node has had startSaturation for minSaturatedTime, and until it
	// has less than endSaturation.
	startSaturation  = 0.9
	endSaturation    = 0.7
	minSaturatedTime = 8 * time.Second
	// catchUpTime is how long after a failed upload a lag is taken for the backlog of a bucket outage.
	catchUpTime = 5 * time.Minute
)

// Backpressure limits a burst to the rate at which the cluster can publish it.
//
// Accepting a line takes a fraction of the CPU time that publishing it does, and pushes run first. So a Window, which sees only
// their latency, admits more than the cluster can sustain, and the unpublished data grows. Each search of the tenant must read all
// of it, which leaves still less time for publishing. The zero value refuses nothing.
type Backpressure struct {
	lags atomic.Pointer[map[string]time.Duration]
	// failureTime is when Update last saw a failure.
	failureTime time.Time
	// unsaturatedTime is when Update last saw CPU time to spare.
	unsaturatedTime time.Time
	isSaturated     bool
}

// Update takes the age of each large tenant's oldest unpublished data, whether an upload is failing, and the saturation of the
// median node. Calls must not be concurrent.
func (b *Backpressure) Update(lags map[string]time.Duration, isFailing bool, saturation float64) {
	if isFailing {
		b.failureTime = time.Now()
	}
	if saturation < endSaturation || !b.isSaturated && saturation < startSaturation || b.unsaturatedTime.IsZero() {
		b.unsaturatedTime = time.Now()
	}
	b.isSaturated = time.Since(b.unsaturatedTime) >= minSaturatedTime
	if !b.isSaturated || time.Since(b.failureTime) < catchUpTime {
		lags = nil
	}
	b.lags.Store(&lags)
}

// GetRefusedFraction applies to a tenant that is above its baseline. It is safe for concurrent use.
func (b *Backpressure) GetRefusedFraction(tenant string) float64 {
	lags := b.lags.Load()
	if lags == nil {
		return 0
	}
	return maxRefusedFraction * min(max((*lags)[tenant]-minLag, 0).Seconds()/(maxLag-minLag).Seconds(), 1)
}
