package forward

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/admission"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// minHedgeDelay is the least time after which a query of admission.ClassNarrow is also sent to the next owner.
	minHedgeDelay = 500 * time.Millisecond
	// A query of another class that is older than maxHedgeAge is hedged only when its node is unreachable. A busy owner
	// is often silent for a moment, and each such moment would repeat all its long queries behind a second gate.
	maxHedgeAge = time.Second
	// failurePollInterval is the time between two checks of that node.
	failurePollInterval = 50 * time.Millisecond
	// After a 503 that took longer than maxQuickFailure, the next node has lateRetryTimeout to begin its response. An
	// outage of the bucket is as slow on every node, and the client should not wait for it twice.
	maxQuickFailure  = 2 * time.Second
	lateRetryTimeout = 500 * time.Millisecond
)

// hedgedCall holds the attempts of one call of Run. The first attempt that has a chunk is the winner, and provides all
// chunks.
type hedgedCall struct {
	service   *Service
	query     Query
	actor     string
	write     ChunkWriter
	targets   []model.Peer
	startTime time.Time

	mutex  sync.Mutex
	winner *model.Peer
	// running holds the targets whose attempts have started and not failed.
	running []*model.Peer
	// firstFailure is the first 503 with which a node has answered the query. It is nil until then.
	firstFailure *nodeFailure
}

// nodeFailure may be particular to its node, as when that can be called but reaches no replica. Only another node can
// tell.
type nodeFailure struct {
	node   model.Peer
	err    error
	isLate bool
}

// queryError is the answer of a node that has run or refused the query. It ends the call.
type queryError struct{ error }

func (e queryError) Unwrap() error { return e.error }

var errHedgeLost = status.Errorf(status.Canceled, "another node has answered the query")

func (c *hedgedCall) isRetryable(err error) bool {
	_, isFinal := errors.AsType[queryError](err)
	return !isFinal
}

// tryWin reports whether target provides the response.
func (c *hedgedCall) tryWin(target *model.Peer) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.winner == nil {
		c.winner = target
	}
	return c.winner == target
}

func (c *hedgedCall) hasWinner() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.winner != nil
}

func (c *hedgedCall) hasReachableAttempt() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.running, func(target *model.Peer) bool { return c.service.config.Peers.GetCondition(*target) < peer.Unreachable })
}

func (c *hedgedCall) runAttempt(ctx context.Context, targetIndex int) (last Chunk, err error) {
	target := &c.targets[targetIndex]
	write := func(ctx context.Context, chunk Chunk) error {
		if !c.tryWin(target) {
			return errHedgeLost
		}
		return c.write(ctx, chunk)
	}
	if c.query.Class != admission.ClassNarrow && time.Since(c.startTime) > maxHedgeAge {
		for c.hasReachableAttempt() && wait.Sleep(ctx, failurePollInterval) {
		}
	}
	c.mutex.Lock()
	isHedge, isDecided := len(c.running) > 0, c.winner != nil || ctx.Err() != nil
	c.running = append(c.running, target)
	earlierFailure := c.firstFailure
	c.mutex.Unlock()
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if earlierFailure != nil && earlierFailure.isLate {
		defer time.AfterFunc(lateRetryTimeout, func() {
			if !c.hasWinner() {
				cancel()
			}
		}).Stop()
	}
	switch {
	case isDecided:
		err = errHedgeLost
	case targetIndex == len(c.targets)-1:
		if last, err = c.service.owner.submit(attemptContext, c.query, c.actor, write); err != nil {
			err = queryError{err}
		}
	default:
		last, err = c.service.runRemotely(attemptContext, *target, runRequest{Query: c.query, Actor: c.actor}, write)
	}
	if err == nil && c.tryWin(target) {
		if earlierFailure != nil {
			// The next queries go to this node at once.
			c.service.config.Peers.Eject(earlierFailure.node, len(c.targets))
		}
		return last, nil
	}
	c.mutex.Lock()
	isFirstFailure := c.firstFailure == nil && err != nil && !c.isRetryable(err) &&
		status.GetCode(err) == status.Unavailable
	if isFirstFailure {
		c.firstFailure = &nodeFailure{*target, err, time.Since(c.startTime) > maxQuickFailure}
	}
	c.running = slices.DeleteFunc(c.running, func(other *model.Peer) bool { return other == target })
	winner, hasOtherAttempt := c.winner, len(c.running) > 0
	c.mutex.Unlock()
	switch {
	case winner == target:
		// The client has a part of this response, so no other node can complete it.
		return Chunk{}, queryError{err}
	case winner != nil:
		// An error would end the winner too.
		<-ctx.Done()
		return Chunk{}, errHedgeLost
	case isFirstFailure:
		return Chunk{}, errors.Unwrap(err)
	case earlierFailure != nil && attemptContext.Err() != nil:
		return Chunk{}, earlierFailure.err
	case isHedge && hasOtherAttempt && status.GetCode(err) == status.RateLimited:
		// The refusal of a hedge must not end a query that may have started.
		return Chunk{}, status.Errorf(status.RateLimited, "%s", err)
	}
	return Chunk{}, err
}
