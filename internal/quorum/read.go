package quorum

import (
	"cmp"
	"fmt"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

// newerRingError reports that a replica knows a ring version whose read set may differ (I2).
type newerRingError struct{ version uint64 }

func (e newerRingError) Error() string { return fmt.Sprintf("ring version %d exists", e.version) }

// readQuorum is the state machine of one attempt to list one partition. It asks two replicas, and the third if they
// are slow or make no quorum. The caller sends the request to each rank that popRank returns, and passes each reply to
// addReply, until isDone.
//
// The two listings are taken at different times. In between, a replica's catch-up may move a record from the replica
// that is read second to the one that was read first. So only generations that were known to have caught up before the
// attempt count (T4). A vote of any other one serves the next attempt.
type readQuorum struct {
	ringVersion uint64
	// readyGenerations is as of the start of the attempt.
	readyGenerations replica.ReadyGenerations
	// ranks is in the order of asking. The first sentCount have been asked, and the first dueCount should be.
	ranks               []int
	sentCount, dueCount int
	// responses are those of ready replicas, and votes those of all replicas that answered.
	responses []listResponse
	votes     []replica.Vote
	outcomes  outcomes
	// The first healthyCount of ranks are expected to answer.
	healthyCount int
	// survivorError, unless it is nil, is why the reply of a replica that is in sync does not suffice.
	survivorError error
}

// newReadQuorum returns an attempt that asks the ranks for which isHealthy is true first.
func newReadQuorum(ringVersion uint64, p *ring.Partition, readyGenerations replica.ReadyGenerations, isHealthy func(rank int) bool) readQuorum {
	var healthy, unhealthy []int
	for rank := range p.Replicas {
		switch {
		case p.Lost[rank]:
		case isHealthy(rank):
			healthy = append(healthy, rank)
		default:
			unhealthy = append(unhealthy, rank)
		}
	}
	ranks := slices.Concat(healthy, unhealthy)
	return readQuorum{
		ringVersion: ringVersion, readyGenerations: readyGenerations, ranks: ranks, dueCount: min(len(ranks), model.QuorumSize),
		outcomes: newOutcomes(p), healthyCount: cmp.Or(len(healthy), len(ranks)),
	}
}

// sortHealthyRanks makes the attempt ask the ranks with the least cost first. It must precede popRank.
func (q *readQuorum) sortHealthyRanks(getCost func(rank int) int) {
	var costs [model.ReplicaCount]int
	for _, rank := range q.ranks {
		costs[rank] = getCost(rank)
	}
	slices.SortStableFunc(q.ranks[:q.healthyCount], func(a, b int) int { return costs[a] - costs[b] })
}

// popRank returns the next rank to which the request is due, or noRank.
func (q *readQuorum) popRank() int {
	if q.sentCount == q.dueCount {
		return noRank
	}
	q.sentCount++
	return q.ranks[q.sentCount-1]
}

func (q *readQuorum) canHedge() bool { return q.dueCount < len(q.ranks) }

// hedge makes the request due to every rank.
func (q *readQuorum) hedge() { q.dueCount = len(q.ranks) }

// isDone reports whether a write quorum has voted, or every replica has answered or timed out. Other votes that suffice for a
// read need the bucket (confirm.go), so they wait for the healthy replicas.
func (q *readQuorum) isDone() bool {
	if replica.HasQuorum(q.votes) || q.outcomes.answerCount == model.ReplicaCount {
		return true
	}
	isPending := func(rank int) bool { return !q.outcomes.hasAnswered[rank] }
	return !slices.ContainsFunc(q.ranks[:q.healthyCount], isPending) && (replica.HasTwoValidVotes(q.votes) || q.getSurvivorResponse() != nil)
}

// getSurvivorResponse returns the response of a replica that is in sync, or nil.
func (q *readQuorum) getSurvivorResponse() *listResponse {
	rank := replica.FindInSyncRank(q.votes)
	for index := range q.responses {
		if q.responses[index].Listing.Vote.Rank == rank && q.survivorError == nil && !q.outcomes.partition.IsLost() {
			return &q.responses[index]
		}
	}
	return nil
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
	if q.outcomes.failureCount > 0 || q.outcomes.answerCount == q.dueCount {
		q.hedge()
	}
	return nil
}

// getResponses returns the responses in rank order, and whether they hold everything that the partition had
// acknowledged and not published when the attempt started.
func (q *readQuorum) getResponses() (responses []listResponse, isComplete bool) {
	if !q.hasEnoughVotes() {
		return nil, false
	}
	return slices.SortedFunc(slices.Values(q.responses), func(a, b listResponse) int { return a.Listing.Vote.Rank - b.Listing.Vote.Rank }), true
}

// hasEnoughVotes requires a read quorum. An operator has given up that of a lost partition, which is recovered: what its
// lost replicas had flushed is in the manifests, and its survivor has the rest.
func (q *readQuorum) hasEnoughVotes() bool {
	if p := q.outcomes.partition; p.IsLost() {
		return p.GetSurvivorRank() < 0 || len(q.votes) > 0 && q.votes[0].Generation == p.SurvivorGeneration
	}
	return q.readyGenerations.HasReadQuorum(q.votes)
}
