package plan

import (
	"context"

	"ringlog/internal/memory"
)

const (
	// labelClass is later than every class that a coordinator or a tail holds, and its holders never wait for the bucket.
	labelClass = memory.LocalScan
	// unaccountedLabelBytes is the memory for the labels of one entry that needs no reservation.
	unaccountedLabelBytes = 128 << 10
)

// LabelMemory accounts for the labels that a coordinator or a tail extracts from one entry. It belongs to one goroutine.
type LabelMemory struct {
	manager     *memory.Manager
	reservation *memory.Reservation
	// requiredBytes is the size that the current entry needs, or 0 if it has needed no reservation.
	requiredBytes int64
}

// RunWithLabelMemory calls run, and calls it again after a wait for memory if it returns the error of a wrapped checkpoint
// that lacked memory. run must then continue with the entry that was interrupted. The caller must not hold a CPU slot.
func RunWithLabelMemory(ctx context.Context, manager *memory.Manager, tenant string, run func(*LabelMemory) error) error {
	labels := &LabelMemory{manager: manager}
	defer labels.Release()
	return manager.RunWithRestart(ctx, memory.Request{Class: labelClass, Tenant: tenant}, func(reservation *memory.Reservation) error {
		labels.reservation = reservation
		return run(labels)
	})
}

// RunWithLabelMemory is the function of that name for the tenant of q.
func (q *Query) RunWithLabelMemory(ctx context.Context, run func(*LabelMemory) error) error {
	return RunWithLabelMemory(ctx, q.coordinator.config.Memory, q.tenant, run)
}

// WrapCheckpoint returns a checkpoint function that first reserves getLabelBytes(). It never waits for memory.
func (l *LabelMemory) WrapCheckpoint(getLabelBytes func() int64, checkpoint func() error) func() error {
	return func() error {
		if err := l.reserveBytes(getLabelBytes()); err != nil {
			return err
		}
		return checkpoint()
	}
}

// reserveBytes is satisfied with the whole reserve of the class for any size, as a task is.
func (l *LabelMemory) reserveBytes(size int64) error {
	if size <= max(l.requiredBytes, unaccountedLabelBytes) {
		return nil
	}
	l.requiredBytes = size + size/4
	if l.reservation.TryGrow(l.requiredBytes) || l.reservation.GetBytes() >= l.manager.GetMaxBytes(labelClass) {
		return nil
	}
	return l.reservation.NewRestartError(restartHeadroom*l.requiredBytes, 0)
}

// Release ends the reservation for an entry, once its result is accounted for.
func (l *LabelMemory) Release() {
	if l.requiredBytes > 0 {
		l.requiredBytes = 0
		l.reservation.Release()
	}
}
