package propagation

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// catchUpTimeout bounds one catch-up. A request may wait for two, and agents give up after 10 s.
	catchUpTimeout = 4 * time.Second
	// voteHedgeDelay is how long a peer may take to vote before one more is asked.
	voteHedgeDelay = 25 * time.Millisecond
	// sourceHedgeDelay is how long the peers may take before the bucket is asked too, and conversely.
	sourceHedgeDelay = 250 * time.Millisecond
	// maxVoterCount bounds the connections that one collection of votes can open.
	maxVoterCount = 32
)

// EnsureCurrent returns once lookups see every change that was confirmed before the call. It fails with
// status.Unavailable if this node reaches neither a quorum of any partition nor the bucket.
func (s *Service) EnsureCurrent(ctx context.Context) error { return s.catchUps.WaitForRun(ctx) }

func (s *Service) catchUp() error {
	ctx, cancel := context.WithTimeout(context.Background(), catchUpTimeout)
	defer cancel()
	attempts := []attempt{s.catchUpWithQuorum, s.config.Settings.CatchUpWithBucket, s.retryQuorum}
	if err := runHedged(ctx, slices.Values(attempts), 1, sourceHedgeDelay); err != nil {
		return status.Errorf(status.Unavailable, "this node cannot confirm its tokens and settings, "+
			"since it reaches neither a quorum of any partition nor the bucket (%w)", err)
	}
	return nil
}

// retryQuorum outlasts a short interruption of the connections.
func (s *Service) retryQuorum(ctx context.Context) error {
	return retryUntilDone(ctx, s.catchUpWithQuorum)
}

// retryUntilDone repeats run until it succeeds or ctx ends. It prefers an error that the end of ctx has not caused.
func retryUntilDone(ctx context.Context, run attempt) (lastErr error) {
	backoff := wait.Backoff{Min: 50 * time.Millisecond, Max: 500 * time.Millisecond}
	for {
		err := run(ctx)
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, backoff.Next()) {
			return cmp.Or(lastErr, err)
		}
		lastErr = err
	}
}

func (s *Service) catchUpWithQuorum(ctx context.Context) error {
	s.mutex.Lock()
	current, lastVoters := s.ring, s.lastVoters
	s.mutex.Unlock()
	if current == nil {
		return ring.ErrNoRing
	}
	var votes tally
	votes.addVote(voter{s.config.Self, s.getVote()})
	requests := func(yield func(attempt) bool) {
		for peer := range s.selectVoters(current, lastVoters) {
			if !yield(func(ctx context.Context) error { return s.collectVote(ctx, peer, &votes) }) {
				return
			}
		}
	}
	if err := runHedged(ctx, requests, len(lastVoters), voteHedgeDelay); err != nil {
		return err
	}
	var peers []model.Peer
	for _, member := range votes.getQuorum() {
		if member.peer == s.config.Self {
			continue
		}
		if err := s.loadVersion(member.Version, func() error { return s.importCopy(ctx, member.peer) }); err != nil {
			return fmt.Errorf("node %s: %w", member.peer.ID, err)
		}
		peers = append(peers, member.peer)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastVoters = peers
	return nil
}

// collectVote adds the vote of peer to votes, and fails unless they then have a quorum.
func (s *Service) collectVote(ctx context.Context, peer model.Peer, votes *tally) error {
	received, err := s.network.requestVote(ctx, peer)
	if err != nil {
		return fmt.Errorf("node %s: %w", peer.ID, err)
	}
	votes.addVote(voter{peer, received})
	if votes.getQuorum() == nil {
		return fmt.Errorf("node %s: answered", peer.ID)
	}
	return nil
}

// selectVoters yields distinct peers in the order of asking: lastVoters, the replicas of this node's partitions, and those of
// the other partitions. Unhealthy ones come last. The order affects only the latency, and r may be outdated.
func (s *Service) selectVoters(r *ring.Ring, lastVoters []model.Peer) iter.Seq[model.Peer] {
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
		for _, peer := range lastVoters {
			visitNodes(peer.ID)
		}
		for _, partition := range r.GetNodePartitions(s.config.Self.ID) {
			visitNodes(partition.Replicas[:]...)
		}
		for index, offset := 0, rand.IntN(len(r.Partitions)+1); index < len(r.Partitions) && remainingCount > 0; index++ {
			visitNodes(r.Partitions[(offset+index)%len(r.Partitions)].Replicas[:]...)
		}
		for _, peer := range unhealthy {
			yieldPeer(peer)
		}
	}
}

type voter struct {
	peer model.Peer
	vote
}

// tally collects the votes of distinct nodes until two of them form a quorum of a partition. It is safe for concurrent use.
type tally struct {
	mutex          sync.Mutex
	voters, quorum []voter
}

func (t *tally) addVote(added voter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, earlier := range t.voters {
		for id := range earlier.Partitions {
			if t.quorum == nil && replica.HasQuorum([]replica.Vote{earlier.getReplicaVote(id), added.getReplicaVote(id)}) {
				t.quorum = []voter{earlier, added}
			}
		}
	}
	t.voters = append(t.voters, added)
}

// getQuorum returns the first quorum, or nil.
func (t *tally) getQuorum() []voter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.quorum
}
