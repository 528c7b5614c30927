package distributor

import (
	"context"
	"errors"
	"sync"
	"testing"

	"ringlog/internal/slowtest"
)

// Under overload, the push's context ends before the local attempt has noticed that the remote one succeeded.
func TestRemoteSuccessIsReportedAfterTheContextEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	for range 12 {
		c := startCluster(t, 12)
		sender := c.getNonMember()
		ctx, cancel := context.WithCancel(t.Context())
		localStarted := make(chan struct{})
		reportLocalStart := sync.OnceFunc(func() { close(localStarted) })
		c.interceptAppend = func(attemptCtx context.Context, attempt appendAttempt) error {
			if attempt.node != sender.config.NodeID {
				<-localStarted
				return nil
			}
			reportLocalStart()
			<-attemptCtx.Done()
			if errors.Is(attemptCtx.Err(), context.Canceled) {
				cancel()
			}
			return attemptCtx.Err()
		}
		_, err := sender.Push(ctx, newRequest(encodeBody([]string{"a"}, "web")))
		cancel()
		checkNoError(t, err)
		checkEqual(t, []string{"a"}, c.readLines())
	}
}
