package distributor

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/version"
)

func TestI1BulkRequestIsForwardedOnlyIfEveryNodeDecodesItAlike(t *testing.T) {
	c := startCluster(t, 12)
	nonMember := c.getNonMember()
	nonMember.forwardHedgeDelay = time.Minute // No hedge on a slow machine.
	mapping, err := push.ParseMapping(push.ElasticsearchBulk, "a", "")
	checkNoError(t, err)
	body := fmt.Appendf(nil, "{\"index\":{}}\n{\"@timestamp\":%d}\n", time.Now().Unix())
	for index, expected := range []*testNode{nonMember, c.listTargets(nonMember)[0]} {
		c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) { state.ClusterVersion = version.Cluster(2 + index) }))
		request := newRequest(body)
		request.Format, request.Mapping = push.ElasticsearchBulk, mapping
		_, err := nonMember.Push(t.Context(), request)
		checkNoError(t, err)
		checkEqual(t, expected.config.NodeID, c.getStored()[index].node)
	}
	checkEqual(t, 2, len(c.readLines()))
}
