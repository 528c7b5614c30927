package propagation

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

type voter struct {
	peer model.Peer
	vote
}

// quorum holds two votes that count for the same partition. The zero value has none.
type quorum struct {
	partitionID model.PartitionID
	voters      []voter
}

type voteReply struct {
	voter
	err error
}

// voteRequest describes one collection of votes.
type voteRequest struct {
	// holder is nil unless the votes are for a lease.
	holder *leaseHolder
	// firstHedgeDelay is how long the last voters may take before another replica is asked. hedgeDelay precedes each further hedge.
	firstHedgeDelay, hedgeDelay time.Duration
}

// collectVotes returns the first quorum among votes that are cast after the call. It asks the voters of the last quorum, and one
// more peer after each hedge delay and whenever only overdue replies are pending. It fails after about timeout, or once ctx ends.
func (s *Service) collectVotes(ctx context.Context, request voteRequest, timeout time.Duration) (quorum, error) {
	s.mutex.Lock()
	current, last := s.ring, s.lastQuorum
	s.mutex.Unlock()
	if current == nil {
		return quorum{}, ring.ErrNoRing
	}
	replies := make(chan *voteReply, maxVoterCount)
	votes := tally{voters: []voter{{s.config.Self, s.getVote()}}, replies: replies}
	deadline, hedgeDelay, overdueCount := time.Now().Add(timeout), request.firstHedgeDelay, 0
	initialPeerCount := 1
	if !slices.ContainsFunc(last.voters, func(member voter) bool { return member.peer == s.config.Self }) {
		initialPeerCount = model.QuorumSize
	}
	for peer := range s.selectVoters(current, last) {
		s.network.requestVote(peer, request.holder, timeout, func(received vote, err error) {
			replies <- &voteReply{voter{peer, received}, err}
		})
		votes.pendingCount++
		if initialPeerCount--; initialPeerCount > 0 {
			continue
		}
		if votes.receiveReplies(ctx, hedgeDelay, overdueCount); votes.hasQuorum() || ctx.Err() != nil || time.Now().After(deadline) {
			break
		}
		if overdueCount = votes.pendingCount; overdueCount > 0 {
			hedgeDelay = request.hedgeDelay
		}
	}
	if votes.receiveReplies(ctx, time.Until(deadline), 0); !votes.hasQuorum() {
		return quorum{}, votes.newError()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastQuorum = votes.quorum
	return votes.quorum, nil
}

// selectVoters yields distinct peers in the order of asking: the voters of last, then the replicas of its partition, of this
// node's partitions, and of the others. Unhealthy ones come last. The order affects only the latency, and r may be outdated.
func (s *Service) selectVoters(r *ring.Ring, last quorum) iter.Seq[model.Peer] {
	return func(yield func(model.Peer) bool) {
		isSeen := map[model.NodeID]bool{s.config.Self.ID: true}
		var unhealthy []model.Peer
		remainingCount := maxVoterCount
		yieldPeer := func(peer model.Peer) {
			if remainingCount--; remainingCount >= 0 && !yield(peer) {
				remainingCount = 0
			}
		}
		visitNodes := func(ids ...model.NodeID) {
			for _, id := range ids {
				node, isListed := r.GetNode(id)
				switch {
				case remainingCount <= 0 || !isListed || isSeen[id]:
				case s.network.IsHealthy(node.GetPeer()):
					yieldPeer(node.GetPeer())
				default:
					unhealthy = append(unhealthy, node.GetPeer())
				}
				isSeen[id] = true
			}
		}
		for _, member := range last.voters {
			visitNodes(member.peer.ID)
		}
		if partition, isListed := r.GetPartition(last.partitionID); isListed && last.voters != nil {
			visitNodes(partition.Replicas[:]...)
		}
		for _, partition := range r.GetNodePartitions(s.config.Self.ID) {
			visitNodes(partition.Replicas[:]...)
		}
		for index := 0; index < len(r.Partitions) && remainingCount > 0; index++ {
			visitNodes(r.Partitions[(s.partitionOffset+index)%len(r.Partitions)].Replicas[:]...)
		}
		for _, peer := range unhealthy {
			yieldPeer(peer)
		}
	}
}

// tally collects the votes of distinct nodes until two of them form a quorum of a partition.
type tally struct {
	replies      <-chan *voteReply
	pendingCount int
	voters       []voter
	quorum       quorum
	// failures describes the replies that completed no quorum.
	failures []string
}

func (t *tally) hasQuorum() bool { return t.quorum.voters != nil }

// receiveReplies returns once t has a quorum, at most overdueCount replies are pending, timeout has passed or ctx has ended.
func (t *tally) receiveReplies(ctx context.Context, timeout time.Duration, overdueCount int) {
	if t.hasQuorum() {
		return
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for t.pendingCount > overdueCount && !t.hasQuorum() {
		select {
		case reply := <-t.replies:
			t.addReply(reply)
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (t *tally) addReply(reply *voteReply) {
	t.pendingCount--
	if reply.err != nil {
		t.failures = append(t.failures, fmt.Sprintf("node %s: %v", reply.peer.ID, reply.err))
		return
	}
	for _, earlier := range t.voters {
		for id := range earlier.Partitions {
			if replica.HasQuorum([]replica.Vote{earlier.getReplicaVote(id), reply.getReplicaVote(id)}) {
				t.quorum = quorum{id, []voter{earlier, reply.voter}}
				return
			}
		}
	}
	t.voters = append(t.voters, reply.voter)
	t.failures = append(t.failures, fmt.Sprintf("node %s: answered", reply.peer.ID))
}

func (t *tally) newError() error {
	switch {
	case t.pendingCount > 0:
		return errors.New(summarizeFailures(append(t.failures, fmt.Sprintf("%d of the peers did not answer", t.pendingCount))))
	case len(t.failures) == 0:
		return errors.New("no replica is reachable")
	}
	return errors.New(summarizeFailures(t.failures))
}
