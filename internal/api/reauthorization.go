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

// tenantAuthorization is the authorization of one request. After its first success, it is safe for concurrent use.
type tenantAuthorization struct {
	scope tenant.Scope
	// tenantID and deletionID are set by the first success.
	tenantID, deletionID string
}

// authorizeRequest is Access.authorizeTenant. A repetition also fails if the tenant was deleted and resumed, which no revocation
// shows for a request without a token.
func (t *tenantAuthorization) authorizeRequest(access *Access, request *http.Request) error {
	tenantID, err := access.authorizeTenant(request, t.scope)
	if err != nil {
		return err
	}
	var deletionID string
	if access.GetLifecycle != nil {
		deletionID = access.GetLifecycle(tenantID).GetTenantDeletionID()
	}
	if t.tenantID == "" {
		t.tenantID, t.deletionID = tenantID, deletionID
	} else if deletionID != t.deletionID {
		return status.Errorf(status.PermissionDenied, "tenant %q was deleted during the request", tenantID)
	}
	return nil
}
