package bucket

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/sched/stack"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	maxAttempts = 5
	minBackoff  = 50 * time.Millisecond
	maxBackoff  = 400 * time.Millisecond
	// throttleBackoffFactor makes the attempts of a throttled request span more than ThrottleDelay.
	throttleBackoffFactor = 3
	// An attempt times out after baseAttemptTimeout plus the transfer time at minBytesPerSecond.
	baseAttemptTimeout = 15 * time.Second
	minBytesPerSecond  = 1 << 20
	// longTimeoutFactor multiplies the timeout of an attempt after WithLongTimeouts.
	longTimeoutFactor = 8
)

type longTimeoutsKey struct{}

// WithLongTimeouts returns a context in which reads have no silence timeout, and attempts a longer timeout. It is for commands
// that list or copy a whole bucket. Their large transfers share one link, and a store that walks directories may need many
// seconds for one page of a listing. Meanwhile no response begins, although the store is healthy.
func WithLongTimeouts(ctx context.Context) context.Context {
	return context.WithValue(ctx, longTimeoutsKey{}, true)
}

func hasLongTimeouts(ctx context.Context) bool { return ctx.Value(longTimeoutsKey{}) != nil }

type requestMetrics struct {
	requests *prometheus.CounterVec
	bytes    *prometheus.CounterVec
	duration *prometheus.HistogramVec
}

func newRequestMetrics(registerer prometheus.Registerer) *requestMetrics {
	factory := promauto.With(registerer)
	return &requestMetrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_bucket_requests_total",
			Help: "Requests to the object store. A missing object or a failed condition counts as ok.",
		}, []string{"operation", "result"}),
		bytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_bucket_bytes_total", Help: "Object bytes sent to or received from the object store.",
		}, []string{"operation"}),
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ringlog_bucket_request_duration_seconds", Help: "Duration of requests to the object store.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"operation"}),
	}
}

// attemptFunc sends one request, and returns the number of object bytes transferred.
type attemptFunc func(context.Context) (int, error)

// runRequest calls attempt until it succeeds or fails permanently, at most maxAttempts times. It repeats a conditional
// PUT only if the store has refused it: after a lost reply, the caller has to read the object anyway.
//
// A throttled read with a deadline is repeated until then. Its backoff lowers the request rate, and a query that the store's rate
// can finish in time must not fail because one of its many reads was refused too often.
func (b *remoteBucket) runRequest(ctx context.Context, operation Operation, key string, size int, attempt attemptFunc) error {
	if operation.isRead() && !hasLongTimeouts(ctx) {
		var cancel func()
		ctx, cancel = b.endpoint.withSilenceTimeout(ctx)
		defer cancel()
	}
	_, hasDeadline := ctx.Deadline()
	backoff := wait.Backoff{Min: minBackoff, Max: maxBackoff}
	for attemptCount := 1; ; attemptCount++ {
		err := b.runAttempt(ctx, operation, size, attempt)
		isRepeatable := isTransient(err) && (operation != OperationPutIf || isTransientRefusal(err))
		if hasDeadline && operation.isRead() && errors.Is(err, ErrThrottled) {
			attemptCount--
		}
		if !isRepeatable || attemptCount == maxAttempts {
			return operation.AnnotateError(key, err)
		}
		delay := backoff.NextWithJitter()
		if errors.Is(err, ErrThrottled) {
			delay *= throttleBackoffFactor
		}
		if !wait.Sleep(ctx, delay) {
			return operation.AnnotateError(key, errors.Join(getCallerError(ctx), err))
		}
	}
}

// runAttempt calls attempt with a timeout that allows for size bytes, and classifies its error.
func (b *remoteBucket) runAttempt(ctx context.Context, operation Operation, size int, attempt attemptFunc) error {
	startTime := time.Now()
	timeout := baseAttemptTimeout + time.Duration(size/minBytesPerSecond)*time.Second
	if hasLongTimeouts(ctx) {
		timeout *= longTimeoutFactor
	}
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stack.GrowLarge() // The middleware of an SDK is over a hundred calls deep.
	byteCount, err := attempt(attemptCtx)
	if err != nil && ctx.Err() != nil {
		if callerErr := getCallerError(ctx); callerErr != nil {
			return callerErr
		}
		err = errEndpointSilent
	}
	err = classifyError(operation, err)
	result := "ok"
	if isTransient(err) || errors.Is(err, ErrRejected) {
		result = "error"
	}
	b.metrics.requests.WithLabelValues(string(operation), result).Inc()
	b.metrics.bytes.WithLabelValues(string(operation)).Add(float64(byteCount))
	b.metrics.duration.WithLabelValues(string(operation)).Observe(time.Since(startTime).Seconds())
	return err
}

func isTransient(err error) bool { return err != nil && status.GetCode(err) == status.Unavailable }

// getCallerError returns the error of ctx, unless the silence timeout has ended it.
func getCallerError(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), errEndpointSilent) {
		return nil
	}
	return ctx.Err()
}
