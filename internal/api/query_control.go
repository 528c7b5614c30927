package api

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"ringlog/internal/query/control"
)

// controlQuery wraps a handler that admitRead calls. It applies the tenant's limits, and shows the request to operators.
func (s *server) controlQuery(actor string, priority control.Priority, serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		path, form := request.URL.Path, request.Form
		description := control.Description{Tenant: tenantID, Actor: actor, FormatRequest: func() string { return formatRequest(path, form) }}
		return s.Queries.RunQuery(request.Context(), description, func(ctx context.Context) error {
			control.SetPriority(ctx, priority)
			return serve(writer, request.WithContext(ctx), tenantID)
		})
	}
}

// describedParameters has the short values first, since a long description is truncated.
var describedParameters = []string{"start", "end", "since", "time", "step", "limit", "query", "match[]", "match"}

func formatRequest(path string, form url.Values) string {
	parts := []string{strings.TrimPrefix(path, lokiPrefix+"/")}
	for _, name := range describedParameters {
		for _, value := range form[name] {
			parts = append(parts, name+"="+value)
		}
	}
	return strings.Join(parts, " ")
}
