package tenant

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
)

// This file deals with the data that a writer or a copy of the bucket brings back after its request is processed.

// listPreviousOwnerDeletions returns the deletion of hideEarlierArrivals. Unlike an expiry, it selects timestamps after its ArrivalEnd.
func (c *registryContent) listPreviousOwnerDeletions(tenant string) model.Deletions {
	if c.getLifecycle(tenant).GetTenantDeletionID() == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.getExpiryState(tenant).Deletions), func(deletion model.Deletion) bool {
		return deletion.TimeRange.Max <= time.UnixMicro(deletion.ArrivalEnd).UnixNano()
	})
}

// ListPreviousOwnerDeletions returns, as last read, what the request of a resumed tenant's deletion selects beyond its end.
func (r *Registry) ListPreviousOwnerDeletions(tenant string) model.Deletions {
	return r.content.Load().listPreviousOwnerDeletions(tenant)
}

// ListProcessedDeletions returns, as last read, the deletions of the processed requests of tenant.
func (r *Registry) ListProcessedDeletions(tenant string) model.Deletions {
	content := r.content.Load()
	lifecycle := content.getLifecycle(tenant)
	deletions := lifecycle.ListProcessedDeletions()
	if len(deletions) > 0 && lifecycle.DeleteRequests[0].IsProcessed {
		return append(deletions, content.listPreviousOwnerDeletions(tenant)...)
	}
	return deletions
}

// editTenantRequests applies edit to each request of tenant, and commits if that changes one.
func (r *Registry) editTenantRequests(ctx context.Context, tenant string, edit func(*DeleteRequest)) error {
	return r.updateLifecycle(ctx, tenant, func(t *transaction, current Lifecycle) error {
		requests := slices.Clone(current.DeleteRequests)
		for index := range requests {
			edit(&requests[index])
		}
		if !slices.Equal(requests, current.DeleteRequests) {
			t.setLifecycle(tenant, Lifecycle{current.State, requests})
		}
		return nil
	})
}

// RepeatErasure makes the processed requests of tenant due again, because an entry of one has arrived since.
func (r *Registry) RepeatErasure(ctx context.Context, tenant string) error {
	return r.editTenantRequests(ctx, tenant, (*DeleteRequest).restartRemoval)
}

// RecordRulesVersion raises the RulesVersion of the request deletionID of tenant.
func (r *Registry) RecordRulesVersion(ctx context.Context, tenant, deletionID string, rulesVersion uint64) error {
	return r.editTenantRequests(ctx, tenant, func(request *DeleteRequest) {
		if request.ID == deletionID {
			request.RulesVersion = max(request.RulesVersion, rulesVersion)
		}
	})
}

// ListRulesVersions returns, as last read, each RulesVersion by its tenant.
func (r *Registry) ListRulesVersions() map[string]uint64 {
	versions := map[string]uint64{}
	for tenant, lifecycle := range r.content.Load().selectLifecycles(func(request DeleteRequest) bool { return request.RulesVersion > 0 }) {
		versions[tenant] = lifecycle.DeleteRequests[0].RulesVersion
	}
	return versions
}
