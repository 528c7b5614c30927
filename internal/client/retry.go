package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// RetryPolicy repeats an operation that fails with a retryable error. The zero value makes one attempt.
type RetryPolicy struct {
	// Timeout is the time after the first failure at which no further attempt begins.
	Timeout time.Duration
	// AttemptTimeout bounds each attempt, unless it is 0.
	AttemptTimeout time.Duration
	// SilenceTimeout ends an attempt whose server sends nothing for that long, unless it is 0. It doubles after each
	// such attempt, in case the server or the link is only slow.
	SilenceTimeout time.Duration
	// Backoff replaces the default delays between attempts, unless it is the zero value.
	Backoff wait.Backoff
	// IgnoresRetryAfter makes Backoff alone decide the delays, as in most log agents.
	IgnoresRetryAfter bool
	// ShouldRetry, unless it is nil, is called before each retry and can prevent it.
	ShouldRetry func(err error) bool

	// isFinal, unless it is nil, selects errors that the caller handles in place of a retry.
	isFinal func(err error) bool
}

// Do calls operation until it succeeds, its error is not retryable, or p.Timeout has passed, and returns the last
// error. Between attempts it waits for the server's Retry-After, or else for an exponential backoff with jitter.
func (p RetryPolicy) Do(ctx context.Context, operation func(ctx context.Context, attemptIndex int) error) error {
	var deadline time.Time
	backoff := cmp.Or(p.Backoff, wait.Backoff{Min: minBackoff, Max: maxBackoff})
	for attemptIndex := 0; ; attemptIndex++ {
		err := p.runAttempt(ctx, attemptIndex, operation)
		if err == nil || ctx.Err() != nil || !IsRetryable(err) || p.isFinal != nil && p.isFinal(err) {
			return err
		}
		if attemptIndex == 0 {
			deadline = time.Now().Add(p.Timeout)
		}
		if errors.Is(err, errSilence) {
			p.SilenceTimeout *= 2
		}
		maxDelay := backoff.Next()
		delay := maxDelay/2 + rand.N(maxDelay/2)
		if response, ok := errors.AsType[*status.Error](err); ok && !p.IgnoresRetryAfter {
			delay = max(delay, response.RetryAfter)
		}
		if time.Until(deadline) < delay || (p.ShouldRetry != nil && !p.ShouldRetry(err)) {
			return err
		}
		if !wait.Sleep(ctx, delay) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

func (p RetryPolicy) runAttempt(ctx context.Context, index int, operation func(context.Context, int) error) error {
	if p.AttemptTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, p.AttemptTimeout)
		defer cancel()
	}
	if p.SilenceTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = withSilenceTimer(ctx, p.SilenceTimeout)
		defer cancel()
	}
	return operation(ctx, index)
}

// IsRetryable reports whether the request that failed with err may succeed later: it had no response, or the
// status of its response was 429, 500, 502, 503 or 504.
func IsRetryable(err error) bool {
	switch status.GetCode(err) {
	case status.RateLimited, status.Internal, http.StatusBadGateway, status.Unavailable, status.Timeout:
		return true
	}
	return false
}
