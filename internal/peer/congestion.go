package peer

import (
	"fmt"
	"time"

	"ringlog/internal/wait"
)

// Much of a node's work is its network's, which runs outside the CPU slots. At the production load, nodes with a third
// of their slots in use had round trips of 200 to 900 ms, while the median was 13 ms. Such a node needs less work
// within seconds, and mostly only for seconds, so it does not become an outlier, which would move its tables and
// caches. It first becomes busy. If that does not suffice, it is congested: unready, so that clients take their pushes
// to other nodes. See journal/decisions/one-list-of-slow-machines.md.

const (
	// The queueing delay is the mean round trip over delaySmoothingTime, less the least one, which rises over
	// baseRoundTripTime.
	delaySmoothingTime = time.Second
	baseRoundTripTime  = 5 * time.Minute
	// A node is busy from twice the median delay plus busyDelayMargin, or from busyStealRatio. It stays so for
	// minBusyTime, in which its running slices end.
	busyDelayMargin = 20 * time.Millisecond
	busyStealRatio  = 0.3
	minBusyTime     = 4 * time.Second
	// A node is congested from three times the median delay plus congestedDelayMargin. It stays so for
	// minCongestedTime, which doubles up to maxCongestedTime while the congestion returns within recurrenceTime.
	congestedDelayMargin = 50 * time.Millisecond
	minCongestedTime     = 3 * time.Second
	maxCongestedTime     = 96 * time.Second
	recurrenceTime       = 24 * time.Second
	// One in peersPerCongested may be congested. In a smaller cluster, the others would feel the node's share.
	peersPerCongested = 10
	// Below minLoadedSaturation, a node has no work to give up.
	minLoadedSaturation = 0.05
)

// congestion is the state of a node's own network queues.
type congestion struct {
	meanRoundTrip, baseRoundTrip time.Duration
	// The node is busy until busyEnd, and congested until end.
	busyEnd, end time.Time
	backoff      wait.Backoff
	// delay is the round trip with which the congestion began.
	delay time.Duration
}

func isCongestedDelay(delay, median time.Duration) bool { return delay > 3*median+congestedDelayMargin }

// updateCongestion runs once in checkInterval, after probeNeighbors.
func (m *Monitor) updateCongestion(peers peerSummary) {
	c, now := &m.congestion, time.Now()
	c.meanRoundTrip = addToAverage(c.meanRoundTrip, min(m.roundTrip, maxWakeUpDelay), checkInterval, delaySmoothingTime)
	if c.baseRoundTrip == 0 {
		c.baseRoundTrip = m.roundTrip
	} else if m.roundTrip > 0 {
		c.baseRoundTrip = min(addToAverage(c.baseRoundTrip, m.roundTrip, checkInterval, baseRoundTripTime), m.roundTrip)
	}
	// One late probe raises the mean for a while, and is no queue.
	delay, median := min(c.meanRoundTrip, m.roundTrip)-c.baseRoundTrip, peers.median.IODelay
	isLoaded := m.load.Saturation >= minLoadedSaturation && peers.normalCount > 0
	if isLoaded && (delay > 2*median+busyDelayMargin || m.GetStealRatio() >= busyStealRatio) {
		c.busyEnd = now.Add(minBusyTime)
	}
	// Only peers with a similar or a longer delay count toward the limit, so that it never keeps the worst node ready.
	congestedCount := 0
	for _, peerDelay := range peers.ioDelays {
		if isCongestedDelay(peerDelay, median) && peerDelay >= min(m.roundTrip, time.Second)/2 {
			congestedCount++
		}
	}
	isWarm := m.verdict.cause != nil || now.After(m.verdict.holdEnd)
	if isWarm && isCongestedDelay(delay, median) && now.After(c.end) &&
		congestedCount < peers.normalCount/peersPerCongested {
		if now.Sub(c.end) > recurrenceTime {
			c.backoff.Reset()
		}
		c.end, c.delay = now.Add(c.backoff.Next()), m.roundTrip
		m.congestionCount.Add(1)
		m.congestionCause.Store(new(fmt.Errorf("%w: its packets wait %s in queues", errOutlier,
			c.delay.Round(time.Millisecond))))
	}
	if now.Before(c.end) {
		// The peers count this node toward the limit by its report, also after its queues have drained.
		m.load.IODelay, c.busyEnd = max(m.load.IODelay, c.delay), now.Add(minBusyTime)
	} else {
		m.congestionCause.Store(nil)
	}
}

// CheckCongestion returns an error while the node should get no requests of clients. It is safe for concurrent use.
func (m *Monitor) CheckCongestion() error {
	if cause := m.congestionCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// CountCongestions returns how often the node has become congested. It is safe for concurrent use.
func (m *Monitor) CountCongestions() int64 { return m.congestionCount.Load() }
