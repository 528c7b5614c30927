package distributor

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/tenant"
	"ringlog/internal/write/admission"
)

func TestNodesWithoutLoadReportsSpreadALargeTenant(t *testing.T) {
	c := startCluster(t, 40)
	countTargets := func() int {
		targets := map[model.Peer]bool{}
		members := c.getMembers()
		for _, node := range c.nodes {
			if !slices.Contains(members, node) {
				target, _ := node.selectDistributor(c.rings.Current(), &pushJob{state: node.getTenant(testTenant), limits: c.limits})
				targets[target] = true
			}
		}
		return len(targets)
	}
	checkEqual(t, 1, countTargets())

	c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) {
		state.Placements[0].ShardSizes = map[string]int{testTenant: ring.MinShardSize + 1}
	}))
	if actual, memberCount := countTargets(), len(c.getMembers()); actual < memberCount*3/4 {
		t.Errorf("the pushes went to %d of %d distributors; expected at least three quarters", actual, memberCount)
	}

	for _, node := range c.nodes {
		node.nodes.recordLoad(c.getMembers()[0].config.NodeID, minOffloadLoad/2)
	}
	checkEqual(t, 1, countTargets())
}

func TestIdleNodeProcessesABurstWhileTheTokensCoverEveryNode(t *testing.T) {
	const nodeCount, bodyBytes = 12, 1 << 20
	c := startCluster(t, nodeCount)
	node := c.getNonMember()
	state := node.getTenant(testTenant)
	burst := admission.Balance{Tokens: nodeCount*bodyBytes + 1, Rate: 2 * minBurstRate}
	for name, testCase := range map[string]struct {
		balance     admission.Balance
		loadPercent int64
		spreading   tenant.Spreading
		isForwarded bool
	}{
		"large burst":    {burst, 10, tenant.SpreadLeastLoaded, false},
		"busy node":      {burst, 60, tenant.SpreadLeastLoaded, true},
		"spreading off":  {burst, 10, tenant.SpreadOff, true},
		"small burst":    {admission.Balance{Tokens: burst.Tokens, Rate: minBurstRate}, 10, tenant.SpreadLeastLoaded, true},
		"too few tokens": {admission.Balance{Tokens: burst.Tokens - 1, Rate: burst.Rate}, 10, tenant.SpreadLeastLoaded, true},
	} {
		c.limits.Spreading = testCase.spreading
		node.loadPercent.Store(testCase.loadPercent)
		state.recordBurst(admission.Burst{IsActive: true}, testCase.balance, time.Now())
		j := &pushJob{state: state, limits: c.limits, request: push.Request{Format: push.LokiJSON, Body: make([]byte, bodyBytes)}}
		_, isRemote := node.selectDistributor(c.rings.Current(), j)
		if isRemote != testCase.isForwarded {
			t.Errorf("%s: the push is forwarded: %t; expected %t", name, isRemote, testCase.isForwarded)
		}
	}
}

func TestDelegationFollowsTheCoordinatorsBalance(t *testing.T) {
	c := startCluster(t, 12)
	c.limits.BaselineBytesPerSecond = 1 << 20
	coordinator, node := c.getMembers()[0], c.getNonMember()
	node.forwardLatency.mean = time.Minute // No hedge on a slow machine.
	// pushAfter sets the coordinator's balance, and returns the node that processes the next push.
	pushAfter := func(balance admission.Balance) model.NodeID {
		coordinator.withAccount(coordinator.getTenant(testTenant), time.Now(), func(account *admission.Account) {
			account.CompleteRenewal(balance, 1)
		})
		node.mustPush(t, encodeBody([]string{"a"}, "web"))
		return c.getStored()[len(c.getStored())-1].node
	}
	burst := admission.Balance{Tokens: 40 << 20, BaselineTokens: -2 << 20, Rate: 10 << 20}
	checkEqual(t, coordinator.config.NodeID, pushAfter(burst))
	checkEqual(t, node.config.NodeID, pushAfter(burst))
	waitUntil(t, "a renewal to end the delegation", func() bool {
		pushAfter(admission.Balance{Tokens: 40 << 20, BaselineTokens: 20 << 20})
		return node.getTenant(testTenant).burstReport.Load() == nil
	})
	checkEqual(t, coordinator.config.NodeID, pushAfter(burst))
}
