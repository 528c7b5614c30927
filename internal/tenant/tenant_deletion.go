package tenant

import (
	"context"
	"math"
	"time"

	"ringlog/internal/model"
)

// RevokeTenantTokens is RevokeToken for all tokens of tenant, which must not be empty.
func (r *Registry) RevokeTenantTokens(ctx context.Context, tenant string, now time.Time) error {
	return r.update(ctx, func(t *transaction) error {
		for index, current := range t.pages {
			for id, stored := range current.Tokens {
				if stored.Tenant == tenant && stored.Revoked.IsZero() {
					stored.Revoked = now.UTC()
					t.editPage(index).Tokens[id] = stored
				}
			}
		}
		return nil
	})
}

// DeleteTenant removes the overrides of tenant, and replaces its delete requests by an irrevocable one for all entries up to
// maxTimestamp.
func (r *Registry) DeleteTenant(ctx context.Context, tenant string, maxTimestamp int64, now time.Time) error {
	request := newDeleteRequest(model.Deletion{Query: model.AllStreamsQuery, TimeRange: model.TimeRange{Min: math.MinInt64, Max: maxTimestamp}}, now, 0)
	request.IsIrrevocable = true
	return r.update(ctx, func(t *transaction) error {
		for _, replaced := range t.getRequestList(tenant).Requests {
			request.TimeRange = request.TimeRange.Union(replaced.TimeRange)
		}
		t.setRequestList(tenant, requestList{t.getNextVersion(), []DeleteRequest{request}})
		delete(t.editPage(getPageIndex(tenant)).Overrides, tenant)
		return nil
	})
}
