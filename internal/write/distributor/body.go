package distributor

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/status"
	"ringlog/internal/write/admission"
)

const (
	// A body of unknown length is read into a buffer of initialBodyBytes that grows by bodyGrowthFactor.
	initialBodyBytes = 64 << 10
	bodyGrowthFactor = 4
	// pushOverheadBytes is reserved for the connection and goroutines of each push.
	pushOverheadBytes = 32 << 10

	memoryWaitInterval = 250 * time.Millisecond
	maxMemoryWait      = 5 * time.Second
)

// estimatePushMemory returns the memory of a body and of the records encoded from it, which are compressed less
// densely than gzip compresses.
func estimatePushMemory(bodyBytes int, encoding push.Encoding) int64 {
	if encoding != push.Identity && encoding != push.Snappy {
		return pushOverheadBytes + 4*int64(bodyBytes)
	}
	return pushOverheadBytes + 2*int64(bodyBytes)
}

var errBodyTooLarge = status.Errorf(status.TooLarge, "the body exceeds the limit of %d bytes; send smaller batches", push.MaxBodyBytes)

// reserveMemory raises reservation to byteCount, and adds the time that it waits to j.memoryWaitTime. It repeats the
// admission check while it waits, so that a backlog is refused soon after the node becomes overloaded. A full
// queue is overload too, and leaves a tenant only its baseline.
func (d *Distributor) reserveMemory(ctx context.Context, j *pushJob, reservation *admission.Reservation, byteCount int64) error {
	for !reservation.TryGrow(byteCount) {
		if err := d.checkWaiting(j, d.shedder.GetMaxUsage(time.Now())); err != nil {
			return err
		}
		start := time.Now()
		waitCtx, cancel := context.WithTimeout(ctx, memoryWaitInterval)
		j.state.waitingBodyBytes.Add(j.bodyBytes)
		err := reservation.Grow(waitCtx, byteCount)
		j.state.waitingBodyBytes.Add(-j.bodyBytes)
		cancel()
		j.memoryWaitTime += time.Since(start)
		if errors.Is(err, admission.ErrQueueFull) {
			return cmp.Or(d.checkWaiting(j, baselineUsage), err)
		}
		if err == nil || ctx.Err() != nil || j.memoryWaitTime >= maxMemoryWait {
			return err
		}
	}
	return nil
}

// readBody calls reserve with the total memory that the push needs, before it allocates that memory.
func readBody(request Request, reserve func(byteCount int64) error) (body *[]byte, err error) {
	if request.ContentLength > push.MaxBodyBytes {
		return nil, errBodyTooLarge
	}
	size := initialBodyBytes
	if request.ContentLength >= 0 {
		size = int(request.ContentLength)
	}
	for ; ; size = min(size*bodyGrowthFactor, push.MaxBodyBytes+1) {
		if err = reserve(estimatePushMemory(size, request.Encoding)); err != nil {
			return nil, err
		}
		body = growBuffer(body, size)
		for len(*body) < size && err == nil {
			var count int
			count, err = request.Body.Read((*body)[len(*body):size])
			*body = (*body)[:len(*body)+count]
		}
		switch {
		case len(*body) > push.MaxBodyBytes:
			return nil, errBodyTooLarge
		case int64(len(*body)) == request.ContentLength, errors.Is(err, io.EOF) && request.ContentLength < 0:
			return body, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, status.Errorf(status.Unavailable, "timeout after %d bytes of the body", len(*body))
		case err != nil:
			// A proxy may have cut the body, and agents never retry a 400.
			return nil, status.Errorf(status.Unavailable, "the body ended after %d bytes: %w", len(*body), err)
		}
	}
}
