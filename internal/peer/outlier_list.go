package peer

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
)

// Owners, tables and caches move when the set of outliers changes, so all nodes must have the same set, also those that
// never call a slow machine. Each slow node therefore issues a Claim, and gossip carries the newest claim of each node
// to all others. The outliers are a function of those claims alone: the slowest claimants, up to a limit. No node
// coordinates, and a cluster without a slow machine sends no message.

const (
	// A claim expires claimLifetime after its time, so that of a dead node ends on all nodes together. A renewal takes
	// about 9 s to reach 1,000 nodes.
	claimLifetime = 30 * time.Second
	// nodesPerOutlier bounds the outliers, since the other nodes take their work. There may always be one.
	nodesPerOutlier = 5
	// A node sends claims to those that follow it in the ring at distances that are powers of gossipBase.
	gossipBase = 3
)

// Claim is a node's statement about its own speed.
type Claim struct {
	Node model.Peer `cbor:"1,keyasint"`
	// Time is when Node issued the claim, in Unix nanoseconds.
	Time int64 `cbor:"2,keyasint"`
	// Slowdown is the inverse of the node's speed. 0 withdraws its earlier claims. Relative to the neighbors' speeds, it
	// would change with the list, and two slow neighbors would displace each other in turn.
	Slowdown float64 `cbor:"3,keyasint"`
}

func (c Claim) isExpired(now time.Time) bool {
	return now.Sub(time.Unix(0, c.Time)).Abs() > claimLifetime
}

// claimSet holds the newest claim of each node. It is safe for concurrent use.
type claimSet struct {
	mutex  sync.Mutex
	claims map[model.Peer]Claim
	// hasChanged means that a Slowdown has changed since the last takeClaims.
	hasChanged bool
}

// MergeClaims takes the claims that MonitorConfig.SendClaims has sent on another node. It is safe for concurrent use.
func (m *Monitor) MergeClaims(claims ...Claim) {
	set, now := &m.claims, time.Now()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, claim := range claims {
		if known := set.claims[claim.Node]; claim.Time > known.Time && !claim.isExpired(now) {
			set.claims[claim.Node] = claim
			set.hasChanged = set.hasChanged || claim.Slowdown != known.Slowdown
		}
	}
}

// takeClaims returns the unexpired claims, slowest node first, and resets s.hasChanged.
func (s *claimSet) takeClaims() (claims []Claim, hasChanged bool) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.claims, func(_ model.Peer, claim Claim) bool { return claim.isExpired(now) })
	hasChanged, s.hasChanged = s.hasChanged, false
	return slices.SortedFunc(maps.Values(s.claims), func(a, b Claim) int {
		return cmp.Or(cmp.Compare(b.Slowdown, a.Slowdown), cmp.Compare(a.Node.ID, b.Node.ID))
	}), hasChanged
}

// updateOutliers derives the outliers from the claims. It sends a change to all gossip targets, and if isRenewalDue,
// unchanged claims to the next one.
func (m *Monitor) updateOutliers(isRenewalDue bool) {
	claims, hasChanged := m.claims.takeClaims()
	if len(claims) == 0 {
		m.config.Table.outliers.Store(nil)
		return
	}
	nodes := m.config.ListNodes()
	outliers := map[model.Peer]bool{}
	for _, claim := range claims {
		if claim.Node == m.config.Self && claim.Slowdown != m.verdict.slowdown {
			m.issueClaim() // The claim is from before a restart.
		} else if claim.Slowdown > 0 && len(outliers) < max(len(nodes)/nodesPerOutlier, 1) {
			outliers[claim.Node] = true
		}
	}
	m.config.Table.outliers.Store(&outliers)

	var targets []model.Peer
	for ownIndex, distance := slices.Index(nodes, m.config.Self), 1; distance < len(nodes); distance *= gossipBase {
		targets = append(targets, nodes[(ownIndex+distance)%len(nodes)])
	}
	if len(nodes) > 2 {
		// With the predecessor, one failed node separates no others in a cluster that has only one distance.
		targets = append(targets, nodes[(slices.Index(nodes, m.config.Self)+len(nodes)-1)%len(nodes)])
	}
	if isRenewalDue {
		m.gossipCount++
	}
	for index, target := range targets {
		if (hasChanged || isRenewalDue && index == m.gossipCount%len(targets)) && m.config.CanSendClaims() {
			m.config.SendClaims(target, claims)
		}
	}
}

// IsOutlier reports whether target is a slow machine, which should get no work that another node can do. All nodes give
// the same result within about a second. It is a hint for the placement of work, and no answer may depend on it.
func (t *Table[Target]) IsOutlier(target Target) bool {
	return t.isListedOutlier(target) || t.GetLoad(target).IsOutlier
}

func (t *Table[Target]) isListedOutlier(target Target) bool {
	outliers := t.outliers.Load()
	return outliers != nil && (*outliers)[target]
}

// CountOutliers returns the number of slow machines in the cluster. It is safe for concurrent use.
func (m *Monitor) CountOutliers() int {
	if outliers := m.config.Table.outliers.Load(); outliers != nil {
		return len(*outliers)
	}
	return 0
}
