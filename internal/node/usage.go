package node

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/usage"
)

const (
	usageOwnerCount = 6
	// saveCountersTimeout and measureBatchTimeout bound how long a node that does not finish delays a sample.
	saveCountersTimeout = 10 * time.Second
	measureBatchTimeout = 30 * time.Minute
)

func (s *services) newUsageService(dataDirectory string) *usage.Service {
	var counterDirectory string
	if dataDirectory != "" {
		counterDirectory = filepath.Join(dataDirectory, "usage-counters")
	}
	return usage.New(usage.Config{
		Store: s.catalog.Store, Cluster: s, GetLimits: s.tenants.GetEffectiveValues, Now: s.clock.Now, ListLevel0: s.listTenantLevel0,
		ReadConfirmedTime: s.clock.ConfirmTime, Scheduler: s.scheduler, Memory: s.memory, Logger: s.logger,
		CounterDirectory:        counterDirectory,
		HasIrrevocableDeletions: func(tenant string) bool { return len(s.tenants.GetLifecycle(tenant).ListIrrevocableDeletions()) > 0 },
		GetLastRemovedTimestamp: func(tenant string) int64 {
			firstRetained := s.querier.Coordinator.ApplyRetention(tenant, model.TimeRange{Max: model.AllTime.Max}).Min
			return max(firstRetained-1, s.tenants.GetDeletions(tenant, s.clock.Now).GetTimeRange().Max)
		},
	})
}

// listTenantLevel0 implements usage.Config.ListLevel0.
func (s *services) listTenantLevel0(ctx context.Context, tenant string) (objects []quorum.ListedObject, err error) {
	request := plan.Request{Kind: "usage_listing", Tenant: tenant, ResultClass: memory.LogResult}
	_, err = s.querier.Coordinator.Run(ctx, request, func(ctx context.Context, running *plan.Query) error {
		listing, err := running.ListUnpublished(ctx, model.AllTime, nil)
		objects = listing.Objects
		return err
	})
	return objects, err
}

// listUsageOwners returns the reachable nodes that may run job, in order.
func (s *services) listUsageOwners(job string) []ring.Node {
	current := s.rings.Current()
	if current == nil {
		return nil
	}
	return slices.DeleteFunc(current.GetFirstOwners("usage/"+job, usageOwnerCount), func(owner ring.Node) bool {
		return !s.client.IsHealthy(owner.GetPeer())
	})
}

func (s *services) listServingNodes() []ring.Node {
	current := s.rings.Current()
	if current == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(current.Nodes), func(member ring.Node) bool { return !member.IsServing() })
}

// IsUsageOwner implements usage.Cluster. It calls the earlier owners, since a node that was not used recently counts as healthy.
func (s *services) IsUsageOwner(ctx context.Context) bool {
	if s.CheckReadiness() != nil {
		return false
	}
	owners := s.listUsageOwners("")
	rank := slices.IndexFunc(owners, func(owner ring.Node) bool { return owner.ID == s.identity.ID })
	return rank >= 0 && s.saveUsageCounters(ctx, owners[:rank]) == 0
}

// saveUsageCounters returns the number of nodes that succeed. The others save their counters periodically.
func (s *services) saveUsageCounters(ctx context.Context, nodes []ring.Node) int {
	ctx, cancel := context.WithTimeout(ctx, saveCountersTimeout)
	defer cancel()
	responses, _ := broadcast.CallNodes(ctx, s.client, nodes, transport.MethodSaveUsageCounters)
	return len(responses)
}

// CountNodes implements usage.Cluster.
func (s *services) CountNodes() int { return len(s.listServingNodes()) }

// MeasureBatch implements usage.Cluster.
func (s *services) MeasureBatch(ctx context.Context, tenantIDs []string) (result usage.BatchResult, err error) {
	err = status.Errorf(status.Unavailable, "no node with the role compactor is reachable")
	for _, owner := range s.listUsageOwners(tenantIDs[0]) {
		callCtx, cancel := context.WithTimeout(ctx, measureBatchTimeout)
		result, err = transport.CallTypedIfHealthy[usage.BatchResult](callCtx, s.client, owner.GetPeer(), transport.MethodMeasureTenants, tenantIDs)
		if cancel(); err == nil {
			break
		}
	}
	return result, err
}
