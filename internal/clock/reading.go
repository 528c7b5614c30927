package clock

import "time"

// Reading bounds what another clock showed at one instant. The monotonic clock carries it to any other instant, so a
// step of the wall clock does not affect it.
type Reading struct {
	// instant is a result of time.Now, of which only the monotonic part is used.
	instant time.Time
	// At instant, the clock showed a time from earliest to earliest + uncertainty.
	earliest    time.Time
	uncertainty time.Duration
}

// NewReading describes a reply that arrived at receiveTime for a request sent at sendTime, both results of time.Now. The
// other clock showed value, rounded down to resolution, at some instant in between.
func NewReading(value time.Time, resolution time.Duration, sendTime, receiveTime time.Time) Reading {
	return Reading{instant: receiveTime, earliest: value.Round(0), uncertainty: resolution + receiveTime.Sub(sendTime)}
}

// IsValid reports whether r is not the zero Reading.
func (r Reading) IsValid() bool { return !r.instant.IsZero() }

// hasMonotonicInstant reports false for a reading that was taken while time.Now had no monotonic part, which it lacks
// from the year 2157 on. Such a reading cannot be carried to another instant, nor another one to its instant.
func (r Reading) hasMonotonicInstant() bool { return r.instant.Unix() < monotonicTimeLimit }

func (r Reading) isAbsent() bool { return !r.IsValid() || !r.hasMonotonicInstant() }

var monotonicTimeLimit = time.Date(2157, time.January, 1, 0, 0, 0, 0, time.UTC).Unix()

// GetBounds returns the range of the other clock's time at instant, a result of time.Now.
func (r Reading) GetBounds(instant time.Time) (earliest, latest time.Time) {
	earliest = r.earliest.Add(instant.Sub(r.instant))
	return earliest, earliest.Add(r.uncertainty)
}

// Narrow returns the intersection of r with an earlier reading of the same clock, or r if they contradict each other.
func (r Reading) Narrow(previous Reading) Reading {
	if !previous.IsValid() {
		return r
	}
	previousEarliest, previousLatest := previous.GetBounds(r.instant)
	earliest := selectLater(r.earliest, previousEarliest)
	latest := selectEarlier(r.earliest.Add(r.uncertainty), previousLatest)
	if latest.Before(earliest) {
		return r
	}
	return Reading{instant: r.instant, earliest: earliest, uncertainty: latest.Sub(earliest)}
}

func (r Reading) estimateTime(instant time.Time) time.Time {
	earliest, _ := r.GetBounds(instant)
	return earliest.Add(r.uncertainty / 2)
}

// agreesWith reports whether the other clock may be within tolerance of value at instant.
func (r Reading) agreesWith(value, instant time.Time) bool {
	earliest, latest := r.GetBounds(instant)
	return r.IsValid() && !value.Before(earliest.Add(-tolerance)) && !value.After(latest.Add(tolerance))
}

func selectEarlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
