package ruler

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
)

// DeleteTenant removes all groups of tenant, and their stored alerts. An evaluator that stores alerts later deletes them
// itself, once it has read the rules.
func (r *Ruler) DeleteTenant(ctx context.Context, tenant string) error {
	if err := r.updateRules(ctx, tenant, func(current document.Snapshot[Namespaces], _ bool) (*Namespaces, error) {
		if len(current.Value) == 0 {
			return nil, nil
		}
		return &Namespaces{}, nil
	}); err != nil {
		return err
	}
	return r.config.Bucket.List(ctx, catalog.FormatTenantKey(alertsPrefix, tenant)+"/", func(info bucket.ObjectInfo) error {
		return r.config.Bucket.Delete(ctx, info.Key)
	})
}
