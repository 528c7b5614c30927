package wal

import (
	"fmt"
	"math"
	"time"
)

const (
	// maxValueBytes keeps segment offsets within 32 bits.
	maxValueBytes = 1 << 30
	// A batch of fullBatchBytes gains nothing from waiting for more entries.
	fullBatchBytes = 1 << 20
)

// batch holds the entries of one commit.
type batch struct {
	frames    []byte
	callbacks []func(Location, error)
	// urgentCount is the number of entries without a delay.
	urgentCount int
	// deadline is the earliest time at which one of the entries is due.
	deadline time.Time
}

// Append queues an entry and returns without I/O; the caller bounds the queued bytes. It copies key and value.
// Unless it returns an error, the writer goroutine calls done once the entry is durable or has failed.
func (l *Log) Append(key, value []byte, done func(Location, error)) error {
	return l.AppendWithDelay(key, value, 0, done)
}

// AppendWithDelay is Append for an entry that may wait up to delay for others to share its sync. An entry with a delay
// of 0 is urgent; see Config.CommitInterval.
func (l *Log) AppendWithDelay(key, value []byte, delay time.Duration, done func(Location, error)) error {
	if len(key) > math.MaxUint16 || len(value) > maxValueBytes {
		return fmt.Errorf("WAL entry with a key of %d bytes and a value of %d bytes is too large", len(key), len(value))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return ErrClosed
	}
	l.pending.frames = appendFrame(l.pending.frames, key, value)
	l.pending.callbacks = append(l.pending.callbacks, done)
	now := time.Now()
	deadline := now.Add(delay)
	if delay == 0 {
		l.pending.urgentCount++
		deadline = l.nextUrgentCommitTime
	}
	switch {
	case !deadline.After(now), len(l.pending.frames) >= fullBatchBytes:
		l.writerSignal.Notify()
	case l.pending.deadline.IsZero(), deadline.Before(l.pending.deadline):
		l.pending.deadline = deadline
		l.commitTimer.Reset(deadline.Sub(now))
	}
	return nil
}

// swapPending replaces the committed batch current with the pending one, which gets its buffers.
func (l *Log) swapPending(current *batch) (isClosed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*current, l.pending = l.pending, batch{frames: current.frames[:0], callbacks: current.callbacks[:0]}
	l.commitTimer.Stop()
	if current.urgentCount > 1 && len(current.frames) < fullBatchBytes {
		l.nextUrgentCommitTime = time.Now().Add(l.config.CommitInterval)
	}
	return l.isClosed
}
