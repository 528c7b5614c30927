package ruler

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/ring"
)

const (
	// A tenant's candidates are chosen from its first examinedOwnerCount owners.
	candidateCount     = 3
	examinedOwnerCount = 16
	// slowHandoverDelay exceeds the time until a later candidate takes over, plus the time to notice an outage.
	slowHandoverDelay = 2*assignmentInterval + bucketRecoveryDelay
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

// tenantList holds the tenants that are known to have or have had rules. It only grows, and is safe for concurrent use.
type tenantList struct {
	mutex    sync.Mutex
	tenants  []string
	isListed map[string]bool
}

func (l *tenantList) addTenant(tenant string) (isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isNew = !l.isListed[tenant]; isNew {
		l.tenants, l.isListed[tenant] = append(l.tenants, tenant), true
	}
	return isNew
}

// getTenants returns the tenants in the order of their addition.
func (l *tenantList) getTenants() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tenants
}

// candidacy is the position of this node among the candidates of the tenants, in one ring.
type candidacy struct {
	ring *ring.Ring
	// examinedCount is the length of the examined prefix of the tenantList.
	examinedCount int
	// predecessors holds the earlier candidates of each tenant for which this node is one.
	predecessors map[string][]model.Peer
}

// updateCandidacy examines a tenant, which takes a hash for each node, only once for each ring.
func (r *Ruler) updateCandidacy(c *candidacy) {
	current, tenants := r.config.Rings.Current(), r.tenants.getTenants()
	if c.ring != current {
		*c = candidacy{ring: current, predecessors: map[string][]model.Peer{}}
	}
	for _, tenant := range tenants[c.examinedCount:] {
		candidates := getCandidates(current, tenant)
		if rank := slices.IndexFunc(candidates, func(peer model.Peer) bool { return peer.ID == r.config.NodeID }); rank >= 0 {
			c.predecessors[tenant] = candidates[:rank]
		}
	}
	c.examinedCount = len(tenants)
}

// findAssignments reports, for each tenant for which this node is a candidate, whether no earlier one answers.
// A failback needs the bucket, so this node keeps its tenants during an outage, and until it has committed afterwards.
func (r *Ruler) findAssignments(ctx context.Context) map[string]bool {
	if !r.canEvaluate() {
		return nil
	}
	r.updateCandidacy(&r.candidacy)
	predecessors := r.candidacy.predecessors
	answers := map[model.Peer]*bool{}
	for _, peer := range slices.Concat(slices.Collect(maps.Values(predecessors))...) {
		answers[peer] = new(bool)
	}
	peers := slices.Collect(maps.Keys(answers))
	// A ping that fails leaves the answer false.
	_ = parallel.Runner{}.RunTasks(len(peers), maxParallelRequests, func(index int) (err error) {
		*answers[peers[index]], err = r.askCandidate(ctx, peers[index], r.hasBucketAccessFor(true, bucketRecoveryDelay))
		return err
	})
	isAssigned, mayFailBack := map[string]bool{}, r.hasBucketAccessFor(true, bucketRecoveryDelay)
	for tenant, earlier := range predecessors {
		if r.isActive(tenant) {
			isAssigned[tenant] = !slices.ContainsFunc(earlier, func(peer model.Peer) bool { return *answers[peer] }) ||
				!mayFailBack && (*r.runners.Load())[tenant].ownsGroup()
		}
	}
	return isAssigned
}

// findKeptTenants replaces findAssignments on a node that cannot evaluate. One that is only slow keeps each tenant of
// which it owns a group until a takeover must have succeeded, since none can during an outage of the bucket.
func (r *Ruler) findKeptTenants(lastAssignmentTime time.Time) map[string]bool {
	isHandedOver := time.Since(lastAssignmentTime) >= slowHandoverDelay && r.hasBucketAccessFor(true, slowHandoverDelay)
	if isHandedOver || r.config.CheckReadiness() != nil {
		return nil
	}
	isKept := map[string]bool{}
	for tenant, runner := range *r.runners.Load() {
		isKept[tenant] = r.isActive(tenant) && runner.ownsGroup()
	}
	return isKept
}
