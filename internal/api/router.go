package api

import (
	"ringlog/internal/module"
	"ringlog/internal/tenant"
)

// HandleOperator implements module.Router.
func (s *server) HandleOperator(pattern string, serve module.Handler, parameterNames ...string) {
	s.handleOperator(pattern, serve, parameterNames...)
}

// HandleTenant implements module.Router.
func (s *server) HandleTenant(pattern string, scope tenant.Scope, serve module.TenantHandler) {
	s.handleTenant(pattern, scope, s.auditTenantChanges(serve))
}

// HandleQuery implements module.Router.
func (s *server) HandleQuery(path string, serve module.TenantHandler) { s.handleRead(path, serve) }

// HandleTenantRead implements module.Router.
func (s *server) HandleTenantRead(pattern string, serve module.TenantHandler) {
	s.handleQuery(pattern, serve)
}
