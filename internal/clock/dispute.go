package clock

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/status"
)

// minDisputedLead is the lead of a peer's clock over the corrected time from which it can dispute that time.
const minDisputedLead = 5 * time.Second

// disputeDetector notices a forward step of any one peer. That is either a wrong step of the peer or a pause of this machine,
// and the other peers cannot decide it: they may be down, or have been paused too. The time is disputed until the bucket has
// answered. Unlike the finding of pauseDetector, a dispute leaves the node ready, since one wrong clock can cause it.
// Only isDisputed may be used outside Run.
type disputeDetector struct {
	// peers has the order of Config.ReadPeers. If a change of the ring reorders them, a fast peer seems to step again.
	peers      []steppedPeer
	isDisputed atomic.Bool
}

type steppedPeer struct {
	lastReading Reading
	// stepInstant is that of the first reading, or of the one that showed the last forward step.
	stepInstant time.Time
}

func (d *disputeDetector) recordVote(selected, bucket Reading, peers []Reading) {
	if len(d.peers) != len(peers) {
		d.peers = make([]steppedPeer, len(peers))
	}
	isDisputed := false
	for index, reading := range peers {
		if reading.isAbsent() {
			continue
		}
		peer := &d.peers[index]
		if !peer.lastReading.IsValid() || reading.getLeadOver(peer.lastReading) > tolerance {
			peer.stepInstant = reading.instant
		}
		peer.lastReading = reading
		if reading.getLeadOver(selected) > minDisputedLead && !isConfirmedSince(peer.stepInstant, selected, bucket, peers) {
			isDisputed = true
		}
	}
	d.isDisputed.Store(isDisputed)
}

// isConfirmedSince reports whether the bucket has answered since instant, and some clock has since shown that selected is not
// too early. The bucket's answer does not suffice, since the retained readings of dead peers can outvote it.
func isConfirmedSince(instant time.Time, selected, bucket Reading, peers []Reading) bool {
	isCurrent := func(reading Reading) bool { return !reading.isAbsent() && !reading.instant.Before(instant) }
	confirmsTime := func(reading Reading) bool {
		return isCurrent(reading) && reading.getLeadOver(selected) <= minDisputedLead
	}
	return isCurrent(bucket) && (confirmsTime(bucket) || slices.ContainsFunc(peers, confirmsTime))
}

// getLeadOver returns the smallest duration by which the clock of r is ahead of that of other.
func (r Reading) getLeadOver(other Reading) time.Duration {
	_, otherLatest := other.GetBounds(r.instant)
	return r.earliest.Sub(otherLatest)
}

// GetUndisputedTime returns Now, or an error with the code status.Unavailable if a peer's clock shows that Now may be too early,
// and one vote does not decide it. It ends a query's default range, which must include the newest lines.
func (c *Clock) GetUndisputedTime(ctx context.Context) (time.Time, error) {
	if err := waitForVote(ctx, sourceTimeout, c.checkDispute); err != nil {
		return time.Time{}, err
	}
	return c.Now(), nil
}

func (c *Clock) checkDispute() error {
	if !c.disputeDetector.isDisputed.Load() {
		return nil
	}
	c.voteSignal.Notify()
	return status.Errorf(status.Unavailable,
		"the current time is disputed: the clock of a peer is over %s ahead, and the bucket has not confirmed the time of this node", minDisputedLead)
}
