package ingester

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	// hedgeDelay is how long a read waits for two replicas before it also asks the third.
	hedgeDelay = 25 * time.Millisecond
	// firstRoundTimeout bounds the first round of a read. Each later round may take twice as long.
	firstRoundTimeout = time.Second
	// quorumTimeout is how long a read keeps starting new rounds, to outlast a replica's restart.
	quorumTimeout   = 5 * time.Second
	roundRetryDelay = 50 * time.Millisecond
)

// readRound is one attempt to read a quorum.
type readRound struct {
	// responses are those of ready replicas, and votes those of all replicas that answered.
	responses []listResponse
	votes     []replica.Vote
	outcomes  quorumOutcomes
}

// readPartition returns the responses of a read quorum of p, in rank order.
func (c *Client) readPartition(ctx context.Context, r *ring.Ring, p *ring.Partition, request listRequest) ([]listResponse, error) {
	encoded, err := transport.Marshal(request)
	if err != nil {
		return nil, err
	}
	deadline, timeout := time.Now().Add(quorumTimeout), firstRoundTimeout
	for {
		known := c.observeVotes(p, nil)
		round := readRound{outcomes: quorumOutcomes{partition: p}}
		roundStart := time.Now()
		if err := c.runReadRound(ctx, r, &round, encoded, timeout); err != nil {
			return nil, err
		}
		hasNewGeneration := c.observeVotes(p, round.votes) != known
		// An operator has given up the quorum of a lost partition. Its survivor is read until it has drained.
		if known.HasReadQuorum(round.votes) || p.IsLost() {
			slices.SortFunc(round.responses, func(a, b listResponse) int { return a.Listing.Vote.Rank - b.Listing.Vote.Rank })
			return round.responses, nil
		}
		if hasNewGeneration {
			continue
		}
		if time.Now().After(deadline) {
			return nil, round.outcomes.newError("read", nil)
		}
		if time.Since(roundStart) >= timeout {
			timeout *= 2
		}
		if !wait.Sleep(ctx, roundRetryDelay) {
			return nil, ctx.Err()
		}
	}
}

// observeVotes records votes, and returns the generations of p that are known to have caught up.
func (c *Client) observeVotes(p *ring.Partition, votes []replica.Vote) replica.ReadyGenerations {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, isKnown := c.readyGenerations[p.ID]
	if !isKnown {
		known = p.Generations
	}
	for _, vote := range votes {
		known.Observe(vote)
	}
	c.readyGenerations[p.ID] = known
	return known
}

// runReadRound asks two replicas, and the third if they are slow or make no quorum. It ends at a quorum of votes, or
// when every replica has answered or timed out.
func (c *Client) runReadRound(ctx context.Context, r *ring.Ring, round *readRound, request []byte, timeout time.Duration) error {
	p := round.outcomes.partition
	unasked, outstandingCount := c.orderRanks(r, p), 0
	replies := make(chan replicaReply, model.ReplicaCount)
	askNext := func() {
		if len(unasked) > 0 {
			c.send(r, p, unasked[0], listMethod, timeout, replies, request)
			unasked, outstandingCount = unasked[1:], outstandingCount+1
		}
	}
	for range model.QuorumSize {
		askNext()
	}
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	for outstandingCount > 0 && !replica.HasQuorum(round.votes) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-hedge.C:
			askNext()
		case reply := <-replies:
			outstandingCount--
			if err := round.addReply(reply, r.Version); err != nil {
				return err
			}
			if round.outcomes.failureCount > 0 || outstandingCount == 0 && !replica.HasQuorum(round.votes) {
				askNext()
			}
		}
	}
	return nil
}

func (round *readRound) addReply(reply replicaReply, ringVersion uint64) error {
	var response listResponse
	if reply.err == nil {
		reply.err = transport.Unmarshal(reply.response, &response)
	}
	if reply.err == nil && response.RingVersion > ringVersion {
		return newerRingError{response.RingVersion}
	}
	response.Listing.Vote.Rank = reply.rank
	vote := response.Listing.Vote
	round.outcomes.add(reply.rank, vote, reply.err)
	if reply.err == nil {
		round.votes = append(round.votes, vote)
		if vote.IsReady || round.outcomes.partition.IsLost() {
			round.responses = append(round.responses, response)
		}
	}
	return nil
}

// orderRanks returns the ranks of p to ask, those of healthy nodes first.
func (c *Client) orderRanks(r *ring.Ring, p *ring.Partition) []int {
	var healthy, unhealthy []int
	for rank, id := range p.Replicas {
		switch node, _ := r.GetNode(id); {
		case p.Lost[rank] && p.IsLost():
		case c.transport.IsHealthy(node.GetPeer()):
			healthy = append(healthy, rank)
		default:
			unhealthy = append(unhealthy, rank)
		}
	}
	return append(healthy, unhealthy...)
}
