package tenant

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"
)

// mergeLifecycle returns the requests of both, each in its later stage, and the stricter state.
func (l Lifecycle) mergeLifecycle(other Lifecycle) Lifecycle {
	if l.State == StateDeleted {
		return l
	}
	if other.State == StateDeleted {
		return other
	}
	merged := Lifecycle{cmp.Or(l.State, other.State), slices.Clone(l.DeleteRequests)}
	for _, request := range other.DeleteRequests {
		if index := merged.findRequest(request.ID); index < 0 {
			merged.DeleteRequests = append(merged.DeleteRequests, request)
		} else if request.IsIrrevocable {
			merged.DeleteRequests[index] = request
		}
	}
	return merged
}

// ReadLifecycles reads the lifecycle of every tenant that is not active or has a delete request.
func (r *Registry) ReadLifecycles(ctx context.Context) (map[string]Lifecycle, error) {
	if err := r.Refresh(ctx); err != nil {
		return nil, err
	}
	content, lifecycles := r.content.Load(), map[string]Lifecycle{}
	if !content.root.Exists() {
		return nil, errors.New("there is no object " + rootKey)
	}
	for index := range content.pages {
		maps.Copy(lifecycles, content.pages[index].Lifecycles)
	}
	return lifecycles, nil
}

// ReapplyLifecycles adds later, a result of ReadLifecycles that is newer than these restored settings. A request that was
// cancelable here, and that later lacks, was canceled.
func (r *Registry) ReapplyLifecycles(ctx context.Context, later map[string]Lifecycle) error {
	isCancelable := func(request DeleteRequest) bool { return !request.IsIrrevocable }
	return r.update(ctx, func(t *transaction) error {
		for tenant, restored := range t.selectLifecycles(isCancelable) {
			t.setLifecycle(tenant, Lifecycle{restored.State, slices.DeleteFunc(slices.Clone(restored.DeleteRequests), isCancelable)})
		}
		for tenant, lifecycle := range later {
			restored := t.getLifecycle(tenant)
			// The tenant was deleted and resumed since, so its restored tokens, overrides and rules are those of the ID's previous owner.
			if requests := lifecycle.DeleteRequests; lifecycle.GetTenantDeletionID() != "" && restored.findRequest(requests[0].ID) < 0 {
				lifecycle = newDeletedLifecycle(requests[0])
			}
			t.setLifecycle(tenant, restored.mergeLifecycle(lifecycle))
			if lifecycle.State == StateDeleted {
				t.removeTenantSettings(tenant, lifecycle.DeleteRequests[0].Created)
			}
		}
		return nil
	})
}

// RestartDeleteRequests prepares restored settings. A copy may have objects from before the removal of a processed request, so
// that is processed again. A cancelable request may have been canceled since, so its cancel period starts again at now,
// for up to defaultCancelPeriod.
func (r *Registry) RestartDeleteRequests(ctx context.Context, now time.Time) error {
	return r.update(ctx, func(t *transaction) error {
		t.editRequests(func(request DeleteRequest) bool { return !request.isRunning() }, func(request *DeleteRequest) {
			request.IsProcessed = false
			end := now.Add(min(request.CancelableUntil.Sub(request.Created), defaultCancelPeriod)).UTC()
			if !request.IsIrrevocable && end.After(request.CancelableUntil) {
				request.CancelableUntil = end
			}
		})
		return nil
	})
}
