package usage

import (
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// RecentBytes is the size of a manifest's entries with recent timestamps, less the duplicates that were found.
//
// A rebuild loses the manifest's counter, but keeps its entries. Nearly all new entries are recent, and those rarely expire, so
// the growth of this size between the samples before and after a rebuild replaces that of the counter.
type RecentBytes struct {
	// Day is a result of merge.GetDay. In Measurement.Recent it is that of the time of the measurement.
	Day            int64 `cbor:"1,keyasint,omitempty"`
	YesterdayBytes int64 `cbor:"2,keyasint,omitempty"`
	// TodayBytes includes later timestamps.
	TodayBytes int64 `cbor:"3,keyasint,omitempty"`
}

// getFirstIntactDay returns the first day from which on no retention or deletion selects an entry of tenant. After a longer
// retention, only its manifest has the range of the earlier expiries.
func (c *Config) getFirstIntactDay(tenant string, manifest *catalog.Manifest) int64 {
	lastRemoved := manifest.GetLastExpiredTimestamp()
	if c.GetLastRemovedTimestamp != nil {
		lastRemoved = max(lastRemoved, c.GetLastRemovedTimestamp(tenant))
	}
	return max(0, merge.GetDay(lastRemoved)+1)
}

// addBytes counts entries of a section with timeRange. A tenant object lies within one day.
func (r *RecentBytes) addBytes(timeRange model.TimeRange, rawBytes int64) {
	if day := merge.GetDay(timeRange.Min); day >= r.Day {
		r.TodayBytes += rawBytes
	} else if day == r.Day-1 {
		r.YesterdayBytes += rawBytes
	}
}

// sumBytesSince returns the size of the entries from firstDay on, which is at least r.Day-1. After r.Day, it is an upper bound.
func (r *RecentBytes) sumBytesSince(firstDay int64) int64 {
	if firstDay < r.Day {
		return r.YesterdayBytes + r.TodayBytes
	}
	return r.TodayBytes
}

// computeGrowth compares r with previous on the days that both cover. The result is negative if r has less.
func (r *RecentBytes) computeGrowth(previous RecentBytes) int64 {
	firstDay := max(r.Day, previous.Day) - 1
	return r.sumBytesSince(firstDay) - previous.sumBytesSince(firstDay)
}

// unknownBytes exceeds the size of any tenant, and overflows no sum.
const unknownBytes = 1 << 60

// droppedBytes bounds the counted entries that rebuilds or operators have dropped because their objects were missing. A later rebuild
// lists them again if the objects have returned, or if a client has resent the entries.
type droppedBytes struct {
	// Day is not before that of the latest rebuild or abandoned object.
	Day int64 `cbor:"1,keyasint,omitempty"`
	// RecentBytes and RetainedBytes are the parts of a later growth of Measurement.Recent and Measurement.Retained that must not count.
	RecentBytes   int64 `cbor:"2,keyasint,omitempty"`
	RetainedBytes int64 `cbor:"3,keyasint,omitempty"`
	// RetainedDay is the least Day of a Measurement.Retained to which RetainedBytes applies.
	RetainedDay int64 `cbor:"4,keyasint,omitempty"`
}

// clearPastBounds resets the bounds whose entries precede the days that current covers.
func (d *droppedBytes) clearPastBounds(current Measurement) {
	// A dropped entry is at most model.FutureTimestampBound, one day, ahead of d.Day. A RecentBytes starts a day before its Day.
	const maxDayDistance = 2
	if current.Recent.Day > d.Day+maxDayDistance {
		d.RecentBytes = 0
	}
	if current.Retained.Day > d.Day+maxDayDistance {
		d.RetainedBytes = 0
	}
}

// addAbandonedBytes adds the rawBytes that were abandoned since the measurement before current, which has the same counter.
func (d *droppedBytes) addAbandonedBytes(current Measurement, rawBytes int64) {
	d.clearPastBounds(current)
	d.Day, d.RecentBytes, d.RetainedBytes = current.Recent.Day, d.RecentBytes+rawBytes, d.RetainedBytes+rawBytes
}

// applyRebuild returns a lower bound of the bytes that were ingested between previous and current, which have different counters. A
// rebuild lists removed entries again, so current.Recent is usable only with isRecentIntact.
func (d *droppedBytes) applyRebuild(previous, current Measurement, isRecentIntact bool) (newBytes int64) {
	d.clearPastBounds(current)
	// An earlier start, as after a longer retention, adds entries that previous or an earlier rebuild has not measured.
	isRetainedComparable := previous.Retained.Day != 0 && previous.Retained.Day <= current.Retained.Day
	if current.Retained.Day < d.RetainedDay {
		d.RetainedBytes = unknownBytes
	}
	d.RecentBytes = min(d.RecentBytes, d.RetainedBytes)
	recentGrowth, retainedGrowth := current.Recent.computeGrowth(previous.Recent), current.Retained.computeGrowth(previous.Retained)
	if isRecentIntact {
		newBytes = max(newBytes, recentGrowth-d.RecentBytes)
	}
	if isRetainedComparable {
		newBytes = max(newBytes, retainedGrowth-d.RetainedBytes)
	}
	d.RecentBytes, d.RetainedBytes = d.RecentBytes+newBytes-recentGrowth, d.RetainedBytes+newBytes-retainedGrowth
	if !isRecentIntact {
		d.RecentBytes = unknownBytes
	}
	if !isRetainedComparable {
		d.RetainedBytes = unknownBytes
	}
	d.Day, d.RetainedDay = current.Recent.Day, max(d.RetainedDay, current.Retained.Day)
	return newBytes
}
