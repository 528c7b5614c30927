package peer

import (
	"errors"
	"fmt"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/wait"
)

const (
	// verdictCheckCount consecutive checks must agree before a node finds itself slow, or no longer slow.
	verdictCheckCount = 4
	// A node does not find itself slow until it has been ready for warmUpTime, so that a rolling update passes a slow
	// machine.
	warmUpTime = 15 * time.Second
	// The verdict holds for at least minOutlierTime, since each change moves owners and tables. That doubles, up to
	// maxOutlierTime, unless the node has not been slow for that long.
	minOutlierTime = time.Minute
	maxOutlierTime = 4 * time.Minute
	// A claim follows the measured slowdown only once they differ by slowdownChangeFactor, so that similar nodes keep
	// their order.
	slowdownChangeFactor = 1.25
	// A delay of the link or the disk counts as delaySlowdown, just below a speed that makes a node slow.
	delaySlowdown = 1.4
)

var errOutlier = errors.New("the node is much slower than its peers")

// verdict is a node's judgment of its own speed.
type verdict struct {
	// cause is nil, and slowdown 0, unless the node is slow.
	cause    error
	slowdown float64
	// disagreementCount is the number of consecutive checks that have contradicted cause.
	disagreementCount int
	// cause last changed at changeTime, and does not change before holdEnd.
	changeTime, holdEnd time.Time
	holdBackoff         wait.Backoff
}

// findSlowness returns nil unless the machine is slow at this moment.
func (m *Monitor) findSlowness(peers peerSummary) error {
	median := peers.median
	// A lack of CPU time lengthens the round trips too. It is checked first, since it outlasts them.
	if err := m.checkSpeed(median); err != nil {
		return err
	}
	if syncTime := m.config.GetSyncTime(); isFarAbove(syncTime, median.IODelay) {
		return fmt.Errorf("a sync of its disk takes %s", syncTime.Round(time.Millisecond))
	}
	// The round trips of a node with work include its own queues, so a slow link shows once the work that can move has
	// left it.
	maxSaturation := minBusySaturation
	if peers.normalCount >= peersPerCongested {
		maxSaturation = minLoadedSaturation
	}
	if isFarAbove(m.roundTrip, median.IODelay) && m.load.Saturation < maxSaturation {
		return fmt.Errorf("a round trip to another node takes %s", m.roundTrip.Round(time.Millisecond))
	}
	return nil
}

// updateVerdict runs once in checkInterval.
func (m *Monitor) updateVerdict(peers peerSummary) {
	v, now, wasSlow := &m.verdict, time.Now(), m.verdict.cause != nil
	var cause error
	isAllowed := peers.normalCount >= model.QuorumSize && (m.config.CanSendClaims() || m.hasRoomWithoutClaims(peers))
	if isAllowed && (wasSlow || !now.Before(v.holdEnd)) {
		cause = m.findSlowness(peers)
	}
	if v.disagreementCount++; (cause != nil) == wasSlow || isAllowed && now.Before(v.holdEnd) {
		v.disagreementCount = 0
	}
	// The reports of all peers reach a slow node late, so even the lack of ready peers must last.
	if v.disagreementCount >= verdictCheckCount {
		if cause != nil {
			if now.Sub(v.changeTime) >= maxOutlierTime {
				v.holdBackoff.Reset()
			}
			v.holdEnd = now.Add(v.holdBackoff.Next())
		} else {
			v.holdEnd = now
		}
		v.cause, v.slowdown, v.disagreementCount, v.changeTime = cause, 0, 0, now
	}
	if v.cause != nil {
		// A node that has recovered, and only waits for holdEnd, makes room for any other.
		slowdown := max(m.slowdown, delaySlowdown)
		if cause == nil {
			slowdown = m.slowdown
		}
		if slowdown > v.slowdown*slowdownChangeFactor ||
			slowdown < v.slowdown/slowdownChangeFactor {
			v.slowdown = slowdown
		}
	}
	if v.cause != nil || wasSlow {
		m.issueClaim()
	}
}

func (m *Monitor) issueClaim() {
	m.MergeClaims(Claim{Node: m.config.Self, Time: time.Now().UnixNano(), Slowdown: m.verdict.slowdown})
}

// applyVerdict makes this node an outlier while it is slow and among the slowest.
func (m *Monitor) applyVerdict() {
	isOutlier := m.verdict.cause != nil && m.config.Table.isListedOutlier(m.config.Self)
	switch {
	case isOutlier == m.load.IsOutlier:
	case isOutlier:
		m.outlierCause.Store(new(fmt.Errorf("%w: %w", errOutlier, m.verdict.cause)))
		m.config.Logger.Warn("the node is unready, and leaves its work to faster ones", "error", m.verdict.cause)
	default:
		m.outlierCause.Store(nil)
		m.config.Logger.Info("the node takes its share of the work again", "is_still_slow", m.verdict.cause != nil)
	}
	m.load.IsOutlier = isOutlier
}
