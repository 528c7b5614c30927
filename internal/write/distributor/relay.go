package distributor

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// Any node may get a push of any tenant, so direct forwarding connects each pair of nodes of a zone. In a large zone, most of
// those connections expire between two pushes, and most pushes wait for a handshake. Such a zone is divided into about the
// square root of its size in groups. A node forwards directly within its group, and otherwise through one member of the
// target's group, the relay. It keeps those few connections open.
const (
	// minRelayZoneSize is the number of distributors from which a zone has several groups.
	minRelayZoneSize = 48
	// maxRelayedBytes is about the size whose second copy costs as much CPU time as a handshake.
	maxRelayedBytes = 256 << 10
	// Each of the connections is opened or marked as used once in connectionCycle, which is below the transport's idle timeout.
	connectionCycle     = 20 * time.Second
	connectionStepCount = 20
)

// relayGroups holds the distributors of a node's zone under one ring version. A node's group follows from its ID, so a ring
// change replaces only the connections to the nodes that it removes, unless the number of groups doubles or halves.
type relayGroups struct {
	ringVersion uint64
	self        model.NodeID
	// groups is nil in a small zone. Each group is in this node's order of preference.
	groups [][]model.Peer
}

func newRelayGroups(r *ring.Ring, selfID model.NodeID) *relayGroups {
	self, _ := r.GetNode(selfID)
	members := slices.DeleteFunc(r.GetServingNodes(), func(node ring.Node) bool {
		return node.Zone != self.Zone || !node.Roles.Has(ring.RoleDistributor)
	})
	g := &relayGroups{ringVersion: r.Version, self: selfID}
	if len(members) < minRelayZoneSize {
		return g
	}
	seed := xxh3.HashString(string(selfID))
	slices.SortFunc(members, func(a, b ring.Node) int {
		return cmp.Compare(xxh3.HashStringSeed(string(a.ID), seed), xxh3.HashStringSeed(string(b.ID), seed))
	})
	g.groups = make([][]model.Peer, 1<<int(math.Round(math.Log2(float64(len(members)))/2)))
	for _, member := range members {
		index := g.getGroupIndex(member.ID)
		g.groups[index] = append(g.groups[index], member.GetPeer())
	}
	return g
}

func (g *relayGroups) getGroupIndex(id model.NodeID) int {
	return int(xxh3.HashString(string(id)) % uint64(len(g.groups)))
}

// selectNextHop returns the healthy relay for target, or else target.
func (g *relayGroups) selectNextHop(peers *peer.Nodes, target model.Peer) model.Peer {
	if g.groups == nil || g.getGroupIndex(target.ID) == g.getGroupIndex(g.self) {
		return target
	}
	group := g.groups[g.getGroupIndex(target.ID)]
	if index, condition := peers.SelectTarget(group, peer.Healthy, nil); slices.Contains(group, target) && condition == peer.Healthy {
		return group[index]
	}
	return target
}

// listNextHops returns the distinct results of selectNextHop for the zone.
func (g *relayGroups) listNextHops(peers *peer.Nodes) (nextHops []model.Peer) {
	for index, group := range g.groups {
		if index == g.getGroupIndex(g.self) {
			nextHops = append(nextHops, group...)
		} else if len(group) > 0 {
			nextHops = append(nextHops, g.selectNextHop(peers, group[0]))
		}
	}
	return slices.DeleteFunc(nextHops, func(nextHop model.Peer) bool { return nextHop.ID == g.self })
}

func (d *Distributor) getRelayGroups(r *ring.Ring) *relayGroups {
	groups := d.relayGroups.Load()
	if groups == nil || groups.ringVersion != r.Version {
		groups = newRelayGroups(r, d.config.NodeID)
		d.relayGroups.Store(groups)
	}
	return groups
}

// connectNextHops performs one step of the connectionCycle.
func (d *Distributor) connectNextHops(step int) {
	if r := d.config.Rings.Current(); r != nil {
		for index, nextHop := range d.getRelayGroups(r).listNextHops(d.config.Peers) {
			if index%connectionStepCount == step%connectionStepCount {
				d.config.Client.Connect(nextHop, transport.MethodRelayPush)
			}
		}
	}
}

// selectNextHop returns the node to which this one sends a push for target.
func (d *Distributor) selectNextHop(target model.Peer, j *pushJob) model.Peer {
	if j.bodyBytes > maxRelayedBytes {
		return target
	}
	return d.getRelayGroups(d.config.Rings.Current()).selectNextHop(d.config.Peers, target)
}

// A relayed push is the ID of its target, relaySeparator, and a forwarded push.
const relaySeparator = "\x00"

// serveRelay forwards a push to its target, and never to a further relay. The sender does not know the target's health, so
// this node may choose another of the tenant's distributors, or process the push itself.
func (d *Distributor) serveRelay(ctx context.Context, request []byte) ([]byte, error) {
	targetID, message, _ := bytes.Cut(request, []byte(relaySeparator))
	header, _, err := decodeForward(message)
	if err != nil {
		return nil, err
	}
	target, isRemote := d.selectRelayTarget(header.Tenant, model.NodeID(targetID))
	if !isRemote {
		return d.serveForward(ctx, message)
	}
	reservation, isGranted := d.config.Memory.TryReserve(memory.Request{Class: memory.PushBody, Tenant: header.Tenant, Bytes: int64(len(request))})
	defer reservation.Release()
	if !isGranted {
		return transport.Marshal(forwardResponse{IsDeclined: true, Code: status.Unavailable, Message: "the relay has no memory"})
	}
	return d.config.Client.Call(ctx, target, withLinger(transport.MethodForwardPush, header.Batching), message)
}

func (d *Distributor) selectRelayTarget(tenant string, requestedID model.NodeID) (target model.Peer, isRemote bool) {
	r := d.config.Rings.Current()
	if r == nil {
		return model.Peer{}, false
	}
	if node, isListed := r.GetNode(requestedID); isListed && d.config.Peers.GetCondition(node.GetPeer()) == peer.Healthy {
		return node.GetPeer(), true
	}
	return d.selectDistributor(r, &pushJob{state: d.getTenant(tenant)})
}
