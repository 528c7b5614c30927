package plan

import (
	"context"
	"time"

	"ringlog/internal/status"
)

type startTimeKey struct{}

// WithQueryStart makes the timeout of every later step of the request of ctx count from startTime, unless ctx has a start already.
func WithQueryStart(ctx context.Context, startTime time.Time) context.Context {
	if ctx.Value(startTimeKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, startTimeKey{}, startTime)
}

// WithQueryDeadline returns a context that ends with the code status.Timeout, timeout after WithQueryStart or else after this call.
func WithQueryDeadline(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	startTime, hasStarted := ctx.Value(startTimeKey{}).(time.Time)
	if !hasStarted {
		startTime = time.Now()
	}
	return context.WithDeadlineCause(ctx, startTime.Add(timeout), NewTimeoutError(timeout))
}

// NewTimeoutError returns the error of a query that has exceeded timeout.
func NewTimeoutError(timeout time.Duration) error {
	return status.Errorf(status.Timeout, "the query exceeded the timeout of %s; shorten the time range or narrow the selector", timeout)
}
