package document

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// maxAttempts bounds all PUTs of one update. maxStoreFailures bounds those that failed for another reason than a
	// conflict or throttling, so that an outage is reported quickly.
	maxAttempts      = 40
	maxStoreFailures = 4
	minBackoff       = 10 * time.Millisecond
	maxBackoff       = 1280 * time.Millisecond
)

// Environment supplies the delays between attempts. A nil field selects the system's timer or random numbers.
type Environment struct {
	// Sleep returns after duration, or with the error of ctx.
	Sleep  func(ctx context.Context, duration time.Duration) error
	Random func() uint64
}

// sleepBeforeRetry waits for a random time below maxDelay, and longer if putErr means throttling.
func (e Environment) sleepBeforeRetry(ctx context.Context, maxDelay time.Duration, putErr error) error {
	random := e.Random
	if random == nil {
		random = rand.Uint64
	}
	delay := time.Duration(random() % uint64(maxDelay))
	if errors.Is(putErr, bucket.ErrThrottled) {
		delay += bucket.ThrottleDelay
	}
	if e.Sleep != nil {
		return e.Sleep(ctx, delay)
	}
	wait.Sleep(ctx, delay)
	return ctx.Err()
}

// Modifier returns the value that replaces current, or nil if no change is needed. It must not modify current.Value,
// which a later call may receive again. mayHaveApplied reports that current may descend from an earlier result of this
// Modifier; an idempotent Modifier can ignore it.
type Modifier[Value any] func(current Snapshot[Value], mayHaveApplied bool) (*Value, error)

// Update applies modify and writes its result, until a write is known to have applied or modify returns nil or an
// error. It returns the last snapshot that it has seen, also with an error. The first attempt starts from current,
// which may be stale. After an error, a write may have applied or may still apply.
//
// Two concurrent updates that produce the same bytes from the same version may both succeed with one write. A writer
// that must be the only one to succeed stores a unique token in the value.
func (d Document[Value]) Update(ctx context.Context, current Snapshot[Value], modify Modifier[Value]) (Snapshot[Value], error) {
	var pendingWrites [][]byte // The bodies of the failed PUTs that are based on current.
	mayHaveApplied := false
	storeFailureCount := 0
	backoff := wait.Backoff{Min: minBackoff, Max: maxBackoff}
	for attemptIndex := 0; ; attemptIndex++ {
		next, err := modify(current, mayHaveApplied)
		if err != nil || next == nil {
			return current, err
		}
		data, err := d.encodeSuccessor(current, *next)
		if err != nil {
			return current, err
		}
		written, putErr := d.putSuccessor(ctx, current, *next, data)
		if putErr == nil {
			return written, nil
		}
		pendingWrites = append(pendingWrites, data)
		if !errors.Is(putErr, bucket.ErrConditionFailed) && !errors.Is(putErr, bucket.ErrThrottled) {
			storeFailureCount++
		}

		if err := d.Environment.sleepBeforeRetry(ctx, backoff.Next(), putErr); err != nil {
			return current, fmt.Errorf("update %s: %w (last error: %s)", d.Key, err, putErr.Error())
		}
		latest, latestData, err := d.readWithData(ctx, current)
		if err != nil {
			return current, err
		}
		if latest.Version != current.Version {
			if slices.ContainsFunc(pendingWrites, func(body []byte) bool { return bytes.Equal(body, latestData) }) {
				return latest, nil
			}
			mayHaveApplied = mayHaveApplied || latest.Version > current.Version+1
			pendingWrites = nil
		}
		current = latest
		if attemptIndex+1 == maxAttempts || storeFailureCount == maxStoreFailures {
			return current, status.Errorf(status.Unavailable, "update %s: giving up after %d attempts: %w", d.Key, attemptIndex+1, putErr)
		}
	}
}

// ReadAndUpdate is Update, starting from the result of Read.
func (d Document[Value]) ReadAndUpdate(ctx context.Context, known Snapshot[Value], modify Modifier[Value]) (Snapshot[Value], error) {
	current, err := d.Read(ctx, known)
	if err != nil {
		return known, err
	}
	return d.Update(ctx, current, modify)
}
