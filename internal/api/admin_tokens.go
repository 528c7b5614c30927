package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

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
		return status.Errorf(status.InvalidArgument, "the body must be one JSON %s with tenant, scopes, description and expires: %w", expectedType, err)
	}
	return nil
}

func (s *server) serveTokenCreation(writer http.ResponseWriter, request *http.Request) error {
	body, err := readLimitedBody(writer, request, maxAdminBodyBytes)
	if err != nil {
		return err
	}
	requests := make([]tenant.TokenRequest, 1)
	if err := decodeTokenRequests(body, "object", &requests[0]); err != nil {
		return err
	}
	created, err := s.Committer.CreateTokens(request.Context(), requests)
	if err != nil {
		return err
	}
	audit.Describe(request.Context(), created[0].Tenant, "%s", describeToken(created[0].Token))
	return writeJSON(writer, request, created[0])
}

func (s *server) serveBulkTokenCreation(writer http.ResponseWriter, request *http.Request, body []byte) error {
	var requests []tenant.TokenRequest
	if err := decodeTokenRequests(body, "array of objects", &requests); err != nil {
		return err
	}
	created, err := s.Committer.CreateTokens(request.Context(), requests)
	if err != nil {
		return err
	}
	texts, details := map[string][]string{}, map[string]string{}
	for _, token := range created {
		texts[token.Tenant] = append(texts[token.Tenant], describeToken(token.Token))
	}
	for id := range texts {
		details[id] = strings.Join(texts[id], " ")
	}
	audit.Describe(request.Context(), "", "count=%d without_tenant=[%s]", len(created), details[""])
	audit.DescribeTenants(request.Context(), details)
	return writeJSON(writer, request, created)
}

func describeToken(token tenant.Token) string {
	return fmt.Sprintf("id=%s scopes=%s", token.ID, token.Scopes)
}

func (s *server) serveTokenRevocation(writer http.ResponseWriter, request *http.Request) error {
	id := request.PathValue("id")
	if err := s.Tenants.RevokeToken(request.Context(), id); err != nil {
		return err
	}
	revoked := s.Tenants.GetToken(id)
	audit.Describe(request.Context(), revoked.Tenant, "%s", describeToken(revoked))
	return s.announceChange(writer, request)
}
