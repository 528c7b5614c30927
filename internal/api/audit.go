package api

import (
	"net/http"
	"slices"
	"strings"

	"ringlog/internal/audit"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// maintenanceRoutes change no setting and no answer, and scripts call them often. They are not audited.
var maintenanceRoutes = []string{
	"POST /admin/flush", "POST /admin/cluster/flush", "POST /admin/cluster/publish", "POST /admin/compact", "POST /admin/verify",
	"POST /admin/usage/sample",
}

// auditChange serves an authorized request, and records it unless it only reads. tenantID is empty for an operator.
func (s *server) auditChange(request *http.Request, tenantID string, serve func(*http.Request) error) error {
	if request.Method == http.MethodGet || request.Method == http.MethodHead || slices.Contains(maintenanceRoutes, request.Pattern) {
		return serve(request)
	}
	entry := audit.Entry{Actor: getActor(request), RemoteAddress: request.RemoteAddr, Tenant: tenantID, Action: request.Pattern, Status: http.StatusOK}
	isOperator := tenantID == ""
	if isOperator {
		entry.Action = request.Method + " " + request.URL.RequestURI()
		if strings.HasPrefix(request.URL.Path, "/admin/tenants/") {
			entry.Tenant = request.PathValue("id")
		}
	}
	err := serve(request.WithContext(audit.WithEntry(request.Context(), &entry)))
	if err != nil {
		entry.Status = int(status.GetCode(err))
	}
	s.Audit.AddEntry(request.Context(), entry, isOperator)
	return err
}

func (s *server) auditTenantChanges(serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		return s.auditChange(request, tenantID, func(request *http.Request) error { return serve(writer, request, tenantID) })
	}
}

// getActor returns the audit.Entry.Actor of an authorized request.
func getActor(request *http.Request) string {
	_, credential, _ := getCredential(request) // The authorization has refused a malformed header.
	if credential == "" {
		return "anonymous"
	}
	if id := tenant.GetTokenID(credential); id != "" {
		return "token:" + id
	}
	return "operator-token-file"
}
