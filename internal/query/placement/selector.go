package placement

import (
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

const (
	// replacementDelay is how long an owner or a table node is unresponsive before it is replaced. The transport notices a
	// silence only after a second. A shorter outage costs less than the loading of a new standby table.
	replacementDelay = 4 * time.Second
	// observationTimeout is the time after which an earlier silence says nothing about the present one.
	observationTimeout = time.Minute
	// candidateCount is how many nodes may be silent before a role stays with its first one. A zone's failure leaves one.
	candidateCount = 16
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
