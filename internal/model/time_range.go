package model

import (
	"math"
	"time"
)

// FutureTimestampBound exceeds how far in the future an accepted timestamp can be, with room for clock skew.
const FutureTimestampBound = 24 * time.Hour

// TimeRange holds the Unix nanosecond timestamps from Min to Max, both inclusive.
type TimeRange struct {
	Min int64 `cbor:"Min"`
	Max int64 `cbor:"Max"`
}

var (
	// AllTime contains every timestamp.
	AllTime = TimeRange{math.MinInt64, math.MaxInt64}
	// EmptyTimeRange contains no timestamp, and is the identity of Union.
	EmptyTimeRange = TimeRange{math.MaxInt64, math.MinInt64}
)

// IsEmpty reports whether r contains no timestamp.
func (r TimeRange) IsEmpty() bool { return r.Min > r.Max }

// Contains reports whether timestamp lies in r.
func (r TimeRange) Contains(timestamp int64) bool { return r.Min <= timestamp && timestamp <= r.Max }

// ContainsRange reports whether every timestamp of the non-empty range other lies in r.
func (r TimeRange) ContainsRange(other TimeRange) bool {
	return r.Min <= other.Min && other.Max <= r.Max
}

// Overlaps reports whether a timestamp lies in both r and other.
func (r TimeRange) Overlaps(other TimeRange) bool { return !r.Intersect(other).IsEmpty() }

// Intersect returns the timestamps that lie in both r and other.
func (r TimeRange) Intersect(other TimeRange) TimeRange {
	return TimeRange{max(r.Min, other.Min), min(r.Max, other.Max)}
}

// Union returns the smallest range that contains r and other.
func (r TimeRange) Union(other TimeRange) TimeRange {
	return TimeRange{min(r.Min, other.Min), max(r.Max, other.Max)}
}
