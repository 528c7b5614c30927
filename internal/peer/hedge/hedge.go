// Package hedge runs redundant attempts of an idempotent request and returns exactly one result.
package hedge

import (
	"context"
	"time"
)

// Policy says when another attempt starts. One also starts whenever an attempt fails with a retryable error.
type Policy struct {
	MaxAttempts int
	// PollInterval is the time between calls of ShouldHedge.
	PollInterval time.Duration
	// ShouldHedge reports whether to start another attempt while the latest one, which began elapsed ago, still runs.
	ShouldHedge func(latestAttempt int, elapsed time.Duration) bool
	// IsRetryable reports whether another attempt might succeed after err.
	IsRetryable func(err error) bool
}

// Run returns the first success, or else the first error that is not retryable, or else the last error. It cancels the
// attempts that are still running when it returns, and does not wait for them.
func Run[Result any](
	ctx context.Context, policy Policy, runAttempt func(ctx context.Context, attempt int) (Result, error),
) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, policy.MaxAttempts)
	var startedCount, failedCount int
	var latestStart time.Time
	startAttempt := func() {
		attempt := startedCount
		startedCount, latestStart = startedCount+1, time.Now()
		go func() {
			result, err := runAttempt(ctx, attempt)
			outcomes <- outcome{result, err}
		}()
	}
	startAttempt()
	ticker := time.NewTicker(policy.PollInterval)
	defer ticker.Stop()
	for {
		select {
		case finished := <-outcomes:
			failedCount++
			if finished.err == nil || !policy.IsRetryable(finished.err) || failedCount == policy.MaxAttempts {
				return finished.result, finished.err
			}
			if startedCount < policy.MaxAttempts {
				startAttempt()
			}
		case <-ticker.C:
			if startedCount == policy.MaxAttempts {
				ticker.Stop()
			} else if policy.ShouldHedge(startedCount-1, time.Since(latestStart)) {
				startAttempt()
			}
		case <-ctx.Done():
			var none Result
			return none, context.Cause(ctx)
		}
	}
}
