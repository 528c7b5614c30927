package plan

import (
	"cmp"
	"context"
	"errors"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
)

// A query applies the deletions that its coordinator knows when it starts, and sends them with each task, so no answer depends
// on a worker's copy of the settings. The authorization of a request has obtained every confirmed change. A caller that
// authorizes nothing calls Settings.EnsureCurrent itself.
//
// Scans omit deleted entries. Everything that answers without a scan (an index, a summary, a roll-up, a cached result) describes
// the stored entries instead. It may be read or written only for a source of which Query.HasDeletions, or on a worker
// Task.HasDeletions, is false. TestResultsOmitDeletedEntries checks that with warm caches.

// GetDeletions returns this node's copy of the deletions of tenant.
func (c *Coordinator) GetDeletions(tenant string) model.Deletions {
	if c.config.GetDeletions == nil {
		return nil
	}
	return c.config.GetDeletions(tenant)
}

// GetDeletions returns the deletions that the query applies. An answer that covers many objects, such as a roll-up of a page of
// the manifest, is valid only for a time range that they do not overlap.
func (q *Query) GetDeletions() model.Deletions { return q.deletions }

// errOutdatedDeletions makes Coordinator.Run start the query again.
var errOutdatedDeletions = errors.New("the retention was lengthened during the query")

// trackWithCurrentDeletions refuses a request whose time range may come from a longer retention than the query's deletions.
func (q *Query) trackWithCurrentDeletions(ctx context.Context, request snapshot.Request) (*snapshot.Tracker, error) {
	if !q.deletions.ContainsExpiries(q.coordinator.GetDeletions(q.tenant)) {
		return nil, errOutdatedDeletions
	}
	defer q.startPhase(phaseSnapshot).endPhase(ctx)
	if q.view != nil {
		return q.view.TrackSources(ctx, request)
	}
	return q.coordinator.snapshots.TrackSources(ctx, request)
}

// HasDeletions reports whether source may hold a deleted entry.
func (q *Query) HasDeletions(source Source) bool { return maySelectEntry(q.deletions, source) }

func maySelectEntry(deletions model.Deletions, source Source) bool {
	if source.Section != nil && source.Section.Object != nil {
		return !source.Section.Object.IsPurged(deletions)
	}
	return deletions.Overlaps(source.GetTimeRange())
}

// addDeletions adds to header the deletions that can affect the task of the sources with sentIndexes. Each costs a search of
// every block, so one new request must not bring back all those that are purged.
func (q *Query) addDeletions(header *wire.Header, sources []Source, sentIndexes []int, inlineRange *model.TimeRange) {
	if len(q.deletions) == 0 {
		return
	}
	affectedRange := *cmp.Or(inlineRange, &model.EmptyTimeRange)
	unpurgedRange := affectedRange
	var purgedSections []int
	for position, index := range sentIndexes {
		if source := sources[index]; q.HasDeletions(source) {
			timeRange := source.GetTimeRange()
			affectedRange = affectedRange.Union(timeRange)
			if maySelectEntry(q.deletions.SelectSettled(timeRange), source) {
				unpurgedRange = unpurgedRange.Union(timeRange)
			}
		} else if source.Section != nil {
			purgedSections = append(purgedSections, position)
		}
	}
	if affectedRange.IsEmpty() {
		return
	}
	header.PurgedSections = purgedSections
	for _, deletion := range q.deletions {
		if deletion.TimeRange.Overlaps(unpurgedRange) || (deletion.IsCancelable || deletion.IsRetention) && deletion.TimeRange.Overlaps(affectedRange) {
			header.Deletions = append(header.Deletions, deletion)
			header.QueryBytes += syntax.EstimateMemory(deletion.Query)
		}
	}
}
