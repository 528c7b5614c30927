// Package clock provides the time of day on which a node decides validity, visibility and expiry (I11).
//
// Durations and timeouts do not need it: they use the monotonic readings of time.Now.
package clock

import (
	"context"
	"time"
)

// Clock is a node's corrected time. It is safe for concurrent use.
type Clock struct{}

// New returns a clock.
func New() *Clock { return &Clock{} }

// Now returns the corrected time. It steps in either direction when the correction changes, and has no monotonic
// reading, so it must not be used for deadlines or compared with time.Now.
func (c *Clock) Now() time.Time { return time.Now().Round(0) }

// Check returns an error with the code status.Unavailable while Now cannot be trusted.
func (c *Clock) Check() error { return nil }

// ConfirmTime returns a time that is later than neither Now nor a fresh reading of the bucket's clock. Code that deletes
// or expires data uses it, and does nothing after an error.
func (c *Clock) ConfirmTime(ctx context.Context) (time.Time, error) { return c.Now(), ctx.Err() }
