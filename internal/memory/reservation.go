package memory

import (
	"context"
	"sync"
	"time"
)

// Reservation is memory of one class that is charged to one tenant. It is safe for concurrent use. A nil *Reservation
// holds nothing, and grows without limit.
type Reservation struct {
	manager *Manager
	class   Class
	tenant  string
	// tier is the fairqueue.Request.Tier of its waits.
	tier int
	// The manager's mutex guards the remaining fields.
	reservedParts
	// grantTime is when a reservation of a class for tasks was last empty.
	grantTime time.Time
}

// reservedParts divides a size by its source: ordinaryBytes is from the reserve of the class or the shared pool,
// protectedBytes from the protected part, and overcommitBytes from the unused reserves of other classes.
type reservedParts struct{ ordinaryBytes, protectedBytes, overcommitBytes int64 }

func (p reservedParts) sumBytes() int64 {
	return p.ordinaryBytes + p.protectedBytes + p.overcommitBytes
}

// NewReservation returns a reservation of 0 bytes.
func (m *Manager) NewReservation(class Class, tenant string) *Reservation {
	if m == nil {
		return nil
	}
	if class.isForStorage() {
		tenant = ""
	}
	return &Reservation{manager: m, class: class, tenant: tenant}
}

// GetBytes returns the size of the reservation.
func (r *Reservation) GetBytes() int64 {
	if r == nil {
		return 0
	}
	r.manager.mutex.Lock()
	defer r.manager.mutex.Unlock()
	return r.sumBytes()
}

// IsDepletingProtectedPart reports whether r is in the protected part of its class, of which less than half is free.
func (r *Reservation) IsDepletingProtectedPart() bool {
	if r == nil {
		return false
	}
	m := r.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return r.protectedBytes > 0 && m.classes[r.class].freeProtectedBytes < m.getShare(classTable[r.class].protected)/2
}

// TryGrow raises the size to totalBytes, and reports whether the reservation now has at least that size. It never blocks,
// and may exceed GetMaxBytes. If it fails, the caller frees memory, refuses its request, or releases the reservation and
// waits in Reserve.
func (r *Reservation) TryGrow(totalBytes int64) bool {
	if r == nil {
		return true
	}
	m := r.manager
	defer m.store.applyCapacity()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	size := totalBytes - r.sumBytes()
	return size <= 0 || m.tryAllocate(r, size)
}

// Grow waits until the size is totalBytes, and fails only with the cause of ctx. Holders that all wait to grow deadlock, so a
// caller whose reservation is not empty must have another way to finish, and then cancel ctx.
func (r *Reservation) Grow(ctx context.Context, totalBytes, priority int64) error {
	if r == nil {
		return nil
	}
	m := r.manager
	defer m.store.applyCapacity()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.waitForBytes(ctx, r, totalBytes-r.sumBytes(), priority)
}

// Shrink lowers the size to at most totalBytes.
func (r *Reservation) Shrink(totalBytes int64) {
	if r == nil {
		return
	}
	m := r.manager
	defer m.store.applyCapacity()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	size := r.sumBytes() - max(totalBytes, 0)
	if size <= 0 {
		return
	}
	overcommitBytes := min(size, r.overcommitBytes)
	protectedBytes := min(size-overcommitBytes, r.protectedBytes)
	m.resizeReservation(r, reservedParts{
		ordinaryBytes: overcommitBytes + protectedBytes - size, protectedBytes: -protectedBytes, overcommitBytes: -overcommitBytes,
	})
	queue := &m.classes[r.class].queue
	var holdTime time.Duration
	if r.class.isForTasks() && r.sumBytes() == 0 {
		holdTime = time.Since(r.grantTime)
	}
	queue.Release(queue.FindTenant(r.tenant), size, holdTime)
	m.grantWaiters()
}

// Release is Shrink(0). Further calls do nothing.
func (r *Reservation) Release() { r.Shrink(0) }

// responseScope holds the reservations that end with a response.
type responseScope struct {
	mutex        sync.Mutex
	reservations []*Reservation
}

type responseScopeKey struct{}

// WithResponseScope returns a context for one request. Its handler calls release after the last byte of the response.
func WithResponseScope(ctx context.Context) (_ context.Context, release func()) {
	scope := &responseScope{}
	return context.WithValue(ctx, responseScopeKey{}, scope), func() {
		scope.mutex.Lock()
		defer scope.mutex.Unlock()
		for _, reservation := range scope.reservations {
			reservation.Release()
		}
		scope.reservations = nil
	}
}

// ReleaseAfterResponse keeps a result charged while a client reads it. Without WithResponseScope in ctx, it is Release.
// It must be called before the request's handler returns.
func (r *Reservation) ReleaseAfterResponse(ctx context.Context) {
	scope, hasScope := ctx.Value(responseScopeKey{}).(*responseScope)
	if !hasScope {
		r.Release()
		return
	}
	scope.mutex.Lock()
	defer scope.mutex.Unlock()
	scope.reservations = append(scope.reservations, r)
}
