package wait

import (
	"math/rand/v2"
	"time"
)

// Backoff is a sequence of delays that starts at Min and doubles up to Max. It is not safe for concurrent use.
type Backoff struct {
	Min, Max time.Duration
	previous time.Duration
}

// Next returns the next delay.
func (b *Backoff) Next() time.Duration {
	b.previous = DoubleDelay(b.previous, b.Min, b.Max)
	return b.previous
}

// NextWithJitter returns a random delay from 0.5 to 1.5 times the next one, so that processes that failed together
// do not retry together. Min must be positive.
func (b *Backoff) NextWithJitter() time.Duration {
	delay := b.Next()
	return delay/2 + rand.N(delay)
}

// Reset restarts the sequence at Min.
func (b *Backoff) Reset() { b.previous = 0 }

// DoubleDelay returns the delay that follows previous, which is 0 before the first one. It is Backoff.Next for a state machine that
// stores only the delay.
func DoubleDelay(previous, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*previous, minDelay), maxDelay)
}
