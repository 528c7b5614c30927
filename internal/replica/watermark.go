package replica

import (
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
)

// Watermark bounds the timestamps of published entries. A query of later entries needs no manifest, and so does not
// need the bucket.
type Watermark struct {
	// Base applies to all tenants. Tenants holds the larger bounds of large tenants, and of those that sent future timestamps.
	Base    int64
	Tenants map[string]int64
}

func (w Watermark) getBound(tenant string) int64 { return max(w.Base, w.Tenants[tenant]) }

func (w Watermark) getMaxBound() int64 {
	return slices.Max(slices.AppendSeq([]int64{w.Base}, maps.Values(w.Tenants)))
}

// SplitAt returns one bound for all tenants, and the later bounds of those that have published timestamps after now.
func (w Watermark) SplitAt(now time.Time) (base int64, futureBounds map[string]int64) {
	base = w.Base
	for tenant, timestamp := range w.Tenants {
		if timestamp <= max(now.UnixNano(), w.Base) {
			base = max(base, timestamp)
			continue
		}
		if futureBounds == nil {
			futureBounds = map[string]int64{}
		}
		futureBounds[tenant] = timestamp
	}
	return base, futureBounds
}

// isAtLeast reports whether w is at least other for every tenant.
func (w Watermark) isAtLeast(other Watermark) bool {
	for tenant, timestamp := range other.Tenants {
		if timestamp > w.getBound(tenant) {
			return false
		}
	}
	return w.Base >= other.Base
}

// merge returns the least upper bound of w and other.
func (w Watermark) merge(other Watermark) Watermark {
	merged := Watermark{Base: max(w.Base, other.Base), Tenants: map[string]int64{}}
	for _, tenants := range [...]map[string]int64{w.Tenants, other.Tenants} {
		for tenant, timestamp := range tenants {
			if timestamp > merged.getBound(tenant) {
				merged.Tenants[tenant] = timestamp
			}
		}
	}
	return merged
}

// maxTenantBoundAge is how long a tenant's bound stays apart from Base after it has passed.
const maxTenantBoundAge = time.Hour

// includeObjects returns a watermark that also bounds objects. Timestamps after now and those of large tenants raise
// only their own tenant's bound, so that the recent searches of other tenants still need no manifest.
func (w Watermark) includeObjects(objects []model.Level0Object, now time.Time) Watermark {
	result := Watermark{Base: w.Base, Tenants: map[string]int64{}}
	maps.Copy(result.Tenants, w.Tenants)
	for _, object := range objects {
		for _, section := range object.Sections {
			if timestamp := section.TimeRange.Max; object.ID.IsLargeTenantObject() || timestamp > now.UnixNano() {
				result.Tenants[section.Tenant] = max(result.Tenants[section.Tenant], timestamp)
			} else {
				result.Base = max(result.Base, timestamp)
			}
		}
	}
	for _, timestamp := range result.Tenants {
		if timestamp <= now.Add(-maxTenantBoundAge).UnixNano() {
			result.Base = max(result.Base, timestamp)
		}
	}
	return result
}

// correctTime returns the time of day, or localTime while there is none. A Watermark is valid with any time, but by a slow clock
// every tenant has future timestamps, and so a bound of its own.
func (r *Replica) correctTime(localTime time.Time) time.Time {
	if timeOfDay, err := r.environment.GetTimeOfDay(); err == nil {
		return timeOfDay
	}
	return localTime
}
