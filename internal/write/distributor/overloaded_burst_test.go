package distributor

import (
	"testing"

	"ringlog/internal/knownbug"
)

func TestBurstWithinTenTimesIsAcceptedByAnOverloadedNode(t *testing.T) {
	c := startCluster(t, 3)
	// The first push exceeds the allowance within the baseline, but not that of a burst.
	c.limits.BaselineBytesPerSecond = 1
	node := c.nodes[c.rings.Current().Nodes[0].ID]
	node.mustPush(t, encodeBody(generateLines(3, 1_000_000), "web"))
	node.mustPush(t, encodeBody([]string{"accepted"}, "web"))
	fillWindow(t, node.burstWindow)
	knownbug.Expect(t, "An overloaded cluster refuses bursts and slows searches", func() error { return node.pushBriefly(t, testTenant) })
}
