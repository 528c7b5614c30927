package compactor

import (
	"context"
	"errors"

	"ringlog/internal/block"
)

// CompleteCopy makes the catalog in a backup of a running cluster consistent, before any node uses it. A backup copies
// the data after the manifests and their markers, so it lacks the manifest of a tenant that was first published in
// between, and the markers may lack deferrals. It returns the tenants whose manifests it has rebuilt.
func (c *Compactor) CompleteCopy(ctx context.Context) (rebuiltTenants []string, err error) {
	tenants, err := c.store.ListTenantsWithoutDocuments(ctx)
	if err != nil {
		return nil, err
	}
	for _, tenant := range tenants {
		// A corrupt object leaves only its tenant damaged.
		if err := c.RebuildManifest(ctx, tenant); err == nil {
			rebuiltTenants = append(rebuiltTenants, tenant)
		} else if !errors.Is(err, block.ErrCorrupt) {
			return nil, err
		}
	}
	if tenants, err = c.store.ListDeferredTenants(ctx); err != nil {
		return nil, err
	}
	return rebuiltTenants, c.environment.RunUntilError(ctx, len(tenants), maxParallelTenants, func(ctx context.Context, index int) error {
		return c.store.RecordDeferral(ctx, tenants[index])
	})
}
