package api

import (
	"context"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/ui"
)

func verifyTestToken(_ context.Context, credential string) (tenant.Token, error) {
	switch credential {
	case "acme-reader":
		return tenant.Token{Tenant: "acme", Scopes: []tenant.Scope{tenant.ScopeRead}}, nil
	case "acme-writer":
		return tenant.Token{Tenant: "acme", Scopes: []tenant.Scope{tenant.ScopeWrite}}, nil
	case "operator":
		return tenant.Token{Scopes: []tenant.Scope{tenant.ScopeOperator}}, nil
	}
	return tenant.Token{}, status.Errorf(status.Unauthenticated, "invalid token")
}

func formatBasic(userAndPassword string) string {
	return "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(userAndPassword))
}

func TestAccess(t *testing.T) {
	loopback := Access{Mode: tenant.AuthHeader, IsLoopback: true, IsLocalCluster: true, AllowedHosts: []string{"proxy.test"}}
	gateway := Access{Mode: tenant.AuthHeader}
	readToken := func() string { return "from-file" }
	public := Access{Mode: tenant.AuthToken, ReadOperatorToken: readToken}
	for _, testCase := range []struct {
		access  Access
		headers string
		// expectedRead is the tenant or the error status of a read request, and expectedOperator is "ok" or the error
		// status of an operator request.
		expectedRead, expectedOperator string
	}{
		{loopback, "", "default", "ok"},
		{loopback, "X-Scope-OrgID: acme", "acme", "ok"},
		{loopback, "X-Scope-OrgID: a\nX-Scope-OrgID: b", "400", "ok"},
		{loopback, "X-Scope-OrgID: ../a", "400", "ok"},
		{loopback, "Host: localhost:3100\nOrigin: http://localhost:3100", "default", "ok"},
		{loopback, "Host: [::1]:3100", "default", "ok"},
		{loopback, "Host: localhost.example.com:3100", "403", "403"},
		{loopback, "Host: proxy.test", "default", "403"},
		{loopback, "Origin: http://127.0.0.1:8080", "403", "403"},
		{loopback, "Origin: null", "403", "403"},
		{gateway, "Host: logs.test\nX-Scope-OrgID: acme", "acme", "401"},
		{gateway, "Authorization: Bearer ", "default", "401"},
		{gateway, "Authorization: Bearer operator", "403", "ok"},
		{gateway, "Authorization: Bearer acme-reader", "acme", "403"},
		{gateway, "Authorization: Bearer acme-reader\nX-Scope-OrgID: other", "403", "403"},
		{gateway, "Authorization: Bearer unknown\nX-Scope-OrgID: acme", "401", "401"},
		{gateway, "Authorization: acme-reader", "401", "401"},
		{gateway, formatBasic("acme-reader:"), "401", "401"},
		{loopback, "Authorization: Bearer unknown", "401", "401"},
		{loopback, "Authorization: Bearer acme-reader", "acme", "403"},
		{Access{Mode: tenant.AuthHeader, IsLoopback: true}, "", "default", "401"},
		{Access{Mode: tenant.AuthToken, IsLoopback: true}, "", "401", "401"},
		{Access{Mode: tenant.AuthToken, IsLoopback: true}, "Host: logs.test\nAuthorization: Bearer acme-reader", "acme", "403"},
		{Access{Mode: tenant.AuthToken, IsLoopback: true, IsLocalCluster: true}, "", "401", "401"},
		{Access{Mode: tenant.AuthHeader, IsLoopback: true, IsLocalCluster: true, ReadOperatorToken: readToken}, "", "default", "401"},
		{public, "X-Scope-OrgID: acme", "401", "401"},
		{public, "Authorization: Bearer unknown", "401", "401"},
		{public, "Authorization: Bearer acme-reader", "acme", "403"},
		{public, "Authorization: Bearer acme-reader\nX-Scope-OrgID: other", "403", "403"},
		{public, "Authorization: Bearer acme-writer", "403", "403"},
		{public, formatBasic("acme:acme-reader"), "acme", "403"},
		{public, formatBasic("other:acme-reader"), "403", "403"},
		{public, "Authorization: Bearer operator\nX-Scope-OrgID: acme", "403", "ok"},
		{public, "Authorization: Bearer from-file", "401", "ok"},
	} {
		testCase.access.VerifyToken = verifyTestToken
		request := httptest.NewRequest(http.MethodGet, "http://127.0.0.1:3100/", nil)
		for line := range strings.SplitSeq(testCase.headers, "\n") {
			if name, value, _ := strings.Cut(line, ": "); name == "Host" {
				request.Host = value
			} else {
				request.Header.Add(name, value)
			}
		}
		formatResult := func(result string, err error) string {
			if err != nil {
				return strconv.Itoa(int(status.GetCode(err)))
			}
			return result
		}
		token, err := testCase.access.authorizeTenant(request, tenant.ScopeRead)
		actualRead := formatResult(token.Tenant, err)
		actualOperator := formatResult("ok", testCase.access.authorizeOperator(request, tenant.ScopeOperator))
		if actualRead != testCase.expectedRead || actualOperator != testCase.expectedOperator {
			t.Errorf("mode %s, loopback %t, headers %q: expected %s and %s, actual %s and %s", testCase.access.Mode,
				testCase.access.IsLoopback, testCase.headers, testCase.expectedRead, testCase.expectedOperator, actualRead, actualOperator)
		}
	}
}

