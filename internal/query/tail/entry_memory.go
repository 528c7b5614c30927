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
	// overcommitBytes is positive while the entry holds service.overcommit instead of the reservation.
	overcommitBytes int64
}

// tryAcquire reports whether the entry has requiredBytes. It never blocks.
func (m *entryMemory) tryAcquire() bool {
	return m.overcommitBytes > 0 || m.reservation.TryGrow(m.requiredBytes)
}

// waitForGrant reports whether the entry got requiredBytes before ctx ended. With canOvercommit, it takes service.overcommit if
// that is free first.
func (m *entryMemory) waitForGrant(ctx context.Context, canOvercommit bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	var waiter sync.WaitGroup
	if canOvercommit {
		waiter.Go(func() {
			select {
			case m.service.overcommit <- struct{}{}:
				m.overcommitBytes = max(m.requiredBytes, maxQueueBytes)
				m.service.memory.AddUnreservedBytes(m.overcommitBytes)
				cancel()
			case <-ctx.Done():
			}
		})
	}
	isReserved := m.reservation.Grow(ctx, m.requiredBytes, 0) == nil
	cancel()
	waiter.Wait()
	if isReserved {
		m.releaseOvercommit()
	}
	return isReserved || m.overcommitBytes > 0
}

func (m *entryMemory) releaseOvercommit() {
	if m.overcommitBytes > 0 {
		m.service.memory.AddUnreservedBytes(-m.overcommitBytes)
		m.overcommitBytes = 0
		<-m.service.overcommit
	}
}

// Release frees the memory. Further calls do nothing.
func (m *entryMemory) Release() {
	if m != nil {
		m.reservation.Release()
		m.releaseOvercommit()
	}
}
