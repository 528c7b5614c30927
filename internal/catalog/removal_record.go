package catalog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
)

const (
	// futurePushBound exceeds the time by which a push may be ahead of the clock.
	futurePushBound = 15 * time.Minute
	// maxRecordedDeletions bounds RemovalRecord.Deletions.
	maxRecordedDeletions = 2 * model.MaxExpiries
)

// RemovalRecord bounds the entries that have left a manifest, so that the usage can omit their copies. Each such entry is selected by
// Deletions, or lies in PurgedRange and is selected by a deletion whose Created is at most PurgeTime, or lies in UnknownExpiryRange and
// has passed a retention. No bound ever shrinks, unlike those of root.Expiries.
type RemovalRecord struct {
	_           struct{} `cbor:",toarray"`
	PurgedRange model.TimeRange
	// PurgeTime is in Unix microseconds.
	PurgeTime          int64
	UnknownExpiryRange model.TimeRange
	// Deletions selects the expired and the lost entries.
	Deletions model.Deletions
	// OmissionCount is the number of commits whose Credit was a positive upper bound.
	OmissionCount uint64
	// AbandonedBytes is the size of the entries of all commits with Change.IsDataLoss.
	AbandonedBytes int64
}

// HasRemovalRecord reports whether the root has a record. Otherwise GetRemovalRecord assumes the worst, and counts no omission.
func (m *Manifest) HasRemovalRecord() bool { return m.snapshot.Value.Removals != nil }

// GetRemovalRecord returns the record as of m.
func (m *Manifest) GetRemovalRecord() RemovalRecord {
	return m.snapshot.Value.getRemovalRecord(m.store.environment.Now())
}

// GetLastExpiredTimestamp returns an upper bound of the timestamps that the known expiries of m have removed. The record does not
// distinguish those from lost entries, so after such an expiry the bound covers both.
func (m *Manifest) GetLastExpiredTimestamp() int64 {
	for _, expiry := range m.snapshot.Value.Expiries {
		if _, isUnknown := expiry.GetUnknownEnd(); !isUnknown {
			return m.GetRemovalRecord().Deletions.GetTimeRange().Max
		}
	}
	return model.EmptyTimeRange.Max
}

// mayHaveRemovals is false if r, which has no record, has never lost an entry. A rebuild resets RemovalCount.
func (r *root) mayHaveRemovals() bool {
	return r.RemovalCount > 0 || r.Ingestion.ResetVersion != 0 || len(r.Expiries) > 0
}

func (r *root) getRemovalRecord(now time.Time) RemovalRecord {
	if r.Removals != nil {
		return *r.Removals
	}
	return r.deriveRemovalRecord(now)
}

// deriveRemovalRecord ignores r.Removals. Any commit of r until now may then have been a purge.
func (r *root) deriveRemovalRecord(now time.Time) RemovalRecord {
	record := RemovalRecord{PurgedRange: model.EmptyTimeRange, UnknownExpiryRange: model.EmptyTimeRange}
	if r.mayHaveRemovals() {
		record.PurgedRange, record.PurgeTime = model.TimeRange{Min: math.MinInt64, Max: now.Add(futurePushBound).UnixNano()}, getUnknownEnd(now)
	}
	for _, expiry := range r.Expiries {
		// A later commit may have lowered the cutoff of a known expiry, but no cutoff exceeds the time of the last commit.
		end := time.UnixMicro(min(expiry.Deletion.ArrivalEnd, getUnknownEnd(now)))
		record.UnknownExpiryRange = record.UnknownExpiryRange.Union(model.TimeRange{Min: math.MinInt64, Max: end.UnixNano()})
		if _, isUnknown := expiry.GetUnknownEnd(); !isUnknown {
			record.addDeletion(expiry.Deletion, model.AllTime)
		}
	}
	return record
}

// addDeletion adds the entries within removedRange that deletion selects, whatever their arrival. It replaces r.Deletions.
func (r *RemovalRecord) addDeletion(deletion model.Deletion, removedRange model.TimeRange) {
	added := model.Deletion{Query: deletion.Query, ExemptSelectors: deletion.ExemptSelectors, TimeRange: deletion.TimeRange.Intersect(removedRange)}
	if added.TimeRange.IsEmpty() {
		return
	}
	r.Deletions = slices.DeleteFunc(slices.Clone(r.Deletions), func(earlier model.Deletion) bool {
		isJoined := earlier.HasSameSelectors(deletion) && earlier.TimeRange.Overlaps(deletion.TimeRange)
		if isJoined {
			added.TimeRange = added.TimeRange.Union(earlier.TimeRange)
		}
		return isJoined
	})
	if r.Deletions = append(r.Deletions, added); len(r.Deletions) > maxRecordedDeletions {
		r.Deletions = joinNearestDeletions(r.Deletions)
	}
}

