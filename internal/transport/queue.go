package transport

import (
	"context"
	"net"
	"sync"
	"time"

	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/wait"
)

const (
	chunkBytes = 32 << 10
	// chunksPerWrite bounds one writev call, so that queue space is released steadily. Their ciphertext fits 256 KiB.
	chunksPerWrite = 7
)

// sendQueue coalesces the frames of one connection. An idle queue holds no buffer.
type sendQueue struct {
	maxBytes int
	// dataAvailable wakes the writer goroutine at once, and lingerTimer after a Method.Linger.
	dataAvailable wait.Signal
	lingerTimer   *time.Timer

	mutex sync.Mutex
	// chunks come from bufferpool. All but the last are full.
	chunks [][]byte
	// unsent includes the chunks that are being written.
	unsent connectionMemory
	// spaceAvailable, if not nil, is closed once tryMakeSpace succeeds.
	spaceAvailable chan struct{}
	isClosed       bool
}

func newSendQueue(maxBytes int, unsent connectionMemory) *sendQueue {
	return &sendQueue{maxBytes: maxBytes, unsent: unsent, dataAvailable: wait.NewSignal(), lingerTimer: time.NewTimer(0)}
}

// push copies a frame into the queue even if it is full.
func (q *sendQueue) push(header frameHeader, parts ...[]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appendFrame(header, 0, parts)
}

// tryPush copies a frame into the queue and returns nil, so the queue may exceed its limit by one frame. If the
// queue is full, it instead returns a channel that is closed when there is space.
func (q *sendQueue) tryPush(header frameHeader, linger time.Duration, parts ...[]byte) (spaceAvailable <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if spaceAvailable = q.getSpaceSignal(); spaceAvailable == nil {
		q.appendFrame(header, linger, parts)
	}
	return spaceAvailable
}

// waitForSpace returns when the queue is below its limit or closed.
func (q *sendQueue) waitForSpace() {
	q.mutex.Lock()
	spaceAvailable := q.getSpaceSignal()
	q.mutex.Unlock()
	if spaceAvailable != nil {
		<-spaceAvailable
	}
}

// tryMakeSpace reports whether the queue takes another frame. It requires mutex.
func (q *sendQueue) tryMakeSpace() bool {
	return q.isClosed || q.unsent.heldBytes < q.maxBytes && q.unsent.tryReserve()
}

// getSpaceSignal requires mutex.
func (q *sendQueue) getSpaceSignal() <-chan struct{} {
	if q.tryMakeSpace() {
		return nil
	}
	if q.spaceAvailable == nil {
		q.spaceAvailable = make(chan struct{})
	}
	return q.spaceAvailable
}

// signalSpace requires mutex.
func (q *sendQueue) signalSpace() {
	if q.spaceAvailable != nil && q.tryMakeSpace() {
		close(q.spaceAvailable)
		q.spaceAvailable = nil
	}
}

// appendFrame wakes the writer within linger. It requires mutex. A closed queue discards the frame.
func (q *sendQueue) appendFrame(header frameHeader, linger time.Duration, parts [][]byte) {
	if q.isClosed {
		return
	}
	if linger == 0 {
		q.dataAvailable.Notify()
	} else if len(q.chunks) == 0 {
		q.lingerTimer.Reset(linger)
	}
	header.payloadSize = sumLengths(parts)
	encoded := header.encode()
	q.appendBytes(encoded[:])
	for _, part := range parts {
		q.appendBytes(part)
	}
}

func (q *sendQueue) appendBytes(data []byte) {
	q.unsent.heldBytes += len(data)
	for len(data) > 0 {
		if len(q.chunks) == 0 || len(q.chunks[len(q.chunks)-1]) == chunkBytes {
			q.chunks = append(q.chunks, bufferpool.Get(chunkBytes))
		}
		last := &q.chunks[len(q.chunks)-1]
		size := min(len(data), chunkBytes-len(*last))
		*last = append(*last, data[:size]...)
		data = data[size:]
	}
}

// close discards the queued frames and wakes all waiters.
func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.chunks = nil
	q.unsent.releaseBytes(q.unsent.heldBytes)
	q.signalSpace()
}

// writeTo writes queued frames to socket until a write fails or ctx ends.
func (q *sendQueue) writeTo(ctx context.Context, socket *stream) error {
	var batch [][]byte
	// net.Buffers.WriteTo consumes its receiver, so each write gets a copy of the slice headers.
	var scratch [chunksPerWrite][]byte
	var buffers net.Buffers
	for {
		select {
		case <-q.dataAvailable:
		case <-q.lingerTimer.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		q.mutex.Lock()
		batch, q.chunks = q.chunks, batch[:0]
		q.mutex.Unlock()
		for start := 0; start < len(batch); start += chunksPerWrite {
			chunks := batch[start:min(start+chunksPerWrite, len(batch))]
			buffers = append(scratch[:0], chunks...)
			if err := socket.writeBuffers(&buffers); err != nil {
				return err
			}
			q.releaseChunks(chunks)
		}
	}
}

func (q *sendQueue) releaseChunks(chunks [][]byte) {
	size := sumLengths(chunks)
	for _, chunk := range chunks {
		bufferpool.Put(chunk)
	}
	clear(chunks)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unsent.releaseBytes(size)
	q.signalSpace()
}
