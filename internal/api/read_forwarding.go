package api

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"ringlog/internal/query/control"
	"ringlog/internal/query/forward"
	"ringlog/internal/query/plan"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// forwardingMargin lets the owner's query timeout expire first, so that its log and metrics have the right status.
const forwardingMargin = time.Second

// forwardedHeaders are the only request headers that the handler of a query gets.
var forwardedHeaders = []string{"Accept", "Accept-Encoding", "Cache-Control", encodingFlagsHeader}

var wildcardPattern = regexp.MustCompile(`\{(\w+)`)

// handleQuery registers an endpoint that changes nothing, and that the tenant's owner answers. The node that receives a
// request authorizes it, before and after the query. Whatever restricts the query must therefore be in the request's
// form.
func (s *server) handleQuery(pattern string, serve tenantHandler) {
	_, route, _ := strings.Cut(pattern, " ")
	s.queryHandlers[route] = serve
	s.handleTenant(pattern, tenant.ScopeRead, s.newForwardingHandler(route))
}

func (s *server) newForwardingHandler(route string) tenantHandler {
	wildcards := wildcardPattern.FindAllStringSubmatch(route, -1)
	return reauthorizeResponse(func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		request = request.WithContext(withReadRequest(request.Context(), tenantID))
		parameters, formMemory := s.readForm(writer, request, tenantID)
		defer formMemory.Release()
		if parameters.err != nil {
			return parameters.err
		}
		cost := estimateQueryCost(parameters)
		if parameters.err != nil {
			return parameters.err
		}
		pathValues, header := url.Values{}, url.Values{}
		for _, wildcard := range wildcards {
			pathValues.Set(wildcard[1], request.PathValue(wildcard[1]))
		}
		for _, name := range forwardedHeaders {
			header[http.CanonicalHeaderKey(name)] = request.Header.Values(name)
		}
		// Only the encoded form stays in memory while the query runs.
		form := request.Form.Encode()
		clear(request.Form)
		clear(request.PostForm)
		formMemory.Shrink(min(formMemory.GetBytes(), int64(len(form)+measureRequestHead(request))))
		return s.forwardQuery(writer, request, forward.Query{
			Tenant: tenantID, Route: route, Path: request.URL.EscapedPath(), PathValues: pathValues.Encode(),
			Form: form, Header: header.Encode(),
			Class: cost.getClass(), Kind: cost.formatKind(route), Priority: cost.getPriority(), IsLogQuery: cost.isLog,
		})
	})
}

func (s *server) forwardQuery(writer http.ResponseWriter, request *http.Request, query forward.Query) error {
	response := &clientResponse{server: s, writer: writer, request: request, tenantID: query.Tenant}
	// The timeout ends with the first chunk. It covers an owner that answers pings, but no queries.
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	timer := time.AfterFunc(s.QueryTimeout+forwardingMargin, func() { cancel(plan.NewTimeoutError(s.QueryTimeout)) })
	defer timer.Stop()
	last, err := s.Forwarding.Run(ctx, query, getActor(request), func(ctx context.Context, chunk forward.Chunk) error {
		timer.Stop()
		return response.writeChunk(ctx, chunk)
	})
	if err == nil {
		err = response.writeChunk(request.Context(), last)
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil && response.hasStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}

// executeQuery is the forward.Executor. It rebuilds the request, and calls the handler of its route.
func (s *server) executeQuery(ctx context.Context, execution forward.Execution) (last forward.Chunk, err error) {
	query := execution.Query
	serve, isKnown := s.queryHandlers[query.Route]
	if !isKnown {
		return last, status.Errorf(status.Unimplemented, "the tenant's owner has no endpoint %q", query.Route)
	}
	// The query must see each deletion and limit that was confirmed before its requests began.
	if s.Access.EnsureCurrentSettings != nil {
		if err := s.Access.EnsureCurrentSettings(ctx); err != nil {
			return last, err
		}
	}
	request, err := decodeRequest(plan.WithQueryStart(ctx, execution.ArrivalTime), query)
	if err != nil {
		return last, err
	}
	response := &chunkedResponse{server: s, execution: execution, header: http.Header{}}
	respond := func(_ http.ResponseWriter, request *http.Request, tenantID string) (err error) {
		response.ctx = request.Context()
		last, err = response.collectResponse(func() error { return serve(response, request, tenantID) })
		return err
	}
	isHeavy := query.Priority == control.PriorityHeavy
	admitAndRespond := s.admitRead(isHeavy, s.controlQuery(execution.Actor, query.Priority, respond))
	err = admitAndRespond(response, request, query.Tenant)
	return last, err
}

func decodeRequest(ctx context.Context, query forward.Query) (*http.Request, error) {
	request, requestErr := http.NewRequestWithContext(ctx, http.MethodGet, query.Path, http.NoBody)
	header, headerErr := url.ParseQuery(query.Header)
	pathValues, pathErr := url.ParseQuery(query.PathValues)
	if err := errors.Join(requestErr, headerErr, pathErr); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the forwarded request: %w", err)
	}
	// Without a RequestURI, readForm does not charge the form. The receiving node or the transport has done that.
	request.URL.RawQuery, request.Header = query.Form, http.Header(header)
	for name := range pathValues {
		request.SetPathValue(name, pathValues.Get(name))
	}
	return request, nil
}
