package peer

import (
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// In a large cluster, a node has no connection to most of the peers that a query needs, and would find out by a timeout for each
// that it is cut off with its zone. It therefore infers the state of a zone from zoneSampleSize of its nodes.
const zoneSampleSize = 4

// updateZoneOutages makes the nodes of another zone Unreachable while all nodes of its sample are, except those that have sent a report
// recently. The sample begins with the neighbors, so further nodes are probed only while those are unreachable.
func (m *Monitor) updateZoneOutages(current *ring.Ring, neighbors []model.Peer) {
	table := m.config.Table
	self, _ := current.GetNode(m.config.Self.ID)
	samples := map[string][]model.Peer{}
	for _, neighbor := range neighbors {
		if node, _ := current.GetNode(neighbor.ID); node.Zone != self.Zone {
			samples[node.Zone] = append(samples[node.Zone], neighbor)
		}
	}
	isReachable := func(target model.Peer) bool { return table.getReachability(target) != Unreachable }
	inOutage := map[model.Peer]bool{}
	for zone, sample := range samples {
		if slices.ContainsFunc(sample, isReachable) {
			continue
		}
		members := listZoneMembers(current, zone, self.ID)
		for _, member := range members {
			if len(sample) < zoneSampleSize && !slices.Contains(sample, member) {
				sample = append(sample, member)
				table.startProbe(member, 0)
			}
		}
		isConfirmed := !slices.ContainsFunc(sample, isReachable)
		for _, member := range members {
			inOutage[member] = isConfirmed
		}
	}
	table.inZoneOutage.Store(&inOutage)
}

// listZoneMembers returns the serving nodes of zone, beginning with the first after firstID.
func listZoneMembers(current *ring.Ring, zone string, firstID model.NodeID) (members []model.Peer) {
	firstIndex, _ := current.FindNode(firstID)
	for offset := range current.Nodes {
		if node := &current.Nodes[(firstIndex+offset)%len(current.Nodes)]; node.Zone == zone && node.IsServing() {
			members = append(members, node.GetPeer())
		}
	}
	return members
}

func (t *Table[Target]) isInZoneOutage(target Target) bool {
	inOutage := t.inZoneOutage.Load()
	return inOutage != nil && (*inOutage)[target]
}

// IsInSuspectedZone reports whether all of this node's neighbors in the zone of target are unreachable.
func (t *Table[Target]) IsInSuspectedZone(target Target) (isSuspected bool) {
	if inOutage := t.inZoneOutage.Load(); inOutage != nil {
		_, isSuspected = (*inOutage)[target]
	}
	return isSuspected
}
