package distributor

import (
	"testing"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/status"
)

// panickingClock panics where a push is decoded.
type panickingClock struct{ clock.Source }

func (panickingClock) GetLatestTime() time.Time { panic("injected") }

func TestPanicInAForwardedPushFailsOnlyThatPush(t *testing.T) {
	c := startCluster(t, 12)
	for _, node := range c.nodes {
		node.config.Clock = panickingClock{clock.System}
	}
	sender := c.getNonMember()
	_, err := sender.Push(t.Context(), newRequest(encodeBody([]string{"a"}, "web")))
	checkCode(t, status.Internal, err)
	checkEqual(t, int64(0), sender.getReservedBytes())
}
