package distributor

import (
	"testing"
	"time"

	"ringlog/internal/write/admission"
)

// The distributors have had no traffic of the tenant, as after the crash of the only one that had. sender has the state of that one.
func TestForwardedPushDoesNotRefillTheAllowanceOfARefusedTenant(t *testing.T) {
	const formerCopyID, remainingTokens, pushBytes, pushCount = 1, 100_000, 10_000, 100
	c := startCluster(t, 12)
	c.limits.BaselineBytesPerSecond = 1
	sender := c.getNonMember()
	sender.forwardHedgeDelay = time.Hour
	sender.withLimiter(sender.getTenant(testTenant), time.Now(), func(limiter *admission.Limiter) {
		limiter.AdoptState(admission.State{CopyID: formerCopyID}, 1)
		checkEqual(t, true, isRateLimited(limiter.Check()))
		limiter.BeginRenewal()
		limiter.AdoptState(admission.State{CopyID: formerCopyID, Tokens: remainingTokens}, 1)
	})
	for range pushCount {
		_, err := sender.Push(t.Context(), newRequest(encodeBody(generateLines(1, pushBytes), "web")))
		if isRateLimited(err) {
			return
		}
		checkNoError(t, err)
	}
	t.Errorf("%d bytes were accepted with %d tokens", pushCount*pushBytes, remainingTokens)
}
