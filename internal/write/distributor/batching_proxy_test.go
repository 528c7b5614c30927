package distributor

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/quorum"
)

// proxiedCluster is one tenant's state on nodes that batch because of other tenants, behind a proxy with shared connections.
type proxiedCluster struct {
	batchers             []batcher
	tenants              []tenantState
	replica              quorum.WaitingTenants
	pushCount, heldCount atomic.Int64
}

func newProxiedCluster(nodeCount int) *proxiedCluster {
	return &proxiedCluster{batchers: make([]batcher, nodeCount), tenants: make([]tenantState, nodeCount)}
}

// keepBatching has the effect of the independent pushes of other tenants.
func keepBatching(b *batcher) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usefulInterval = uint64(time.Now().UnixNano()) / uint64(batchInterval)
}

func (c *proxiedCluster) sendPush(nodeIndex int) {
	b, source := &c.batchers[nodeIndex], pushSource{tenant: &c.tenants[nodeIndex]}
	keepBatching(b)
	batching := b.begin(time.Now(), source, true)
	defer b.end(source, batching)
	isWaiting := c.replica.ObserveRecord(time.Now(), testTenant, batching)
	if batching != quorum.NotBatched {
		c.heldCount.Add(1)
		time.Sleep(2 * simulatedPushTime) // The record waits for others.
	}
	time.Sleep(simulatedPushTime)
	source.tenant.isWaiting.Store(isWaiting)
	c.pushCount.Add(1)
}

func TestWaitingClientsBehindAProxyAreHeldOnlyAtFirst(t *testing.T) {
	for _, test := range []struct {
		clientCount, nodeCount int
		maxPause               time.Duration
	}{{1, 1, 1}, {1, 3, 1}, {1, 3, 20 * time.Millisecond}, {1, 100, time.Millisecond}, {4, 6, 20 * time.Millisecond}, {16, 3, time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			c := newProxiedCluster(test.nodeCount)
			var clients sync.WaitGroup
			for clientIndex := range test.clientCount {
				clients.Go(func() {
					random := rand.New(rand.NewPCG(uint64(clientIndex), 1))
					for index := range 500 {
						c.sendPush(random.IntN(test.nodeCount))
						time.Sleep(time.Duration(random.Int64N(int64(test.maxPause))))
						if index == 400 {
							time.Sleep(time.Second)
						}
					}
				})
			}
			clients.Wait()
			// Each node holds one more push after the batches that the replica needs.
			if actual, limit := c.heldCount.Load(), int64(8*test.clientCount+test.nodeCount); actual > limit {
				t.Errorf("%+v: expected at most %d held pushes, actual %d", test, limit, actual)
			}
		})
	}
}

func TestIndependentPushesBehindAProxyStayBatched(t *testing.T) {
	for _, pushesPerSecond := range []float64{1, 10, 25, 50, 100, 400} {
		synctest.Test(t, func(t *testing.T) {
			const nodeCount = 3
			c, random := newProxiedCluster(nodeCount), rand.New(rand.NewPCG(3, 4))
			var pushes sync.WaitGroup
			for range 2000 {
				time.Sleep(time.Duration(random.ExpFloat64() / pushesPerSecond * float64(time.Second)))
				nodeIndex := random.IntN(nodeCount)
				pushes.Go(func() { c.sendPush(nodeIndex) })
			}
			pushes.Wait()
			actual := float64(c.heldCount.Load()) / float64(c.pushCount.Load())
			t.Logf("%v pushes/s: %.3f were held", pushesPerSecond, actual)
			if actual < 0.9 {
				t.Errorf("%v pushes/s: expected at least 0.9 of them to be held", pushesPerSecond)
			}
		})
	}
}

func TestWaitingClientOfManyTenantsIsHeldOnlyAtFirst(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			batchers, connections := make([]batcher, nodeCount), make([]Connection, nodeCount)
			heldCount := 0
			for index := range 1000 {
				b := &batchers[index%nodeCount]
				keepBatching(b)
				if simulatePush(b, pushSource{new(tenantState), &connections[index%nodeCount]}, true, 2*time.Millisecond) > 0 {
					heldCount++
				}
				time.Sleep(time.Millisecond)
			}
			if limit := (minReactions + 1) * nodeCount; heldCount > limit {
				t.Errorf("%d nodes: expected at most %d held pushes, actual %d", nodeCount, limit, heldCount)
			}
		})
	}
}

func TestNewestConnectionOfAPoolLosesItsExemption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const meanGap = time.Millisecond
		b, random := batcher{arrivals: arrivalCounter{time.Now(), meanGap}}, rand.New(rand.NewPCG(5, 6))
		connection := Connection{endTime: time.Now(), reactionCount: minReactions}
		for range 200 {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(meanGap)))
			keepBatching(&b)
			if simulatePush(&b, pushSource{new(tenantState), &connection}, true, 0) > 0 {
				return
			}
		}
		t.Error("no push was held")
	})
}

func TestClientsWithConstantPausesAreHeldOnlyAtFirst(t *testing.T) {
	for _, pause := range []time.Duration{15 * time.Millisecond, 30 * time.Millisecond, 55 * time.Millisecond, 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const nodeCount, pushCount = 3, 200
			c, random := newProxiedCluster(nodeCount), rand.New(rand.NewPCG(1, 2))
			sleepForPause := func() { time.Sleep(pause + time.Duration(random.Int64N(int64(2*time.Millisecond)))) }
			for range pushCount {
				c.sendPush(random.IntN(nodeCount))
				sleepForPause()
			}
			var connection Connection
			heldCount := 0
			for range pushCount {
				keepBatching(&c.batchers[0])
				if simulatePush(&c.batchers[0], pushSource{new(tenantState), &connection}, true, simulatedPushTime) > 0 {
					heldCount++
				}
				sleepForPause()
			}
			if heldCount > minReactions || c.heldCount.Load() > minReactions+nodeCount {
				t.Errorf("pause %s: held %d pushes of changing tenants and %d behind a proxy, expected at most %d and %d",
					pause, heldCount, c.heldCount.Load(), minReactions, minReactions+nodeCount)
			}
		})
	}
}

func TestUnnamedClientOfManyTenantsBehindAProxyIsHeldOnlyAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b batcher
		heldCount := 0
		for range 1000 {
			keepBatching(&b)
			if simulatePush(&b, pushSource{tenant: new(tenantState)}, true, simulatedPushTime) > 0 {
				heldCount++
			}
		}
		knownbug.Expect(t, "Batching slows some clients behind a proxy", "held pushes", func() error {
			if heldCount > minReactions {
				return fmt.Errorf("expected at most %d held pushes, actual %d", minReactions, heldCount)
			}
			return nil
		})
	})
}

func TestProxiedClientIsExemptUntilItPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(Distributor)
		checkEqual(t, false, d.RegisterProxiedPush("10.0.0.1"))
		time.Sleep(maxConnectionGap)
		checkEqual(t, true, d.RegisterProxiedPush("10.0.0.1"))
		time.Sleep(time.Second)
		checkEqual(t, false, d.RegisterProxiedPush("10.0.0.1"))
		checkEqual(t, false, d.RegisterProxiedPush("10.0.0.2"))
	})
}
