package tenant

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
)

// This file holds what package erasure reads and changes of the delete requests.

// requestGracePeriod is how long a request outlasts the retention of its entries.
const requestGracePeriod = 24 * time.Hour

// Erasure is the requests that one pass removes.
type Erasure struct {
	// Version is at least that of the settings from which Tenants comes.
	Version uint64
	// Tenants holds each tenant with a request that is irrevocable and not processed.
	Tenants map[string]Lifecycle
}

func (r DeleteRequest) isRunning() bool { return r.IsIrrevocable && !r.IsProcessed }

func newDueCondition(now time.Time) func(DeleteRequest) bool {
	return func(request DeleteRequest) bool { return !request.IsIrrevocable && now.After(request.CancelableUntil) }
}

// selectLifecycles returns the tenants of which a request satisfies isSelected.
func (c *registryContent) selectLifecycles(isSelected func(DeleteRequest) bool) map[string]Lifecycle {
	selected := map[string]Lifecycle{}
	for index := range c.pages {
		for tenant, lifecycle := range c.pages[index].Lifecycles {
			if slices.ContainsFunc(lifecycle.DeleteRequests, isSelected) {
				selected[tenant] = lifecycle
			}
		}
	}
	return selected
}

// editRequests applies edit to the requests of all tenants that satisfy isSelected.
func (t *transaction) editRequests(isSelected func(DeleteRequest) bool, edit func(*DeleteRequest)) {
	for tenant, lifecycle := range t.selectLifecycles(isSelected) {
		requests := slices.Clone(lifecycle.DeleteRequests)
		for index := range requests {
			if isSelected(requests[index]) {
				edit(&requests[index])
			}
		}
		t.setLifecycle(tenant, Lifecycle{lifecycle.State, requests})
	}
}

// ListProcessedDeletions returns the deletions of the processed requests.
func (l Lifecycle) ListProcessedDeletions() model.Deletions {
	return l.listDeletions(func(request DeleteRequest) bool { return request.IsProcessed })
}

// CountDueRequests counts by tenant, as last read, the requests that are past their cancel period and not processed.
func (r *Registry) CountDueRequests(now time.Time) map[string]int {
	isDue, counts := newDueCondition(now), map[string]int{}
	isCounted := func(request DeleteRequest) bool { return request.isRunning() || isDue(request) }
	for tenant, lifecycle := range r.content.Load().selectLifecycles(isCounted) {
		counts[tenant] = len(lifecycle.listDeletions(isCounted))
	}
	return counts
}

// StartErasure makes the requests irrevocable whose cancel period has ended at now, which the bucket has confirmed.
func (r *Registry) StartErasure(ctx context.Context, now time.Time) (Erasure, error) {
	r.recordRemovals(ctx, slices.Collect(maps.Keys(r.content.Load().selectLifecycles(newDueCondition(now)))), now)
	err := r.update(ctx, func(t *transaction) error {
		if t.root.Value.Suspension == suspendedByRepair {
			return errors.New("the repaired settings may have a delete request that was canceled; review them, and run 'ringlog admin tenant apply-retention'")
		}
		t.editRequests(newDueCondition(now), func(request *DeleteRequest) { request.IsIrrevocable = true })
		return nil
	})
	if err != nil {
		return Erasure{}, err
	}
	content := r.content.Load()
	return Erasure{content.root.Version, content.selectLifecycles(DeleteRequest.isRunning)}, nil
}

// FinishErasure marks the requests as processed that were running in finished, and so not those that RepeatErasure has made due since.
// The caller has removed the tenants that failed.
func (r *Registry) FinishErasure(ctx context.Context, finished Erasure) error {
	isFinished := map[string]bool{}
	for _, lifecycle := range finished.Tenants {
		for _, request := range lifecycle.DeleteRequests {
			isFinished[request.ID] = request.isRunning()
		}
	}
	return r.update(ctx, func(t *transaction) error {
		t.root.Value.ErasedVersion = max(t.root.Value.ErasedVersion, finished.Version)
		t.editRequests(func(request DeleteRequest) bool { return request.isRunning() && isFinished[request.ID] },
			func(request *DeleteRequest) { request.IsProcessed, request.Replaced = true, nil })
		return nil
	})
}

// GetErasedVersion returns the highest Erasure.Version that has finished, or 0.
func (r *Registry) GetErasedVersion() uint64 { return r.content.Load().root.Value.ErasedVersion }

