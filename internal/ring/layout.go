package ring

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// PlanPartitions returns a layout, in token order, in which each active ingester of nodes is the first-ranked replica
// of one partition, replicas are spread over as many zones as possible, and replica counts are as even as the zones
// allow. It keeps as many partitions of current as it can; the others in the result have ID 0.
//
// An unreachable ingester keeps its replicas, but is assigned a new one only if its zone has no alternative. The
// result is nil if there are too few ingesters, or if a new partition would have no reachable quorum.
func PlanPartitions(nodes []Node, current []Partition, isReachable func(model.NodeID) bool) []Partition {
	l := newLayout(nodes, isReachable)
	if len(l.members) < model.ReplicaCount {
		return nil
	}
	l.assignTokens(current)
	for _, d := range l.drafts {
		l.fillReplicas(d)
	}
	l.balanceReplicas()
	partitions := make([]Partition, len(l.drafts))
	for i, d := range l.drafts {
		if d.isNew() && d.countUnreachable() > model.ReplicaCount-model.QuorumSize {
			return nil
		}
		partitions[i] = d.buildPartition()
	}
	slices.SortFunc(partitions, func(a, b Partition) int { return cmp.Compare(a.Token, b.Token) })
	return partitions
}

// layout is the working state of PlanPartitions.
type layout struct {
	// members is in node ID order.
	members []*layoutMember
	// byLoad holds members in compareLoads order.
	byLoad []*layoutMember
	// zoneLimit is the most replicas of one partition that a zone may hold.
	zoneLimit int
	drafts    []*partitionDraft
}

type layoutMember struct {
	Node
	isReachable  bool
	replicaCount int
	// hash orders members of equal load independently of how nodes are named.
	hash uint64
}

// partitionDraft is a partition being planned. A nil replica is not assigned yet.
type partitionDraft struct {
	token       uint32
	predecessor Partition
	replicas    [model.ReplicaCount]*layoutMember
}

func compareLoads(a, b *layoutMember) int {
	if a.replicaCount != b.replicaCount {
		return a.replicaCount - b.replicaCount
	}
	return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.ID, b.ID))
}

func newLayout(nodes []Node, isReachable func(model.NodeID) bool) *layout {
	l := &layout{}
	zones := map[string]bool{}
	for _, node := range nodes {
		if node.IsActiveIngester() {
			l.members = append(l.members, &layoutMember{Node: node, isReachable: isReachable(node.ID), hash: xxh3.HashString(string(node.ID))})
			zones[node.Zone] = true
		}
	}
	l.zoneLimit = max(1, model.ReplicaCount+1-len(zones))
	l.byLoad = slices.SortedFunc(slices.Values(l.members), compareLoads)
	return l
}

// assignTokens creates one draft per member. A member keeps the token of the partition that it ranks first in. The
// others take over the tokens of departed members, and then the lowest unused ones.
func (l *layout) assignTokens(current []Partition) {
	members := make(map[model.NodeID]*layoutMember, len(l.members))
	for _, member := range l.members {
		members[member.ID] = member
	}
	hasToken := make(map[*layoutMember]bool, len(l.members))
	usedTokens := make(map[uint32]bool, len(current))
	var freeTokens []uint32
	for _, partition := range current {
		usedTokens[partition.Token] = true
		first := members[partition.Replicas[0]]
		if first == nil || hasToken[first] {
			freeTokens = append(freeTokens, partition.Token)
			continue
		}
		hasToken[first] = true
		d := &partitionDraft{token: partition.Token, predecessor: partition}
		for rank, id := range partition.Replicas {
			if member := members[id]; member != nil && l.canAssign(d, rank, member) {
				l.assign(d, rank, member)
			}
		}
		l.drafts = append(l.drafts, d)
	}
	for token := uint32(0); len(l.drafts)+len(freeTokens) < len(l.members); token++ {
		if !usedTokens[token] {
			freeTokens = append(freeTokens, token)
		}
	}
	for _, member := range l.members {
		if !hasToken[member] {
			d := &partitionDraft{token: freeTokens[0]}
			freeTokens = freeTokens[1:]
			l.assign(d, 0, member)
			l.drafts = append(l.drafts, d)
		}
	}
}

