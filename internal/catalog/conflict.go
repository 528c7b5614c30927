package catalog

import (
	"errors"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
)

var errMissingPage = errors.New("missing manifest page")

// MaxAttempts bounds the retries of a step that other writers or garbage collection invalidate.
const MaxAttempts = 8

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
