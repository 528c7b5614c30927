package api

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/admin"
	"ringlog/internal/sched"
	"ringlog/internal/tenant"
)

// tenantTokens serves the endpoints with which a tenant's administrators manage its tokens.
type tenantTokens struct {
	*server
	// locks has a *semaphore.Weighted for each tenant that has called.
	locks sync.Map
}

func (s *server) registerTenantTokenRoutes() {
	tokens := &tenantTokens{server: s}
	s.HandleTenant("GET "+admin.TenantTokensPath, tenant.ScopeTokens, tokens.serveList)
	s.HandleTenant("POST "+admin.TenantTokensPath, tenant.ScopeTokens, tokens.serveCreation)
	s.HandleTenant("DELETE "+admin.TenantTokensPath+"/{id}", tenant.ScopeTokens, tokens.serveRevocation)
}

// runExclusively lets a tenant have one request in progress on this node, so that it cannot fill the queues in which
// all settings are changed. check, which may parse many selectors, runs first and in a CPU slot of the tenant.
func (t *tenantTokens) runExclusively(ctx context.Context, tenantID string, check, commit func() error) error {
	value, _ := t.locks.LoadOrStore(tenantID, semaphore.NewWeighted(1))
	lock := value.(*semaphore.Weighted)
	if err := lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer lock.Release(1)
	if err := tenant.Reauthorize(ctx); err != nil {
		return err
	}
	err := t.Scheduler.Run(ctx, sched.Request{Class: sched.Search, Tenant: tenantID},
		func(func() error) error { return check() })
	if err != nil {
		return err
	}
	return commit()
}

func (t *tenantTokens) serveList(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	var tokens []tenant.Token
	slot := sched.Request{Class: sched.Search, Tenant: tenantID}
	if err := t.Scheduler.Run(request.Context(), slot, func(checkpoint func() error) (err error) {
		tokens, err = t.Tenants.ListCoveredTokens(getCaller(request), checkpoint)
		return err
	}); err != nil {
		return err
	}
	if err := tenant.Reauthorize(request.Context()); err != nil {
		return err
	}
	return writeJSON(writer, request, tokens)
}

func (t *tenantTokens) serveCreation(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	requested, err := readTokenRequest(writer, request)
	if err != nil {
		return err
	}
	var created []tenant.CreatedToken
	if err := t.runExclusively(request.Context(), tenantID, func() (err error) {
		requested, err = t.Tenants.DelegateToken(getCaller(request), requested)
		return err
	}, func() (err error) {
		created, err = t.createTokens(request.Context(), []tenant.TokenRequest{requested})
		return err
	}); err != nil {
		return err
	}
	// A deletion of the tenant before the commit has not revoked the token, so its credential must stay unknown.
	if err := tenant.Reauthorize(request.Context()); err != nil {
		return err
	}
	return writeJSON(writer, request, created[0])
}

func (t *tenantTokens) serveRevocation(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	return t.runExclusively(request.Context(), tenantID, func() error {
		if getCaller(request).CheckCovers(t.Tenants.GetToken(tenant.ResolveTokenID(request.PathValue("id")))) != nil {
			return tenant.ErrUnknownToken
		}
		return nil
	}, func() error { return t.serveTokenRevocation(writer, request) })
}
