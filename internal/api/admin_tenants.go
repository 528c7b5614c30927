package api

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"

	"ringlog/internal/admin"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const maxAdminBodyBytes = 64 << 10

func readAdminBody(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxAdminBodyBytes))
	if err != nil {
		return nil, status.Errorf(status.InvalidArgument, "read the body, of at most %d bytes: %w", maxAdminBodyBytes, err)
	}
	return body, nil
}

// loadTenant returns the current settings of the tenant in the request's path.
func (s *server) loadTenant(request *http.Request) (admin.Tenant, error) {
	id := request.PathValue("id")
	if err := model.ValidateTenantID(id); err != nil {
		return admin.Tenant{}, status.Errorf(status.InvalidArgument, "%w", err)
	}
	err := s.Tenants.Refresh(request.Context())
	return s.describeTenant(id), err
}

// describeTenant describes the defaults if id is empty, since no tenant has that ID.
func (s *server) describeTenant(id string) admin.Tenant {
	described := admin.Tenant{ID: id, Limits: s.Tenants.GetEffectiveValues(id), Overrides: s.Tenants.GetOverrides(id)}
	if current := s.Rings.Current(); current != nil {
		described.ShardSize = current.GetWritePlacement().GetShardSize(id)
	}
	return described
}

func (s *server) serveTenantList(writer http.ResponseWriter, request *http.Request) error {
	if err := s.Tenants.Refresh(request.Context()); err != nil {
		return err
	}
	list := admin.TenantList{Default: s.describeTenant(""), Tenants: []admin.Tenant{}}
	for _, id := range slices.Sorted(maps.Keys(s.Tenants.ListLimits())) {
		list.Tenants = append(list.Tenants, s.describeTenant(id))
	}
	return writeJSON(writer, request, list)
}

func (s *server) serveTenant(writer http.ResponseWriter, request *http.Request) error {
	described, err := s.loadTenant(request)
	if err != nil {
		return err
	}
	return writeJSON(writer, request, described)
}

func (s *server) serveOverridesUpdate(writer http.ResponseWriter, request *http.Request) error {
	body, err := readAdminBody(writer, request)
	if err != nil {
		return err
	}
	changes, err := tenant.ParseOverrides(body)
	if err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	return s.updateOverrides(writer, request, func(current tenant.Overrides) (tenant.Overrides, error) { return current.Merge(changes), nil })
}

func (s *server) serveOverridesDeletion(writer http.ResponseWriter, request *http.Request) error {
	return s.updateOverrides(writer, request, func(current tenant.Overrides) (tenant.Overrides, error) {
		if keys := request.URL.Query()["key"]; len(keys) > 0 {
			return current.Unset(keys)
		}
		return tenant.Overrides{}, nil
	})
}

// updateOverrides applies modify to the tenant in the request's path, and responds with its new settings.
func (s *server) updateOverrides(writer http.ResponseWriter, request *http.Request, modify func(tenant.Overrides) (tenant.Overrides, error)) error {
	id := request.PathValue("id")
	if err := s.Tenants.UpdateOverrides(request.Context(), id, isConfirmed(request), modify); err != nil {
		return err
	}
	s.Logger.Info("an operator changed a tenant's limits", "tenant", id, "overrides", s.Tenants.GetOverrides(id).FormatValues())
	if err := s.ConfirmSettings(request.Context()); err != nil {
		return err
	}
	return s.serveTenant(writer, request)
}

func (s *server) serveTokenList(writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	// A script with an unset variable must not get, and then revoke, the tokens of all tenants.
	if values := parameters["tenant"]; len(values) > 1 || slices.Contains(values, "") {
		return status.Errorf(status.InvalidArgument, "the parameter tenant must name one tenant; omit it to list all tokens")
	}
	tokens, err := s.Tenants.ListTokens(request.Context(), parameters.Get("tenant"))
	if err != nil {
		return err
	}
	return writeJSON(writer, request, tokens)
}

func (s *server) serveTokenCreation(writer http.ResponseWriter, request *http.Request) error {
	body, err := readAdminBody(writer, request)
	if err != nil {
		return err
	}
	var requested admin.TokenRequest
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&requested); err != nil {
		return status.Errorf(status.InvalidArgument, "the body must be a JSON object with tenant, scopes and description: %w", err)
	}
	token, credential, err := s.Tenants.CreateToken(request.Context(), requested.Tenant, requested.Scopes, requested.Description)
	if err != nil {
		return err
	}
	s.Logger.Info("an operator created a token", "id", token.ID, "tenant", token.Tenant, "scopes", token.Scopes)
	return writeJSON(writer, request, admin.CreatedToken{Token: token, Credential: credential})
}

func (s *server) serveTokenRevocation(writer http.ResponseWriter, request *http.Request) error {
	id := request.PathValue("id")
	if err := s.Tenants.RevokeToken(request.Context(), id); err != nil {
		return err
	}
	s.Logger.Info("an operator revoked a token", "id", id)
	return s.announceChange(writer, request)
}
