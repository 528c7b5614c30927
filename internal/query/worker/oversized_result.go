package worker

import (
	"context"

	"ringlog/internal/query/wire"
	"ringlog/internal/sched/fairqueue"
)

// A task can wait only for the reserve of its class, but its result may be as large as that of a query: one long line, or a
// partial aggregate with all series. One task of a node at a time holds the permit for such a result, whose excess shrinks
// the cache. A task waits for the permit only while it holds nothing else, and the waiting tenants take turns.

// isOversized reports whether the result needs the permit, beside a reservation of reservedBytes.
func (t *Task) isOversized(reservedBytes int64) bool { return t.resultBytes > 2*reservedBytes }

// waitForPermit takes the permit if an earlier run has shown that the task needs it.
func (t *Task) waitForPermit(ctx context.Context) (err error) {
	maxBytes := t.worker.config.Memory.GetMaxBytes(t.getMemoryClass())
	if !t.isOversized(maxBytes) {
		return nil
	}
	if t.permit, err = t.worker.oversizePermit.Acquire(ctx, fairqueue.Request{Tenant: t.header.Tenant}); err != nil {
		return err
	}
	t.hasPermit = true
	return t.updateOvercommit(maxBytes)
}

// updateOvercommit accounts for the part of an oversized result that exceeds reservedBytes. It never blocks.
func (t *Task) updateOvercommit(reservedBytes int64) error {
	if !t.hasPermit {
		t.permit, t.hasPermit = t.worker.oversizePermit.TryAcquire(fairqueue.Request{Tenant: t.header.Tenant})
	}
	if !t.hasPermit {
		return t.newRestartError()
	}
	t.setOvercommitBytes(max(min(t.resultBytes, t.GetMaxResultBytes())-reservedBytes, 0))
	return nil
}

func (t *Task) releasePermit() {
	if t.hasPermit {
		t.setOvercommitBytes(0)
		t.permit.Release()
		t.hasPermit = false
	}
}

func (t *Task) setOvercommitBytes(size int64) {
	t.worker.config.Memory.AddUnreservedBytes(size - t.overcommitBytes)
	t.overcommitBytes = size
}

// GetMaxResultBytes returns the size above which ReserveResult refuses the query.
func (t *Task) GetMaxResultBytes() int64 { return wire.GetMaxResultBytes(t.worker.config.Memory) }

// ReserveWorkingMemory is ReserveResult for data that the handler bounds itself, to little more than GetMaxResultBytes. The
// size of that depends on how the entries are stored, so it must not decide whether the query is refused.
func (t *Task) ReserveWorkingMemory(size int64) error {
	return t.ReserveResult(min(size, t.GetMaxResultBytes()))
}
