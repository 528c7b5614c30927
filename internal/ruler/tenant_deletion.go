package ruler

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
)

// DeleteTenant removes all groups of tenant, also from a damaged document, and their stored alerts. It is idempotent.
// Evaluators store no alerts of an inactive tenant. For an active one, they delete later alerts once they have read the rules.
func (r *Ruler) DeleteTenant(ctx context.Context, tenant string) error {
	rules := r.getRulesDocument(tenant)
	_, err := rules.Change(ctx, func(current document.Snapshot[Namespaces], _ bool) (*Namespaces, error) {
		if len(current.Value) == 0 {
			return nil, nil
		}
		return &Namespaces{}, nil
	})
	if document.IsDamage(err) {
		var state document.StoredState[Namespaces, struct{}]
		if state, err = rules.ReadStoredState(ctx); err == nil {
			err = rules.ReplaceValue(ctx, state, rules.GetReplacementVersion(state, r.config.Clock.Now()), Namespaces{})
		}
	}
	if err != nil {
		return err
	}
	r.announceChange(ctx, tenant)
	return r.config.Bucket.List(ctx, catalog.FormatTenantKey(alertsPrefix, tenant)+"/", func(info bucket.ObjectInfo) error {
		return r.config.Bucket.Delete(ctx, info.Key)
	})
}
