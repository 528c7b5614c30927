package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"ringlog/internal/audit"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

func (s *server) serveTokenList(writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	// A script with an unset variable must not get, and then revoke, the tokens of all tenants.
	if values := parameters["tenant"]; len(values) > 1 || len(values) == 1 && values[0] == "" {
		return status.Errorf(status.InvalidArgument, "the parameter tenant must name one tenant; omit it to list all tokens")
	}
	tokens, err := s.Tenants.ListTokens(request.Context(), parameters.Get("tenant"))
	if err != nil {
		return err
	}
	return writeJSON(writer, request, tokens)
}

// decodeTokenRequests decodes body into target, whose JSON type is expectedType.
func decodeTokenRequests(body []byte, expectedType string, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if err == nil && decoder.More() {
		err = errors.New("a second value follows")
	}
	if err != nil {
		return status.Errorf(status.InvalidArgument,
			"the body must be one JSON %s with tenant, scopes, selectors, description and expires: %w", expectedType, err)
	}
	return nil
}

func readTokenRequest(writer http.ResponseWriter, request *http.Request) (requested tenant.TokenRequest, _ error) {
	body, err := readLimitedBody(writer, request, maxAdminBodyBytes)
	if err == nil {
		err = decodeTokenRequests(body, "object", &requested)
	}
	return requested, err
}

func (s *server) serveTokenCreation(writer http.ResponseWriter, request *http.Request) error {
	requested, err := readTokenRequest(writer, request)
	if err != nil {
		return err
	}
	created, err := s.createTokens(request.Context(), []tenant.TokenRequest{requested})
	if err != nil {
		return err
	}
	return writeJSON(writer, request, created[0])
}

func (s *server) serveBulkTokenCreation(writer http.ResponseWriter, request *http.Request, body []byte) error {
	var requests []tenant.TokenRequest
	if err := decodeTokenRequests(body, "array of objects", &requests); err != nil {
		return err
	}
	created, err := s.createTokens(request.Context(), requests)
	if err != nil {
		return err
	}
	return writeJSON(writer, request, created)
}

// createTokens returns the credentials only once the bucket has their audit entry, so that no usable token lacks one.
func (s *server) createTokens(ctx context.Context, requests []tenant.TokenRequest) ([]tenant.CreatedToken, error) {
	created, err := s.Committer.CreateTokens(ctx, requests)
	if err != nil {
		return nil, err
	}
	audit.DescribeCreatedTokens(ctx, created)
	return created, saveAuditEntry(ctx)
}

func (s *server) serveTokenRevocation(writer http.ResponseWriter, request *http.Request) error {
	id := tenant.ResolveTokenID(request.PathValue("id"))
	if err := s.Tenants.RevokeToken(request.Context(), id); err != nil {
		return err
	}
	audit.DescribeToken(request.Context(), s.Tenants.GetToken(id))
	return s.announceChange(writer, request)
}
