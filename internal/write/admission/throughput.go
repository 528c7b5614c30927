package admission

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// peakTimeConstant is the time constant with which throughput.peak decays.
	peakTimeConstant = 10 * time.Second
	// MaxRetryDelay is the longest delay of a RetrySchedule.
	MaxRetryDelay = 30 * time.Second
)

// throughput measures bytes per second. Call advance before each other use.
type throughput struct {
	// current is an exponential moving average. peak is its recent maximum, which a stall of a few seconds hardly lowers.
	current, peak float64
	updateTime    time.Time
}

func (t *throughput) advance(now time.Time) {
	if seconds := now.Sub(t.updateTime).Seconds(); seconds > 0 {
		t.current *= math.Exp(-seconds / RateTimeConstant.Seconds())
		t.peak *= math.Exp(-seconds / peakTimeConstant.Seconds())
		t.updateTime = now
	}
}

func (t *throughput) addBytes(byteCount int64) {
	t.current += float64(byteCount) / RateTimeConstant.Seconds()
	t.peak = max(t.peak, t.current)
}

// RetrySchedule spaces the retries of refused pushes, so that they return at the rate at which such pushes are stored. With a
// constant delay, the traffic of retries grows with the number of waiting clients until it displaces all other traffic. The zero
// value is ready for concurrent use.
type RetrySchedule struct {
	mutex  sync.Mutex
	stored throughput
	// endTime is when the last scheduled retry is due.
	endTime time.Time
}

// RecordStored counts a push of byteCount bytes that was stored at now.
func (s *RetrySchedule) RecordStored(now time.Time, byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stored.advance(now)
	s.stored.addBytes(byteCount)
}

// ScheduleRetry returns the Retry-After of a push of byteCount bytes that is refused at now. One push extends the schedule by at
// most a second. A full schedule gives a random delay in the second half of MaxRetryDelay.
func (s *RetrySchedule) ScheduleRetry(now time.Time, byteCount int64) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stored.advance(now)
	seconds := min(float64(byteCount)/max(s.stored.peak, 1), 1)
	delay := max(s.endTime.Sub(now), 0) + time.Duration(seconds*float64(time.Second))
	if delay > MaxRetryDelay {
		return MaxRetryDelay - rand.N(MaxRetryDelay/2)
	}
	s.endTime = now.Add(delay)
	return delay
}
