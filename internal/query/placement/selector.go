package placement

import (
	"math/bits"
	"slices"
	"strconv"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

const (
	// replacementDelay is how long an owner or a table node is unresponsive before it is replaced. The transport notices a
	// silence only after a second. The sum is about the time in which a successor fills its table, so a shorter outage
	// costs less than a handover.
	replacementDelay = 4 * time.Second
	// observationTimeout is the time after which an earlier silence says nothing about the present one.
	observationTimeout = time.Minute
	// candidateCount is how many nodes may be silent before a role stays with its first one. A zone's failure leaves one.
	candidateCount = 16
	// partitionsPerTableNode gives a table node about 225,000 entries a second.
	partitionsPerTableNode = 8
)

// FormatTenantJob returns the ring's job for the owner of a tenant, which commits its slices, admits its queries and
// compacts it.
func FormatTenantJob(tenant string) string { return "tenant/0/" + tenant }

// Selector chooses the nodes that keep a tenant's state in memory, by rendezvous hashing. Each node measures silences by
// itself, so two may disagree for a while. That only costs time. It is safe for concurrent use.
type Selector struct {
	GetRing func() *ring.Ring
	// IsResponsive reports whether a node answers now. It must not block.
	IsResponsive func(model.Peer) bool
	// IsOutlier, if not nil, reports whether a node is far slower than the others. All nodes should agree on that.
	IsOutlier func(model.Peer) bool
	// Now is a monotonic clock.
	Now func() time.Time

	mutex    sync.Mutex
	silences map[model.NodeID]silence
}

// silence is a period in which each observation has found a node unresponsive.
type silence struct{ start, lastObservation time.Time }

func (s *Selector) isReplaced(node ring.Node) bool {
	isResponsive, now := s.IsResponsive(node.GetPeer()), s.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isResponsive {
		delete(s.silences, node.ID)
		return false
	}
	observed, isKnown := s.silences[node.ID]
	if !isKnown || now.Sub(observed.lastObservation) > observationTimeout {
		observed.start = now
	}
	if observed.lastObservation = now; s.silences == nil {
		s.silences = map[model.NodeID]silence{}
	}
	s.silences[node.ID] = observed
	return now.Sub(observed.start) >= replacementDelay
}

func (s *Selector) isOutlier(node ring.Node) bool {
	return s.IsOutlier != nil && s.IsOutlier(node.GetPeer())
}

// ListOwners returns the tenant's owner and then its successors, at most count nodes. There are none if no node is active.
func (s *Selector) ListOwners(tenant string, count int) (owners []model.Peer) {
	current := s.GetRing()
	if current == nil {
		return nil
	}
	candidates := current.GetFirstOwners(FormatTenantJob(tenant), candidateCount+count)
	first := slices.IndexFunc(candidates, func(node ring.Node) bool { return !s.isReplaced(node) && !s.isOutlier(node) })
	if first < 0 {
		first = max(slices.IndexFunc(candidates, func(node ring.Node) bool { return !s.isReplaced(node) }), 0)
	}
	for _, node := range candidates[first:min(first+count, len(candidates))] {
		owners = append(owners, node.GetPeer())
	}
	return owners
}

// The penalties of a table node. Each outweighs the later ones together.
const (
	failurePenalty = 8 >> iota
	outlierPenalty
	secondRangePenalty
	ownerPenalty
)

// ChooseTableNodes implements table.Cluster, but returns no node before the first ring. A table is costly to load, so it stays
// on its node unless another one has a lower penalty.
func (s *Selector) ChooseTableNodes(tenant string, current []model.NodeID) (nodes, next []model.NodeID) {
	members := s.GetRing()
	if members == nil {
		return nil, nil
	}
	// A failed node takes a partition from the shard, so the ranges would otherwise halve at the worst time.
	next = make([]model.NodeID, countRanges(members, tenant))
	if len(current) == len(next) || len(current) == 2*len(next) {
		next = slices.Clone(current)
	}
	owners := s.ListOwners(tenant, 1)
	getPenalty := func(id model.NodeID, index int) (penalty int) {
		node, _ := members.GetNode(id)
		if node.ID == "" || !node.IsServing() || s.isReplaced(node) {
			return failurePenalty
		}
		if s.isOutlier(node) {
			penalty += outlierPenalty
		}
		if slices.Contains(next[:index], id) || slices.Contains(next[index+1:], id) {
			penalty += secondRangePenalty
		}
		if len(owners) > 0 && owners[0].ID == id {
			penalty += ownerPenalty
		}
		return penalty
	}
	// The key differs for each number of ranges, so that a node seldom holds two tables during a handover.
	candidates := members.GetFirstOwners("table/"+strconv.Itoa(len(next))+"/"+tenant, candidateCount+2*len(next))
	if len(candidates) == 0 {
		return nil, nil
	}
	for _, candidate := range candidates {
		s.isReplaced(candidate) // This starts the delay of a silent candidate before it is needed.
	}
	for index := range next {
		lowest := getPenalty(next[index], index)
		for position := 0; position < len(candidates) && lowest > 0; position++ {
			if penalty := getPenalty(candidates[position].ID, index); penalty < lowest || next[index] == "" {
				next[index], lowest = candidates[position].ID, penalty
			}
		}
	}
	nodes = slices.Clone(current)
	for index, id := range nodes {
		if getPenalty(id, 0) < failurePenalty {
			continue
		}
		if len(nodes) != len(next) {
			return next, next
		}
		nodes[index] = next[index]
	}
	if len(nodes) == 0 {
		return next, next
	}
	return nodes, next
}

// countRanges returns a power of two, so that it seldom changes with the tenant's shard.
func countRanges(current *ring.Ring, tenant string) int {
	_, shard := current.GetWriteShard(tenant)
	return 1 << bits.Len(uint(max(len(shard)-1, 0)/partitionsPerTableNode))
}
