package peer

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
)

const (
	// maxLinkQueueDelay is the delay from which a link counts as congested. It exceeds the jitter between zones.
	maxLinkQueueDelay = 10 * time.Millisecond
	// baseRoundTripDrift lets the least round trip to a neighbor rise with each probe, so that it follows a change of the route.
	baseRoundTripDrift = 10 * time.Microsecond
	// minDelaySampleCount replies are needed for a verdict.
	minDelaySampleCount = 2
)

// QueueDetector finds out whether packets wait in the queue of this node's own link. Such a queue delays every probe to every
// neighbor. A slow neighbor delays only its own, and a lack of CPU time only some, so the verdict rests on the least delay.
// It is safe for concurrent use.
type QueueDetector struct {
	// SendProbe is that of MonitorConfig.
	SendProbe func(target model.Peer, done func(err error))

	mutex      sync.Mutex
	probeCount int
	neighbors  map[model.Peer]*neighborDelay
	// leastDelay is over the sampleCount replies since the last verdict.
	leastDelay  time.Duration
	sampleCount int
}

type neighborDelay struct {
	// baseRoundTrip is the round trip without a queue, or 0 before the first reply.
	baseRoundTrip time.Duration
}

// ProbeNext probes the next of neighbors in turn. It does not block.
func (d *QueueDetector) ProbeNext(neighbors []model.Peer) {
	if len(neighbors) == 0 {
		return
	}
	d.mutex.Lock()
	d.probeCount++
	target := neighbors[d.probeCount%len(neighbors)]
	state := d.neighbors[target]
	if state == nil {
		maps.DeleteFunc(d.neighbors, func(other model.Peer, _ *neighborDelay) bool { return !slices.Contains(neighbors, other) })
		if state = new(neighborDelay); d.neighbors == nil {
			d.neighbors = map[model.Peer]*neighborDelay{}
		}
		d.neighbors[target] = state
	}
	d.mutex.Unlock()
	start := time.Now()
	d.SendProbe(target, func(err error) {
		if err == nil {
			d.addSample(state, time.Since(start))
		}
	})
}

func (d *QueueDetector) addSample(state *neighborDelay, roundTrip time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state.baseRoundTrip += baseRoundTripDrift; state.baseRoundTrip == baseRoundTripDrift || roundTrip < state.baseRoundTrip {
		state.baseRoundTrip = roundTrip
	}
	if delay := roundTrip - state.baseRoundTrip; d.sampleCount == 0 || delay < d.leastDelay {
		d.leastDelay = delay
	}
	d.sampleCount++
}

// TakeVerdict reports whether all replies since its last call were delayed, and if so their least delay.
func (d *QueueDetector) TakeVerdict() (delay time.Duration, isCongested bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isCongested = d.sampleCount >= minDelaySampleCount && d.leastDelay > maxLinkQueueDelay
	d.sampleCount = 0
	if !isCongested {
		return 0, false
	}
	return d.leastDelay, true
}
