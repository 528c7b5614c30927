package distributor

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
)

const (
	// maxForwardedBytes is the largest body that is forwarded. A larger one is a batch by itself, and would occupy
	// the memory of two nodes and delay the records on the same connection.
	maxForwardedBytes = 4 << 20
	// A distributor passes pushes on once its load exceeds both minOffloadLoad and the mean load of the tenant's
	// other distributors times maxLoadRatio.
	minOffloadLoad = 0.2
	maxLoadRatio   = 1.25
	// maxDelegateLoad is the load above which a node does not take work off a tenant's distributors.
	maxDelegateLoad = 0.5
)

// isDelegated reports whether this node may process j although it is not one of the tenant's distributors. That leaves
// the shard's nodes only the records of a burst; see journal/scaling.md. The tokens must cover one such push on every
// node, since each may admit one before it hears from the coordinator.
func (d *Distributor) isDelegated(r *ring.Ring, j *pushJob, now time.Time) bool {
	balance := j.state.getBurstBalance(now)
	if balance.Rate <= minBurstRate || d.config.GetLoad() >= maxDelegateLoad {
		return false
	}
	size, err := push.EstimateSize(&j.request)
	return err == nil && balance.Tokens > float64(len(r.Nodes))*float64(size)
}

// getNodeLoad returns the load of a node, or 0 if it is unknown.
func (d *Distributor) getNodeLoad(id model.NodeID, now time.Time) float64 {
	if id == d.config.NodeID {
		return d.config.GetLoad()
	}
	return d.nodes.get(id, now).load
}

func (d *Distributor) isAvailable(node model.Peer, now time.Time) bool {
	return node.ID == d.config.NodeID || !d.nodes.get(node.ID, now).isAvoided && d.config.Client.IsHealthy(node)
}

func (d *Distributor) findSelf(nodes []model.Peer) int {
	return slices.IndexFunc(nodes, func(node model.Peer) bool { return node.ID == d.config.NodeID })
}

// selectDistributor returns the node that should process a push. It prefers this node if it is one of the tenant's
// distributors. If the preferred node is busier than the others, one of those is chosen by load.
func (d *Distributor) selectDistributor(r *ring.Ring, j *pushJob) (target model.Peer, isRemote bool) {
	if j.bodyBytes > maxForwardedBytes {
		return model.Peer{}, false
	}
	now, distributors := time.Now(), j.state.getDistributors(r)
	canSpread := j.limits.Spreading != tenant.SpreadOff
	preferred := d.findSelf(distributors)
	if preferred < 0 && (!canSpread || !d.isDelegated(r, j, now)) {
		_, shard := r.GetWriteShard(j.state.id)
		preferred = d.findForwardTarget(distributors, canSpread && len(shard) > ring.MinShardSize, now)
	}
	if preferred < 0 {
		return model.Peer{}, false
	}
	if target = distributors[preferred]; canSpread {
		target = d.selectLessBusy(distributors, target, now)
	}
	return target, target.ID != d.config.NodeID
}

// findForwardTarget returns the index of the first available distributor, which keeps a tenant's traffic together, or
// -1. A large tenant could overload that node, so without a recent report of its load, each node starts at an index of
// its own. In a large cluster, most nodes see too few pushes to have one.
func (d *Distributor) findForwardTarget(distributors []model.Peer, isLargeTenant bool, now time.Time) int {
	firstIndex := 0
	if isLargeTenant && len(distributors) > 0 && d.getNodeLoad(distributors[0].ID, now) == 0 {
		firstIndex = int(xxh3.HashString(string(d.config.NodeID)) % uint64(len(distributors)))
	}
	for offset := range distributors {
		if index := (firstIndex + offset) % len(distributors); d.isAvailable(distributors[index], now) {
			return index
		}
	}
	return -1
}

// selectLessBusy returns preferred, or another of distributors if preferred is busier than they are.
func (d *Distributor) selectLessBusy(distributors []model.Peer, preferred model.Peer, now time.Time) model.Peer {
	preferredLoad := d.getNodeLoad(preferred.ID, now)
	if preferredLoad <= minOffloadLoad {
		return preferred
	}
	var sampler loadSampler
	var alternative model.Peer
	var loadSum, count float64
	for _, candidate := range distributors {
		if candidate != preferred && d.isAvailable(candidate, now) {
			load := d.getNodeLoad(candidate.ID, now)
			loadSum, count = loadSum+load, count+1
			if sampler.offer(load, rand.Uint64()) {
				alternative = candidate
			}
		}
	}
	if count > 0 && preferredLoad > maxLoadRatio*loadSum/count {
		return alternative
	}
	return preferred
}
