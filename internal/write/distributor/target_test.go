package distributor

import (
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestNodesForwardWithinTheirZoneAndSpreadALargeTenant(t *testing.T) {
	c := startCluster(t, 40)
	// countTargets routes pushCount pushes through each of nodes.
	countTargets := func(pushCount int, bodyBytes int64, nodes ...*testNode) int {
		targets, r := map[model.Peer]bool{}, c.rings.Current()
		for _, node := range slices.Repeat(nodes, pushCount) {
			target, _ := node.selectDistributor(r, &pushJob{state: node.getTenant(testTenant), bodyBytes: bodyBytes})
			sender, _ := r.GetNode(node.config.NodeID)
			receiver, _ := r.GetNode(target.ID)
			checkEqual(t, sender.Zone, receiver.Zone)
			targets[target] = true
		}
		return len(targets)
	}
	checkEqual(t, model.ReplicaCount, countTargets(1, 1, c.listNonMembers()...))

	c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) {
		state.Placements[0].ShardSizes = map[string]int{testTenant: ring.MinShardSize + 1}
	}))
	if actual, memberCount := countTargets(1, 1, c.listNonMembers()...), len(c.getMembers()); actual < memberCount*3/4 {
		t.Errorf("the pushes went to %d of %d distributors; expected at least three quarters", actual, memberCount)
	}
	node := c.getNonMember()
	checkEqual(t, 1, countTargets(20, 1, node))
	checkEqual(t, len(c.listTargets(node)), countTargets(20, forwardedBytesPerTarget, node))
}
