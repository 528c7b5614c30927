package placement

import (
	"math/bits"
	"slices"
	"strconv"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// partitionsPerTableNode gives a table node about 225,000 entries a second.
const partitionsPerTableNode = 8

// The penalties of a table node. Each outweighs the later ones together.
const (
	failurePenalty = 8 >> iota
	outlierPenalty
	secondTablePenalty
	ownerPenalty
)

// countRanges returns a power of two, so that it seldom changes with the tenant's shard.
func countRanges(current *ring.Ring, tenant string) int {
	_, shard := current.GetWriteShard(tenant)
	return 1 << bits.Len(uint(max(len(shard)-1, 0)/partitionsPerTableNode))
}

// tableChoice is one call of ChooseTableNodes.
type tableChoice struct {
	*Selector
	members     *ring.Ring
	owner       model.NodeID
	candidates  []ring.Node
	nodes, next []model.NodeID
}

// ChooseTableNodes implements table.Cluster, but returns nothing if no node is active. A table is costly to load, so it stays on its
// node unless that fails, or has a higher penalty than a standby that has loaded.
func (s *Selector) ChooseTableNodes(tenant string, nodes, next []model.NodeID, isLoaded []bool) (_, _ []model.NodeID) {
	c := tableChoice{Selector: s, members: s.GetRing(), nodes: slices.Clone(nodes), next: slices.Clone(next)}
	owners := s.ListOwners(tenant, 1)
	if c.members == nil || len(owners) == 0 {
		return nil, nil
	}
	// A failed node takes a partition from the shard, so the ranges would otherwise halve at the worst time.
	count := countRanges(c.members, tenant)
	if len(nodes) == 2*count {
		count = len(nodes)
	}
	c.owner, c.candidates = owners[0].ID, c.members.GetFirstOwners("table/"+strconv.Itoa(count)+"/"+tenant, candidateCount+4*count)
	for _, candidate := range c.candidates {
		s.isReplaced(candidate) // This starts the delay of a silent candidate before it is needed.
	}
	if len(next) != count {
		c.next, isLoaded = make([]model.NodeID, count), make([]bool, count)
	}
	if len(nodes) != count {
		for index := range c.next {
			c.chooseNextNode(index)
		}
		if len(nodes) > 0 && slices.Contains(isLoaded, false) && !slices.ContainsFunc(nodes, c.hasFailed) {
			return c.nodes, c.next
		}
		c.nodes, c.next, isLoaded = c.next, make([]model.NodeID, count), make([]bool, count)
	}
	for index := range count {
		c.updateRange(index, isLoaded[index])
	}
	return c.nodes, c.next
}

// updateRange keeps a slow standby until it is needed, since each replacement loads the whole table.
func (c *tableChoice) updateRange(index int, isLoaded bool) {
	current, standby := &c.nodes[index], &c.next[index]
	if previous := *standby; c.getPenalty(*current, current) > 0 || c.hasFailed(previous) {
		c.chooseNextNode(index)
		isLoaded = isLoaded && *standby == previous
	}
	if penalty := c.getPenalty(*current, current); c.getPenalty(*standby, standby) < penalty && (isLoaded || penalty >= failurePenalty) {
		*current, *standby = *standby, *current
	}
	if c.hasFailed(*standby) {
		c.chooseNextNode(index)
	}
}

// chooseNextNode replaces c.next[index] by a candidate with a lower penalty, if there is one. A range may remain without a standby.
func (c *tableChoice) chooseNextNode(index int) {
	slot, isStandby := &c.next[index], len(c.next) == len(c.nodes)
	lowest := c.getPenalty(*slot, slot)
	if lowest >= failurePenalty {
		*slot = ""
	}
	for _, candidate := range c.candidates {
		if lowest == 0 || isStandby && candidate.ID == c.nodes[index] {
			continue
		}
		if penalty := c.getPenalty(candidate.ID, slot); penalty < lowest || *slot == "" && !isStandby {
			*slot, lowest = candidate.ID, penalty
		}
	}
}

func (c *tableChoice) hasFailed(id model.NodeID) bool {
	node, _ := c.members.GetNode(id)
	return node.ID == "" || !node.IsServing() || c.isReplaced(node)
}

// getPenalty returns the penalty of id in slot, which is an element of c.nodes or c.next.
func (c *tableChoice) getPenalty(id model.NodeID, slot *model.NodeID) (penalty int) {
	if c.hasFailed(id) {
		return failurePenalty
	}
	if node, _ := c.members.GetNode(id); c.isOutlier(node) {
		penalty |= outlierPenalty
	}
	for _, list := range [...][]model.NodeID{c.nodes, c.next} {
		for index := range list {
			if list[index] == id && &list[index] != slot {
				penalty |= secondTablePenalty
			}
		}
	}
	if id == c.owner {
		penalty |= ownerPenalty
	}
	return penalty
}
