package tail

import (
	"context"
	"sync"

	"ringlog/internal/memory"
)

// entryMemory is the memory of an entry of over maxUnreservedEntryBytes. A nil *entryMemory holds nothing.
type entryMemory struct {
	service       *Service
	reservation   *memory.Reservation
	requiredBytes int64
	// overdraftBytes is positive while the entry holds service.overdraft instead of the reservation.
	overdraftBytes int64
}

// tryAcquire reports whether the entry has requiredBytes. It never blocks.
func (m *entryMemory) tryAcquire() bool {
	return m.overdraftBytes > 0 || m.reservation.TryGrow(m.requiredBytes)
}

// waitForGrant reports whether the entry got requiredBytes before ctx ended. With canOverdraw, it takes service.overdraft if
// that is free first.
func (m *entryMemory) waitForGrant(ctx context.Context, canOverdraw bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	var waiter sync.WaitGroup
	if canOverdraw {
		waiter.Go(func() {
			select {
			case m.service.overdraft <- struct{}{}:
				m.overdraftBytes = max(m.requiredBytes, maxQueueBytes)
				m.service.memory.DisplaceCache(m.overdraftBytes)
				cancel()
			case <-ctx.Done():
			}
		})
	}
	isReserved := m.reservation.Grow(ctx, m.requiredBytes, 0) == nil
	cancel()
	waiter.Wait()
	if isReserved {
		m.releaseOverdraft()
	}
	return isReserved || m.overdraftBytes > 0
}

func (m *entryMemory) releaseOverdraft() {
	if m.overdraftBytes > 0 {
		m.service.memory.DisplaceCache(-m.overdraftBytes)
		m.overdraftBytes = 0
		<-m.service.overdraft
	}
}

// Release frees the memory. Further calls do nothing.
func (m *entryMemory) Release() {
	if m != nil {
		m.reservation.Release()
		m.releaseOverdraft()
	}
}
