package distributor

import (
	"context"
	"errors"
	"io"
	"os"

	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/push"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/status"
)

const (
	// A body's buffer starts with at most initialBodyBytes, and grows by bodyGrowthFactor when it is full. A client that
	// stalls therefore holds memory only in proportion to what it has sent, whatever length it declares.
	initialBodyBytes = 32 << 10
	bodyGrowthFactor = 8
	// pushOverheadBytes is reserved for the connection and goroutines of each push.
	pushOverheadBytes = 32 << 10
)

var errBodyTooLarge = status.Errorf(status.TooLarge, "the body exceeds the limit of %d bytes; send smaller batches", push.MaxBodyBytes)

// pushBody is the received part of a body, and its memory.
type pushBody struct {
	data          []byte
	reservations  []*memory.Reservation
	reservedBytes int64
}

func (b *pushBody) release() {
	bufferpool.Put(b.data)
	for _, reservation := range b.reservations {
		reservation.Release()
	}
}

// growBody gives body room for size bytes. The timeout ends a deadlock of bodies that all wait to grow.
func (d *Distributor) growBody(ctx context.Context, tenant string, body *pushBody, size int) error {
	// The largest bodies can exceed the class on a small node. They must not wait for all other bodies to end.
	totalBytes := min(int64(size)+pushOverheadBytes, d.config.Memory.GetMaxBytes(memory.PushBody)*2/3)
	request := memory.Request{Class: memory.PushBody, Tenant: tenant, Bytes: totalBytes - body.reservedBytes, Priority: -int64(size)}
	reservation, isGranted := d.config.Memory.TryReserve(request)
	if !isGranted {
		waitContext, cancel := context.WithTimeout(ctx, 2*maxWindowWait)
		defer cancel()
		var err error
		if reservation, err = d.config.Memory.Reserve(waitContext, request); err != nil {
			return status.Errorf(status.Unavailable, "no memory for %d bytes of the push on this node: %w", size, err)
		}
	}
	body.data = bufferpool.Grow(body.data, size)
	body.reservations = append(body.reservations, reservation)
	body.reservedBytes = totalBytes
	return nil
}

// readBody reads the body of request. The caller releases body, also after an error.
func (d *Distributor) readBody(ctx context.Context, request Request, body *pushBody) (err error) {
	if request.ContentLength > push.MaxBodyBytes {
		return errBodyTooLarge
	}
	for {
		size := push.MaxBodyBytes + 1
		if request.ContentLength >= 0 {
			size = int(request.ContentLength)
		}
		for size > initialBodyBytes && size/bodyGrowthFactor > len(body.data) {
			size /= bodyGrowthFactor
		}
		if err = d.growBody(ctx, request.Tenant, body, size); err != nil {
			return err
		}
		for len(body.data) < size && err == nil {
			var count int
			count, err = request.Body.Read(body.data[len(body.data):size])
			body.data = body.data[:len(body.data)+count]
		}
		switch {
		case len(body.data) > push.MaxBodyBytes:
			return errBodyTooLarge
		case int64(len(body.data)) == request.ContentLength, errors.Is(err, io.EOF) && request.ContentLength < 0:
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return status.Errorf(status.Unavailable, "timeout after %d bytes of the body", len(body.data))
		case err != nil:
			// A proxy may have cut the body, and agents never retry a 400.
			return status.Errorf(status.Unavailable, "the body ended after %d bytes: %w", len(body.data), err)
		}
	}
}

// reserveDecodeMemory waits for the memory to decode a push of at most sizeLimit bytes. The holder of a body may wait
// only for the guaranteed size, so larger pushes are decoded one at a time, until the caller releases turn.
func (d *Distributor) reserveDecodeMemory(
	ctx context.Context, tenant string, sizeLimit int,
) (reservation *memory.Reservation, turn fairqueue.Permit, err error) {
	size := push.EstimateMemory(sizeLimit)
	// Half of the guaranteed size stays for the small pushes of other tenants.
	sharedSize := d.config.Memory.GetGuaranteedBytes(memory.Push) / 2
	if size > sharedSize {
		if turn, err = d.largeDecodes.Acquire(ctx, fairqueue.Request{Tenant: tenant}); err != nil {
			return nil, turn, err
		}
	}
	reservation, err = d.config.Memory.Reserve(ctx, memory.Request{Class: memory.Push, Tenant: tenant, Bytes: min(size, sharedSize)})
	if err != nil {
		turn.Release()
		return nil, turn, err
	}
	// If this fails, the excess comes from the margin between the budget and the memory limit.
	reservation.TryGrow(size)
	return reservation, turn, nil
}
