package plan

import (
	"context"
	"time"

	"ringlog/internal/status"
)

type startTimeKey struct{}

// WithQueryStart makes the timeout of every later step of the request of ctx count from now.
func WithQueryStart(ctx context.Context) context.Context {
	return context.WithValue(ctx, startTimeKey{}, time.Now())
}

// WithQueryDeadline returns a context that ends with the code status.Timeout, timeout after WithQueryStart or else after this call.
func WithQueryDeadline(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	startTime, hasStarted := ctx.Value(startTimeKey{}).(time.Time)
	if !hasStarted {
		startTime = time.Now()
	}
	return context.WithDeadlineCause(ctx, startTime.Add(timeout), status.Errorf(status.Timeout,
		"the query exceeded the timeout of %s; shorten the time range or narrow the selector", timeout))
}
