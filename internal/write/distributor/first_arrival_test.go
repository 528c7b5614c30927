package distributor

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/write/admission"
)

func newKeyedRequest(format push.Format, body string) Request {
	request := newRequest([]byte(body))
	request.Format, request.IdempotencyKey = format, "key"
	return request
}

func TestI9PushesThatWaitForTheBucketLeaveTheWindowToOthers(t *testing.T) {
	const pushCount = 100
	c := startCluster(t, 12)
	var waitingCount atomic.Int64
	recovered := make(chan struct{})
	for _, node := range c.nodes {
		node.baselineWindow = admission.NewWindow(4*pushOverheadBytes, baselineTargetDelay)
		node.config.ResolveArrival = func(_ context.Context, _ string, _ uint64, arrival int64) (int64, error) {
			waitingCount.Add(1)
			<-recovered
			return arrival - 1, nil
		}
	}
	node := c.getNonMember()
	var pushes sync.WaitGroup
	endOutage := sync.OnceFunc(func() { close(recovered); pushes.Wait() })
	defer endOutage()
	for index := range pushCount {
		pushes.Go(func() {
			if _, err := node.Push(t.Context(), newKeyedRequest(push.JSONLines, fmt.Sprintf(`{"message":"%d"}`, index))); err != nil {
				t.Errorf("push %d: %v", index, err)
			}
		})
	}
	waitUntil(t, "all pushes wait for the bucket", func() bool { return waitingCount.Load() == pushCount })
	node.mustPush(t, encodeBody([]string{"line"}, "other"))
	endOutage()
	checkEqual(t, []int{pushCount, pushCount + 1}, []int{int(waitingCount.Load()), len(c.readLines())})
}

func TestI1ForwardedPushHasTheIdentityOfALocalOne(t *testing.T) {
	c := startCluster(t, 12)
	c.limits.MaxMetadataBytes = 256 << 10
	body := fmt.Sprintf(`{"streams":[{"stream":{"app":"a"},"values":[["%d","line",{"stack":%q}]]}]}`,
		time.Now().UnixNano(), strings.Repeat("x", 100_000))
	for _, node := range []*testNode{c.getMembers()[0], c.getNonMember()} {
		_, err := node.Push(t.Context(), newKeyedRequest(push.LokiJSON, body))
		checkNoError(t, err)
		checkEqual(t, 1, c.countOrigins(c.getStored()))
	}
}
