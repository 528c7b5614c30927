package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
)

func TestQueueDetectorNeedsADelayOfEveryProbe(t *testing.T) {
	neighbors := []model.Peer{{ID: "near"}, {ID: "far"}}
	baseRoundTrips := map[model.NodeID]time.Duration{"near": time.Millisecond, "far": 30 * time.Millisecond}
	for name, c := range map[string]struct {
		// delays are added to consecutive probes.
		delays      []time.Duration
		isCongested bool
	}{
		"no delay":            {[]time.Duration{0}, false},
		"queue":               {[]time.Duration{15 * time.Millisecond}, true},
		"slow neighbor":       {[]time.Duration{0, 50 * time.Millisecond}, false},
		"pauses of this node": {[]time.Duration{40 * time.Millisecond, 30 * time.Millisecond, 20 * time.Millisecond, 0}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			delays, probeCount := []time.Duration{0}, 0
			detector := QueueDetector{SendProbe: func(target model.Peer, done func(error)) {
				probeCount++
				time.AfterFunc(baseRoundTrips[target.ID]+delays[probeCount%len(delays)], func() { done(nil) })
			}}
			runInterval := func() bool {
				for range 4 {
					detector.ProbeNext(neighbors)
					time.Sleep(100 * time.Millisecond)
				}
				_, isCongested := detector.TakeVerdict()
				return isCongested
			}
			runInterval()
			if delays = c.delays; runInterval() != c.isCongested {
				t.Errorf("%s: expected the verdict %v", name, c.isCongested)
			}
		})
	}
}
