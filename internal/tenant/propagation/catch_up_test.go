package propagation

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A request that arrives during a catch-up waits for that one, and then for its own.
func TestIsolatedNodeRefusesEachRequestWithinSixSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 3, 1)
		c.setFault(fault{side: 1, lacksBucket: true, dropsPackets: true}, processes[0])
		time.Sleep(leaseDuration)
		var requests sync.WaitGroup
		for range 50 {
			requests.Go(func() {
				start := time.Now()
				requireUnavailable(t, processes[0].serveRequest(), "neither a quorum")
				if elapsed := time.Since(start); elapsed >= 6*time.Second {
					t.Errorf("a request was refused after %v, expected less than 6s", elapsed)
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		requests.Wait()
		c.setFault(fault{}, processes[0])
		requireNoError(t, processes[0].serveRequest())
	})
}
