package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// maxSettingsAge is how long after the start of an authorization its repetition uses this node's settings without a call to a
// peer. A request that has not waited therefore makes one such call.
const maxSettingsAge = 20 * time.Millisecond

// authorizeRepeatably calls authorize, and returns a copy of request for which tenant.Reauthorize calls it again.
func (a *Access) authorizeRepeatably(request *http.Request, authorize func(*Access, *http.Request) error) (*http.Request, error) {
	var mutex sync.Mutex
	catchUpTime := time.Now()
	if err := authorize(a, request); err != nil {
		return nil, err
	}
	return request.WithContext(tenant.WithReauthorization(request.Context(), func(ctx context.Context) error {
		mutex.Lock()
		defer mutex.Unlock()
		access, now := *a, time.Now()
		if now.Sub(catchUpTime) < maxSettingsAge {
			access.EnsureCurrentSettings = nil
			return authorize(&access, request)
		}
		err := authorize(&access, request.WithContext(ctx))
		if err == nil {
			catchUpTime = now
		}
		return err
	})), nil
}

// authorizeTenantRepeatably is authorizeRepeatably for authorizeTenant. A repetition also fails if the tenant was deleted and resumed,
// which no revocation shows for a request without a token.
func (a *Access) authorizeTenantRepeatably(request *http.Request, scope tenant.Scope) (_ *http.Request, tenantID string, err error) {
	var deletionID string
	request, err = a.authorizeRepeatably(request, func(access *Access, request *http.Request) error {
		id, err := access.authorizeTenant(request, scope)
		if err != nil {
			return err
		}
		var currentDeletionID string
		if a.GetLifecycle != nil {
			currentDeletionID = a.GetLifecycle(id).GetTenantDeletionID()
		}
		if tenantID == "" {
			tenantID, deletionID = id, currentDeletionID
		} else if currentDeletionID != deletionID {
			return status.Errorf(status.PermissionDenied, "tenant %q was deleted during the request", id)
		}
		return nil
	})
	return request, tenantID, err
}