// ListSweptTenants returns the sorted tenants that have a processed request, a stream retention or the deletion of an expiry.
func (r *Registry) ListSweptTenants() (tenants []string) {
	content := r.content.Load()
	if content.root.Value.Suspension == suspendedByRepair {
		return nil
	}
	for tenant := range content.selectLifecycles(func(request DeleteRequest) bool { return request.IsProcessed }) {
		tenants = append(tenants, tenant)
	}
	for index := range content.pages {
		for tenant, expired := range content.pages[index].Expired {
			if len(expired.Deletions) > 0 {
				tenants = append(tenants, tenant)
			}
		}
		for tenant, overrides := range content.pages[index].Overrides {
			if overrides.StreamRetention != (StreamRetention{}) {
				tenants = append(tenants, tenant)
			}
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

// GetShortestRetention returns, as last read, the least period for which a stream of tenant is kept.
func (s *Store) GetShortestRetention(tenant string) time.Duration {
	policy := s.GetRetentionPolicy(tenant)
	shortest := policy.getLongestPeriod()
	// At the Unix epoch, each time range ends just before the negative of its period.
	for _, deletion := range policy.ListDeletions(time.Unix(0, 0)) {
		shortest = min(shortest, time.Duration(-deletion.TimeRange.Max-1))
	}
	return shortest
}

// ReadRemovableDeletions reads the irrevocable deletions of tenant from the bucket and, unless now is zero, its stream
// retentions at that confirmed time. checkUnchanged is the catalog.Change.CheckPrecondition of their removal. It
// records the cutoffs, and fails after the end of StateDeleted, which precedes the commit of each entry that it spares.
func (s *Store) ReadRemovableDeletions(ctx context.Context, tenant string, now time.Time,
) (deletions model.Deletions, checkUnchanged func(context.Context) error, _ error) {
	retention, err := s.ReadRetention(ctx, tenant)
	if err != nil {
		return nil, nil, err
	}
	content := s.content.Load()
	lifecycle, policy := content.getLifecycle(tenant), content.getRetentionPolicy(tenant)
	var expired model.Deletions
	if !now.IsZero() && retention <= policy.getLongestPeriod() && !content.isCancelable(tenant, s.getCurrentTime()) {
		expired = policy.ListDeletions(now)
	}
	deletions = slices.Concat(lifecycle.ListIrrevocableDeletions(), expired, content.getExpiryState(tenant).Deletions)
	return deletions, func(ctx context.Context) (err error) {
		if len(expired) > 0 {
			err = s.recordCutoffs(ctx, tenant, now, func(current RetentionPolicy) bool { return current == policy })
		} else {
			err = s.Refresh(ctx)
		}
		current := s.GetLifecycle(tenant)
		isResumed := current.State != StateDeleted || current.GetTenantDeletionID() != lifecycle.GetTenantDeletionID()
		if err == nil && lifecycle.State == StateDeleted && isResumed {
			return errors.New("refusing to drop entries: the tenant was resumed")
		}
		return err
	}, nil
}

// getRequestRetention returns the longest retention of tenant without a suspension, or 0 if none is recorded.
func (c *registryContent) getRequestRetention(tenant string) Duration {
	if c.getOverrides(tenant).Retention == 0 && (len(c.getRecordedRetentions()) == 0 || c.getUnsuspendedRetention(tenant) == placeholderRetention) {
		return 0
	}
	return max(c.getUnsuspendedRetention(tenant), c.getOverrides(tenant).StreamRetention.longestPeriod)
}

// recordEarlierRetentions keeps a retention that is shorter in t than in previous from shortening the lifetime of any request: the
// operator may undo it, and the request must then still reject its entries.
func (t *transaction) recordEarlierRetentions(previous *registryContent) {
	for tenant, lifecycle := range t.selectLifecycles(func(DeleteRequest) bool { return true }) {
		earlier := previous.getRequestRetention(tenant)
		if t.getRequestRetention(tenant) >= earlier || lifecycle.State == StateDeleted {
			continue
		}
		requests := slices.Clone(lifecycle.DeleteRequests)
		for index := range requests {
			requests[index].EarlierRetention = max(requests[index].EarlierRetention, earlier)
		}
		t.setLifecycle(tenant, Lifecycle{lifecycle.State, requests})
	}
}

// RemoveExpiredRequests forgets the processed requests of tenant whose entries can be neither pushed nor queried any more. That of a
// deletion of the tenant stays, since it distinguishes the owners of the ID, also in a restore.
func (r *Registry) RemoveExpiredRequests(ctx context.Context, tenant string, now time.Time) error {
	removeExpired := func(content *registryContent) (_ Lifecycle, hasExpired bool) {
		current, retention := content.getLifecycle(tenant), content.getRetentionPolicy(tenant).getLongestPeriod()
		// The status of a request for old lines stays visible.
		requests := slices.DeleteFunc(slices.Clone(current.DeleteRequests), func(request DeleteRequest) bool {
			// The sum of a retention and requestGracePeriod may overflow a time.Duration.
			cutoff := now.Add(-max(retention, time.Duration(request.EarlierRetention))).Add(-requestGracePeriod)
			return request.ID != current.GetTenantDeletionID() && request.IsProcessed && request.Created.Before(cutoff) && time.Unix(0, request.End).Before(cutoff)
		})
		return Lifecycle{current.State, requests}, len(requests) < len(current.DeleteRequests)
	}
	if _, hasExpired := removeExpired(r.content.Load()); !hasExpired {
		return nil
	}
	return r.update(ctx, func(t *transaction) error {
		if lifecycle, hasExpired := removeExpired(&t.registryContent); hasExpired {
			for _, request := range t.getLifecycle(tenant).DeleteRequests {
				if lifecycle.findRequest(request.ID) < 0 {
					t.recordChange(tenant, forgottenSettingPrefix+request.ID)
				}
			}
			t.setLifecycle(tenant, lifecycle)
		}
		return nil
	})
}
