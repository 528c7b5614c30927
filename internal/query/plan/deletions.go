package plan

import (
	"context"
	"math"

	"ringlog/internal/catalog"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/wire"
)

// DeletionSource is a node's copy of the tenants' deletions.
//
// A query applies one DeletionSet, which it sends with each task, so no answer depends on a worker's copy. The coordinator's
// copy may be old. But a change is acknowledged only when a quorum of each of the tenant's partitions has read it, and every
// listing has the version that its replicas know. A query thus learns of a change from a message that it needs anyway.
type DeletionSource interface {
	GetDeletions(tenant string) model.DeletionSet
	// RefreshDeletions returns nil once the result of GetDeletions has at least minVersion.
	RefreshDeletions(ctx context.Context, tenant string, minVersion uint64) error
}

// GetDeletions returns this node's copy of the deletions of tenant.
func (c *Coordinator) GetDeletions(tenant string) model.DeletionSet {
	if c.config.Deletions == nil {
		return model.DeletionSet{}
	}
	return c.config.Deletions.GetDeletions(tenant)
}

// checkDeletions follows a listing of timeRange whose replicas know listedVersion. It restarts a query with older deletions.
func (q *Query) checkDeletions(ctx context.Context, timeRange model.TimeRange, listedVersion uint64) error {
	if listedVersion > q.deletions.Version {
		if err := q.coordinator.config.Deletions.RefreshDeletions(ctx, q.tenant, listedVersion); err != nil {
			return err
		}
		return &restartError{q.result.GetBytes()}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.listedRange = q.listedRange.Union(timeRange)
	return nil
}

// addDeletions returns header with the deletions that can affect the query. A tail reads sources that it has not listed
// in the same query, and so gets all.
func (q *Query) addDeletions(header wire.Header) wire.Header {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, deletion := range q.deletions.Deletions {
		if q.listedRange.IsEmpty() || q.listedRange.Overlaps(deletion.TimeRange) {
			header.Deletions = append(header.Deletions, deletion)
			header.QueryBytes += syntax.EstimateMemory(deletion.Query)
		}
	}
	return header
}

// IsAffectedByDeletion reports whether object may have a deleted entry, which its summary would count (T15).
func (q *Query) IsAffectedByDeletion(object *catalog.Object) bool {
	return !object.IsPurged(q.deletions.Deletions)
}

// FindMaxTimestamp returns the latest timestamp of the tenant's acknowledged entries, and at least minTimestamp.
func (c *Coordinator) FindMaxTimestamp(ctx context.Context, tenant string, minTimestamp int64) (int64, error) {
	maxTimestamp := minTimestamp
	_, err := c.Run(ctx, Request{Kind: "max_timestamp", Tenant: tenant, ResultClass: memory.Aggregate}, func(ctx context.Context, query *Query) error {
		tracker, err := query.TrackSources(ctx, wire.NewCell(nil, model.TimeRange{Min: minTimestamp, Max: math.MaxInt64}))
		if err != nil {
			return err
		}
		for _, source := range ListSources(tracker.GetSnapshot()) {
			maxTimestamp = max(maxTimestamp, source.GetTimeRange().Max)
		}
		return nil
	})
	return maxTimestamp, err
}
