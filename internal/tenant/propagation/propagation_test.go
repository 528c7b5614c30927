package propagation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

var isolation = fault{side: 1, lacksBucket: true}

func requireUnavailable(t *testing.T, err error, expectedTexts ...string) {
	t.Helper()
	for _, text := range expectedTexts {
		if err == nil || status.GetCode(err) != status.Unavailable || !strings.Contains(err.Error(), text) {
			t.Fatalf("expected status 503 with %q, actual %v", text, err)
		}
	}
}

func refreshRings(t *testing.T, processes ...*testProcess) {
	for _, p := range processes {
		requireNoError(t, p.Refresh(t.Context()))
	}
	time.Sleep(5 * time.Second)
}

func TestMessages(t *testing.T) {
	goldentest.RequireMessage[vote](t, "vote")
	goldentest.RequireMessage[verification](t, "verification")
	goldentest.RequireMessage[announcement](t, "announcement")
	goldentest.RequireMessage[leaseHolder](t, "lease-holder")
	goldentest.RequireMessage[leaseUpdate](t, "lease-update")
	goldentest.RequireMessage[tenant.TransferRequest](t, "transfer-request")
	goldentest.RequireMessage[tenant.Transfer](t, "transfer")
}

func TestConfirmedChangeHoldsUnderRandomFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomFaults(t, seed) })
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	c, processes := startCluster(t, 3+random.IntN(5), seed)
	drawTriple := func() []int { return random.Perm(len(processes))[:model.ReplicaCount] }
	var operations sync.WaitGroup
	for range 250 {
		index := random.IntN(len(processes))
		p := processes[index]
		switch random.IntN(14) {
		case 0:
			drawn := fault{side: random.IntN(3), lacksBucket: random.IntN(4) > 0, dropsPackets: random.IntN(2) == 0}
			c.setFault(drawn, p, processes[random.IntN(len(processes))])
		case 1:
			c.setFault(fault{}, p)
		case 2:
			p.kill()
			c.setFault(fault{side: random.IntN(2)}, p)
			generation := p.service.config.Generation + 1
			processes[index] = c.startProcess(p.peer, generation)
			c.modifyRing(func(state *ring.State) { state.Nodes[index].Generation = generation })
		case 3:
			if !c.retirePlacement(processes) && len(c.storedRing.Placements) == 1 {
				c.addPlacement([][]int{drawTriple(), drawTriple()}[random.IntN(2):]...)
			}
		case 4, 5, 6:
			operations.Go(func() { _ = p.Refresh(t.Context()) })
		case 7, 8:
			operations.Go(func() { _ = p.changeSettings() })
		default:
			operations.Go(func() { _ = p.serveRequest() })
		}
		time.Sleep(time.Millisecond << random.IntN(10))
	}
	c.setFault(fault{}, processes...)
	operations.Wait()
	time.Sleep(2 * announcementTimeout) // The announcements of killed processes end.
	requireNoError(t, processes[0].changeSettings())
	refreshRings(t, processes...)
	c.setFault(fault{lacksBucket: true}, processes...)
	for _, p := range processes {
		requireNoError(t, p.serveRequest())
	}
}

func TestConfirmedChangeNeedsNeitherOneZoneNorTheBucketOfOtherNodes(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 99} {
		synctest.Test(t, func(t *testing.T) {
			c, processes := startCluster(t, nodeCount, 1)
			c.setFault(fault{lacksBucket: true, dropsPackets: true}, processes[1:]...)
			isDown := func(index int) bool { return c.storedRing.Nodes[index].Zone == c.storedRing.Nodes[1].Zone }
			for index, p := range processes {
				if isDown(index) {
					c.setFault(fault{side: 1, lacksBucket: true, dropsPackets: true}, p)
				}
			}
			requireNoError(t, processes[0].changeSettings())
			for index, p := range processes {
				if err := p.serveRequest(); isDown(index) {
					requireUnavailable(t, err, "neither a quorum")
				} else {
					requireNoError(t, err)
				}
			}
			c.setFault(fault{lacksBucket: true}, processes...)
			requireNoError(t, processes[1].serveRequest())
		})
	}
}

func TestConfirmedChangeNeedsAQuorumButARequestOnlyTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 3, 1)
		c.setFault(fault{side: 1, lacksBucket: true, dropsPackets: true}, processes[1:]...)
		requireUnavailable(t, processes[0].changeSettings(), "repeat the command", "node-1", "node-2")
		requireNoError(t, processes[0].serveRequest())

		// The first calls fail, although the network heals at once.
		time.AfterFunc(200*time.Millisecond, func() { c.setFault(fault{}, processes...) })
		requireNoError(t, processes[0].changeSettings())
	})
}

func TestConfirmedChangeHoldsInARetiredPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 6, 1)
		c.addPlacement([]int{3, 4, 5})
		c.addPlacement([]int{0, 1, 2})
		refreshRings(t, processes...)
		c.setFault(isolation, processes[3:]...)
		c.retirePlacement(processes)
		c.retirePlacement(processes)
		requireNoError(t, processes[0].changeSettings())
		requireUnavailable(t, processes[3].serveRequest(), "neither a quorum")
	})
}

func TestConfirmedChangeHoldsInAnAbandonedPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Nodes 1 and 4 share only the pending partition.
		c, processes := startCluster(t, 6, 1)
		partitionCount := len(c.storedRing.Partitions)
		c.addPlacement([]int{1, 4, 5})
		c.modifyRing(func(state *ring.State) {
			state.Fence, state.Placements[0].FencedAt, state.Placements[1].Writable = state.Placements[0].Number, 0, false
		})
		refreshRings(t, processes...)
		c.setFault(isolation, processes[1], processes[4])
		c.modifyRing(func(state *ring.State) {
			state.Placements, state.Partitions = state.Placements[:1], state.Partitions[:partitionCount]
		})
		requireNoError(t, processes[0].changeSettings())
		requireUnavailable(t, processes[1].serveRequest(), "neither a quorum")
	})
}

func TestConfirmedChangeHoldsInANewPartition(t *testing.T) {
	for _, isAddedBeforeChange := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			// Nodes 1 and 4 are in one zone, so they share no partition at first.
			c, processes := startCluster(t, 6, 1)
			if isAddedBeforeChange {
				c.addPlacement([]int{1, 4, 5})
				refreshRings(t, processes[1:]...)
				c.setFault(isolation, processes[1], processes[4])
				requireUnavailable(t, processes[0].changeSettings(), "node-1", "node-4")
				return
			}
			c.setFault(isolation, processes[1], processes[4])
			requireNoError(t, processes[0].changeSettings())
			c.addPlacement([]int{1, 4, 5})
			processes[1].Set(c.storedRing)
			processes[4].Set(c.storedRing)
			requireUnavailable(t, processes[1].serveRequest(), "neither a quorum")
		})
	}
}

func TestConfirmedChangeHoldsOnAReplacedProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 3, 1)
		replaced := processes[1]
		successor := c.startProcess(model.Peer{ID: replaced.peer.ID, Address: "other:1"}, 2)
		c.modifyRing(func(state *ring.State) {
			state.Nodes[1].RPCAddress, state.Nodes[1].Generation = successor.peer.Address, 2
		})
		refreshRings(t, successor, processes[2])
		c.setFault(isolation, processes[2])
		requireNoError(t, processes[0].changeSettings())
		c.setFault(isolation, replaced)
		_ = replaced.serveRequest() // It succeeds only with the change, under a lease.
		time.Sleep(leaseDuration)
		requireUnavailable(t, replaced.serveRequest(), "neither a quorum")
	})
}
