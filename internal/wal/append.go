package wal

import (
	"fmt"
	"iter"
	"math"
	"time"

	"ringlog/internal/memory/bufferpool"
)

const (
	// maxValueBytes keeps segment offsets within 32 bits.
	maxValueBytes = 1 << 30
	// A batch of fullBatchBytes gains nothing from waiting for more entries.
	fullBatchBytes = 1 << 20
	// minChunkBytes is the least capacity of a chunk of a batch.
	minChunkBytes = 512 << 10
)

// batch holds the entries of one commit.
type batch struct {
	// chunks come from bufferpool, and hold byteCount bytes of whole frames. One growing buffer would be copied under the locks of the
	// log and of the caller, and behind a slow disk it has hundreds of megabytes.
	chunks    [][]byte
	byteCount int
	callbacks []func(Location, error)
	// urgentCount is the number of entries without a delay.
	urgentCount int
	// deadline is the earliest time at which one of the entries is due.
	deadline time.Time
}

func (b *batch) addEntry(key, value []byte, done func(Location, error)) {
	size, last := frameHeaderBytes+len(key)+len(value), len(b.chunks)-1
	if last < 0 || len(b.chunks[last])+size > cap(b.chunks[last]) {
		b.chunks = append(b.chunks, bufferpool.Get(max(size, minChunkBytes)))
		last++
	}
	b.chunks[last] = appendFrame(b.chunks[last], key, value)
	b.byteCount += size
	b.callbacks = append(b.callbacks, done)
}

func (b *batch) releaseBuffers() {
	for _, chunk := range b.chunks {
		bufferpool.Put(chunk)
	}
	clear(b.chunks)
	clear(b.callbacks)
}

func iterateFrames(chunks [][]byte) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for _, chunk := range chunks {
			for entry := frame(chunk); len(entry) > 0; entry = entry[entry.length():] {
				if !yield(entry) {
					return
				}
			}
		}
	}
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
	l.pending.addEntry(key, value, done)
	now := time.Now()
	deadline := now.Add(delay)
	if delay == 0 {
		l.pending.urgentCount++
		deadline = l.nextUrgentCommitTime
	}
	switch {
	case !deadline.After(now), l.pending.byteCount >= fullBatchBytes:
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
	*current, l.pending = l.pending, batch{chunks: current.chunks[:0], callbacks: current.callbacks[:0]}
	l.commitTimer.Stop()
	if current.urgentCount > 1 && current.byteCount < fullBatchBytes {
		l.nextUrgentCommitTime = time.Now().Add(l.config.CommitInterval)
	}
	return l.isClosed
}
