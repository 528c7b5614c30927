package backup

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/parallel"
)

const (
	// maxParallelTransfers and maxTransferBytes bound the objects that a command holds in memory at once.
	maxParallelTransfers = 32
	maxTransferBytes     = 512 << 20
)

// Reporter receives the progress of a command. It is safe for concurrent use.
type Reporter struct {
	// Printf prints one line for the operator, and adds the newline.
	Printf func(format string, arguments ...any)
	// ObjectCount and Bytes count the objects that the command has copied or verified.
	ObjectCount, Bytes atomic.Int64
}

func (r *Reporter) addObject(data []byte) {
	r.ObjectCount.Add(1)
	r.Bytes.Add(int64(len(data)))
}

// transferLimiter enforces maxParallelTransfers and maxTransferBytes over all tasks of one command.
type transferLimiter struct{ bytes *semaphore.Weighted }

func newTransferLimiter() transferLimiter {
	return transferLimiter{semaphore.NewWeighted(maxTransferBytes)}
}

// runTransfer calls transfer, which holds an object of size bytes, when the limits allow it.
func (l transferLimiter) runTransfer(ctx context.Context, size int64, transfer func() error) error {
	weight := min(max(size, maxTransferBytes/maxParallelTransfers), maxTransferBytes)
	if err := l.bytes.Acquire(ctx, weight); err != nil {
		return err
	}
	defer l.bytes.Release(weight)
	return transfer()
}

// runInParallel calls task for each index below count, until the first error.
func runInParallel(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	return parallel.Runner{}.RunUntilError(ctx, count, maxParallelTransfers, task)
}

// transferEntries calls transfer for each of entries within the limits of a new transferLimiter, until the first error.
func transferEntries(ctx context.Context, entries []Entry, transfer func(context.Context, Entry) error) error {
	limiter := newTransferLimiter()
	return runInParallel(ctx, len(entries), func(ctx context.Context, index int) error {
		return limiter.runTransfer(ctx, entries[index].Size, func() error { return transfer(ctx, entries[index]) })
	})
}
