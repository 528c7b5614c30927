package distributor

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/status"
	"ringlog/internal/version"
)

// runWithRefusedBytes runs test in each cluster version. refusedBytes is the sum of the usage of all nodes.
func runWithRefusedBytes(t *testing.T, test func(t *testing.T, c *testCluster, refusedBytes *atomic.Int64)) {
	for _, active := range []version.Cluster{version.FirstCluster, refusedBytesFeature.Version} {
		t.Run(fmt.Sprint("cluster version ", active), func(t *testing.T) {
			c := startCluster(t, 12)
			c.setClusterVersion(active)
			var refusedBytes atomic.Int64
			for _, node := range c.nodes {
				node.config.CountRefusedBytes = func(_ string, byteCount int64) { refusedBytes.Add(byteCount) }
			}
			test(t, c, &refusedBytes)
		})
	}
}

func TestHedgedPushCountsItsInvalidEntryOnce(t *testing.T) {
	runWithRefusedBytes(t, func(t *testing.T, c *testCluster, refusedBytes *atomic.Int64) {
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
	})
}

func TestMalformedPushCountsOnceOnEachRoute(t *testing.T) {
	runWithRefusedBytes(t, func(t *testing.T, c *testCluster, refusedBytes *atomic.Int64) {
		body := []byte("malformed")
		for _, sender := range []*testNode{c.getNonMember(), c.getMembers()[0]} {
			_, err := sender.Push(t.Context(), newRequest(body))
			checkEqual(t, status.InvalidArgument, status.GetCode(err))
			checkEqual(t, int64(len(body)), refusedBytes.Swap(0))
		}
	})
}

func TestPushThatOnlyItsSenderProcessesCountsItsInvalidEntry(t *testing.T) {
	c := startCluster(t, 12)
	c.setClusterVersion(refusedBytesFeature.Version)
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
