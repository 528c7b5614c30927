package distributor

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/push"
	"ringlog/internal/status"
)

const (
	// A body is read into segments, each as large as all earlier ones, from initialBodyBytes to maxSegmentBytes. A client that
	// stalls therefore holds memory for what it has sent and one segment, whatever length it declares.
	initialBodyBytes = 32 << 10
	maxSegmentBytes  = 256 << 10
	// pushOverheadBytes is reserved for the connection and goroutines of each push.
	pushOverheadBytes = 32 << 10
	// While memory is scarce, an upload waits for it up to the next multiple of waitStepBytes, so that it completes some
	// uploads instead of adding a segment to all. It returns what it has not filled after unusedMemoryTimeout.
	waitStepBytes       = 2 << 20
	unusedMemoryTimeout = time.Second
	// overflowDelay is how long an upload waits for its class alone. That wait is usually short, and a slow client would keep an
	// overflow for long.
	overflowDelay = 10 * time.Millisecond
	// bodyMemoryTimeout bounds one wait for memory, and smallBodyMemoryTimeout all those of a body of up to waitStepBytes.
	bodyMemoryTimeout      = 7 * time.Second
	smallBodyMemoryTimeout = 3 * time.Second
)

var errBodyTooLarge = status.Errorf(status.TooLarge, "the body exceeds the limit of %d bytes; send smaller batches", push.MaxBodyBytes)

// pushBody is the received part of a body, and its memory.
//
// Bodies that fill their class and all wait to grow would deadlock. So a body that has started also waits for
// memory.BodyOverflow for its whole remainder, which it then reads outside the class and without a further wait. Only
// a body of unknown length can get less.
type pushBody struct {
	distributor *Distributor
	tenant      string
	// maxBytes is the declared length, or else one byte more than the limit.
	maxBytes      int64
	receivedBytes int64
	segments      [][]byte
	// memoryWaitTime is the sum of the waits for memory.
	memoryWaitTime time.Duration

	reservation *memory.Reservation
	// shrinkTimer returns the unused part of reservation, which is all beyond usedBytes.
	shrinkTimer *time.Timer
	usedBytes   atomic.Int64
	// overflow covers the body from the offset overflowStart on.
	overflow      *memory.Overflow
	overflowStart int64
}

func (d *Distributor) newPushBody(request Request) *pushBody {
	body := &pushBody{
		distributor: d, tenant: request.Tenant, maxBytes: request.ContentLength,
		reservation: d.config.Memory.NewReservation(memory.PushBody, request.Tenant),
	}
	if request.ContentLength < 0 {
		body.maxBytes = push.MaxBodyBytes + 1
	}
	return body
}

func (b *pushBody) isSmall() bool { return b.maxBytes <= waitStepBytes }

func (b *pushBody) release() {
	for _, segment := range b.segments {
		bufferpool.Put(segment)
	}
	b.stopShrinkTimer()
	b.reservation.Release()
	b.releaseOverflow()
}

func (b *pushBody) stopShrinkTimer() {
	if b.shrinkTimer != nil {
		b.shrinkTimer.Stop()
	}
}

func (b *pushBody) releaseOverflow() {
	b.overflow.Release()
	b.overflow = nil
}

// readAll returns the body of request, which is valid until release. The caller releases b, also after an error.
func (b *pushBody) readAll(ctx context.Context, request Request) (_ []byte, err error) {
	if request.ContentLength > push.MaxBodyBytes {
		return nil, errBodyTooLarge
	}
	for {
		size := min(max(b.receivedBytes, initialBodyBytes), maxSegmentBytes, b.maxBytes-b.receivedBytes)
		if err = b.reserveSegment(ctx, size); err != nil {
			return nil, err
		}
		segment := bufferpool.Get(int(size))
		for int64(len(segment)) < size && err == nil {
			var count int
			count, err = request.Body.Read(segment[len(segment):size])
			segment = segment[:len(segment)+count]
		}
		b.segments = append(b.segments, segment)
		b.receivedBytes += int64(len(segment))
		switch {
		case b.receivedBytes > push.MaxBodyBytes:
			return nil, errBodyTooLarge
		case b.receivedBytes == request.ContentLength, errors.Is(err, io.EOF) && request.ContentLength < 0:
			b.releaseUnusedMemory()
			return b.joinSegments(), nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, status.Errorf(status.Unavailable, "timeout after %d bytes of the body", b.receivedBytes)
		case err != nil:
			// A proxy may have cut the body, and agents never retry a 400.
			return nil, status.Errorf(status.Unavailable, "the body ended after %d bytes: %w", b.receivedBytes, err)
		}
	}
}

