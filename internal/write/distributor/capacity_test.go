package distributor

import (
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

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
}
