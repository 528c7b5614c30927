package admission

import (
	"context"
	"slices"
	"sync"

	"ringlog/internal/status"
)

// capacityPerWaiter bounds the number of waiters, each of which holds a connection and its goroutines.
const capacityPerWaiter = 64 << 10

// ErrQueueFull means that a push found no memory, and that its tenant already has its share of the waiters.
var ErrQueueFull = status.Errorf(status.Unavailable, "too many pushes of this tenant are waiting for memory on this node")

// MemoryBudget bounds the memory of the pushes in progress. It is safe for concurrent use.
//
// A reservation lasts as long as a client takes to send its body, so a fair queue alone would let one tenant's slow
// uploads block all others. Here a tenant that already holds memory gets more only while it then holds no more than
// stays free, and a request that fits overtakes those that do not. The waiters are shared by the same rule.
type MemoryBudget struct {
	capacity int64

	mutex     sync.Mutex
	heldBytes int64
	tenants   map[string]tenantMemory
	waiters   []*memoryWaiter
}

type tenantMemory struct {
	heldBytes   int64
	waiterCount int
}

type memoryWaiter struct {
	reservation *Reservation
	byteCount   int64
	granted     chan struct{}
}

// Reservation is the memory that one push holds. It belongs to one goroutine.
type Reservation struct {
	budget    *MemoryBudget
	tenant    string
	heldBytes int64
}

// NewMemoryBudget returns a budget of capacity bytes.
func NewMemoryBudget(capacity int64) *MemoryBudget {
	return &MemoryBudget{capacity: capacity, tenants: map[string]tenantMemory{}}
}

// GetHeldBytes returns the sum of all reservations.
func (b *MemoryBudget) GetHeldBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.heldBytes
}

// NewReservation returns an empty reservation for tenant.
func (b *MemoryBudget) NewReservation(tenant string) *Reservation {
	return &Reservation{budget: b, tenant: tenant}
}

// TryGrow raises the reservation to byteCount if that is possible without waiting.
func (r *Reservation) TryGrow(byteCount int64) bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.budget.tryGrant(r, byteCount)
}

// Grow raises the reservation to byteCount. Its error is status.Unavailable. A request for more than three quarters
// of the capacity reserves that much, so that any push can proceed and other tenants keep a quarter.
func (r *Reservation) Grow(ctx context.Context, byteCount int64) error {
	b := r.budget
	b.mutex.Lock()
	if b.tryGrant(r, byteCount) {
		b.mutex.Unlock()
		return nil
	}
	if freeCount := int(b.capacity/capacityPerWaiter) - len(b.waiters); b.tenants[r.tenant].waiterCount > freeCount {
		b.mutex.Unlock()
		return ErrQueueFull
	}
	waiter := &memoryWaiter{reservation: r, byteCount: byteCount, granted: make(chan struct{})}
	b.waiters = append(b.waiters, waiter)
	b.adjust(r.tenant, 0, 1)
	b.mutex.Unlock()

	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := slices.Index(b.waiters, waiter); index >= 0 {
		b.waiters = slices.Delete(b.waiters, index, index+1)
		b.adjust(r.tenant, 0, -1)
	}
	return status.Errorf(status.Unavailable, "no memory for the push on this node: %w", ctx.Err())
}

// Release returns the reserved memory.
func (r *Reservation) Release() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.adjust(r.tenant, -r.heldBytes, 0)
	r.heldBytes = 0
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *memoryWaiter) bool {
		if !b.tryGrant(waiter.reservation, waiter.byteCount) {
			return false
		}
		b.adjust(waiter.reservation.tenant, 0, -1)
		close(waiter.granted)
		return true
	})
}

// tryGrant requires b.mutex.
func (b *MemoryBudget) tryGrant(r *Reservation, byteCount int64) bool {
	increase := min(byteCount, b.capacity*3/4) - r.heldBytes
	if increase <= 0 {
		return true
	}
	freeBytes, tenantBytes := b.capacity-b.heldBytes-increase, b.tenants[r.tenant].heldBytes
	// A push that has started may finish: its memory is released no sooner if it waits.
	isWithinShare := tenantBytes == 0 || r.heldBytes > 0 || tenantBytes+increase <= freeBytes
	if freeBytes < 0 || !isWithinShare {
		return false
	}
	r.heldBytes += increase
	b.adjust(r.tenant, increase, 0)
	return true
}

// adjust requires b.mutex.
func (b *MemoryBudget) adjust(tenant string, byteCount int64, waiterCount int) {
	b.heldBytes += byteCount
	memory := b.tenants[tenant]
	if memory = (tenantMemory{memory.heldBytes + byteCount, memory.waiterCount + waiterCount}); memory == (tenantMemory{}) {
		delete(b.tenants, tenant)
	} else {
		b.tenants[tenant] = memory
	}
}
