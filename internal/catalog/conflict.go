package catalog

import (
	"context"
	"errors"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/wait"
)

var errMissingPage = errors.New("missing manifest page")

// MaxAttempts bounds the retries of a step that other writers or garbage collection invalidate.
const MaxAttempts = 8

// refusedCommitTimeout keeps a tenant whose commits are always refused from blocking the work for others.
const refusedCommitTimeout = 5 * time.Minute

// IsConflict reports whether another process may have caused err, so that a retry on the current state may succeed.
func IsConflict(err error) bool {
	return errors.Is(err, ErrSuperseded) || errors.Is(err, ErrUploadAgain) ||
		errors.Is(err, bucket.ErrNotFound) || errors.Is(err, document.ErrUnconfirmedVersion)
}

// RetryConflicts calls step until it returns something other than a conflict, at most MaxAttempts times.
func RetryConflicts(step func() error) error {
	for attempt := 1; ; attempt++ {
		if err := step(); !IsConflict(err) || attempt == MaxAttempts {
			return err
		}
	}
}

// RetryRefusedCommits is RetryConflicts for a step that must outlast the other writers of its tenant. A refused commit means that
// one of those has made progress, so it is not counted. step is repeated after a random backoff, until refusedCommitTimeout after
// the first refusal.
func (s *Store) RetryRefusedCommits(ctx context.Context, step func() error) error {
	var firstRefusal time.Time
	backoff := wait.Backoff{Min: 50 * time.Millisecond, Max: 2 * time.Second}
	for conflictCount := 0; ; {
		err := step()
		if !errors.Is(err, ErrSuperseded) && !errors.Is(err, ErrUploadAgain) {
			if conflictCount++; !IsConflict(err) || conflictCount == MaxAttempts {
				return err
			}
			continue
		}
		now := s.environment.MonotonicNow()
		if firstRefusal.IsZero() {
			firstRefusal = now
		}
		// The jitter comes from the environment, so that a simulation replays it.
		delay := time.Duration(s.environment.Random() % uint64(2*backoff.Next()))
		if now.Sub(firstRefusal) > refusedCommitTimeout || s.environment.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// IsUnreadable reports whether err is a lasting fault of one object, which must not stop the work for other tenants. Unlike
// IsDamage, it permits no repair.
func IsUnreadable(err error) bool {
	return IsDamage(err) || errors.Is(err, envelope.ErrUnsupportedVersion) || errors.Is(err, bucket.ErrListedButNotFound)
}

// IsDamage reports whether err shows a root, a ledger, a marker or a page that is corrupt, or missing or older than it
// has been. A missing page may also have been replaced, which IsConflict reports. An unsupported format version is not damage.
func IsDamage(err error) bool {
	return document.IsDamage(err) || errors.Is(err, errMissingPage)
}
