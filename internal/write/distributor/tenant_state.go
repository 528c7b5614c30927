package distributor

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/write/admission"
)

const (
	sweepInterval     = time.Minute
	tenantIdleTimeout = 10 * time.Minute
)

// tenantState is what a node remembers about a tenant that has pushed recently. Losing it loses no data.
type tenantState struct {
	id string
	// byteCounts is indexed by outcome.
	byteCounts [outcomeCount]atomic.Int64
	// waitingBodyBytes is the size of the pushes that wait for memory.
	waitingBodyBytes atomic.Int64
	group            atomic.Pointer[distributorGroup]
	refusal          atomic.Pointer[remoteRefusal]
	// burstReport is nil unless the last report was of a burst.
	burstReport atomic.Pointer[burstReport]

	// mutex guards the fields below. It may be held while the locks of a healthTable or of the transport are taken.
	mutex   sync.Mutex
	account admission.Account
	// lastUsed is when the account was last checked, or reported to.
	lastUsed time.Time
	// isRenewing is set while a renewal is queued or outstanding.
	isRenewing bool
	// expansion is the ratio of raw bytes to body bytes in the last decoded push.
	expansion float64
	spreader  spreader
}

func (d *Distributor) getTenant(id string) *tenantState {
	d.tenantsMutex.RLock()
	state := d.tenants[id]
	d.tenantsMutex.RUnlock()
	if state != nil {
		return state
	}
	d.tenantsMutex.Lock()
	defer d.tenantsMutex.Unlock()
	if state = d.tenants[id]; state == nil {
		state = &tenantState{id: strings.Clone(id), lastUsed: time.Now(), expansion: 1}
		d.tenants[state.id] = state
	}
	return state
}

func (d *Distributor) listTenants() []*tenantState {
	d.tenantsMutex.RLock()
	defer d.tenantsMutex.RUnlock()
	return slices.Collect(maps.Values(d.tenants))
}

// withAccount brings the account of state up to now, and calls use with state.mutex held.
func (d *Distributor) withAccount(state *tenantState, now time.Time, use func(*admission.Account)) {
	baseline := d.config.GetLimits(state.id).BaselineBytesPerSecond
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.account.Advance(now, baseline)
	use(&state.account)
}

func (d *Distributor) removeIdleTenants(now time.Time) {
	for _, state := range d.listTenants() {
		var isIdle bool
		d.withAccount(state, now, func(account *admission.Account) {
			isIdle = account.IsSettled() && now.Sub(state.lastUsed) > tenantIdleTimeout
		})
		if isIdle {
			d.tenantsMutex.Lock()
			delete(d.tenants, state.id)
			d.tenantsMutex.Unlock()
		}
	}
}

// distributorGroup lists a tenant's distributors under one ring version. Every node derives the same order.
type distributorGroup struct {
	ringVersion uint64
	members     []model.Peer
}

// getDistributors returns the nodes of the tenant's write shard that have the distributor role. If there are none,
// it returns a few other nodes with that role.
func (s *tenantState) getDistributors(r *ring.Ring) []model.Peer {
	if group := s.group.Load(); group != nil && group.ringVersion == r.Version {
		return group.members
	}
	var members []model.Peer
	addMember := func(node ring.Node) {
		member := node.GetPeer()
		if node.IsServing() && node.Roles.Has(ring.RoleDistributor) && !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	_, shard := r.GetWriteShard(s.id)
	for _, partition := range shard {
		for _, id := range partition.Replicas {
			if node, exists := r.GetNode(id); exists {
				addMember(node)
			}
		}
	}
	if len(members) == 0 {
		first := int(xxh3.HashString(s.id) % uint64(len(r.Nodes)))
		for offset := 0; offset < len(r.Nodes) && len(members) < len(shard); offset++ {
			addMember(r.Nodes[(first+offset)%len(r.Nodes)])
		}
	}
	s.group.Store(&distributorGroup{ringVersion: r.Version, members: members})
	return members
}
