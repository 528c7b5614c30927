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
	// observationTimeout is the time after which an earlier silence of a node says nothing about its present one.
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

// ListOwners returns the tenant's owner and then its successors, at most count nodes. There are none before the first ring.
func (s *Selector) ListOwners(tenant string, count int) (owners []model.Peer) {
	current := s.GetRing()
	if current == nil {
		return nil
	}
	candidates := current.GetFirstOwners(FormatTenantJob(tenant), candidateCount+count)
	first := max(slices.IndexFunc(candidates, func(node ring.Node) bool { return !s.isReplaced(node) }), 0)
	for _, node := range candidates[first:min(first+count, len(candidates))] {
		owners = append(owners, node.GetPeer())
	}
	return owners
}

// ListTableNodes returns the node for each digest range of the tenant. If the cluster is large enough, they differ from
// each other and from the owner. Their number is a power of two, so it seldom changes with the tenant's shard.
func (s *Selector) ListTableNodes(tenant string) []model.NodeID {
	current := s.GetRing()
	if current == nil {
		return nil
	}
	_, shard := current.GetWriteShard(tenant)
	nodes := make([]model.NodeID, 1<<bits.Len(uint(max(len(shard)-1, 0)/partitionsPerTableNode)))
	isUsed := map[model.NodeID]bool{}
	for _, owner := range current.GetFirstOwners(FormatTenantJob(tenant), 1) {
		isUsed[owner.ID] = true
	}
	// selectNode returns the first unused one of the eligible candidates, or else the first of those.
	selectNode := func(index int, isEligible func(ring.Node) bool) (selected ring.Node, isFound bool) {
		for _, count := range [...]int{2, candidateCount + len(nodes)} { // The first try usually suffices, and is faster.
			for _, node := range current.GetFirstOwners("table/"+strconv.Itoa(index)+"/"+tenant, count) {
				if !isEligible(node) {
					continue
				}
				if !isUsed[node.ID] {
					isUsed[node.ID] = true
					return node, true
				}
				if !isFound {
					selected, isFound = node, true
				}
			}
		}
		return selected, isFound
	}
	// The first pass ignores silences, so that a replacement takes no node from a later range.
	preferred := make([]ring.Node, len(nodes))
	for index := range nodes {
		preferred[index], _ = selectNode(index, func(ring.Node) bool { return true })
	}
	for index, node := range preferred {
		if nodes[index] = node.ID; node.ID != "" && s.isReplaced(node) {
			if successor, isFound := selectNode(index, func(node ring.Node) bool { return !s.isReplaced(node) }); isFound {
				nodes[index] = successor.ID
			}
		}
	}
	return nodes
}
