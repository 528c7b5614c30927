package clock

import (
	"slices"
	"sync/atomic"
	"time"
)

// pauseDetector notices a pause that has stopped both clocks of the machine, as that of a hypervisor does. Every retained
// reading then repeats the node's old time, and the peers seem to step forward. A real step of the peers looks the same, so
// neither time is trusted until a later reading confirms it. The detector follows the second latest peer, so that
// the step of one clock makes no other node unready. Only mayBePaused may be used outside Run.
type pauseDetector struct {
	// voteInstant and secondLatestPeer are those of the last vote that had the readings of two peers.
	voteInstant      time.Time
	secondLatestPeer Reading
	// secondLatestPeer has stepped forward between the votes at stepStart and stepEnd. Both are zero without an open step.
	stepStart, stepEnd time.Time
	mayBePaused        atomic.Bool
}

func (d *pauseDetector) recordVote(instant time.Time, secondLatestPeer Reading) {
	earliest, _ := secondLatestPeer.GetBounds(instant)
	if _, previousLatest := d.secondLatestPeer.GetBounds(instant); d.secondLatestPeer.IsValid() && earliest.Sub(previousLatest) > tolerance {
		d.stepStart, d.stepEnd = d.voteInstant, instant
	}
	d.voteInstant, d.secondLatestPeer = instant, secondLatestPeer
}

// checkSupport sets mayBePaused if two peers are later than selected, unless one of readings is from after stepStart, and agrees
// with selected. A reading from before stepEnd may precede the pause, so it counts only while it is in readings.
func (d *pauseDetector) checkSupport(selected Reading, readings []Reading) {
	hasSupportAfter := func(instant time.Time) bool {
		return slices.ContainsFunc(readings, func(reading Reading) bool {
			return reading.instant.After(instant) && reading.agreesWith(selected.earliest, selected.instant)
		})
	}
	if hasSupportAfter(d.stepEnd) {
		d.stepStart, d.stepEnd = time.Time{}, time.Time{}
	}
	peerTime, _ := d.secondLatestPeer.GetBounds(selected.instant)
	d.mayBePaused.Store(!d.stepStart.IsZero() && peerTime.Sub(selected.earliest) > tolerance && !hasSupportAfter(d.stepStart))
}