// reserveSegment makes room for size more bytes.
func (b *pushBody) reserveSegment(ctx context.Context, size int64) error {
	if b.overflow != nil && b.receivedBytes+size <= b.overflowStart+b.overflow.GetBytes() {
		return nil
	}
	totalBytes := b.receivedBytes + size + pushOverheadBytes
	b.usedBytes.Store(totalBytes)
	// An upload that overtook the waiters segment by segment would take the memory that they need to finish, and so would
	// the first segments of hundreds of uploads that start together.
	manager := b.distributor.config.Memory
	classBytes, waiterCount := manager.GetUsage(memory.PushBody)
	isContended := waiterCount > 0 || b.receivedBytes == 0 && classBytes > manager.GetGuaranteedBytes(memory.PushBody)
	if b.reservation.GetBytes() >= totalBytes || !isContended && b.reservation.TryGrow(totalBytes) {
		b.releaseOverflow()
		return nil
	}
	b.stopShrinkTimer()
	stepEnd := (b.receivedBytes/waitStepBytes + 1) * waitStepBytes
	if err := b.waitForMemory(ctx, min(stepEnd, b.maxBytes)+pushOverheadBytes); err != nil {
		return status.Errorf(status.Unavailable, "no memory for the push on this node after %d bytes of the body: %w", b.receivedBytes, err)
	}
	b.shrinkTimer = time.AfterFunc(unusedMemoryTimeout, func() { b.reservation.Shrink(b.usedBytes.Load()) })
	return nil
}

// waitForMemory returns when the reservation has totalBytes, or when b has a new overflow.
func (b *pushBody) waitForMemory(ctx context.Context, totalBytes int64) error {
	defer func(start time.Time) { b.memoryWaitTime += time.Since(start) }(time.Now())
	timeout := bodyMemoryTimeout
	if b.isSmall() {
		timeout = smallBodyMemoryTimeout - b.memoryWaitTime
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if b.receivedBytes == 0 {
		return b.reservation.Grow(ctx, totalBytes, 0)
	}
	if b.overflow == nil {
		b.overflowStart = b.receivedBytes
	}
	granted, err := b.reservation.GrowOrOverflow(ctx, totalBytes, -b.receivedBytes, memory.OverflowRequest{
		Class: memory.BodyOverflow, Tenant: b.tenant, Bytes: b.maxBytes - b.overflowStart, AcceptsPartialGrant: b.maxBytes > push.MaxBodyBytes,
	}, overflowDelay)
	if err == nil {
		b.releaseOverflow()
		b.overflow = granted
	}
	return err
}

// releaseUnusedMemory fits the reservation to the complete body.
func (b *pushBody) releaseUnusedMemory() {
	b.stopShrinkTimer()
	totalBytes := b.receivedBytes + pushOverheadBytes
	b.usedBytes.Store(totalBytes)
	b.reservation.Shrink(totalBytes)
	if b.overflow != nil && b.reservation.TryGrow(totalBytes) {
		b.releaseOverflow()
	}
}

// joinSegments replaces the segments with one, and returns it.
func (b *pushBody) joinSegments() []byte {
	if len(b.segments) > 1 {
		joined := bufferpool.Get(int(b.receivedBytes))
		for _, segment := range b.segments {
			joined = append(joined, segment...)
			bufferpool.Put(segment)
		}
		b.segments = [][]byte{joined}
	}
	return b.segments[0]
}
