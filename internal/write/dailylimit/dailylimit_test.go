package dailylimit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

// testCluster has one clock and one Store.
type testCluster struct {
	counters []*Counter
	servers  []*transport.Server

	coordinatorIndex, elapsedDays, storedBytes atomic.Int64
	isStoreDown                                atomic.Bool
}

func (c *testCluster) CountLimitedBytes(_ string, byteCount int64) { c.storedBytes.Add(byteCount) }

func (c *testCluster) ReadLimitedBytes(context.Context, string, time.Time) (int64, error) {
	if c.isStoreDown.Load() {
		return 0, errors.New("the bucket is unreachable")
	}
	return c.storedBytes.Load(), nil
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{}
	c.isStoreDown.Store(true)
	for index := range int64(3) {
		server, client := transporttest.Start(t, model.NodeID(fmt.Sprint("node", index)))
		c.servers = append(c.servers, server)
		c.counters = append(c.counters, New(Config{
			Server: server, Client: client, Store: c,
			Now: func() time.Time { return time.Date(2027, 1, 1+int(c.elapsedDays.Load()), 23, 0, 0, 0, time.UTC) },
			FindCoordinator: func(string) (model.Peer, bool) {
				coordinatorIndex := c.coordinatorIndex.Load()
				return c.servers[coordinatorIndex].GetPeer(), coordinatorIndex != index
			},
		}))
		c.counters[index].reportTimeout = time.Minute
	}
	return c
}

func waitForRefusal(t *testing.T, counter *Counter, limit Limit) {
	t.Helper()
	waittest.WaitUntil(t, time.Minute, "the push is refused", func() bool { return counter.Check(t.Context(), limit) != nil })
}

var testLimit = Limit{Tenant: "acme", MaxBytes: 300, MarginBytes: 1000}

func TestBytesOfAllNodesCountOnceUntilMidnight(t *testing.T) {
	for _, marginBytes := range []int64{testLimit.MarginBytes, 0} {
		c, limit := startCluster(t), testLimit
		limit.MarginBytes = marginBytes
		var senders sync.WaitGroup
		for _, counter := range c.counters {
			for range 10 {
				senders.Go(func() { counter.AddBytes(t.Context(), limit, 10) })
			}
		}
		senders.Wait()
		for _, counter := range c.counters {
			waitForRefusal(t, counter, limit)
			err := counter.Check(t.Context(), limit)
			require.ErrorCode(t, err, status.RateLimited)
			require.ErrorContains(t, err, "has stored 300 bytes today, and the limit (max_bytes_per_day) is 300; pushes are refused until 2027-01-02T00:00:00Z")
			require.NoError(t, counter.Check(t.Context(), Limit{Tenant: "acme", MaxBytes: 301, MarginBytes: 1000}))
			require.NoError(t, counter.Check(t.Context(), Limit{Tenant: "other", MaxBytes: 1}))
		}
		c.elapsedDays.Add(1)
		require.NoError(t, c.counters[1].Check(t.Context(), limit))
	}
}

func TestNewCoordinatorLearnsTheTotalFromAReport(t *testing.T) {
	c := startCluster(t)
	c.counters[1].AddBytes(t.Context(), testLimit, 200)
	c.coordinatorIndex.Store(2)
	c.counters[1].AddBytes(t.Context(), testLimit, 100)
	waitForRefusal(t, c.counters[2], testLimit)
}

func TestRestartedClusterLearnsTheTotalFromTheStore(t *testing.T) {
	c := startCluster(t)
	c.storedBytes.Store(testLimit.MaxBytes)
	c.isStoreDown.Store(false)
	waitForRefusal(t, c.counters[1], testLimit)
}

func TestNodeCountsItsOwnBytesWithoutACoordinator(t *testing.T) {
	c := startCluster(t)
	c.servers[0].Close()
	require.NoError(t, c.counters[1].Check(t.Context(), testLimit))
	c.counters[1].AddBytes(t.Context(), testLimit, testLimit.MaxBytes)
	require.ErrorCode(t, c.counters[1].Check(t.Context(), testLimit), status.RateLimited)
}

func TestReportMatchesItsGoldenFile(t *testing.T) {
	goldentest.RequireMessage[report](t, "report.cbor")
}
