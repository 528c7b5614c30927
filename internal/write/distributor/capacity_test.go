package distributor

import (
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/status"
	"ringlog/internal/write/admission"
)

// limitBacklogs reports backlogs of tenants on a nearly full disk, so that they get only their baselines.
func (n *testNode) limitBacklogs(tenants ...string) {
	backlogs := map[string]admission.Backlog{}
	for _, tenant := range tenants {
		backlogs[tenant] = admission.Backlog{UnpublishedBytes: 1 << 30}
	}
	n.UpdateBackpressure(admission.Load{DiskUsage: 0.9}, backlogs)
}

// newUnreadableRequest returns a push that fails with status.Unavailable if its body is read.
func newUnreadableRequest() Request {
	request := newRequest(make([]byte, 100<<10))
	request.Body = iotest.ErrReader(errOverloaded)
	return request
}

func TestGrowingBacklogRefusesOnlyABurstAndBeforeItsBodyIsRead(t *testing.T) {
	c := startCluster(t, 12)
	c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) { state.ClusterVersion = backlogLimitFeature.Version }))
	// The first push exceeds the allowance within the baseline, but not that of a burst.
	c.limits.BaselineBytesPerSecond = 1
	sender := c.getNonMember()
	sender.forwardHedgeDelay = time.Hour
	sender.mustPush(t, encodeBody(generateLines(3, 1_000_000), "web"))
	for _, node := range c.nodes {
		if node != sender {
			node.limitBacklogs(testTenant, "quiet")
		}
	}
	// The sender has no backlog, and learns of the limit from a response.
	waitUntil(t, "the sender refuses the burst by itself", func() bool {
		_, _ = sender.Push(t.Context(), newRequest(encodeBody([]string{"excess"}, "web")))
		_, err := sender.Push(t.Context(), newUnreadableRequest())
		return status.GetCode(err) == status.RateLimited
	})
	request := newRequest(encodeBody([]string{"quiet"}, "web"))
	request.Tenant = "quiet"
	_, err := sender.Push(t.Context(), request)
	checkNoError(t, err)
	checkEqual(t, true, testutil.ToFloat64(sender.metrics.refusals.WithLabelValues(string(causeBacklog))) > 0)
	checkEqual(t, true, sender.burstWindow.IsOverloaded())
}

func TestBacklogOfOneMemberRefusesNothing(t *testing.T) {
	c := startCluster(t, 3)
	c.rings.Set(ringtest.Modify(t, c.rings.Current(),
		func(state *ring.State) { state.ClusterVersion = backlogLimitFeature.Version }))
	c.limits.BaselineBytesPerSecond = 1
	limited, others := c.getMembers()[0], c.getMembers()[1:]
	limited.forwardHedgeDelay, others[0].forwardHedgeDelay = time.Hour, time.Hour
	limited.mustPush(t, encodeBody(generateLines(3, 1_000_000), "web"))
	limited.limitBacklogs(testTenant)
	getLastNode := func() model.NodeID { return c.getStored()[len(c.getStored())-1].node }
	limited.mustPush(t, encodeBody([]string{"forwarded"}, "web"))
	checkEqual(t, true, getLastNode() != limited.config.NodeID)

	waitUntil(t, "a saturated member has processed a push that the limited one has refused", func() bool {
		c.recordSaturation(others[0])
		others[0].mustPush(t, encodeBody([]string{"offloaded"}, "web"))
		return testutil.ToFloat64(others[0].metrics.hedges) > 0
	})

	for _, other := range others {
		other.limitBacklogs(testTenant)
	}
	waitUntil(t, "a member refuses the burst by itself", func() bool {
		_, _ = limited.Push(t.Context(), newRequest(encodeBody([]string{"excess"}, "web")))
		_, err := limited.Push(t.Context(), newUnreadableRequest())
		return status.GetCode(err) == status.RateLimited
	})
}
