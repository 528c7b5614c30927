package compactor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/status"
	"ringlog/internal/storage/table"
)

// PublishSlice succeeds once the manifest has the entries of records, which are of one tenant. This node encodes them, and then calls
// onUpload, perhaps repeatedly. A *replica.PublishedRecordsError is as in table.Service.PublishSlice.
// It requires Config.ReadRecords and Config.GetTables.
func (c *Compactor) PublishSlice(ctx context.Context, partition model.PartitionID, records []*replica.Record, onUpload func()) error {
	tenant, source := records[0].Tenant, catalog.Source{Partition: partition}
	timeRange := model.EmptyTimeRange
	for _, record := range records {
		source.IDs.Add(record.ID)
		timeRange = timeRange.Union(record.TimeRange)
	}
	var duplicateCount int64
	err := c.config.GetTables().PublishSlice(ctx, tenant, source, func(ctx context.Context, slice *table.Slice) (err error) {
		if duplicateCount, err = c.merger.WriteSlice(ctx, records, slice); err == nil {
			onUpload()
		}
		return err
	})
	if _, isPartial := errors.AsType[*replica.PublishedRecordsError](err); err == nil || isPartial {
		c.metrics.published.Duplicates.Add(float64(duplicateCount))
	} else if ctx.Err() == nil && c.isPermanentFailure(ctx, tenant, timeRange, err) {
		return fmt.Errorf("%w: %w", replica.ErrNeedsLevel0, err)
	}
	return err
}

// isPermanentFailure reports whether each slice of tenant in timeRange would fail, as one has with cause. The error of another node
// does not say whether the manifest is damaged, so this node reads the pages that such a slice needs.
func (c *Compactor) isPermanentFailure(ctx context.Context, tenant string, timeRange model.TimeRange, cause error) bool {
	transientCodes := []status.Code{status.Unavailable, status.Timeout, status.Canceled}
	if !slices.Contains(transientCodes, status.GetCode(cause)) || catalog.IsUnreadable(cause) {
		return true
	}
	manifest, err := c.store.ReadManifest(ctx, tenant)
	if err == nil {
		recentRange := model.TimeRange{Min: c.environment.Now().Add(-model.RecentWindow).UnixNano(), Max: model.AllTime.Max}
		_, err = manifest.ListObjects(ctx, recentRange)
	}
	if err == nil {
		_, _, err = manifest.ListLeadingObjects(ctx, timeRange, catalog.ListLimit{ObjectCount: 1})
	}
	return catalog.IsUnreadable(err)
}