// A request that passed the access check would reach a service that this handler does not have.
func TestEveryRouteChecksAccess(t *testing.T) {
	publicRoutes := []string{
		"GET /ready", signInPattern, "GET " + lokiPrefix + "/status/buildinfo", ui.PagePattern, ui.AssetPattern,
		"GET " + splunkPrefix + "/health", "GET " + splunkPrefix + "/health/1.0",
		"OPTIONS " + splunkPrefix, "OPTIONS " + splunkPrefix + "/event", "OPTIONS " + splunkPrefix + "/event/1.0",
	}
	handler := NewHandler(Config{Access: Access{IsLoopback: true, VerifyToken: verifyTestToken}, Registry: prometheus.NewRegistry()})
	for _, route := range ListRoutes() {
		if slices.Contains(publicRoutes, route) {
			continue
		}
		method, path, _ := strings.Cut(route, " ")
		expectedCodes := map[string]int{"": http.StatusUnauthorized, "unknown": http.StatusUnauthorized}
		switch {
		case strings.HasPrefix(path, "/admin/") || path == "/metrics":
			expectedCodes["acme-reader"], expectedCodes["acme-writer"] = http.StatusForbidden, http.StatusForbidden
		case path == lokiPrefix+"/delete" || strings.HasPrefix(path, lokiPrefix+"/tokens"):
			expectedCodes["acme-reader"], expectedCodes["acme-writer"], expectedCodes["operator"] = http.StatusForbidden, http.StatusForbidden, http.StatusForbidden
		case strings.HasPrefix(path, lokiPrefix) && path != lokiPrefix+"/push":
			expectedCodes["acme-writer"], expectedCodes["operator"] = http.StatusForbidden, http.StatusForbidden
		default:
			expectedCodes["acme-reader"], expectedCodes["operator"] = http.StatusForbidden, http.StatusForbidden
		}
		for token, expected := range expectedCodes {
			request, recorder := httptest.NewRequest(method, strings.TrimSuffix(path, "{$}"), nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			if handler.ServeHTTP(recorder, request); recorder.Code != expected {
				t.Errorf("%s with the token %q: expected %d, actual %d", route, token, expected, recorder.Code)
			}
			if actual := recorder.Header().Get("Cache-Control"); actual != "no-store" {
				t.Errorf("%s: expected Cache-Control no-store, actual %q", route, actual)
			}
		}
	}
}
