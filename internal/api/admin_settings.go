package api

import (
	"net/http"
	"strconv"

	"ringlog/internal/admin"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// withBaseVersion adapts a handler that changes the settings, so that it undoes no change that follows the client's request.
func (s *server) withBaseVersion(serve handler) handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if text := request.Header.Get(admin.BaseVersionHeader); text != "" {
			version, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return status.Errorf(status.InvalidArgument, "%s is %.100q; it must be a result of GET /admin/settings/version", admin.BaseVersionHeader, text)
			}
			return serve(writer, request.WithContext(tenant.WithBaseVersion(request.Context(), version)))
		}
		if err := s.Access.EnsureCurrentSettings(request.Context()); err != nil {
			return err
		}
		// The request may be much older than this version, so its confirmation does not apply.
		unconfirmed := request.Clone(tenant.WithBaseVersion(request.Context(), s.Tenants.GetVersion()))
		if query := request.URL.Query(); isConfirmed(request) {
			query.Set(admin.ConfirmParameter, "false")
			unconfirmed.URL.RawQuery = query.Encode()
		}
		err := serve(writer, unconfirmed)
		switch {
		case err == nil:
		case status.GetCode(err) == status.PreconditionFailed:
			return status.Errorf(status.Conflict, "%w", err) // The client has sent no precondition.
		case status.GetCode(err) == status.Conflict && isConfirmed(request):
			return status.Errorf(status.PreconditionRequired, "confirm=true needs the header %s with the result of GET /admin/settings/version: %w",
				admin.BaseVersionHeader, err)
		}
		return err
	}
}

func (s *server) serveSettingsVersion(writer http.ResponseWriter, request *http.Request) error {
	if err := s.Tenants.Refresh(request.Context()); err != nil {
		return err
	}
	return writeJSON(writer, request, admin.SettingsVersion{Version: s.Tenants.GetVersion()})
}

// announceChange responds with 204 once a committed change of the settings applies to the requests of every node.
func (s *server) announceChange(writer http.ResponseWriter, request *http.Request) error {
	if err := s.ConfirmSettings(request.Context()); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *server) serveAuthMode(writer http.ResponseWriter, request *http.Request) error {
	auth, err := s.Tenants.ReadAuthStatus(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, request, auth)
}

func (s *server) serveAuthModeChange(writer http.ResponseWriter, request *http.Request) error {
	mode := tenant.AuthMode(request.URL.Query().Get("mode"))
	if err := s.Tenants.SetAuthMode(request.Context(), mode, isConfirmed(request)); err != nil {
		return err
	}
	s.Logger.Warn("an operator set the cluster's authentication mode", "mode", mode)
	return s.announceChange(writer, request)
}

func (s *server) serveRetentionChange(writer http.ResponseWriter, request *http.Request) error {
	if err := s.Tenants.ApplyRetentions(request.Context(), isConfirmed(request)); err != nil {
		return err
	}
	s.Logger.Warn("an operator applied the retentions of this node's configuration")
	return s.announceChange(writer, request)
}

func (s *server) serveSettingsRepair(writer http.ResponseWriter, request *http.Request) error {
	if err := s.Tenants.RepairSettings(request.Context(), isConfirmed(request)); err != nil {
		return err
	}
	s.Logger.Warn("an operator repaired the settings")
	return s.announceChange(writer, request)
}

func (s *server) serveTokenConfirmation(writer http.ResponseWriter, request *http.Request) error {
	if err := s.Tenants.ConfirmTokens(request.Context()); err != nil {
		return err
	}
	s.Logger.Warn("an operator confirmed the tokens")
	return s.announceChange(writer, request)
}
