package plan

import (
	"context"

	"ringlog/internal/sched"
)

// AcquireCPU is RunWithCPU for a step that also waits for tasks. The caller must release the slot.
func (q *Query) AcquireCPU(ctx context.Context) (*sched.Slot, error) {
	return q.coordinator.config.Scheduler.Acquire(ctx, q.getHeader(0).GetSlotRequest())
}
