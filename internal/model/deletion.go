package model

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// Deletion selects the entries of a tenant that a delete request, a stream retention or an Expiry hides. It selects all copies of an
// entry or none. The settings store those of expiries as JSON.
type Deletion struct {
	// Query is a selector with optional line filters.
	Query     string    `cbor:"1,keyasint" json:"query"`
	TimeRange TimeRange `cbor:"2,keyasint" json:"time_range"`
	// ExemptSelectors selects streams to which the deletion does not apply.
	ExemptSelectors []string `cbor:"3,keyasint,omitempty" json:"exempt_selectors,omitempty"`
	// IsRetention is set if the end of TimeRange advances with the clock.
	IsRetention bool `cbor:"4,keyasint,omitempty" json:"-"`
	// IsFloor is set, with IsRetention, for the cutoff of an earlier retention. No purge applies it.
	IsFloor bool `cbor:"-" json:"-"`
	// IsCancelable is set if no purge applies the deletion yet.
	IsCancelable bool `cbor:"-" json:"-"`
	// Created, unless it is 0, is a time in Unix microseconds before which no purge has applied the deletion.
	Created int64 `cbor:"-" json:"-"`
	// ArrivalEnd, unless it is 0, spares the entries whose Entry.GetLastArrival is not less.
	ArrivalEnd int64 `cbor:"5,keyasint,omitempty" json:"arrival_end,string"`
}

// HasSameSelectors reports whether d and other have the same Query and ExemptSelectors.
func (d Deletion) HasSameSelectors(other Deletion) bool {
	return d.Query == other.Query && slices.Equal(d.ExemptSelectors, other.ExemptSelectors)
}

// Expiry is a manifest's record of the last commit that has removed entries by one retention.
type Expiry struct {
	_ struct{} `cbor:",toarray"`
	// Deletion selects every copy of the removed entries, and only entries that had passed the retention.
	Deletion Deletion
	// SettingsVersion is at most the version of the settings in which the commit has confirmed the retention.
	SettingsVersion uint64
}

// NewUnknownExpiry returns the Expiry that stands for a lost record: any commit before end, in Unix microseconds, may have expired entries.
func NewUnknownExpiry(end int64) Expiry { return Expiry{Deletion: Deletion{ArrivalEnd: end}} }

// GetUnknownEnd returns the argument of NewUnknownExpiry, if e is its result.
func (e Expiry) GetUnknownEnd() (end int64, isUnknown bool) {
	return e.Deletion.ArrivalEnd, e.Deletion.Query == ""
}

// UnboundedEnd is the end of an unknown Expiry whose commits may have lasted until now.
const UnboundedEnd = math.MaxInt64

// ExpiryArrivalMargin covers the lag of a node's corrected clock behind those that assign arrivals.
const ExpiryArrivalMargin = 5 * time.Second

// MaxExpiries bounds the expiries in the manifest of a tenant. It exceeds the number of its retentions.
const MaxExpiries = 64

// AllStreamsQuery is the Deletion.Query that selects every entry.
const AllStreamsQuery = "{}"

// Deletions selects the entries that any element selects. It is immutable.
type Deletions []Deletion

// Overlaps reports whether d may select an entry with a timestamp in timeRange.
func (d Deletions) Overlaps(timeRange TimeRange) bool {
	return slices.ContainsFunc(d, func(deletion Deletion) bool { return deletion.TimeRange.Overlaps(timeRange) })
}

// GetTimeRange returns the smallest range that contains those of all elements.
func (d Deletions) GetTimeRange() TimeRange {
	timeRange := EmptyTimeRange
	for _, deletion := range d {
		timeRange = timeRange.Union(deletion.TimeRange)
	}
	return timeRange
}

// GetLastArrivalEnd returns the highest ArrivalEnd of the elements, or 0. Each deletion of an expiry raises it.
func (d Deletions) GetLastArrivalEnd() (arrivalEnd int64) {
	for index := range d {
		arrivalEnd = max(arrivalEnd, d[index].ArrivalEnd)
	}
	return arrivalEnd
}

// ContainsExpiries reports whether d selects all that the floors and the deletions by arrival of other select.
func (d Deletions) ContainsExpiries(other Deletions) bool {
	return d.GetLastArrivalEnd() == other.GetLastArrivalEnd() && !slices.ContainsFunc(other, func(floor Deletion) bool {
		return floor.IsFloor && !slices.ContainsFunc(d, func(known Deletion) bool {
			return known.HasSameSelectors(floor) && known.TimeRange.ContainsRange(floor.TimeRange)
		})
	})
}

// SelectSettled returns the elements whose effect within timeRange no longer changes. A purge records their digest.
func (d Deletions) SelectSettled(timeRange TimeRange) Deletions {
	return slices.DeleteFunc(slices.Clone(d), func(deletion Deletion) bool {
		return deletion.IsCancelable || deletion.IsFloor ||
			deletion.IsRetention && !deletion.TimeRange.ContainsRange(timeRange)
	})
}

// ComputeDigest identifies what d selects within timeRange, whatever the order of d. It is 0 if that is nothing. Manifests
// store it, so a change of the function makes the purge read all objects again.
func (d Deletions) ComputeDigest(timeRange TimeRange) (digest uint64) {
	for index := range d {
		deletion := &d[index]
		overlap := deletion.TimeRange.Intersect(timeRange)
		if overlap.IsEmpty() {
			continue
		}
		var bounds [16]byte
		binary.LittleEndian.PutUint64(bounds[:], uint64(overlap.Min))
		binary.LittleEndian.PutUint64(bounds[8:], uint64(overlap.Max))
		hash := xxh3.HashStringSeed(deletion.Query, xxh3.Hash(bounds[:]))
		for _, selector := range deletion.ExemptSelectors {
			hash = xxh3.HashStringSeed(selector, hash)
		}
		digest += hash ^ uint64(deletion.ArrivalEnd)
	}
	return digest
}
