package worker

import (
	"context"

	"ringlog/internal/memory"
	"ringlog/internal/query/wire"
)

// A task can wait only for the reserve of its class, but its result may be as large as that of a query: one long line, or a
// partial aggregate with all series. The excess is in memory.TaskOverflow, for which a task waits only while it holds nothing else.

// isOversized reports whether the result needs an overflow, beside a reservation of reservedBytes.
func (t *Task) isOversized(reservedBytes int64) bool { return t.resultBytes > 2*reservedBytes }

func (t *Task) newOverflowRequest(reservedBytes int64) memory.OverflowRequest {
	excessBytes := max(min(t.resultBytes, t.GetMaxResultBytes())-reservedBytes, 0)
	return memory.OverflowRequest{Class: memory.TaskOverflow, Tenant: t.header.Tenant, Bytes: excessBytes}
}

// waitForOverflow does nothing unless an earlier run has shown that the result is oversized.
func (t *Task) waitForOverflow(ctx context.Context) (err error) {
	manager := t.worker.config.Memory
	if maxBytes := manager.GetMaxBytes(t.getMemoryClass()); t.isOversized(maxBytes) {
		t.overflow, err = manager.AcquireOverflow(ctx, t.newOverflowRequest(maxBytes))
	}
	return err
}

// growOverflow accounts for the part of an oversized result that exceeds reservedBytes. It never blocks.
func (t *Task) growOverflow(reservedBytes int64) error {
	request := t.newOverflowRequest(reservedBytes)
	if t.overflow != nil {
		t.overflow.Resize(request.Bytes)
	} else if t.overflow = t.worker.config.Memory.TryAcquireOverflow(request); t.overflow == nil {
		return errRestart
	}
	return nil
}

func (t *Task) releaseOverflow() {
	t.overflow.Release()
	t.overflow = nil
}

// GetMaxResultBytes returns the size above which ReserveResult refuses the query.
func (t *Task) GetMaxResultBytes() int64 { return wire.GetMaxResultBytes(t.worker.config.Memory) }

// ReserveWorkingMemory is ReserveResult for data that the handler bounds itself, to little more than GetMaxResultBytes. The
// size of that depends on how the entries are stored, so it must not decide whether the query is refused.
func (t *Task) ReserveWorkingMemory(size int64) error {
	return t.ReserveResult(min(size, t.GetMaxResultBytes()))
}
