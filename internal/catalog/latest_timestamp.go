package catalog

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/envelope"
)

// FindLatestTimestamp returns the latest timestamp in the manifests of all tenants, or 0. It omits corrupt manifests,
// whose queries fail.
func (s *Store) FindLatestTimestamp(ctx context.Context) (int64, error) {
	tenants, err := s.ListTenants(ctx)
	if err != nil {
		return 0, err
	}
	timestamps := make([]int64, len(tenants))
	err = s.environment.RunUntilError(ctx, len(tenants), maxParallelPageReads, func(ctx context.Context, index int) error {
		manifest, err := s.ReadUnverifiedManifest(ctx, tenants[index])
		if err == nil {
			timestamps[index] = manifest.snapshot.Value.Tree.summarize().TimeRange.Max
		} else if !errors.Is(err, envelope.ErrCorrupt) {
			return err
		}
		return nil
	})
	return slices.Max(append(timestamps, 0)), err
}
