package tenant

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// State says whether a tenant may use the API.
type State string

// The states. Only an operator changes them.
const (
	StateActive    State = ""
	StateSuspended State = "suspended"
	// StateDeleted is a suspension whose first delete request selects every stream.
	StateDeleted State = "deleted"
)

func (s State) String() string { return cmp.Or(string(s), "active") }

// futureTimestampBound exceeds the time by which a push may be ahead of the clock.
const futureTimestampBound = 15 * time.Minute

// Lifecycle is the state and the delete requests of one tenant. It is immutable.
type Lifecycle struct {
	State State `json:"state,omitzero"`
	// DeleteRequests is oldest first.
	DeleteRequests []DeleteRequest `json:"delete_requests,omitempty"`
}

// GetTenantDeletionID returns the ID of the request of the last DeleteTenant, or "". It distinguishes the owners of a tenant's ID.
func (l Lifecycle) GetTenantDeletionID() string {
	if len(l.DeleteRequests) == 0 || l.DeleteRequests[0].Query != model.AllStreamsQuery {
		return ""
	}
	return l.DeleteRequests[0].ID
}

func (c *registryContent) getLifecycle(tenant string) Lifecycle {
	return c.pages[getPageIndex(tenant)].Lifecycles[tenant]
}

func (t *transaction) setLifecycle(tenant string, lifecycle Lifecycle) {
	lifecycles := t.editPage(getPageIndex(tenant)).Lifecycles
	if lifecycles[tenant] = lifecycle; lifecycle.State == StateActive && len(lifecycle.DeleteRequests) == 0 {
		delete(lifecycles, tenant)
	}
}

// GetLifecycle returns the lifecycle of tenant as last read.
func (r *Registry) GetLifecycle(tenant string) Lifecycle {
	return r.content.Load().getLifecycle(tenant)
}

// GetOwnershipStart returns, as last read, when tenant was resumed after its last deletion, or else the time of that
// deletion. It returns the zero time if tenant was never deleted.
func (r *Registry) GetOwnershipStart(tenant string) time.Time {
	content := r.content.Load()
	lifecycle := content.getLifecycle(tenant)
	if lifecycle.GetTenantDeletionID() == "" {
		return time.Time{}
	}
	start := lifecycle.DeleteRequests[0].Created.UnixNano()
	for _, deletion := range content.listPreviousOwnerDeletions(tenant) {
		start = max(start, deletion.TimeRange.Max-int64(futureTimestampBound))
	}
	return time.Unix(0, start).UTC()
}

// CheckActive returns status.PermissionDenied if tenant is suspended or deleted.
func (r *Registry) CheckActive(tenant string) error { return r.content.Load().checkActive(tenant) }

func (c *registryContent) checkActive(tenant string) error {
	if state := c.getLifecycle(tenant).State; state != StateActive {
		return status.Errorf(status.PermissionDenied, "tenant %q is %s", tenant, state)
	}
	return nil
}

// CheckOwnerUnchanged returns status.Unavailable if, as last read, tenant may have been deleted after settingsVersion.
func (r *Registry) CheckOwnerUnchanged(tenant string, settingsVersion uint64) error {
	content := r.content.Load()
	if content.getLifecycle(tenant).GetTenantDeletionID() != "" && content.checkUnchangedSince(settingsVersion, tenant, stateSetting) != nil {
		return status.Errorf(status.Unavailable, "the state of tenant %q may have changed since the request was authorized; repeat the request", tenant)
	}
	return nil
}

func (r *Registry) updateLifecycle(ctx context.Context, tenant string, modify func(*transaction, Lifecycle) error) error {
	if err := model.ValidateTenantID(tenant); err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	return r.update(ctx, func(t *transaction) error { return modify(t, t.getLifecycle(tenant)) })
}

// SuspendTenant makes CheckActive fail until ResumeTenant. It deletes nothing.
func (r *Registry) SuspendTenant(ctx context.Context, tenant string) error {
	return r.updateLifecycle(ctx, tenant, func(t *transaction, current Lifecycle) error {
		if current.State == StateActive {
			t.setLifecycle(tenant, Lifecycle{StateSuspended, current.DeleteRequests})
		}
		return t.admitStateChange(ctx, tenant, current.State == StateActive)
	})
}

// ResumeTenant ends a suspension, or makes the ID of a deleted tenant usable again. A node that was down may still bring back
// entries of the previous owner. So the request of that deletion stays, up to its creation, and later timestamps are hidden by arrival.
func (r *Registry) ResumeTenant(ctx context.Context, tenant string, now time.Time) error {
	return r.updateLifecycle(ctx, tenant, func(t *transaction, current Lifecycle) error {
		if err := t.admitStateChange(ctx, tenant, current.State != StateActive); err != nil {
			return err
		}
		requests := slices.Clone(current.DeleteRequests)
		switch current.State {
		case StateActive:
			return nil
		case StateDeleted:
			if !requests[0].IsProcessed {
				return status.Errorf(status.Conflict, "the lines of the deleted tenant %q are still being removed; resume it afterwards", tenant)
			}
			requests[0].End = requests[0].Created.UnixNano()
			t.hideEarlierArrivals(tenant, time.UnixMicro(max(now.UnixMicro(), requests[0].Created.UnixMicro())))
		}
		t.setLifecycle(tenant, Lifecycle{StateActive, requests})
		return nil
	})
}

// DeleteTenant hides all entries of tenant irrevocably, refuses its requests, revokes its tokens and removes its overrides, in
// one commit. Repeating it changes nothing.
func (r *Registry) DeleteTenant(ctx context.Context, tenant string, now time.Time, isConfirmed bool) error {
	request := newDeleteRequest(model.Deletion{Query: model.AllStreamsQuery, TimeRange: model.AllTime}, now, 0)
	request.IsIrrevocable = true
	return r.updateLifecycle(ctx, tenant, func(t *transaction, current Lifecycle) error {
		if !isConfirmed {
			return NewUnconfirmedError("this deletes all lines, overrides and rules of tenant %q and revokes its tokens, and cannot be canceled", tenant)
		}
		if current.State == StateDeleted {
			t.setLifecycle(tenant, newDeletedLifecycle(current.DeleteRequests[0]))
		} else {
			request.Replaced = listReplacedRequests(current)
			t.setLifecycle(tenant, newDeletedLifecycle(request))
		}
		t.removeTenantSettings(tenant, now)
		t.recordChange(tenant, overrideKeys...)
		return t.admitStateChange(ctx, tenant, current.State != StateDeleted)
	})
}

// newDeletedLifecycle returns StateDeleted with request, the one of a DeleteTenant. It undoes the end that ResumeTenant has set.
func newDeletedLifecycle(request DeleteRequest) Lifecycle {
	request.End = model.AllTime.Max
	return Lifecycle{StateDeleted, []DeleteRequest{request}}
}

func (t *transaction) removeTenantSettings(tenant string, now time.Time) {
	for index, current := range t.pages {
		for id, stored := range current.Tokens {
			if stored.Tenant == tenant && stored.Revoked.IsZero() {
				stored.Revoked = now.UTC()
				t.editPage(index).Tokens[id] = stored
			}
		}
	}
	if t.getOverrides(tenant) != (Overrides{}) {
		// The removal may lengthen the retention, but the deletion of the tenant hides its entries anyway.
		t.resetCutoffs(tenant)
		delete(t.editPage(getPageIndex(tenant)).Overrides, tenant)
	}
}
