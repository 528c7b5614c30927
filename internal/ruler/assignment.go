package ruler

import (
	"context"
	"maps"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

const (
	// A tenant's candidates are chosen from its first examinedOwnerCount owners.
	candidateCount     = 3
	examinedOwnerCount = 16
)

// getCandidates returns the nodes that may evaluate the rules of tenant, in order, and in different zones if possible.
func getCandidates(current *ring.Ring, tenant string) (candidates []model.Peer) {
	if current == nil {
		return nil
	}
	var others []model.Peer
	isZoneUsed := map[string]bool{}
	for _, owner := range current.GetFirstOwners(DocumentPrefix+tenant, examinedOwnerCount) {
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

// candidacy is the position of this node among the candidates of the tenants, in one ring.
type candidacy struct {
	ring *ring.Ring
	// tenants is the last examined content of the index.
	tenants []string
	// predecessors holds the earlier candidates of each tenant for which this node is one.
	predecessors map[string][]model.Peer
}

// getPredecessors examines a tenant, which takes a hash for each node, only once for each ring.
func (r *Ruler) getPredecessors() map[string][]model.Peer {
	current, tenants := r.config.Rings.Current(), *r.tenants.Load()
	if r.candidacy.ring != current {
		r.candidacy = candidacy{ring: current, predecessors: map[string][]model.Peer{}}
	}
	examined := r.candidacy.tenants
	for _, tenant := range tenants {
		if len(examined) > 0 && examined[0] == tenant {
			examined = examined[1:]
			continue
		}
		candidates := getCandidates(current, tenant)
		if rank := slices.IndexFunc(candidates, func(peer model.Peer) bool { return peer.ID == r.config.NodeID }); rank >= 0 {
			r.candidacy.predecessors[tenant] = candidates[:rank]
		}
	}
	r.candidacy.tenants = tenants
	return r.candidacy.predecessors
}

// findAssignments reports, for each tenant for which this node is a candidate, whether no earlier one answers.
func (r *Ruler) findAssignments(ctx context.Context) map[string]bool {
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
	_ = parallel.Runner{}.RunTasks(len(peers), maxParallelRequests, func(index int) (err error) {
		*answers[peers[index]], err = callPeer[bool](ctx, r, peers[index], transport.MethodCanEvaluateRules, r.config.CanReadBucket())
		return err
	})
	isAssigned := map[string]bool{}
	for tenant, earlier := range predecessors {
		if r.config.CheckActive(tenant) == nil {
			isAssigned[tenant] = !slices.ContainsFunc(earlier, func(peer model.Peer) bool { return *answers[peer] })
		}
	}
	return isAssigned
}
