package propagation

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
)

// A ring change replaces all partitions, and the third node stops. The first two nodes are still a quorum of the new partition.
func TestNodeWithACopiedRingServesRequestsBesideOnePeer(t *testing.T) {
	serveAfterRingChange := func(isRingCopied bool) (err error) {
		synctest.Test(t, func(t *testing.T) {
			c, processes := startCluster(t, 3, 1)
			c.setFault(fault{lacksBucket: isRingCopied}, processes[0])
			publishRing := func() {
				for _, p := range processes {
					p.Set(c.storedRing)
				}
				time.Sleep(time.Minute)
			}
			c.addPlacement([]int{0, 1, 2})
			publishRing()
			if !c.retirePlacement(processes) {
				t.Fatal("the first placement cannot be retired")
			}
			publishRing()
			c.setFault(fault{lacksBucket: true}, processes[0])
			requireNoError(t, processes[0].serveRequest())
			processes[2].kill()
			time.Sleep(time.Minute)
			err = processes[0].serveRequest()
		})
		return err
	}
	requireNoError(t, serveAfterRingChange(false))
	requireNoError(t, serveAfterRingChange(true))
}

// Nodes 1 and 4 share a zone, and so no partition at first. Node 5 reaches the bucket after the change only if isPeerCurrent.
func TestRingIsVerifiedOnlyByAPeerThatHasVerifiedIt(t *testing.T) {
	for _, isPeerCurrent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, processes := startCluster(t, 6, 1)
			c.setFault(isolation, processes[1], processes[4])
			requireNoError(t, processes[0].changeSettings())
			time.Sleep(2 * announcementTimeout)
			c.addPlacement([]int{1, 4, 5})
			if isPeerCurrent {
				refreshRings(t, processes[5])
				c.setFault(isolation, processes[5])
			}
			processes[1].Set(c.storedRing)
			processes[4].Set(c.storedRing)
			time.Sleep(time.Minute)
			c.setFault(fault{side: 2}, processes[5])
			require.Equal(t, isPeerCurrent, processes[1].serveRequest() == nil)
		})
	}
}

// An earlier process at the same address may have acknowledged a change after the peers had verified the ring.
func TestFirstRingIsVerifiedOnlyInTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 3, 1)
		processes[0].kill()
		successor := c.startProcess(processes[0].peer, 2)
		c.setFault(fault{lacksBucket: true}, successor)
		time.Sleep(time.Minute)
		require.Equal(t, false, successor.service.CheckReadiness() == nil)
	})
}
