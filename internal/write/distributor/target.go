package distributor

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/ring"
)

const (
	// maxForwardedBytes is the largest body that is forwarded. A larger one is a batch by itself, and would occupy
	// the memory of two nodes and delay the records on the same connection.
	maxForwardedBytes = 4 << 20
	// forwardedBytesPerTarget is how much of a tenant a node forwards to one distributor in one second.
	forwardedBytesPerTarget = 512 << 10
)

// distributorGroup lists a tenant's distributors under one ring version.
type distributorGroup struct {
	ringVersion uint64
	// members has the same order on every node.
	members []model.Peer
	// targets are the members to which this node forwards, in its order of preference. It is empty on a member.
	targets []model.Peer
	// zoneMembers are the other members in this node's zone.
	zoneMembers []model.Peer
}

// getDistributors returns the nodes of the tenant's write shard that have the distributor role. If there are none,
// it returns a few other nodes with that role.
func (d *Distributor) getDistributors(r *ring.Ring, state *tenantState) *distributorGroup {
	if group := state.group.Load(); group != nil && group.ringVersion == r.Version {
		return group
	}
	group := &distributorGroup{ringVersion: r.Version}
	self, _ := r.GetNode(d.config.NodeID)
	isMember := false
	addMember := func(node ring.Node) {
		member := node.GetPeer()
		if !node.IsServing() || !node.Roles.Has(ring.RoleDistributor) || slices.Contains(group.members, member) {
			return
		}
		group.members = append(group.members, member)
		isMember = isMember || node.ID == d.config.NodeID
		// Bytes between zones are billed, and a zone's cut then strands no forwarded push.
		if node.Zone == self.Zone && node.ID != d.config.NodeID {
			group.zoneMembers = append(group.zoneMembers, member)
		}
	}
	_, shard := r.GetWriteShard(state.id)
	for _, partition := range shard {
		for _, id := range partition.Replicas {
			if node, exists := r.GetNode(id); exists {
				addMember(node)
			}
		}
	}
	if len(group.members) == 0 {
		first := int(xxh3.HashString(state.id) % uint64(len(r.Nodes)))
		for offset := 0; offset < len(r.Nodes) && len(group.members) < len(shard); offset++ {
			addMember(r.Nodes[(first+offset)%len(r.Nodes)])
		}
	}
	switch {
	case isMember:
	case len(group.zoneMembers) > 0:
		group.targets = group.zoneMembers
	default:
		group.targets = group.members
	}
	// A small tenant goes to a replica of the one partition that it uses, which saves a copy. A larger one could overload
	// that node, so each node starts at an index of its own.
	if len(shard) > ring.MinShardSize && len(group.targets) > 0 {
		first := xxh3.HashString(string(d.config.NodeID)) % uint64(len(group.targets))
		group.targets = slices.Concat(group.targets[first:], group.targets[:first])
	}
	state.group.Store(group)
	return group
}

// selectDistributor returns the node that should process a push. A node uses as few targets as its own share of the
// tenant's traffic needs, so that a large cluster needs few connections. A member forwards only while it is saturated.
func (d *Distributor) selectDistributor(r *ring.Ring, j *pushJob) (target model.Peer, isRemote bool) {
	group := d.getDistributors(r, j.state)
	targets := group.targets
	if j.bodyBytes > maxForwardedBytes {
		return model.Peer{}, false
	}
	if len(targets) == 0 {
		return d.config.Peers.SelectOffloadTarget(d.config.Server.GetPeer(), group.zoneMembers, group.members)
	}
	first := j.state.addForwardedBytes(time.Now(), j.bodyBytes) / forwardedBytesPerTarget % int64(len(targets))
	targets = slices.Concat(targets[first:], targets[:first])
	index, condition := d.config.Peers.SelectTarget(targets, peer.Healthy, func(index int) bool {
		return d.config.Peers.GetLoad(targets[index]).IsBusy
	})
	if index < 0 || condition != peer.Healthy {
		index, condition = d.config.Peers.SelectTarget(targets, peer.Healthy, nil)
	}
	return targets[index], condition == peer.Healthy
}

// addForwardedBytes returns the bytes that were forwarded earlier in the second of now.
func (s *tenantState) addForwardedBytes(now time.Time, byteCount int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.forwardedSecond != now.Unix() {
		s.forwardedSecond = now.Unix()
		s.forwardedBytes = 0
	}
	s.forwardedBytes += byteCount
	return s.forwardedBytes - byteCount
}
