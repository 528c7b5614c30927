package catalog

import (
	"slices"

	"ringlog/internal/model"
)

// Expiry records a commit that has removed expired entries. A copy of the bucket may still have those in obsolete objects, and a
// longer retention would not remove them again.
type Expiry struct {
	_ struct{} `cbor:",toarray"`
	// MinTimestamp is the oldest timestamp that the retention kept at Time, or an older one that the manifest has listed since.
	MinTimestamp int64
	// Time is in Unix microseconds, like model.Entry.Arrival.
	Time int64
}

// Expiries holds no element that another one implies, so it has several only after the retention has been lengthened.
type Expiries []Expiry

func (e Expiry) implies(other Expiry) bool {
	return e.MinTimestamp >= other.MinTimestamp && e.Time >= other.Time
}

// addExpiry returns e with added. It does not modify e.
func (e Expiries) addExpiry(added Expiry) Expiries {
	if slices.ContainsFunc(e, func(known Expiry) bool { return known.implies(added) }) {
		return e
	}
	return append(slices.DeleteFunc(slices.Clone(e), added.implies), added)
}

// limitTo returns e without its part from oldestListedTimestamp on. A pass leaves some expired entries, as in an object that also
// has others, and a longer retention makes those live again.
func (e Expiries) limitTo(oldestListedTimestamp int64) (limited Expiries) {
	for _, expiry := range e {
		expiry.MinTimestamp = min(expiry.MinTimestamp, oldestListedTimestamp)
		limited = limited.addExpiry(expiry)
	}
	return limited
}

// MayCover reports whether CoversEntry can hold for an entry in timeRange.
func (e Expiries) MayCover(timeRange model.TimeRange) bool {
	return slices.ContainsFunc(e, func(expiry Expiry) bool { return timeRange.Min < expiry.MinTimestamp })
}

// CoversEntry reports whether entry had arrived, and was older than the retention, at one of the expiries.
func (e Expiries) CoversEntry(entry *model.Entry) bool {
	return slices.ContainsFunc(e, func(expiry Expiry) bool {
		return entry.Timestamp < expiry.MinTimestamp && entry.GetLastArrival() < expiry.Time
	})
}

// GetExpiries returns the expiries that commits have recorded. It omits those whose Time is in the future: a clock was wrong, and
// they would cover every entry that has arrived since.
func (m *Manifest) GetExpiries() Expiries {
	now := m.store.environment.Now().UnixMicro()
	return slices.DeleteFunc(slices.Clone(m.snapshot.Value.Expiries), func(expiry Expiry) bool { return expiry.Time > now })
}
