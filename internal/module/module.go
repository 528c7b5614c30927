// Package module is the interface between a feature and the node that runs it. A feature is one package that imports
// this one, and one element of the list in internal/node/modules.go.
package module

import (
	"context"
	"net/http"

	"ringlog/internal/tenant"
	"ringlog/internal/transport"
)

// Module is what a feature adds to a node. Each field is optional. The node calls each function once, after its
// registration in the bucket.
type Module struct {
	// RegisterMethods registers handlers of the methods in internal/transport/methods.go. server dispatches to them only
	// after the node has read the ring (T5).
	RegisterMethods func(server *transport.Server)
	// RegisterRoutes registers HTTP endpoints. It must not dereference the feature's service, since node.ListRoutes calls
	// it without one.
	RegisterRoutes func(router Router)
	// Run performs background work until ctx ends, which is after the last HTTP request and the final flush. An error
	// stops the node. Returning nil early does not.
	Run func(ctx context.Context) error
	// DeleteTenant is layout.Area.DeleteTenant for a feature that needs its running service. Unlike the other functions, it
	// is called repeatedly, and on any one node.
	DeleteTenant func(ctx context.Context, tenantID string) error
}

// A handler either writes a response and returns nil, or returns an error and writes nothing. The status.Code of the
// error selects the HTTP status.
type (
	// Handler serves a request that has no tenant.
	Handler = func(writer http.ResponseWriter, request *http.Request) error
	// TenantHandler serves a request that is authorized for tenantID.
	TenantHandler = func(writer http.ResponseWriter, request *http.Request, tenantID string) error
)

// Router registers endpoints by their http.ServeMux pattern. Each method adds authorization, metrics and the error
// response, so a module cannot add an endpoint without access control.
type Router interface {
	// HandleOperator registers an endpoint that requires the operator's token. Under /admin, it refuses each query parameter
	// that is not in parameterNames.
	HandleOperator(pattern string, serve Handler, parameterNames ...string)
	// HandleTenant registers an endpoint that requires a tenant's credentials with scope.
	HandleTenant(pattern string, scope tenant.Scope, serve TenantHandler)
	// HandleQuery registers GET and POST of a path under /loki/api/v1, with tenant.ScopeRead and query admission.
	HandleQuery(path string, serve TenantHandler)
	// HandleTenantRead is HandleQuery for one pattern, under any prefix.
	HandleTenantRead(pattern string, serve TenantHandler)
}
