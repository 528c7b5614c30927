package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/tenant"
)

func TestEveryAdminEndpointRefusesAnUnknownParameter(t *testing.T) {
	handler := NewHandler(Config{Access: Access{Mode: tenant.AuthHeader, IsLocalCluster: true}, Registry: prometheus.NewRegistry()})
	for _, route := range ListRoutes() {
		method, path, _ := strings.Cut(strings.ReplaceAll(route, "{id}", "1"), " ")
		if !strings.HasPrefix(path, "/admin/") {
			continue
		}
		for query, expectedText := range map[string]string{"Tenant=acme": `unknown parameter "Tenant"`, "key=%zz": "invalid parameter encoding"} {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(method, path+"?"+query, nil))
			if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), expectedText) {
				t.Errorf("%s?%s: expected 400 with %s, actual %d %s", route, query, expectedText, response.Code, response.Body)
			}
		}
	}
}
