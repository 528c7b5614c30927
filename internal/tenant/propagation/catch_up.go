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
	// sourceHedgeDelay is how long the peers may take before the bucket is asked too, and conversely.
	sourceHedgeDelay = 250 * time.Millisecond
	// maxVoterCount bounds the connections that one collection of votes can open.
	maxVoterCount = 32
)

// catchUpRequest hedges early, because requests wait for it. A further hedge may need a new connection.
var catchUpRequest = voteRequest{firstHedgeDelay: 2 * time.Millisecond, hedgeDelay: 25 * time.Millisecond}

var errEnsureCurrentTimeout = newIsolationError(fmt.Errorf("no confirmation within %v", ensureCurrentTimeout))

func newIsolationError(cause error) error {
	return status.Errorf(status.Unavailable, "this node cannot confirm its tokens and settings, "+
		"since it reaches neither a quorum of any partition nor the bucket (%w)", cause)
}

// CatchUp returns once lookups see every change that was confirmed before the call. It depends on no clock. It fails with
// status.Unavailable if this node reaches neither a quorum of any partition nor the bucket.
func (s *Service) CatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, ensureCurrentTimeout, errEnsureCurrentTimeout)
	defer cancel()
	return s.catchUps.WaitForRun(ctx)
}

// runCatchUp reads the bucket only if the peers are late.
func (s *Service) runCatchUp() error {
	votes, err := s.collectVotes(context.Background(), catchUpRequest, sourceHedgeDelay)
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
	return s.loadQuorumVersion(ctx, catchUpRequest)
}

// loadQuorumVersion obtains the newest version among a quorum of votes.
func (s *Service) loadQuorumVersion(ctx context.Context, request voteRequest) error {
	votes, err := s.collectVotes(ctx, request, catchUpTimeout)
	for _, member := range votes.voters {
		if err := s.loadVersion(member.Version, func() error { return s.importCopy(ctx, member.peer) }); err != nil {
			return fmt.Errorf("node %s: %w", member.peer.ID, err)
		}
	}
	return err
}
