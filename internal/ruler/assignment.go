package ruler

import (
	"context"
	"maps"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/ring"
)

const (
	// A tenant's candidates are chosen from its first examinedOwnerCount owners.
	candidateCount     = 3
	examinedOwnerCount = 16
	maxConcurrentPings = 64
)

// getCandidates returns the nodes that may evaluate the rules of tenant, in order, and in different zones if possible.
func getCandidates(current *ring.Ring, tenant string) (candidates []model.Peer) {
	if current == nil {
		return nil
	}
	var others []model.Peer
	isZoneUsed := map[string]bool{}
	for _, owner := range current.GetFirstOwners(rulesPrefix+tenant, examinedOwnerCount) {
		if isZoneUsed[owner.Zone] {
			others = append(others, owner.GetPeer())
		} else {
			candidates = append(candidates, owner.GetPeer())
		}
		isZoneUsed[owner.Zone] = true
	}
	candidates = append(candidates, others...)
	return candidates[:min(len(candidates), candidateCount)]
}

// candidacy holds, for each tenant of an index that this node is a candidate for in a ring, the earlier candidates.
type candidacy struct {
	ring         *ring.Ring
	tenantCount  int
	predecessors map[string][]model.Peer
}

// getPredecessors recomputes the candidacy, which takes a hash for each tenant and node, only after a change. The index only grows.
func (r *Ruler) getPredecessors() map[string][]model.Peer {
	current, tenants := r.config.Rings.Current(), *r.tenants.Load()
	if r.candidacy.ring != current || r.candidacy.tenantCount != len(tenants) {
		r.candidacy = candidacy{current, len(tenants), map[string][]model.Peer{}}
		for _, tenant := range tenants {
			candidates := getCandidates(current, tenant)
			if rank := slices.IndexFunc(candidates, func(peer model.Peer) bool { return peer.ID == r.config.Server.GetPeer().ID }); rank >= 0 {
				r.candidacy.predecessors[tenant] = candidates[:rank]
			}
		}
	}
	return r.candidacy.predecessors
}

func (r *Ruler) findAssignedTenants(ctx context.Context) (tenants []string) {
	if !r.canEvaluate() {
		return nil
	}
	predecessors := r.getPredecessors()
	answers := map[model.Peer]*bool{}
	for _, peer := range slices.Concat(slices.Collect(maps.Values(predecessors))...) {
		answers[peer] = new(bool)
	}
	peers := slices.Collect(maps.Keys(answers))
	// A ping that fails leaves the answer false.
	_ = parallel.Runner{}.RunTasks(len(peers), maxConcurrentPings, func(index int) (err error) {
		*answers[peers[index]], err = callPeer[bool](ctx, r, peers[index], pingMethod, struct{}{})
		return err
	})
	for tenant, earlier := range predecessors {
		if !slices.ContainsFunc(earlier, func(peer model.Peer) bool { return *answers[peer] }) {
			tenants = append(tenants, tenant)
		}
	}
	return tenants
}
