package tenant

import (
	"context"
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
)

// This file holds what package purge reads and changes of the delete requests.

func (r DeleteRequest) isDue(now time.Time) bool {
	return !r.IsProcessed && (r.IsIrrevocable || now.After(r.CancelableUntil))
}

// listTenantsWithRequest returns the tenants of which a request satisfies isSelected.
func (c *registryContent) listTenantsWithRequest(isSelected func(DeleteRequest) bool) (tenants []string) {
	for index := range c.pages {
		for tenant, list := range c.pages[index].Deletions {
			if slices.ContainsFunc(list.Requests, isSelected) {
				tenants = append(tenants, tenant)
			}
		}
	}
	return tenants
}

// editRequests applies edit to the requests of tenant that satisfy isSelected. It must not change what they hide.
func (t *transaction) editRequests(tenant string, isSelected func(DeleteRequest) bool, edit func(*DeleteRequest)) {
	list := t.getRequestList(tenant)
	list.Requests = slices.Clone(list.Requests)
	for index := range list.Requests {
		if isSelected(list.Requests[index]) {
			edit(&list.Requests[index])
			t.setRequestList(tenant, list)
		}
	}
}

// HasDueDeleteRequests reports whether, as last read, a request is past its cancel period and not processed.
func (r *Registry) HasDueDeleteRequests(now time.Time) bool {
	return len(r.content.Load().listTenantsWithRequest(func(request DeleteRequest) bool { return request.isDue(now) })) > 0
}

// StartDueDeleteRequests makes the requests irrevocable whose cancel period has ended. It returns ListIrrevocableDeletions of
// each tenant that has such a request to process.
func (r *Registry) StartDueDeleteRequests(ctx context.Context, now time.Time) (map[string][]model.Deletion, error) {
	isStarting := func(request DeleteRequest) bool { return !request.IsIrrevocable && request.isDue(now) }
	if err := r.update(ctx, func(t *transaction) error {
		if t.root.Value.Suspension == suspendedByRepair {
			return errors.New("the repaired settings may have canceled requests; review them, and run 'ringlog admin tenant apply-retention'")
		}
		for _, tenant := range t.listTenantsWithRequest(isStarting) {
			t.editRequests(tenant, isStarting, func(request *DeleteRequest) { request.IsIrrevocable = true })
		}
		return nil
	}); err != nil {
		return nil, err
	}
	pending := map[string][]model.Deletion{}
	isStarted := func(request DeleteRequest) bool { return request.IsIrrevocable && !request.IsProcessed }
	for _, tenant := range r.content.Load().listTenantsWithRequest(isStarted) {
		pending[tenant] = r.ListIrrevocableDeletions(tenant)
	}
	return pending, nil
}

// ListIrrevocableDeletions returns the deletions of tenant that were irrevocable when they were last read.
func (r *Registry) ListIrrevocableDeletions(tenant string) (deletions []model.Deletion) {
	for _, request := range r.content.Load().getRequestList(tenant).Requests {
		if request.IsIrrevocable {
			deletions = append(deletions, request.Deletion)
		}
	}
	return deletions
}

// FinishDeleteRequests marks a part of the result of StartDueDeleteRequests as processed.
func (r *Registry) FinishDeleteRequests(ctx context.Context, erased map[string][]model.Deletion) error {
	return r.update(ctx, func(t *transaction) error {
		for tenant, deletions := range erased {
			t.editRequests(tenant, func(request DeleteRequest) bool {
				return request.IsIrrevocable && slices.ContainsFunc(deletions, request.hasDeletion)
			}, func(request *DeleteRequest) { request.IsProcessed = true })
		}
		return nil
	})
}

// ListSweptTenants returns the tenants that have a processed request or a stream retention.
func (r *Registry) ListSweptTenants() []string {
	content := r.content.Load()
	tenants := content.listTenantsWithRequest(func(request DeleteRequest) bool { return request.IsProcessed })
	for index := range content.pages {
		for tenant, overrides := range content.pages[index].Overrides {
			if overrides.StreamRetention != (StreamRetention{}) {
				tenants = append(tenants, tenant)
			}
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

// RemoveExpiredDeleteRequests forgets the processed requests of tenant whose entries can be neither pushed nor queried any more.
func (r *Registry) RemoveExpiredDeleteRequests(ctx context.Context, tenant string, now time.Time) error {
	listUnexpired := func(content *registryContent) (list requestList, hasExpired bool) {
		list = content.getRequestList(tenant)
		count := len(list.Requests)
		list.Requests = slices.DeleteFunc(slices.Clone(list.Requests), func(request DeleteRequest) bool {
			// The time range ends at about the creation or earlier, and the status of a request for old lines stays visible.
			return request.IsProcessed && now.Sub(request.Created) > content.getRetentionPolicy(tenant).getLongestPeriod()+model.FutureTimestampBound
		})
		return list, len(list.Requests) < count
	}
	if _, hasExpired := listUnexpired(r.content.Load()); !hasExpired {
		return nil
	}
	return r.update(ctx, func(t *transaction) error {
		if list, hasExpired := listUnexpired(&t.registryContent); hasExpired {
			t.setRequestList(tenant, list)
		}
		return nil
	})
}
