package distributor

import (
	"testing"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/wait/waittest"
	"ringlog/internal/write/admission"
)

func TestSaturatedClusterRefusesOnlyABurstWhoseBacklogGrows(t *testing.T) {
	c := startCluster(t, 3)
	// The first push exceeds the allowance within the baseline, but not that of a burst.
	c.limits.BaselineBytesPerSecond = 1
	node := c.nodes[c.rings.Current().Nodes[0].ID]
	node.mustPush(t, encodeBody(generateLines(3, 1_000_000), "web"))
	reportBacklog := func(size int64) {
		node.Backpressure.Update(admission.Load{
			Saturation: 1, PeerSaturation: 1, WriteShare: 1, CoreCount: 1,
			ReadBacklogs: func() map[string]int64 { return map[string]int64{testTenant: size, "quiet": size} },
		})
	}
	reportBacklog(1 << 30)
	node.mustPush(t, encodeBody([]string{"accepted"}, "web"))
	size := int64(1 << 30)
	waittest.WaitUntil(t, time.Minute, "the burst is refused", func() bool {
		size += 1 << 30
		reportBacklog(size)
		_, err := node.Push(t.Context(), newRequest(encodeBody([]string{"excess"}, "web")))
		return status.GetCode(err) == status.RateLimited
	})
	request := newRequest(encodeBody([]string{"quiet"}, "web"))
	request.Tenant = "quiet"
	_, err := node.Push(t.Context(), request)
	checkNoError(t, err)
}
