package propagation

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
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
	knownbug.Expect(t, "A node with a copied ring needs both peers", func() error { return serveAfterRingChange(true) })
}
