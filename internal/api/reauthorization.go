package api

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"ringlog/internal/httpserver"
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
	// token and deletionID are set by the first success.
	token      tenant.Token
	deletionID string
}

// authorizeRequest is Access.authorizeTenant. A repetition also fails if the tenant was deleted and resumed, which no revocation
// shows for a request without a token.
func (t *tenantAuthorization) authorizeRequest(access *Access, request *http.Request) error {
	token, err := access.authorizeTenant(request, t.scope)
	if err != nil {
		return err
	}
	tenantID := token.Tenant
	var deletionID string
	if access.GetLifecycle != nil {
		deletionID = access.GetLifecycle(tenantID).GetTenantDeletionID()
	}
	if t.token.Tenant == "" {
		if deletionID != "" {
			if err := access.checkOwnerAtArrival(request, tenantID); err != nil {
				return err
			}
		}
		t.token, t.deletionID = token, deletionID
	} else if deletionID != t.deletionID {
		return status.Errorf(status.PermissionDenied, "tenant %q was deleted during the request", tenantID)
	}
	return nil
}

type callerKey struct{}

// bindRequest returns request, which t has authorized, with its caller and its label policies.
func (t *tenantAuthorization) bindRequest(request *http.Request) (*http.Request, error) {
	if t.scope != tenant.ScopeWrite {
		request = request.WithContext(context.WithValue(request.Context(), callerKey{}, t.token))
	}
	return restrictRequest(request, t.token, t.scope)
}

// getCaller returns the result of Access.authorizeTenant for request. It is the zero Token for a push or an operator.
func getCaller(request *http.Request) tenant.Token {
	caller, _ := request.Context().Value(callerKey{}).(tenant.Token)
	return caller
}

// checkOwnerAtArrival refuses a request without a token that has waited, as at a paused node, while its tenant may have got a new owner.
// It must precede the reading of the body, as withRequestTimes does.
func (a *Access) checkOwnerAtArrival(request *http.Request, tenantID string) error {
	if _, credential, _ := getCredential(request); credential != "" || a.CheckOwnerUnchangedSince == nil {
		return nil
	}
	if arrival := httpserver.GetEarliestArrival(request.Context()); time.Since(arrival) > maxCatchUpDelay {
		return a.CheckOwnerUnchangedSince(tenantID, arrival)
	}
	return nil
}

// reauthorizeResponse wraps a handler that changes nothing, and ends its reads before it begins its response. Any of those reads can
// return data of the next owner of a deleted tenant's ID, so the response is sent only if tenant.Reauthorize succeeds after them.
func reauthorizeResponse(serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		initialHeader := writer.Header().Clone()
		reauthorize := sync.OnceValue(func() error {
			err := tenant.Reauthorize(request.Context())
			if err != nil {
				clear(writer.Header())
				maps.Copy(writer.Header(), initialHeader)
			}
			return err
		})
		err := serve(reauthorizedWriter{writer, reauthorize}, request, tenantID)
		// These errors can quote an entry's labels, or show which rule groups exist.
		if code := status.GetCode(err); err == nil || code == status.InvalidArgument || code == status.NotFound {
			return cmp.Or(reauthorize(), err)
		}
		return err
	}
}

// withheldResponseError is the error of a reauthorizedWriter that has sent nothing.
type withheldResponseError struct{ error }

func (e withheldResponseError) Unwrap() error { return e.error }

// reauthorizedWriter discards the response if reauthorize fails.
type reauthorizedWriter struct {
	http.ResponseWriter
	reauthorize func() error
}

// Unwrap serves http.ResponseController.
func (w reauthorizedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w reauthorizedWriter) WriteHeader(statusCode int) {
	if w.reauthorize() == nil {
		w.ResponseWriter.WriteHeader(statusCode)
	}
}

func (w reauthorizedWriter) Write(data []byte) (int, error) {
	if err := w.reauthorize(); err != nil {
		return 0, withheldResponseError{err}
	}
	return w.ResponseWriter.Write(data)
}
