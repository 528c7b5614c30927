package catalog

import (
	"context"
	"math"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/version"
)

// RemovalEndFeature is format 5 of the root, which a Change with RemovedRange writes.
var RemovalEndFeature = version.Feature{Name: "the end of the removed timestamps in a manifest", Version: 2}

// IngestionCounter is the size of the distinct entries that a tenant has published, plus that of the duplicates that its manifest
// lists. It changes in the same conditional PUT as the objects, so no failure makes the two disagree.
type IngestionCounter struct {
	_        struct{} `cbor:",toarray"`
	RawBytes int64
	// ResetVersion is the epoch of the latest rebuilt root, or 0. Only sums with the same ResetVersion are comparable.
	ResetVersion uint64
}

// Credit is what the IngestionCounter must omit of a Change: the duplicates among the entries that it removes or, if it removes no
// object, the added entries that the manifest may have had and lost.
type Credit struct {
	RawBytes int64
	// IsUpperBound is set if RawBytes may include entries that are no copies.
	IsUpperBound bool
}

// CreditFunc returns the Credit of change if that applies to current.
type CreditFunc func(ctx context.Context, current *Manifest, change Change) (Credit, error)

// GetOmissionCount returns the number of commits whose Credit was a positive upper bound. It restarts with the IngestionCounter.
func (m *Manifest) GetOmissionCount() uint64 { return m.snapshot.Value.OmissionCount }

// GetIngestionCounter returns the counter as of m.
func (m *Manifest) GetIngestionCounter() IngestionCounter { return m.snapshot.Value.Ingestion }

// ListRemovals describes the entries that have left the manifest. Each is selected by expired, or has a timestamp in removed and is
// selected by a retention or by a deletion whose Created is at most lastTime. expired alone would miss some expired entries: a paused
// pass can lower its cutoff.
func (m *Manifest) ListRemovals() (expired model.Deletions, removed model.TimeRange, lastTime int64) {
	const nanosecondsPerMicrosecond = 1000
	removed, lastTime = model.EmptyTimeRange, m.snapshot.Value.RemovalTime
	if end := m.snapshot.Value.RemovalEnd; end > 0 {
		removed = model.TimeRange{Min: math.MinInt64, Max: end - 1}
	}
	for _, expiry := range m.snapshot.Value.Expiries {
		if end, isUnknown := expiry.GetUnknownEnd(); isUnknown {
			removed = removed.Union(model.TimeRange{Min: math.MinInt64, Max: min(end, math.MaxInt64/nanosecondsPerMicrosecond) * nanosecondsPerMicrosecond})
			lastTime = max(lastTime, end)
		} else {
			expired = append(expired, expiry.Deletion)
		}
	}
	return expired, removed, lastTime
}

// HasExpiries reports whether a retention may have removed an entry from the manifest.
func (m *Manifest) HasExpiries() bool { return len(m.snapshot.Value.Expiries) > 0 }

// SumRawBytes returns the size of the entries of objects.
func SumRawBytes(objects []Object) (rawBytes int64) {
	for index := range objects {
		rawBytes += objects[index].Section.RawBytes
	}
	return rawBytes
}

// measureIngestedBytes returns the effect of c on the IngestionCounter of current, and whether that may be too low.
func (c *Change) measureIngestedBytes(ctx context.Context, current *Manifest) (rawBytes int64, hasOmission bool, err error) {
	if len(c.Remove) == 0 || c.MeasureCredit == nil && c.DuplicateCount > 0 {
		rawBytes = SumRawBytes(c.Add) - SumRawBytes(c.Remove)
	}
	if c.MeasureCredit == nil {
		return rawBytes, false, nil
	}
	credit, err := c.MeasureCredit(ctx, current, *c)
	return rawBytes - credit.RawBytes, credit.IsUpperBound && credit.RawBytes > 0, err
}

// countOmission raises OmissionCount if r may have format 5. isFeatureActive may be nil.
func (r *root) countOmission(isFeatureActive func(version.Feature) bool) {
	if r.RemovalEnd != 0 || isFeatureActive != nil && isFeatureActive(RemovalEndFeature) {
		r.OmissionCount++
	}
}

// raiseRemovalEnd records the timestamps that change may remove.
func (r *root) raiseRemovalEnd(change Change, now time.Time) {
	if change.RemovedRange == nil {
		return
	}
	for index := range change.Remove {
		if removed := change.Remove[index].Section.TimeRange.Intersect(*change.RemovedRange); !removed.IsEmpty() {
			r.RemovalEnd = max(r.RemovalEnd, min(removed.Max, math.MaxInt64-1)+1, 1)
			r.RemovalTime = max(r.RemovalTime, getUnknownEnd(now))
		}
	}
}
