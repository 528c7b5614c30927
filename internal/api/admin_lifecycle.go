package api

import (
	"net/http"

	"ringlog/internal/admin"
	"ringlog/internal/tenant"
)

func (s *server) registerLifecycleRoutes() {
	s.handleOperator("GET /admin/tenants/{id}/lifecycle", s.serveLifecycle)
	s.handleOperator("POST /admin/tenants/{id}/suspend", s.newLifecycleHandler(func(request *http.Request, id string) error {
		return s.Tenants.SuspendTenant(request.Context(), id)
	}))
	s.handleOperator("POST /admin/tenants/{id}/resume", s.newLifecycleHandler(func(request *http.Request, id string) error {
		return s.Tenants.ResumeTenant(request.Context(), id, s.Clock.GetEarliestTime())
	}))
	s.handleOperator("POST /admin/tenants/{id}/delete", s.newLifecycleHandler(func(request *http.Request, id string) error {
		if isConfirmed(request) {
			s.Tenants.PublishBeforeTenantDeletion(request.Context(), id, s.Clock.Now)
		}
		return s.Tenants.DeleteTenant(request.Context(), id, s.Clock.Now(), isConfirmed(request))
	}), admin.ConfirmParameter)
	s.handleOperator("POST /admin/tenants/{id}/reset-cutoff", s.newLifecycleHandler(func(request *http.Request, id string) error {
		return s.Tenants.ResetCutoffs(request.Context(), id, isConfirmed(request))
	}), admin.ConfirmParameter)
}

// newLifecycleHandler returns a handler that applies change to the tenant in the request's path, and responds with its lifecycle.
func (s *server) newLifecycleHandler(change func(request *http.Request, tenantID string) error) handler {
	return s.withBaseVersion(func(writer http.ResponseWriter, request *http.Request) error {
		id := request.PathValue("id")
		if err := s.Clock.WaitUntilTrusted(request.Context()); err != nil {
			return err
		}
		if err := change(request, id); err != nil {
			return err
		}
		lifecycle := s.Tenants.GetLifecycle(id)
		s.Logger.Warn("an operator set the state of a tenant", "tenant", id, "state", lifecycle.State.String())
		if err := s.ConfirmSettings(request.Context()); err != nil {
			return err
		}
		return writeLifecycle(writer, request, lifecycle)
	})
}

// serveLifecycle lets an operator follow a deletion, for which the tenant may have no token.
func (s *server) serveLifecycle(writer http.ResponseWriter, request *http.Request) error {
	described, err := s.loadTenant(request)
	if err != nil {
		return err
	}
	return writeLifecycle(writer, request, s.Tenants.GetLifecycle(described.ID))
}

func writeLifecycle(writer http.ResponseWriter, request *http.Request, lifecycle tenant.Lifecycle) error {
	return writeJSON(writer, request, admin.Lifecycle{
		Tenant: request.PathValue("id"), State: lifecycle.State.String(), DeleteRequests: describeDeleteRequests(lifecycle),
	})
}
