package api

import (
	"context"
	"net/http"

	"ringlog/internal/httpserver"
	"ringlog/internal/quorum"
	"ringlog/internal/tenant"
	"ringlog/internal/write/distributor"
)

// batchingKey has the quorum.Batching of a push that was released with a batch.
type batchingKey struct{}

// handlePush is handleTenant for a push, which may first wait for a batch. Authorization begins with a call to a peer, which the
// pushes of a batch then share. This node's copy of the settings decides only whether a push waits, never whether it is served.
func (s *server) handlePush(pattern string, parseHeaders headerParser, serve tenantHandler) {
	authorizeAndServe := s.requireTenant(tenant.ScopeWrite, serve)
	s.handle(pattern, func(writer http.ResponseWriter, request *http.Request) error {
		tenantID, isKnown := s.Access.predictTenant(request, tenant.ScopeWrite)
		format, encoding, err := parseHeaders(request.Header.Get("Content-Type"), request.Header.Get("Content-Encoding"))
		address := request.Header.Get("X-Forwarded-For")
		if !isKnown || err != nil || address != "" && s.Distributor.RegisterProxiedPush(address) {
			return authorizeAndServe(writer, request)
		}
		// A held request counts toward its tenant's limit (I12), and its unread HTTP/2 body not toward the size of a head.
		if err := httpserver.AdmitTenant(request.Context(), tenantID); err != nil {
			return err
		}
		batching, end := s.Distributor.WaitForBatch(&distributor.Request{
			Tenant: tenantID, Format: format, Encoding: encoding, ContentLength: request.ContentLength,
		}, httpserver.GetConnectionValue[distributor.Connection](request.Context()))
		defer end()
		if batching != quorum.NotBatched {
			request = request.WithContext(context.WithValue(request.Context(), batchingKey{}, batching))
		}
		return authorizeAndServe(writer, request)
	})
}

// predictTenant returns the result of authorizeTenant under this node's settings, which may be outdated. It never waits.
func (a *Access) predictTenant(request *http.Request, scope tenant.Scope) (tenantID string, isKnown bool) {
	local := *a
	local.EnsureCurrentSettings = nil
	// With a live context, VerifyToken would wait for the bucket if it does not know the token.
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	token, err := local.authorizeTenant(request.WithContext(ctx), scope)
	return token.Tenant, err == nil
}
