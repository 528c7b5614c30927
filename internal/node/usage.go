package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
	"ringlog/internal/usage"
)

var (
	// prepareSampleMethod makes a node save its scanned bytes. It returns the tenants of the node's notices.
	prepareSampleMethod = transport.Method{ID: 820, Class: transport.ClassBulk}
	// measureTenantsMethod takes tenant IDs, and returns a usage.BatchResult.
	measureTenantsMethod = transport.Method{ID: 821, Class: transport.ClassBulk}
)

const (
	usageJob = "usage"
	// usageCallTimeout bounds how long a node that does not answer delays a step of a sample.
	usageCallTimeout = 10 * time.Second
	// maxSampledRecords bounds a listing, whose records a sample ignores. It follows a flush, so there are few.
	maxSampledRecords = 1 << 18
	// saveScansTimeout is the time that a stopping node has for saving its scanned bytes.
	saveScansTimeout = 2 * time.Second
)

func (s *services) newUsageService(replicas *quorum.Client) *usage.Service {
	service := usage.New(usage.Config{
		Store: s.catalog.Store, Cluster: s, Now: s.clock.Now, ReadConfirmedTime: s.clock.ConfirmTime, Scheduler: s.scheduler, Memory: s.memory, Logger: s.logger,
		ListLevel0: func(ctx context.Context, tenantID string) ([]quorum.ListedObject, error) {
			ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
			defer cancel()
			listing, err := replicas.List(ctx, quorum.ListRequest{Tenant: tenantID, TimeRange: model.AllTime, MaxRecords: maxSampledRecords})
			return listing.Objects, err
		},
	})
	transport.HandleTyped(s.server, measureTenantsMethod, service.MeasureTenants)
	s.server.Handle(prepareSampleMethod, func(ctx context.Context, _ []byte) ([]byte, error) {
		if err := service.SaveScans(ctx); err != nil {
			return nil, err
		}
		if s.ingester == nil {
			return transport.Marshal([]string{})
		}
		if !s.ingester.IsReady() {
			return nil, errCatchingUp
		}
		return transport.Marshal(s.ingester.ListUnpublishedTenants())
	})
	return service
}

// saveScansAtStop runs after the last query of this process.
func (s *services) saveScansAtStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, saveScansTimeout)
	defer cancel()
	if err := s.usage.SaveScans(ctx); err != nil {
		s.logger.Warn("cannot save the scanned bytes of the latest queries", "error", err)
	}
}

// The remaining methods implement usage.Cluster.

func (s *services) IsUsageOwner() bool {
	return s.CheckReadiness() == nil && s.compactor.ListOwnerCandidates(usageJob)[0] == s.identity.ID
}

func (s *services) CountNodes() int {
	if current := s.rings.Current(); current != nil {
		return len(getServingNodes(current))
	}
	return 0
}

func getServingNodes(current *ring.Ring) []ring.Node {
	return slices.DeleteFunc(slices.Clone(current.Nodes), func(member ring.Node) bool { return !member.IsServing() })
}

func (s *services) PrepareSample(ctx context.Context) (map[string]bool, error) {
	_, flushError := s.FlushCluster(ctx)
	current, err := s.readRing(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
	defer cancel()
	responses, failures := s.callNodes(ctx, getServingNodes(current), prepareSampleMethod)
	hasUnpublishedData := map[string]bool{}
	for id, response := range responses {
		var tenantIDs []string
		failures[id] = transport.Unmarshal(response, &tenantIDs)
		for _, tenantID := range tenantIDs {
			hasUnpublishedData[tenantID] = true
		}
	}
	return hasUnpublishedData, errors.Join(flushError, checkQuorums(current.Partitions, failures, "listed its tenants"))
}

func (s *services) MeasureBatch(ctx context.Context, tenantIDs []string) (result usage.BatchResult, err error) {
	for _, owner := range s.compactor.ListOwnerCandidates(usageJob + "/" + tenantIDs[0]) {
		if result, err = callNode[usage.BatchResult](ctx, s, owner, measureTenantsMethod, tenantIDs); err == nil {
			break
		}
	}
	return result, err
}
