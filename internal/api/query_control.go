package api

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"ringlog/internal/query/control"
	"ringlog/internal/tenant"
)

// newQueryHandler wraps the handler of a read request in all steps that it shares with others.
func (s *server) newQueryHandler(serve tenantHandler) tenantHandler {
	// scheduleResponse keeps the end of a response until the query no longer counts against max_concurrent_queries.
	return s.admitRead(s.scheduleResponse(s.controlQuery(reauthorizeResponse(serve))))
}

// controlQuery wraps a handler that admitRead calls. It applies the tenant's limits, and shows the request to operators.
func (s *server) controlQuery(serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		path, form := request.URL.Path, request.Form
		description := control.Description{
			Tenant: tenantID, Actor: getActor(request), FormatRequest: func() string { return formatRequest(path, form) },
		}
		execute := func(ctx context.Context) error { return serve(writer, request.WithContext(ctx), tenantID) }
		return s.Queries.RunQuery(request.Context(), description, func(ctx context.Context) error {
			if maxCount := control.GetLimits(ctx).MaxConcurrentCount; maxCount > 0 {
				return s.Admission.RunWithinLimit(ctx, tenantID, maxCount, func(ctx context.Context) error {
					if err := tenant.Reauthorize(ctx); err != nil {
						return err
					}
					return execute(ctx)
				})
			}
			return execute(ctx)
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
