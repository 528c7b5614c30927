package node

import (
	"context"
	"maps"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
)

// committerCandidateCount leaves a reachable candidate while a zone is lost, almost always.
const committerCandidateCount = 6

func (s *services) newCommitter() *tenant.Committer {
	return tenant.NewCommitter(tenant.CommitterConfig{
		Registry: s.tenants.Registry, HasData: s.HasData, ConfirmChanges: s.propagation.ConfirmChanges, Forward: s.forwardChange,
	})
}

func (s *services) registerOnboardingMethods(server *transport.Server) {
	server.Handle(transport.MethodCommitSettings, s.committer.HandleForwardedChange)
	server.Handle(transport.MethodListHeldTenants, func(context.Context, []byte) ([]byte, error) {
		return transport.Marshal(s.ingester.ListTenants())
	})
}

// forwardChange implements tenant.CommitterConfig.Forward.
func (s *services) forwardChange(ctx context.Context, request []byte) (response []byte, err error) {
	current := s.rings.Current()
	if current == nil {
		return nil, tenant.ErrNotForwarded
	}
	candidates := current.GetFirstOwners("settings/", committerCandidateCount)
	index := slices.IndexFunc(candidates, func(candidate ring.Node) bool { return s.client.IsHealthy(candidate.GetPeer()) })
	if index < 0 || candidates[index].ID == s.identity.ID {
		return nil, tenant.ErrNotForwarded
	}
	owner := candidates[index].GetPeer()
	return s.client.Call(ctx, owner, transport.MethodCommitSettings, request)
}

// ListTenantsWithData implements api.Node. It follows the lines, from the replicas to the manifests, so it misses none that move.
func (s *services) ListTenantsWithData(ctx context.Context) (tenants []string, unreachableNodes []model.NodeID, _ error) {
	isListed := map[string]bool{}
	addTenants := func(ids []string) {
		for _, id := range ids {
			isListed[id] = true
		}
	}
	if current := s.rings.Current(); current != nil {
		unreachableNodes = broadcast.CollectResponses(ctx, s.client, broadcast.GetReplicaNodes(current), transport.MethodListHeldTenants, addTenants)
	}
	for _, listTenants := range []func(context.Context) ([]string, error){s.catalog.ListDeferredTenants, s.catalog.ListTenants} {
		ids, err := listTenants(ctx)
		if err != nil {
			return nil, nil, status.Errorf(status.Unavailable, "list the tenants of the bucket: %w", err)
		}
		addTenants(ids)
	}
	return slices.Collect(maps.Keys(isListed)), unreachableNodes, nil
}
