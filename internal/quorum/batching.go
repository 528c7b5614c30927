package quorum

import (
	"math"
	"time"
)

// BatchInterval is the longest time for which a node holds a push. Intervals are numbered from the Unix epoch.
const BatchInterval = 60 * time.Millisecond

// MaxReactionTime is how long after the release of one push the next can arrive, and count as a reaction to its reply.
const MaxReactionTime = BatchInterval * 2 / 3

// Batching says whether a push was delayed until a time that all nodes share. Its records may then wait briefly for
// others, with which they share a socket write and a sync.
type Batching uint8

const (
	// NotBatched is the Batching of a push that was not delayed.
	NotBatched Batching = 0
	// Aligned is the Batching of a push that is decoded at once, and whose records leave with those of other pushes.
	// It requires cluster version 3.
	Aligned Batching = math.MaxUint8
)

// NewBatching returns the Batching of a held push that arrived elapsed after the start of its interval.
func NewBatching(elapsed time.Duration) Batching { return Batching(1 + elapsed/time.Millisecond) }

// IsHeld reports whether the push was held, before it was read, until the end of a BatchInterval.
func (b Batching) IsHeld() bool { return b != NotBatched && b != Aligned }

func (b Batching) getElapsed() time.Duration { return time.Duration(b-1) * time.Millisecond }

// GetLinger returns the transport.Method.Linger of the push: about the time in which a node sends a whole batch.
func (b Batching) GetLinger() time.Duration {
	switch b {
	case NotBatched:
		return 0
	case Aligned:
		return 500 * time.Microsecond
	}
	return 2 * time.Millisecond
}

// getSyncDelayMilliseconds returns about the time in which the batches of all nodes reach a replica.
func (b Batching) getSyncDelayMilliseconds() uint8 {
	switch b {
	case NotBatched:
		return 0
	case Aligned:
		return 3
	}
	return 8
}
