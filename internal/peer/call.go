package peer

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/recovery"
	"ringlog/internal/status"
)

// pollInterval is the time between two checks of a running attempt's target.
const pollInterval = 50 * time.Millisecond

// ErrUnreachable means that no attempt was made.
var ErrUnreachable = status.Errorf(status.Unavailable, "no target of the call is reachable")

// Request describes an idempotent call.
type Request[Target comparable] struct {
	// Targets is in order of preference, and is not empty. Each is tried at most once, those in a condition worse than
	// Acceptable last.
	Targets    []Target
	Acceptable Condition
	// SkipsUnreachable leaves unreachable targets out instead. If all are, the error is ErrUnreachable.
	SkipsUnreachable bool
	// Latency is shared by the calls of one kind. If it is nil, a late attempt is not hedged.
	Latency *Latency
	// MinHedgeDelay is the least time after which an attempt is late, and SizeTime the further time that its size explains.
	MinHedgeDelay, SizeTime time.Duration
	// IsLate, if not nil, replaces those three fields, for a call that can be compared with concurrent ones.
	IsLate func(elapsed time.Duration) bool
	// IsRetryable reports whether another target might succeed after err.
	IsRetryable func(err error) bool
}

type attempt[Result any] struct {
	targetIndex int
	start       time.Time
	isRunning   bool
	result      Result
	err         error
}

// Call calls runAttempt with indexes into request.Targets. It returns the first success, or else the first error that is
// not retryable, or else the last error. It cancels the other attempts and waits for them, so runAttempt must return soon
// after its context ends.
func Call[Target comparable, Result any](
	ctx context.Context, table *Table[Target], request Request[Target], runAttempt func(ctx context.Context, targetIndex int) (Result, error),
) (Result, error) {
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &call[Target, Result]{
		ctx: attemptContext, cancel: cancel, table: table, request: request, runAttempt: runAttempt,
		hedgeDelay: request.Latency.getHedgeDelay(time.Now(), request.MinHedgeDelay) + 2*request.SizeTime,
		finished:   make(chan *attempt[Result], len(request.Targets)),
	}
	first := c.addAttempt()
	if first == nil {
		var none Result
		return none, ErrUnreachable
	}
	// Most calls end before their first poll, and need no second goroutine.
	outcomes := make(chan *attempt[Result], 1)
	supervise := func() { outcomes <- c.superviseAttempts() }
	firstPoll := time.AfterFunc(c.getFirstPollDelay(), supervise)
	c.run(first)
	if firstPoll.Stop() {
		supervise()
	}
	outcome := <-outcomes
	return outcome.result, outcome.err
}

// call is the state of one Call.
type call[Target comparable, Result any] struct {
	// ctx ends once the result is decided.
	ctx        context.Context
	cancel     context.CancelFunc
	table      *Table[Target]
	request    Request[Target]
	runAttempt func(ctx context.Context, targetIndex int) (Result, error)
	hedgeDelay time.Duration
	attempts   []*attempt[Result]
	finished   chan *attempt[Result]
}

func (c *call[Target, Result]) getFirstPollDelay() time.Duration {
	return min(c.hedgeDelay, pollInterval) - time.Since(c.attempts[0].start)
}

func (c *call[Target, Result]) selectNext() (int, Condition) {
	return c.table.SelectTarget(c.request.Targets, c.request.Acceptable, func(index int) bool {
		return slices.ContainsFunc(c.attempts, func(started *attempt[Result]) bool { return started.targetIndex == index })
	})
}

// addAttempt returns the next attempt, which the caller must run, or nil if no target remains.
func (c *call[Target, Result]) addAttempt() *attempt[Result] {
	index, condition := c.selectNext()
	if index < 0 || condition == Unreachable && c.request.SkipsUnreachable {
		return nil
	}
	next := &attempt[Result]{targetIndex: index, start: time.Now(), isRunning: true}
	c.attempts = append(c.attempts, next)
	return next
}

func (c *call[Target, Result]) run(started *attempt[Result]) {
	defer func() { c.finished <- started }()
	defer recovery.RecoverTo(&started.err)
	started.result, started.err = c.runAttempt(c.ctx, started.targetIndex)
}

func (c *call[Target, Result]) startNext() {
	if next := c.addAttempt(); next != nil {
		go c.run(next)
	}
}

// superviseAttempts hedges and fails over until no attempt runs, and returns the one that decides the result.
func (c *call[Target, Result]) superviseAttempts() (outcome *attempt[Result]) {
	poll := time.NewTimer(c.getFirstPollDelay())
	defer poll.Stop()
	for slices.ContainsFunc(c.attempts, func(started *attempt[Result]) bool { return started.isRunning }) {
		select {
		case <-poll.C:
			latest := c.attempts[len(c.attempts)-1]
			target := c.request.Targets[latest.targetIndex]
			nextIndex, nextCondition := c.selectNext()
			if nextIndex < 0 || c.ctx.Err() != nil {
				continue
			}
			elapsed := time.Since(latest.start) >> (len(c.attempts) - 1)
			isLate := elapsed >= c.hedgeDelay || c.request.IsLate != nil && c.request.IsLate(elapsed)
			if nextCondition < Unreachable && (c.table.GetCondition(target) == Unreachable || isLate && c.table.trySpendHedge(target)) {
				c.startNext()
			}
			poll.Reset(pollInterval)
		case ended := <-c.finished:
			ended.isRunning = false
			isDecided := c.ctx.Err() != nil
			if !isDecided || outcome == nil || outcome.err != nil && ended.err == nil {
				outcome = ended
			}
			switch {
			case isDecided:
			case ended.err == nil:
				c.recordWinner(ended)
				c.cancel()
			case c.request.IsRetryable(ended.err):
				c.table.markSlow(c.request.Targets[ended.targetIndex])
				c.startNext()
			default:
				c.cancel()
			}
		}
	}
	return outcome
}

func (c *call[Target, Result]) recordWinner(winner *attempt[Result]) {
	c.table.recordSuccess(c.request.Targets[winner.targetIndex])
	for _, earlier := range c.attempts[:slices.Index(c.attempts, winner)] {
		if earlier.isRunning {
			c.table.markSlow(c.request.Targets[earlier.targetIndex])
		}
	}
	// The limit keeps a pause of either process from counting as latency.
	now := time.Now()
	c.request.Latency.observe(now, min(now.Sub(c.attempts[0].start), 2*c.hedgeDelay)-c.request.SizeTime)
}
