package placement

import (
	"maps"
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
	// A table moves for any other reason only after the new choice has lasted for handoverDelay. From preloadDelay on, the
	// new nodes load their rows. Slices would otherwise wait for that after each change of the ring, and each return of a node.
	preloadDelay, handoverDelay = 10 * time.Second, 30 * time.Second
	// observationTimeout is the time after which an earlier silence or choice says nothing about the present one.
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
	// layouts holds the table nodes of each tenant. lastCleanup is when its unused elements were removed.
	layouts     map[string]*tableLayout
	lastCleanup time.Time
}

// tableLayout is a tenant's table nodes. Its slices are immutable.
type tableLayout struct {
	// preferred has been the result of chooseTableNodes since preferredSince.
	active, preferred       []model.NodeID
	preferredSince, lastUse time.Time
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

// ListTableNodes returns the node for each digest range of the tenant. The caller must not modify the result.
func (s *Selector) ListTableNodes(tenant string) []model.NodeID {
	active, _ := s.updateLayout(tenant)
	return active
}

// ListNextTableNodes returns what ListTableNodes will soon return, or nil if no change is due.
func (s *Selector) ListNextTableNodes(tenant string) []model.NodeID {
	_, next := s.updateLayout(tenant)
	return next
}

func (s *Selector) updateLayout(tenant string) (active, next []model.NodeID) {
	current := s.GetRing()
	if current == nil {
		return nil, nil
	}
	preferred, now := s.chooseTableNodes(current, tenant), s.Now()
	layout := s.observePreferred(tenant, preferred, now)
	active, age := layout.active, now.Sub(layout.preferredSince)
	if slices.Equal(active, preferred) {
		return active, nil
	}
	active = slices.Clone(active)
	for index, id := range active {
		if node, _ := current.GetNode(id); node.ID != "" && node.IsServing() && !s.isReplaced(node) {
			continue
		}
		if len(active) != len(preferred) {
			age = handoverDelay
			break
		}
		active[index] = preferred[index]
	}
	if age >= handoverDelay {
		active = preferred
	} else if age >= preloadDelay && !slices.Equal(active, preferred) {
		next = preferred
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored := s.layouts[tenant]; stored != nil {
		stored.active = active
	}
	return active, next
}

// observePreferred records preferred, and returns a copy of the tenant's layout.
func (s *Selector) observePreferred(tenant string, preferred []model.NodeID, now time.Time) tableLayout {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUnused := func(_ string, layout *tableLayout) bool { return now.Sub(layout.lastUse) > observationTimeout }
	if s.layouts == nil {
		s.layouts = map[string]*tableLayout{}
	} else if now.Sub(s.lastCleanup) > observationTimeout {
		maps.DeleteFunc(s.layouts, isUnused)
		s.lastCleanup = now
	}
	layout := s.layouts[tenant]
	if layout == nil || isUnused(tenant, layout) {
		layout = &tableLayout{active: preferred}
		s.layouts[tenant] = layout
	}
	if layout.lastUse = now; !slices.Equal(layout.preferred, preferred) {
		layout.preferred, layout.preferredSince = preferred, now
	}
	return *layout
}

// countRanges returns a power of two, so that it seldom changes with the tenant's shard.
func countRanges(current *ring.Ring, tenant string) int {
	_, shard := current.GetWriteShard(tenant)
	partitionCount := len(shard)
	if partitionCount == len(current.GetWritePlacement().Partitions) {
		// A failed node takes a partition from such a shard, but none of its load. The bound is for nodes that never return.
		for _, node := range current.Nodes {
			if node.State == ring.StateDown && node.Roles.Has(ring.RoleIngester) {
				partitionCount = min(partitionCount+1, len(shard)*3/2)
			}
		}
	}
	return 1 << bits.Len(uint(max(partitionCount-1, 0)/partitionsPerTableNode))
}

// chooseTableNodes returns a node for each range. If the cluster is large enough, they differ from each other and from the owner.
func (s *Selector) chooseTableNodes(current *ring.Ring, tenant string) []model.NodeID {
	nodes := make([]model.NodeID, countRanges(current, tenant))
	isUsed := map[model.NodeID]bool{}
	for _, owner := range current.GetFirstOwners(FormatTenantJob(tenant), 1) {
		isUsed[owner.ID] = true
	}
	// The keys differ for each number of ranges, so that a node seldom holds two tables during a handover.
	// selectNode returns the first unused one of the eligible candidates, or else the first of those.
	selectNode := func(index int, isEligible func(ring.Node) bool) (selected ring.Node, isFound bool) {
		for _, count := range [...]int{2, candidateCount + len(nodes)} { // The first try usually suffices, and is faster.
			for _, node := range current.GetFirstOwners("table/"+strconv.Itoa(len(nodes)+index)+"/"+tenant, count) {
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
