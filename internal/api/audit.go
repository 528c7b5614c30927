package api

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"ringlog/internal/audit"
	"ringlog/internal/redact"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// auditSaveTimeout bounds how long an outage of the bucket delays a response.
const auditSaveTimeout = time.Second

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
		if s.Access.ReadOperatorToken != nil {
			secret := s.Access.ReadOperatorToken()
			entry.Action = redact.Secret(redact.Secret(entry.Action, secret), url.PathEscape(secret))
		}
		if strings.HasPrefix(request.URL.Path, "/admin/tenants/") {
			entry.Tenant = request.PathValue("id")
		}
	}
	isAdded := false
	ctx := context.WithValue(audit.WithEntry(request.Context(), &entry), saveEntryKey{}, func() error {
		isAdded = true
		return s.Audit.SaveEntry(request.Context(), entry)
	})
	err := serve(request.WithContext(ctx))
	if err != nil {
		entry.Status = int(status.GetCode(err))
	}
	if !isAdded {
		// net/http sends a short response only when the handler returns.
		ctx, cancel := context.WithTimeout(ctx, auditSaveTimeout)
		defer cancel()
		if s.Audit.AddEntry(ctx, entry, isOperator) {
			_ = s.Audit.SaveEntries(ctx) // audit.Log.Run repeats the save.
		}
	}
	return err
}

type saveEntryKey struct{}

// saveAuditEntry stores the entry of a successful request in the bucket. The handler must not describe it further.
func saveAuditEntry(ctx context.Context) error {
	save, _ := ctx.Value(saveEntryKey{}).(func() error)
	return save()
}

func (s *server) auditTenantChanges(serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		return s.auditChange(request, tenantID, func(request *http.Request) error { return serve(writer, request, tenantID) })
	}
}

// getActor returns the audit.Entry.Actor of an authorized request.
func getActor(request *http.Request) string {
	if caller := getCaller(request); caller.Tenant != "" {
		return caller.GetActor()
	}
	_, credential, _ := getCredential(request) // The authorization has refused a malformed header.
	if credential == "" {
		return "anonymous"
	}
	if id := tenant.GetTokenID(credential); id != "" {
		return "token:" + id
	}
	return "operator-token-file"
}
