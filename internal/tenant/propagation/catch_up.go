package propagation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// catchUpTimeout bounds the attempts of one catch-up.
	catchUpTimeout = 4 * time.Second
	// ensureCurrentTimeout bounds a request's wait for the running catch-up and its own. A query must get its 503 within 6 s.
	ensureCurrentTimeout = 5500 * time.Millisecond
	// firstVoteHedgeDelay is how long the last voters may take before their partition's third replica is asked. It bounds the
	// latency that one slow replica adds, and makes the faster replica the next voter.
	firstVoteHedgeDelay = 2 * time.Millisecond
	// voteHedgeDelay precedes each further hedge, which may need a new connection.
	voteHedgeDelay = 25 * time.Millisecond
	// sourceHedgeDelay is how long the peers may take before the bucket is asked too, and conversely.
	sourceHedgeDelay = 250 * time.Millisecond
	// maxVoterCount bounds the connections that one collection of votes can open.
	maxVoterCount = 32
	// remoteQuorumUseCount is the mean number of uses of a quorum without this node, which takes twice the messages, between
	// attempts to replace it.
	remoteQuorumUseCount = 256
)

var errEnsureCurrentTimeout = newIsolationError(fmt.Errorf("no confirmation within %v", ensureCurrentTimeout))

func newIsolationError(cause error) error {
	return status.Errorf(status.Unavailable, "this node cannot confirm its tokens and settings, "+
		"since it reaches neither a quorum of any partition nor the bucket (%w)", cause)
}

// EnsureCurrent returns once lookups see every change that was confirmed before the call. It fails with
// status.Unavailable if this node reaches neither a quorum of any partition nor the bucket.
func (s *Service) EnsureCurrent(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, ensureCurrentTimeout, errEnsureCurrentTimeout)
	defer cancel()
	return s.catchUps.WaitForRun(ctx)
}

// catchUp precedes every request, so its usual case, a quorum with no newer version, starts no goroutine.
func (s *Service) catchUp() error {
	votes, err := s.collectVotes(context.Background(), sourceHedgeDelay)
	initialCount := 1
	if err != nil {
		initialCount = 2 // The bucket is asked without a further delay.
	} else if !slices.ContainsFunc(votes.voters, func(member voter) bool { return member.Version > s.GetVersion() }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), catchUpTimeout)
	defer cancel()
	attempts := []attempt{s.catchUpWithQuorum, s.config.Settings.CatchUpWithBucket, s.retryQuorum}
	if err := runHedged(ctx, slices.Values(attempts), initialCount, sourceHedgeDelay); err != nil {
		return newIsolationError(err)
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
	votes, err := s.collectVotes(ctx, catchUpTimeout)
	for _, member := range votes.voters {
		if err := s.loadVersion(member.Version, func() error { return s.importCopy(ctx, member.peer) }); err != nil {
			return fmt.Errorf("node %s: %w", member.peer.ID, err)
		}
	}
	return err
}
