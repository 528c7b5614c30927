package tail

import (
	"context"

	"ringlog/internal/memory"
	"ringlog/internal/wait"
)

// entryMemory is the memory of an oversized entry. A nil *entryMemory holds nothing.
type entryMemory struct {
	reservation   *memory.Reservation
	requiredBytes int64
	// overflow, unless it is nil, replaces the reservation. Its holder waits for no other tail, so tails that hold all of
	// memory.Tail still send their entries.
	overflow *memory.Overflow
}

// tryAcquire reports whether the entry has requiredBytes. It never blocks.
func (m *entryMemory) tryAcquire() bool {
	return m.overflow != nil || m.reservation.TryGrow(m.requiredBytes)
}

// waitForGrant reports whether the entry got requiredBytes before ctx ended.
func (m *entryMemory) waitForGrant(ctx context.Context, tenant string, canOvercommit bool) bool {
	var err error
	if canOvercommit {
		request := memory.OverflowRequest{Class: memory.TailOverflow, Tenant: tenant, Bytes: m.requiredBytes}
		m.overflow, err = m.reservation.GrowOrOverflow(ctx, m.requiredBytes, 0, request, 0)
	} else {
		err = m.reservation.Grow(ctx, m.requiredBytes, 0)
	}
	return err == nil
}

// Release frees the memory. Further calls do nothing.
func (m *entryMemory) Release() {
	if m != nil {
		m.reservation.Release()
		m.overflow.Release()
		m.overflow = nil
	}
}

// sendMessage calls send. If the client takes over maxClientWait for an oversized entry, it calls t.Disconnect as soon as the tail
// of another tenant waits for that memory.
func (t *Tail) sendMessage(ctx context.Context, message Message, send func(Message) error) error {
	if message.reservation != nil && t.Disconnect != nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			for delay := maxClientWait; wait.Sleep(ctx, delay); delay = pollInterval {
				if t.service.memory.IsDelayingOtherTails(t.tenant) {
					t.Disconnect()
					return
				}
			}
		}()
	}
	return send(message)
}
