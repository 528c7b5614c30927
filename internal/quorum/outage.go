package quorum

import (
	"errors"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/transport"
)

// unhealthyRoundTimeout bounds the requests that only confirm an outage. Two rounds with it take less than a second.
const unhealthyRoundTimeout = 400 * time.Millisecond

// replicaState is what one round of a read has shown about a replica's process.
type replicaState int

const (
	stateRunning replicaState = iota
	// stateAbsent means that its host refuses connections, and stateSilent that it was unhealthy and has failed again.
	stateAbsent
	stateSilent
)

// outageDetector ends a read long before quorumTimeout if two replicas are down. A waiting query would hold memory and a part
// of its tenant's admission window, and hide the cause from the user.
//
// One round proves nothing, because a request fails at once while the transport delays its next connection attempt. The caller
// therefore reconnects, and the next round must find the same replicas in the same state.
type outageDetector struct {
	// isUnhealthy is as of the start of the current round, and states as of the end of the previous one.
	isUnhealthy [model.ReplicaCount]bool
	states      [model.ReplicaCount]replicaState
	// isReturning is set for a replica that was absent, and whose host has accepted a connection since.
	isReturning [model.ReplicaCount]bool
}

func (d *outageDetector) isSuspect(rank int) bool { return d.isUnhealthy[rank] && !d.isReturning[rank] }

func isMajority(isIncluded func(rank int) bool) bool {
	count := 0
	for rank := range model.ReplicaCount {
		if isIncluded(rank) {
			count++
		}
	}
	return count >= model.QuorumSize
}

// getTimeout returns the timeout of the request to rank, in a round that has roundTimeout.
func (d *outageDetector) getTimeout(rank int, roundTimeout time.Duration) time.Duration {
	if d.isSuspect(rank) && isMajority(d.isSuspect) {
		return unhealthyRoundTimeout
	}
	return roundTimeout
}

// addRound takes the outcomes of a round without a quorum, and reports whether they confirm an outage.
func (d *outageDetector) addRound(round *outcomes) (isConfirmed bool) {
	previous := d.states
	for rank, err := range round.failures {
		isAbsent := errors.Is(err, transport.ErrPeerAbsent)
		d.isReturning[rank] = d.isReturning[rank] || previous[rank] == stateAbsent && !isAbsent
		switch {
		case isAbsent || errors.Is(err, errDeclaredLost):
			d.states[rank] = stateAbsent
		case err != nil && !errors.Is(err, errCatchingUp) && d.isSuspect(rank):
			d.states[rank] = stateSilent
		default:
			d.states[rank] = stateRunning
		}
	}
	return isMajority(func(rank int) bool { return d.isDown(rank) && d.states[rank] == previous[rank] })
}

func (d *outageDetector) isDown(rank int) bool { return d.states[rank] != stateRunning }

// needsReconnect reports whether the failure of rank in the next round could confirm an outage.
func (d *outageDetector) needsReconnect(rank int) bool { return d.isDown(rank) && isMajority(d.isDown) }
