package distributor

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/status"
)

// startCountingCluster also returns the sum of the refused bytes in the usage of all nodes.
func startCountingCluster(t *testing.T) (*testCluster, *atomic.Int64) {
	c := startCluster(t, 12)
	var refusedBytes atomic.Int64
	for _, node := range c.nodes {
		node.config.CountRefusedBytes = func(_ string, byteCount int64) { refusedBytes.Add(byteCount) }
	}
	return c, &refusedBytes
}

func TestHedgedPushCountsItsInvalidEntryOnce(t *testing.T) {
	c, refusedBytes := startCountingCluster(t)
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
	checkEqual(t, rejection.RawBytes, refusedBytes.Load())
}

func TestMalformedPushCountsOnceOnEachRoute(t *testing.T) {
	c, refusedBytes := startCountingCluster(t)
	body := []byte("malformed")
	for _, sender := range []*testNode{c.getNonMember(), c.getMembers()[0]} {
		_, err := sender.Push(t.Context(), newRequest(body))
		checkEqual(t, status.InvalidArgument, status.GetCode(err))
		checkEqual(t, int64(len(body)), refusedBytes.Swap(0))
	}
}

func TestPushThatOnlyItsSenderProcessesCountsItsInvalidEntry(t *testing.T) {
	c := startCluster(t, 12)
	sender := c.getNonMember()
	var refusedBytes atomic.Int64
	sender.config.CountRefusedBytes = func(_ string, byteCount int64) { refusedBytes.Add(byteCount) }
	c.interceptAppend = func(ctx context.Context, attempt appendAttempt) error {
		if attempt.node != sender.config.NodeID {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	rejection, err := sender.Push(t.Context(), newRequest(encodeBody([]string{"valid", strings.Repeat("x", c.limits.MaxLineBytes+1)}, "web")))
	checkNoError(t, err)
	checkEqual(t, rejection.RawBytes, refusedBytes.Load())
}
