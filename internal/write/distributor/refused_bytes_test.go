package distributor

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/knownbug"
)

func TestHedgedPushCountsItsInvalidEntryOnce(t *testing.T) {
	c := startCluster(t, 12)
	var refusedBytes atomic.Int64
	for _, node := range c.nodes {
		node.config.CountRefusedBytes = func(_ string, byteCount int64) { refusedBytes.Add(byteCount) }
	}
	sender := c.getNonMember()
	localStarted := make(chan struct{})
	reportLocalStart := sync.OnceFunc(func() { close(localStarted) })
	// Both attempts store their record, the local one last.
	c.interceptAppend = func(ctx context.Context, attempt appendAttempt) error {
		if attempt.node != sender.config.NodeID {
			<-localStarted
			return nil
		}
		reportLocalStart()
		<-ctx.Done()
		return nil
	}
	rejection, err := sender.Push(t.Context(), newRequest(encodeBody([]string{"valid", strings.Repeat("x", c.limits.MaxLineBytes+1)}, "web")))
	checkNoError(t, err)
	checkEqual(t, 1, rejection.EntryCount)
	knownbug.Expect(t, "A hedged push counts its refused bytes twice", func() error {
		if actual := refusedBytes.Load(); actual != rejection.RawBytes {
			return fmt.Errorf("%d bytes are counted, expected %d", actual, rejection.RawBytes)
		}
		return nil
	})
}
