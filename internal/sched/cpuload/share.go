package cpuload

import (
	"sync/atomic"
	"time"
)

const (
	// minCredit lets several very short tasks run between two yields, and maxCredit bounds the delay of a request.
	minCredit = 500 * time.Microsecond
	maxCredit = 20 * time.Millisecond
	// Up to minShareLoad, the work catches up while the node is idle, so more credit would only delay requests.
	minShareLoad = 0.9
)

// Share keeps one kind of background work from starving. On a saturated node a Yield lasts until every waiting request
// has run, so work that yields after each millisecond would get almost no CPU. It is safe for concurrent use.
type Share struct {
	// Divisor is the time that the work waits in Yield for each unit of time that it may then compute.
	Divisor time.Duration
	// credit is the nanoseconds of computing until the next yield.
	credit atomic.Int64
	meter  Meter
}

// Charge records that the work has computed for duration.
func (s *Share) Charge(duration time.Duration) { s.credit.Add(-int64(duration)) }

// YieldIfDue calls Yield if the work has used its credit.
func (s *Share) YieldIfDue(computingCount int64) {
	if s.credit.Load() <= 0 {
		start := time.Now()
		Yield(computingCount)
		s.grantCredit(time.Since(start), s.meter.GetLoad())
	}
}

func (s *Share) grantCredit(waitTime time.Duration, load float64) {
	if load <= minShareLoad {
		waitTime = 0
	}
	s.credit.Store(int64(min(max(waitTime/s.Divisor, minCredit), maxCredit)))
}
