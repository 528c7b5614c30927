package distributor

import (
	"math"
	"testing"
	"time"

	"ringlog/internal/write/admission"
)

// recordSaturation makes node believe that it is saturated, and that all other nodes are idle.
func (c *testCluster) recordSaturation(node *testNode) {
	for _, other := range c.nodes {
		node.config.Peers.RecordLoad(other.server.GetPeer(), 0)
	}
	node.config.Peers.RecordLoad(node.server.GetPeer(), math.MaxUint8)
}

func TestSaturatedCoordinatorForwardsPushesAndKeepsItsTokens(t *testing.T) {
	c := startCluster(t, 3)
	c.limits.BaselineBytesPerSecond = 1
	coordinator := c.getMembers()[0]
	coordinator.forwardHedgeDelay = time.Hour
	chargeTokens := func(byteCount int64) (remaining float64) {
		coordinator.withLimiter(coordinator.getTenant(testTenant), time.Now(), func(limiter *admission.Limiter) {
			remaining = limiter.ServeRenewal(admission.Report{AdmittedBytes: byteCount}).Tokens
		})
		return remaining
	}
	expected := chargeTokens(1 << 20)
	waitUntil(t, "another node has processed a push", func() bool {
		c.recordSaturation(coordinator)
		coordinator.mustPush(t, encodeBody([]string{"line"}, "app"))
		stored := c.getStored()
		return stored[len(stored)-1].node != coordinator.config.NodeID
	})
	if actual := chargeTokens(0); actual > expected+1<<19 {
		t.Errorf("the coordinator has %.0f tokens; expected about %.0f", actual, expected)
	}
}

func TestOutlierForwardsItsPushesAndBusyTargetsGetNone(t *testing.T) {
	const busyReport, outlierReport = 1 << 24, 1 << 25
	c := startCluster(t, 12)
	newJob := func(node *testNode) *pushJob { return &pushJob{state: node.getTenant(testTenant)} }
	member := c.getMembers()[0]
	c.recordSaturation(member)
	member.config.Peers.RecordLoad(member.server.GetPeer(), outlierReport)
	waitUntil(t, "the outlier selects another member", func() bool {
		_, isRemote := member.selectDistributor(c.rings.Current(), newJob(member))
		return isRemote
	})

	sender := c.getNonMember()
	targets := c.listTargets(sender)
	sender.config.Peers.RecordLoad(targets[0].server.GetPeer(), busyReport)
	target, _ := sender.selectDistributor(c.rings.Current(), newJob(sender))
	checkEqual(t, targets[1].config.NodeID, target.ID)
}