// fillReplicas completes a new partition, and replaces its unreachable lower-ranked replicas where possible.
func (l *layout) fillReplicas(d *partitionDraft) {
	if !d.isNew() {
		return
	}
	for rank := 1; rank < model.ReplicaCount; rank++ {
		if d.replicas[rank] != nil && d.replicas[rank].isReachable {
			continue
		}
		index := slices.IndexFunc(l.byLoad, func(m *layoutMember) bool { return m.isReachable && l.canAssign(d, rank, m) })
		if index < 0 && d.replicas[rank] == nil {
			// zoneLimit guarantees that some member fits.
			index = slices.IndexFunc(l.byLoad, func(m *layoutMember) bool { return l.canAssign(d, rank, m) })
		}
		if index >= 0 {
			l.assign(d, rank, l.byLoad[index])
		}
	}
}

// balanceReplicas evens out the replica counts. Each move lowers the sum of their squares, so it terminates.
func (l *layout) balanceReplicas() {
	isNewOrReachable := func(d *partitionDraft) bool { return d.isNew() || d.countUnreachable() == 0 }
	for hasMoved := true; hasMoved; {
		// Moving a replica of a partition that is new anyway is free, so those are tried first.
		hasMoved = l.moveReplicas((*partitionDraft).isNew) || l.moveReplicas(isNewOrReachable)
	}
}

// moveReplicas moves lower-ranked replicas of the partitions that canChange accepts to members that have at least two
// replicas fewer, and reports whether it moved any.
func (l *layout) moveReplicas(canChange func(*partitionDraft) bool) (hasMoved bool) {
	for _, d := range l.drafts {
		if !canChange(d) {
			continue
		}
		for rank := 1; rank < model.ReplicaCount; rank++ {
			for _, member := range l.byLoad {
				if member.replicaCount+2 > d.replicas[rank].replicaCount {
					break
				}
				if member.isReachable && l.canAssign(d, rank, member) {
					l.assign(d, rank, member)
					hasMoved = true
					break
				}
			}
		}
	}
	return hasMoved
}

// canAssign reports whether member may be the replica of d at rank, given the other replicas.
func (l *layout) canAssign(d *partitionDraft, rank int, member *layoutMember) bool {
	zoneCount := 0
	for otherRank, other := range d.replicas {
		if other == member {
			return false
		}
		if otherRank != rank && other != nil && other.Zone == member.Zone {
			zoneCount++
		}
	}
	return zoneCount < l.zoneLimit
}

func (l *layout) assign(d *partitionDraft, rank int, member *layoutMember) {
	if previous := d.replicas[rank]; previous != nil {
		l.addLoad(previous, -1)
	}
	d.replicas[rank] = member
	l.addLoad(member, 1)
}

func (l *layout) addLoad(member *layoutMember, delta int) {
	index, _ := slices.BinarySearchFunc(l.byLoad, member, compareLoads)
	l.byLoad = slices.Delete(l.byLoad, index, index+1)
	member.replicaCount += delta
	index, _ = slices.BinarySearchFunc(l.byLoad, member, compareLoads)
	l.byLoad = slices.Insert(l.byLoad, index, member)
}

// isNew reports whether d cannot continue as its predecessor.
func (d *partitionDraft) isNew() bool {
	for rank, member := range d.replicas {
		if member == nil || member.ID != d.predecessor.Replicas[rank] || d.predecessor.Lost[rank] {
			return true
		}
	}
	return false
}

func (d *partitionDraft) countUnreachable() (count int) {
	for _, member := range d.replicas {
		if !member.isReachable {
			count++
		}
	}
	return count
}

func (d *partitionDraft) buildPartition() Partition {
	if !d.isNew() {
		return d.predecessor
	}
	partition := Partition{Token: d.token}
	for rank, member := range d.replicas {
		partition.Replicas[rank], partition.Generations[rank] = member.ID, member.Generation
	}
	return partition
}
