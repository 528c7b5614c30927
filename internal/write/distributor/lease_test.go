package distributor

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/write/admission"
)

func (n *testNode) getTokens() (tokens float64) {
	n.withLimiter(n.getTenant(testTenant), time.Now(), func(limiter *admission.Limiter) { tokens = limiter.GetState().Tokens })
	return tokens
}

func TestNodeAsksTheCoordinatorBeforeItAdmitsALargePush(t *testing.T) {
	c := startCluster(t, 12)
	exhaustRate(c.getMembers()[0])
	for _, node := range []*testNode{c.getMembers()[1], c.getNonMember()} {
		node.refreshTimeout = time.Minute
		_, err := node.Push(t.Context(), newRequest(encodeBody(generateLines(5, 1_000_000), "web")))
		checkCode(t, status.RateLimited, err)
	}
	checkEqual(t, 0, len(c.getStored()))
}

func TestLargePushIsAdmittedWithoutTheCoordinator(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getMembers()[1]
	c.pause(c.getMembers()[0])
	node.mustPush(t, encodeBody(generateLines(5, 1_000_000), "web"))
}

func TestCoordinatorLearnsOfTheRefundOfAFailedPush(t *testing.T) {
	c := startCluster(t, 3)
	c.limits.BaselineBytesPerSecond = 1
	coordinator, node := c.getMembers()[0], c.getMembers()[1]
	c.interceptAppend = func(ctx context.Context, _ appendAttempt) error {
		<-ctx.Done()
		return ctx.Err()
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := node.Push(ctx, newRequest(encodeBody(generateLines(5, 1_000_000), "web")))
		result <- err
	}()
	waitUntil(t, "the coordinator has the charge", func() bool { return coordinator.getTokens() < 0 })
	cancel()
	checkCode(t, status.Canceled, <-result)
	waitUntil(t, "the coordinator has the refund", func() bool { return coordinator.getTokens() > 1<<20 })
}
