package catalog

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/push"
)

// maxTimestampLead bounds how far a stored timestamp is ahead of this node's clock.
const maxTimestampLead = push.MaxFutureSkew + time.Minute

// FindLatestTimestamp returns the latest timestamp in the manifests of the selected tenants, or 0. A nil isSelected
// selects all. A query of later entries skips the manifest, so an unreadable one counts with the latest timestamp that a push
// may have had.
func (s *Store) FindLatestTimestamp(ctx context.Context, isSelected func(tenant string) bool) (int64, error) {
	tenants, err := s.ListTenants(ctx)
	if err != nil {
		return 0, err
	}
	tenants = slices.DeleteFunc(tenants, func(tenant string) bool { return isSelected != nil && !isSelected(tenant) })
	timestamps := make([]int64, len(tenants))
	err = s.environment.RunUntilError(ctx, len(tenants), maxParallelPageReads, func(ctx context.Context, index int) error {
		manifest, err := s.ReadUnverifiedManifest(ctx, tenants[index])
		if err == nil {
			timestamps[index] = manifest.snapshot.Value.Tree.summarize().TimeRange.Max
		} else if IsUnreadable(err) {
			timestamps[index], err = s.environment.Now().Add(maxTimestampLead).UnixNano(), nil
		}
		return err
	})
	return slices.Max(append(timestamps, 0)), err
}