// joinNearestDeletions replaces two elements of deletions, which it modifies, by one that selects all entries of both. It prefers a
// pair with one Query, and then the least gap between the time ranges.
func joinNearestDeletions(deletions model.Deletions) model.Deletions {
	slices.SortStableFunc(deletions, func(x, y model.Deletion) int {
		return cmp.Or(cmp.Compare(x.Query, y.Query), cmp.Compare(x.TimeRange.Min, y.TimeRange.Min))
	})
	bestIndex, bestGap, hasSameQuery := 0, math.Inf(1), false
	for index := range len(deletions) - 1 {
		first, second := &deletions[index], &deletions[index+1]
		overlap, isSameQuery := first.TimeRange.Intersect(second.TimeRange), first.Query == second.Query
		// The difference of two timestamps can overflow an int64.
		gap := max(0, float64(overlap.Min)-float64(overlap.Max))
		if isSameQuery && !hasSameQuery || isSameQuery == hasSameQuery && gap < bestGap {
			bestIndex, bestGap, hasSameQuery = index, gap, isSameQuery
		}
	}
	pair := deletions[bestIndex : bestIndex+2]
	joined := model.Deletion{Query: model.AllStreamsQuery, TimeRange: pair.GetTimeRange()}
	if hasSameQuery {
		joined.Query = pair[0].Query
	}
	for _, selector := range pair[0].ExemptSelectors {
		if slices.Contains(pair[1].ExemptSelectors, selector) {
			joined.ExemptSelectors = append(joined.ExemptSelectors, selector)
		}
	}
	return slices.Replace(deletions, bestIndex, bestIndex+2, joined)
}

// addLostObjects adds the timestamps of objects, whose entries are unknown.
func (r *RemovalRecord) addLostObjects(objects []Object) {
	for _, object := range OmitSpareObjects(objects) {
		r.addDeletion(model.Deletion{Query: model.AllStreamsQuery, TimeRange: object.Section.TimeRange}, model.AllTime)
	}
}

func (r *RemovalRecord) addChange(change Change, now time.Time) {
	removedRange := model.EmptyTimeRange
	for index := range change.Remove {
		timeRange := change.Remove[index].Section.TimeRange
		removedRange = removedRange.Union(timeRange)
		if change.PurgedRange != nil && timeRange.Overlaps(*change.PurgedRange) {
			r.PurgedRange = r.PurgedRange.Union(model.TimeRange{Min: math.MinInt64, Max: min(timeRange.Max, change.PurgedRange.Max)})
			r.PurgeTime = max(r.PurgeTime, getUnknownEnd(now))
		}
	}
	for _, expired := range change.Expired {
		r.addDeletion(expired, removedRange)
	}
	if change.IsDataLoss {
		r.addLostObjects(change.Remove)
		r.AbandonedBytes += max(SumRawBytes(change.Remove), 1) // LossMark needs a change for empty lines too.
	}
}

// editRemovalRecord returns the record of the successor of current.
func (s *Store) editRemovalRecord(current *root, edit func(*RemovalRecord)) *RemovalRecord {
	record := current.getRemovalRecord(s.environment.Now())
	edit(&record)
	return &record
}

// RecordRemovals gives the root of tenant a record, if it needs one. readPurgeTime follows each read of the root, and
// returns a RemovalRecord.PurgeTime for all purges so far.
func (s *Store) RecordRemovals(ctx context.Context, tenant string, readPurgeTime func(context.Context) (int64, error)) error {
	needsRecord := func(m *Manifest) bool { return !m.HasRemovalRecord() && m.snapshot.Value.mayHaveRemovals() }
	manifest, err := s.ReadManifest(ctx, tenant)
	if err != nil || !needsRecord(manifest) {
		return err
	}
	_, err = manifest.update(ctx, func(current *Manifest, _ bool) (*root, error) {
		if !needsRecord(current) {
			return nil, nil
		}
		purgeTime, err := readPurgeTime(ctx)
		if err != nil {
			return nil, err
		}
		next := current.snapshot.Value
		next.Removals = s.editRemovalRecord(&next, func(record *RemovalRecord) { record.PurgeTime = purgeTime })
		return &next, nil
	})
	return err
}
