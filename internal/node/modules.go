package node

import (
	"context"

	"ringlog/internal/api"
	"ringlog/internal/module"
	"ringlog/internal/profiling"
)

// listModules returns the features of the node. It only binds methods, so it also works on a zero services value.
func (s *services) listModules() []module.Module {
	modules := []module.Module{
		{RegisterMethods: s.rings.RegisterMethods, Run: s.rings.Run},
		{RegisterMethods: s.connectivity.RegisterMethods, Run: s.connectivity.Run},
		{RegisterMethods: s.propagation.RegisterMethods, Run: s.propagation.Run},
		{Run: func(ctx context.Context) error { return s.tenants.Run(ctx, s) }},
		{RegisterMethods: s.registerCompactorMethods, Run: s.compactor.Run},
		{RegisterMethods: s.tables.RegisterMethods, Run: s.tables.Run},
		{RegisterMethods: s.registerProbeObjectMethod},
		{RegisterMethods: s.registerOnboardingMethods},
		{RegisterMethods: s.forwarding.RegisterMethods},
		{RegisterMethods: s.registerQueryControlMethods, RegisterRoutes: s.registerQueryControlRoutes},
		{RegisterMethods: s.registerAuditMethod, RegisterRoutes: s.audit.RegisterRoutes, Run: s.audit.Run},
		{RegisterMethods: s.ruler.RegisterMethods, RegisterRoutes: s.ruler.RegisterRoutes, Run: s.ruler.Run, DeleteTenant: s.ruler.DeleteTenant},
		{RegisterMethods: s.usage.RegisterMethods, RegisterRoutes: s.usage.RegisterRoutes, Run: s.usage.Run},
		{RegisterMethods: s.erasure.RegisterMethods, Run: s.erasure.Run},
		{RegisterMethods: s.registerLoadProbes, Run: s.runLoadMonitor},
		{Run: s.distributor.Run},
		{Run: s.updateBackpressure},
		{Run: s.diskCache.Run},
		{Run: s.oidc.Run},
		{RegisterMethods: s.recent.RegisterMethods, Run: s.recent.Run},
		{Run: s.clock.Run},
		{Run: s.stopWhenSuperseded},
		{RegisterRoutes: s.registerUpgradeRoutes, Run: s.stopWhenOutdated},
		{Run: s.watchLocalFaults},
		{Run: s.waitUntilReady},
		{Run: s.watchRequiredLinks},
		{Run: s.watchBucketLink},
		{Run: func(ctx context.Context) error { return releaseIdleMemory(ctx, s.memory.GetCacheBytes) }},
		{RegisterRoutes: s.registerBackupRoutes},
		{RegisterRoutes: profiling.RegisterRoutes},
	}
	if s.ingester != nil {
		modules = append(modules, module.Module{RegisterMethods: s.registerIngesterMethods, Run: s.ingester.Run})
	}
	return modules
}

// ListRoutes is api.ListRoutes with the endpoints of all modules.
func ListRoutes() []string { return api.ListRoutes(new(services).listModules()...) }
