package propagation

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowReplicaAddsLittleLatency(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c, processes := startCluster(t, 10, 1)
			c.addPlacement([]int{0, 1, 2}, []int{3, 4, 5}, []int{6, 7, 8}) // Node 9 has no vote of its own.
			refreshRings(t, processes...)
			c.withLock(func() { c.maxDelay = 500 * time.Microsecond })
			c.setFault(fault{lacksBucket: true}, processes...)
			for _, p := range processes {
				requireNoError(t, p.service.CatchUp(t.Context()))
			}
			for _, slow := range processes {
				c.setFault(fault{lacksBucket: true, delay: delay}, slow)
				for _, p := range processes {
					start := time.Now()
					requireNoError(t, p.service.CatchUp(t.Context()))
					if latency := time.Since(start); latency > 3*time.Millisecond {
						t.Errorf("with a delay of %s to %s, a request to %s took %s, expected at most 3ms", delay, slow.peer.ID, p.peer.ID, latency)
					}
				}
				c.setFault(fault{lacksBucket: true}, slow)
			}
		})
	}
}
