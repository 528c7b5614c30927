package quorum

import (
	"fmt"

	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

// newerRingError reports that a replica knows a ring version whose read set may differ (I2).
type newerRingError struct{ version uint64 }

func (e newerRingError) Error() string { return fmt.Sprintf("ring version %d exists", e.version) }

// readQuorum is the state machine of one attempt to list one partition. The caller sends the request to each of ranks,
// and passes each reply to addReply, until isDone. Asking all replicas at once needs no timer and no estimate of their health,
// and the order of the replies shows which of them has time to scan.
//
// The two listings are taken at different times. In between, a replica's catch-up may move a record from the replica
// that is read second to the one that was read first. So only generations that were known to have caught up before the
// attempt count (T4). A vote of any other one serves the next attempt.
type readQuorum struct {
	ringVersion uint64
	// readyGenerations is as of the start of the attempt.
	readyGenerations replica.ReadyGenerations
	ranks            []int
	// responses are those of ready replicas, and votes those of all replicas that answered.
	responses []listResponse
	votes     []replica.Vote
	outcomes  outcomes
}

func newReadQuorum(ringVersion uint64, p *ring.Partition, readyGenerations replica.ReadyGenerations) readQuorum {
	q := readQuorum{ringVersion: ringVersion, readyGenerations: readyGenerations, outcomes: outcomes{partition: p}}
	for rank := range p.Replicas {
		if !p.Lost[rank] || !p.IsLost() {
			q.ranks = append(q.ranks, rank)
		}
	}
	return q
}

// isDone reports whether a quorum has voted, or every replica has answered or timed out.
func (q *readQuorum) isDone() bool {
	return replica.HasQuorum(q.votes) || q.outcomes.answerCount == len(q.ranks)
}

// addReply returns a newerRingError if the listing must start again under another ring.
func (q *readQuorum) addReply(reply Reply) error {
	var response listResponse
	if reply.err == nil {
		reply.err = transport.Unmarshal(reply.response, &response)
	}
	if reply.err == nil && response.RingVersion > q.ringVersion {
		return newerRingError{response.RingVersion}
	}
	response.Listing.Vote.Rank = reply.rank
	vote := response.Listing.Vote
	q.outcomes.add(reply.rank, vote, reply.err)
	if reply.err == nil {
		q.votes = append(q.votes, vote)
		if vote.IsReady || q.outcomes.partition.IsLost() {
			q.responses = append(q.responses, response)
		}
	}
	return nil
}

// getResponses returns the responses, and whether they hold everything that the partition had
// acknowledged and not published when the attempt started.
func (q *readQuorum) getResponses() (responses []listResponse, isComplete bool) {
	// An operator has given up the quorum of a lost partition. Its survivor is read until it has drained.
	if !q.readyGenerations.HasReadQuorum(q.votes) && !q.outcomes.partition.IsLost() {
		return nil, false
	}
	return q.responses, true
}
