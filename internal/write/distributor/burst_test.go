package distributor

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/write/admission"
)

func TestFullBurstWindowRefusesOnlyABurstUnderOverload(t *testing.T) {
	for isCongested, expected := range map[bool]status.Code{true: status.RateLimited, false: status.Unavailable} {
		c := startCluster(t, 12)
		c.limits.BaselineBytesPerSecond = 1
		node := c.getNonMember()
		node.forwardLatency.mean = time.Minute
		// The node learns of the burst only from the reply to this push, which exceeds the allowance within the baseline.
		node.mustPush(t, encodeBody(generateLines(3, 1_000_000), "web"))
		checkEqual(t, true, node.burstWindow.TryAcquire(1<<40))
		if isCongested {
			node.burstWindow.Release(time.Now().Add(time.Hour), 0, time.Minute, 1)
		}

		storedCount := len(c.getStored())
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_, err := node.Push(ctx, newRequest(encodeBody([]string{"burst"}, "web")))
		cancel()
		checkCode(t, expected, err)
		checkEqual(t, storedCount, len(c.getStored()))

		request := newRequest(encodeBody([]string{"quiet"}, "web"))
		request.Tenant = "quiet"
		_, err = node.Push(t.Context(), request)
		checkNoError(t, err)
	}
}

func TestOldReportOfABurstDelaysButDoesNotRefuse(t *testing.T) {
	node := startCluster(t, 12).getNonMember()
	state, now := node.getTenant(testTenant), time.Now()
	for age, expected := range map[time.Duration][2]bool{
		0: {true, true}, refusalReportLifetime: {true, false}, delayReportLifetime: {false, false},
	} {
		state.recordBurst(admission.Burst{IsActive: true, IsAboveBaseline: true}, admission.Balance{}, now.Add(-age))
		burst := node.getBurst(state, now)
		checkEqual(t, expected, [2]bool{burst.IsActive, burst.IsAboveBaseline})
	}
}

func TestReplyWithoutABurstEndsTheReport(t *testing.T) {
	node := startCluster(t, 12).getNonMember()
	node.forwardLatency.mean = time.Minute
	state := node.getTenant(testTenant)
	state.recordBurst(admission.Burst{IsActive: true}, admission.Balance{}, time.Now())
	node.mustPush(t, encodeBody([]string{"a"}, "web"))
	checkEqual(t, false, node.getBurst(state, time.Now()).IsActive)
}
