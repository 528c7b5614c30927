package clock

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// unknownPeerLag is the difference between two corrected clocks that both agree with one vote.
	unknownPeerLag = 2 * tolerance
	// adoptionDelay is the time within which the nodes that were not read adopt a forward step.
	adoptionDelay = 10 * time.Second
	// LagHistory is the period that Lag.Recent covers.
	LagHistory = time.Minute
)

// Lag bounds how far the corrected time of a node, including this one, is behind Clock.Now. Nodes adopt a step at different
// instants, and one that cannot read the bucket may not adopt it at all.
type Lag struct {
	// Current holds now. Recent is at least Current, and has held for LagHistory.
	Current, Recent time.Duration
}

// lagTracker follows the earliest corrected time of all nodes. Only bounds may be used outside Run.
type lagTracker struct {
	// history has the earliest time of each vote within LagHistory.
	history []Reading
	bounds  atomic.Pointer[lagBounds]
}

// lagBounds has a Reading for each field of Lag. Either may be the zero Reading.
type lagBounds struct {
	current, recent Reading
	hasUnknownPeer  bool
}

// SelectEarliest returns the one of readings with the least lower bound, or the zero Reading if all are absent.
func SelectEarliest(readings []Reading) (selected Reading) {
	for _, reading := range readings {
		if reading.isAbsent() {
			continue
		}
		if earliest, _ := reading.GetBounds(selected.instant); !selected.IsValid() || earliest.Before(selected.earliest) {
			selected = reading
		}
	}
	return selected
}

// recordTimes takes the corrected times before a vote. own is absent unless it is confirmed. peers is as in Config.GetPeerTimes.
func (t *lagTracker) recordTimes(instant time.Time, own Reading, peers []Reading) {
	removeOlder := func(readings []Reading, maxAge time.Duration) []Reading {
		return slices.DeleteFunc(readings, func(reading Reading) bool { return reading.isAbsent() || instant.Sub(reading.instant) > maxAge })
	}
	// A node may have used the time of a reading until the next vote.
	t.history = removeOlder(append(t.history, own, SelectEarliest(peers)), LagHistory+voteInterval)
	next := lagBounds{current: SelectEarliest(peers), recent: SelectEarliest(t.history), hasUnknownPeer: slices.ContainsFunc(peers, Reading.isAbsent)}
	if next.hasUnknownPeer {
		next.current = SelectEarliest(removeOlder(slices.Clone(t.history), adoptionDelay))
	}
	t.bounds.Store(&next)
}

// recordCorrectedTimes must precede the vote that may replace the node's own time.
func (c *Clock) recordCorrectedTimes() {
	wall, peers := c.readWallClock(), []Reading{{}}
	if c.config.GetPeerTimes != nil {
		peers = c.config.GetPeerTimes()
	}
	var own Reading
	if current := c.decision.Load(); current.isConfirmed {
		own = Reading{instant: wall.instant, earliest: current.correctTime(wall)}
	}
	c.lagTracker.recordTimes(wall.instant, own, peers)
}

// GetLag returns the Lag behind any earlier result of Now, unless the time was corrected backward since.
func (c *Clock) GetLag() Lag {
	wall := c.readWallClock()
	now, bounds := c.decision.Load().correctTime(wall), c.lagTracker.bounds.Load()
	measureLag := func(reading Reading) time.Duration {
		if earliest, _ := reading.GetBounds(wall.instant); !reading.isAbsent() && wall.hasMonotonicInstant() {
			return max(now.Sub(earliest), 0)
		}
		return 0
	}
	current := measureLag(bounds.current)
	if bounds.hasUnknownPeer {
		current = max(current, unknownPeerLag)
	}
	return Lag{Current: current, Recent: max(current, measureLag(bounds.recent))}
}

// ReadCorrectedClock returns Now for the Config.GetPeerTimes of other nodes. isTrusted is false while Now is not used.
func (c *Clock) ReadCorrectedClock() (now time.Time, isTrusted bool) {
	wall, current := c.readWallClock(), c.decision.Load()
	return current.correctTime(wall), current.isTrusted(wall) && !c.pauseDetector.mayBePaused.Load()
}
