package api

import (
	"net/http"

	"ringlog/internal/tenant"
)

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
