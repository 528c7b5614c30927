package catalog

import (
	"context"
	"errors"
	"slices"
)

// FindLatestTimestamp returns the latest timestamp in the manifests of the selected tenants, or 0. A nil isSelected
// selects all. It omits corrupt manifests, whose queries fail.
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
		} else if !errors.Is(err, errCorruptDocument) {
			return err
		}
		return nil
	})
	return slices.Max(append(timestamps, 0)), err
}
