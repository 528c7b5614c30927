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

// An attempt is overdue when it has run for overdueFactor times as long as makes it late, and for minOverdueTime.
// A late one is also overdue after half of the time until the deadline of its call.
const (
	overdueFactor  = 4
	minOverdueTime = 5 * time.Second
)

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
	// IsStraggler, if not nil, selects first attempts that are hedged without a budget, unless all other targets are
	// Avoided. The caller must keep those few.
	IsStraggler func(elapsed time.Duration) bool
	// IsSheddable means that a late attempt is not hedged. The call still moves on from a target that has failed.
	IsSheddable bool
	// IsRetryable reports whether another target might succeed after err.
	IsRetryable func(err error) bool
}

type attempt[Result any] struct {
	targetIndex int
	start       time.Time
	// startCondition is that of the target at start.
	startCondition Condition
	isRunning      bool
	result         Result
	err            error
}

// Call calls runAttempt with indexes into request.Targets. It returns the first success, or else the first error that is
// not retryable, or else the last error. It cancels the other attempts and waits for them, so runAttempt must return soon
// after its context ends.
func Call[Target comparable, Result any](
	ctx context.Context, table *Table[Target], request Request[Target], runAttempt func(ctx context.Context, targetIndex int) (Result, error),
) (Result, error) {
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts []*attempt[Result]
	finished := make(chan *attempt[Result], 1)
	runningCount := 0
	selectNext := func() (int, Condition) {
		return table.SelectTarget(request.Targets, request.Acceptable, func(index int) bool {
			return slices.ContainsFunc(attempts, func(started *attempt[Result]) bool { return started.targetIndex == index })
		})
	}
	addAttempt := func() *attempt[Result] {
		index, condition := selectNext()
		if index < 0 || condition == Unreachable && request.SkipsUnreachable {
			return nil
		}
		started := &attempt[Result]{targetIndex: index, start: time.Now(), startCondition: condition, isRunning: true}
		attempts = append(attempts, started)
		runningCount++
		return started
	}
	execute := func(started *attempt[Result]) {
		defer func() { finished <- started }()
		defer recovery.RecoverTo(&started.err)
		started.result, started.err = runAttempt(attemptContext, started.targetIndex)
	}
	startNext := func() {
		if started := addAttempt(); started != nil {
			go execute(started)
		}
	}
	first := addAttempt()
	if first == nil {
		var none Result
		return none, ErrUnreachable
	}

	hedgeDelay := request.Latency.GetHedgeDelay(time.Now(), request.MinHedgeDelay) + 2*request.SizeTime
	isLate := func(elapsed time.Duration) bool {
		return elapsed >= hedgeDelay || request.IsLate != nil && request.IsLate(elapsed)
	}
	deadline, hasDeadline := ctx.Deadline()
	isOverdue := func(elapsed time.Duration) bool {
		return elapsed >= minOverdueTime && isLate(elapsed/overdueFactor) || hasDeadline && elapsed >= deadline.Sub(first.start)/2
	}
	hedgeIfDue := func() {
		latest := attempts[len(attempts)-1]
		target := request.Targets[latest.targetIndex]
		nextIndex, nextCondition := selectNext()
		if nextIndex < 0 || attemptContext.Err() != nil {
			return
		}
		elapsed := time.Since(latest.start) >> (len(attempts) - 1)
		table.startProbe(target, maxReportGap)
		// A target that was avoided from the start was the best one.
		condition := table.GetCondition(target)
		hasFailed := condition == Unreachable || condition == Avoided && latest.startCondition < Avoided && nextCondition < Avoided
		isStraggler := len(attempts) == 1 && nextCondition < Avoided && request.IsStraggler != nil &&
			request.IsStraggler(elapsed)
		isExempt := isOverdue(elapsed) || table.copyState(target).wasEjected(time.Now())
		if nextCondition < Unreachable && (hasFailed || isStraggler ||
			!request.IsSheddable && isLate(elapsed) && (isExempt || table.trySpendHedge(target))) {
			startNext()
		}
	}
	// outcome is the attempt that decides the result, once attemptContext has ended or no attempt remains.
	var outcome *attempt[Result]
	handleEnd := func(ended *attempt[Result]) {
		ended.isRunning = false
		runningCount--
		isDecided := attemptContext.Err() != nil
		if !isDecided || outcome == nil || outcome.err != nil && ended.err == nil {
			outcome = ended
		}
		switch {
		case isDecided:
		case ended.err == nil:
			recordWinner(table, &request, attempts, ended, hedgeDelay)
			cancel()
		case request.IsRetryable(ended.err):
			table.markSlow(request.Targets[ended.targetIndex])
			startNext()
		default:
			cancel()
		}
	}
	superviseAttempts := func(pollDelay time.Duration) {
		for poll := time.After(pollDelay); runningCount > 0; {
			select {
			case <-poll:
				hedgeIfDue()
				poll = time.After(pollInterval)
			case ended := <-finished:
				handleEnd(ended)
			}
		}
	}
	// Most calls end before the first poll. They need no second goroutine, which would have to be woken and to grow its stack.
	firstPollDelay, supervisorEnded := min(hedgeDelay, pollInterval), make(chan struct{})
	supervisor := time.AfterFunc(firstPollDelay, func() {
		defer close(supervisorEnded)
		superviseAttempts(0)
	})
	if execute(first); !supervisor.Stop() {
		<-supervisorEnded
	} else if handleEnd(<-finished); runningCount > 0 {
		superviseAttempts(firstPollDelay - time.Since(first.start))
	}
	return outcome.result, outcome.err
}

func recordWinner[Target comparable, Result any](
	table *Table[Target], request *Request[Target], attempts []*attempt[Result], winner *attempt[Result], hedgeDelay time.Duration,
) {
	table.recordSuccess(request.Targets[winner.targetIndex])
	for _, earlier := range attempts[:slices.Index(attempts, winner)] {
		if earlier.isRunning {
			table.markSlow(request.Targets[earlier.targetIndex])
		}
	}
	// The limit keeps a pause of either process from counting as latency.
	now := time.Now()
	request.Latency.AddSample(now, min(now.Sub(attempts[0].start), 2*hedgeDelay)-request.SizeTime)
}
