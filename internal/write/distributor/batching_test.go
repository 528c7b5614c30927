package distributor

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/slowtest"
)

// simulatedPushTime is the time from the release of a push to its acknowledgement.
const simulatedPushTime = 5 * time.Millisecond

// simulatePush returns the time for which b held a push from source.
func simulatePush(b *batcher, source pushSource, isSmall bool, pushTime time.Duration) time.Duration {
	start := time.Now()
	defer b.end(source, b.begin(start, source, isSmall))
	heldTime := time.Since(start)
	time.Sleep(pushTime)
	return heldTime
}

// simulateOpenLoop sends pushes of distinct tenants at random times for 30 s, and returns their number for each release time.
func simulateOpenLoop(t *testing.T, b *batcher, pushesPerSecond float64, isSmall bool) (pushCount int, batchSizes map[int64]int) {
	random := rand.New(rand.NewPCG(1, 2))
	batchSizes = map[int64]int{}
	var mutex sync.Mutex
	var pushes sync.WaitGroup
	for start := time.Now(); time.Since(start) < 30*time.Second; pushCount++ {
		time.Sleep(time.Duration(random.ExpFloat64()/pushesPerSecond*float64(time.Second)) + 1)
		pushes.Go(func() {
			arrival := time.Now()
			heldTime := simulatePush(b, pushSource{tenant: new(tenantState)}, isSmall, simulatedPushTime)
			if heldTime > batchInterval {
				t.Errorf("a push was held for %s; expected at most %s", heldTime, batchInterval)
			}
			mutex.Lock()
			defer mutex.Unlock()
			batchSizes[arrival.Add(heldTime).UnixNano()]++
		})
	}
	pushes.Wait()
	return pushCount, batchSizes
}

func TestOnlySmallIndependentPushesAreBatched(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		pushesPerSecond          float64
		isSmall                  bool
		minMeanSize, maxMeanSize float64
	}{
		{200, true, 10, 14},
		{5000, true, maxBatchPushes * 3 / 4, maxBatchPushes},
		{200, false, 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			pushCount, batchSizes := simulateOpenLoop(t, new(batcher), test.pushesPerSecond, test.isSmall)
			if actual := float64(pushCount) / float64(len(batchSizes)); actual < test.minMeanSize || actual > test.maxMeanSize {
				t.Errorf("%+v: the mean batch has %.1f pushes", test, actual)
			}
		})
	}
}

func TestClientThatConnectsForEachPushIsNotHeldBesideOtherTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b batcher
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { simulateOpenLoop(t, &b, 200, true) })
		time.Sleep(10 * time.Second)
		var tenant tenantState
		for range 500 {
			checkEqual(t, time.Duration(0), simulatePush(&b, pushSource{&tenant, new(Connection)}, true, simulatedPushTime))
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestWaitingClientsKeepTheirThroughput(t *testing.T) {
	slowtest.SkipIfShort(t)
	const duration = 30 * time.Second
	for _, test := range []struct {
		clientCount, nodeCount int
		meanPushTime           time.Duration
		maxHeldShare           float64
	}{
		{1, 1, simulatedPushTime, 0}, {1, 3, simulatedPushTime, 0}, {2, 1, simulatedPushTime, 0.06}, {16, 3, simulatedPushTime, 0.06},
		{4, 10, simulatedPushTime, 0.06}, {50, 100, simulatedPushTime, 0.06}, {16, 3, batchInterval / 2, 0.06},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := make([]batcher, test.nodeCount)
			var heldTime atomic.Int64
			var clients sync.WaitGroup
			for index := range test.clientCount {
				clients.Go(func() {
					random := rand.New(rand.NewPCG(uint64(index), 0))
					for start := time.Now(); time.Since(start) < duration; {
						pushTime := time.Duration((0.75 + random.Float64()/2) * float64(test.meanPushTime))
						heldTime.Add(int64(simulatePush(&nodes[random.IntN(len(nodes))], pushSource{tenant: new(tenantState)}, true, pushTime)))
						time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond))))
					}
				})
			}
			clients.Wait()
			if actual := float64(heldTime.Load()) / float64(duration) / float64(test.clientCount); actual > test.maxHeldShare {
				t.Errorf("%+v: the clients were held for %.3f of the time", test, actual)
			}
		})
	}
}

func TestSequentialConnectionsOfOneTenantAreNotHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b batcher
		var clients sync.WaitGroup
		defer clients.Wait()
		clients.Go(func() { simulateOpenLoop(t, &b, 200, true) })
		time.Sleep(10 * time.Second)
		var tenant tenantState
		for _, gap := range []time.Duration{0, time.Millisecond, maxConnectionGap, time.Second} {
			clients.Go(func() {
				var connection Connection
				for index := range 15 {
					expected := index > 0 && gap > maxConnectionGap
					if actual := simulatePush(&b, pushSource{&tenant, &connection}, true, simulatedPushTime) > 0; actual != expected {
						t.Errorf("push %d after a gap of %s: isHeld is %t, expected %t", index, gap, actual, expected)
					}
					time.Sleep(gap)
				}
			})
		}
	})
}

func TestSmallPushesAreClassifiedByTheirLikelyDecompressedSize(t *testing.T) {
	const maxCompressedBytes = maxSmallPushBytes / smallPushCompressionRatio
	for _, request := range []Request{
		{Format: push.LokiProtobuf, ContentLength: maxCompressedBytes},
		{Format: push.LokiJSON, Encoding: push.Gzip, ContentLength: maxCompressedBytes},
		{Format: push.LokiJSON, ContentLength: maxSmallPushBytes},
		{Format: push.OTLPProtobuf, ContentLength: maxSmallPushBytes},
	} {
		checkEqual(t, true, isSmallPush(&request))
		request.ContentLength++
		checkEqual(t, false, isSmallPush(&request))
		request.ContentLength = -1
		checkEqual(t, false, isSmallPush(&request))
	}
}

func TestReplicasLearnOfAHeldPushAndItsNodeLearnsTheirResult(t *testing.T) {
	c := startCluster(t, 12)
	c.interceptAppend = func(_ context.Context, attempt appendAttempt) error {
		attempt.IsTenantWaiting.Store(attempt.Batching == quorum.NewBatching(0))
		return nil
	}
	c.getNonMember().forwardHedgeDelay = time.Hour
	for _, node := range []*testNode{c.getMembers()[0], c.getNonMember()} {
		for _, batching := range []quorum.Batching{quorum.NewBatching(0), quorum.NewBatching(quorum.MaxReactionTime), quorum.NotBatched} {
			body := encodeBody([]string{"line"}, "a")
			_, err := node.Push(t.Context(), Request{
				Tenant: testTenant, Format: push.LokiJSON, ContentLength: -1, Body: bytes.NewReader(body), Batching: batching,
			})
			checkEqual(t, nil, err)
			stored := c.getStored()
			checkEqual(t, batching, stored[len(stored)-1].Batching)
			checkEqual(t, batching == quorum.NewBatching(0), node.getTenant(testTenant).isWaiting.Load())
		}
	}
}
