package distributor

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/version"
)

const alignmentTestDuration = 30 * comparisonPeriod

// measureDelayedShare returns the share of independent pushes at pushesPerSecond that an aligner delays.
func measureDelayedShare(pushesPerSecond float64) float64 {
	var a aligner
	var pushCount, delayedCount float64
	random, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1_800_000_000, 0)
	for now := start; now.Sub(start) < alignmentTestDuration; pushCount++ {
		now = now.Add(time.Duration(random.ExpFloat64() / pushesPerSecond * float64(time.Second)))
		if a.registerPush(now) {
			delayedCount++
		}
	}
	return delayedCount / pushCount
}

func TestIndependentPushesAreAlignedOnlyOnABusyNode(t *testing.T) {
	if share := measureDelayedShare(270); share < 0.8 {
		t.Errorf("%.2f of 270 pushes a second were delayed, expected at least 0.8", share)
	}
	if share := measureDelayedShare(20); share > 0 {
		t.Errorf("%.2f of 20 pushes a second were delayed, expected none", share)
	}
}

func TestWaitingClientsKeepTheirThroughputUnderAlignment(t *testing.T) {
	for _, size := range []struct{ clientCount, nodeCount, pushMilliseconds int }{
		{1, 1, 6}, {4, 3, 6}, {16, 3, 6}, {50, 20, 6}, {50, 2, 33},
	} {
		pushTime := time.Duration(size.pushMilliseconds) * time.Millisecond
		synctest.Test(t, func(t *testing.T) {
			aligners, start := make([]aligner, size.nodeCount), time.Now()
			var pushCount atomic.Int64
			var clients sync.WaitGroup
			for index := range size.clientCount {
				clients.Go(func() {
					for random := rand.New(rand.NewPCG(uint64(index), 0)); time.Since(start) < alignmentTestDuration; {
						aligners[random.IntN(size.nodeCount)].waitForInterval(time.Now())
						time.Sleep(pushTime)
						pushCount.Add(1)
					}
				})
			}
			clients.Wait()
			share := float64(pushCount.Load()) / float64(size.clientCount) / float64(alignmentTestDuration/pushTime)
			if share < 0.9 {
				t.Errorf("%+v kept %.2f of their throughput, expected at least 0.9", size, share)
			}
		})
	}
}

func TestAlignedPushesLeaveAtTheEndOfTheirInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(comparisonPeriod - time.Duration(time.Now().UnixNano())%comparisonPeriod + 2*sampleDuration)
		start := time.Now()
		a := aligner{period: start.UnixNano() / int64(comparisonPeriod), promptCount: 100, delayedCount: 100}
		var pushes sync.WaitGroup
		for offset := time.Duration(0); offset < alignmentInterval; offset += 3 * time.Millisecond {
			pushes.Go(func() {
				time.Sleep(offset)
				checkEqual(t, true, a.waitForInterval(time.Now()))
				checkEqual(t, alignmentInterval, time.Since(start))
			})
		}
		pushes.Wait()
	})
}

func TestAlignmentNeedsItsClusterVersionAndAnIndependentLargerPush(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getNonMember()
	node.config.AlignsAppends = true
	getBatching := func(contentLength int64, connection *Connection) quorum.Batching {
		request := Request{Tenant: testTenant, Format: push.LokiJSON, ContentLength: contentLength, Body: new(bytes.Buffer)}
		batching, end := node.WaitForBatch(&request, connection)
		end()
		return batching
	}
	for _, clusterVersion := range []version.Cluster{alignmentFeature.Version - 1, alignmentFeature.Version} {
		c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) { state.ClusterVersion = clusterVersion }))
		checkEqual(t, clusterVersion == alignmentFeature.Version, getBatching(maxAlignedBytes, nil) == quorum.Aligned)
	}
	checkEqual(t, quorum.NotBatched, getBatching(maxAlignedBytes+1, nil))
	checkEqual(t, quorum.NotBatched, getBatching(maxAlignedBytes, new(Connection)))
}
