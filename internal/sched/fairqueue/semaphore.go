// Package fairqueue provides a weighted semaphore whose waiters are served fairly by tenant.
//
// The next permit goes to the waiting tenant that holds the least weight. Among tenants that hold the same weight it
// goes to the one that has used the least weight × time, so a semaphore of CPU slots divides CPU time equally even
// when it has one slot. A tenant that holds nothing and waits for nothing has no state.
package fairqueue

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrQueueFull means that the tenant already has Config.MaxWaitersPerTenant waiting requests.
var ErrQueueFull = errors.New("the tenant's queue is full")

// Config configures a Semaphore.
type Config struct {
	// Capacity is the total weight that may be held at once.
	Capacity int64
	// MaxWeightPerTenant is the most that one tenant may hold, or 0 for Capacity. It keeps a reserve for other tenants
	// when permits are held for a long time.
	MaxWeightPerTenant int64
	// MaxWaitersPerTenant bounds the queue of each tenant. Use 0 only if the callers are themselves bounded.
	MaxWaitersPerTenant int
}

// Request describes one acquisition.
type Request struct {
	Tenant string
	// Weight is clamped to the range from 1 to the most that one tenant may hold.
	Weight int64
	// Priority orders the waiters of one tenant: the lowest value first, and equal values in arrival order.
	Priority int64
	// Tier orders waiters before fairness and Priority do: the lowest value first.
	Tier int
}

// Semaphore is a tenant-fair weighted semaphore. It is safe for concurrent use.
type Semaphore struct {
	config Config

	mutex       sync.Mutex
	heldWeight  int64
	waiterCount int
	tenants     map[string]*tenantState
	// waitingTenants holds the tenants that have at least one waiter.
	waitingTenants indexedHeap[*tenantState]
	// virtualTime is the highest usage at which a tenant was served. A tenant that starts to wait is raised to it, so
	// that idle time earns no credit.
	virtualTime  float64
	nextSequence uint64
}

type tenantState struct {
	heapIndex
	name       string
	heldWeight int64
	// usage is the weight × seconds of the released permits.
	usage float64
	// sequence is when the tenant was last served or started to wait.
	sequence uint64
	waiters  indexedHeap[*waiter]
}

func (t *tenantState) isBefore(other *tenantState) bool {
	return cmp.Or(cmp.Compare(t.heldWeight, other.heldWeight), cmp.Compare(t.usage, other.usage),
		cmp.Compare(t.sequence, other.sequence)) < 0
}

type waiter struct {
	heapIndex
	weight, priority int64
	sequence         uint64
	granted          chan struct{}
}

func (w *waiter) isBefore(other *waiter) bool {
	return cmp.Or(cmp.Compare(w.priority, other.priority), cmp.Compare(w.sequence, other.sequence)) < 0
}

// Permit is held weight. It belongs to one goroutine at a time. The zero value holds nothing.
type Permit struct {
	semaphore *Semaphore
	tenant    *tenantState
	weight    int64
	grantedAt time.Time
}

// New returns a semaphore of which no weight is held.
func New(config Config) *Semaphore {
	config.Capacity = max(config.Capacity, 1)
	config.MaxWeightPerTenant = min(cmp.Or(config.MaxWeightPerTenant, config.Capacity), config.Capacity)
	return &Semaphore{config: config, tenants: map[string]*tenantState{}}
}

// Acquire waits for request.Weight. It fails with ErrQueueFull or with the cause of ctx. A waiter is never overtaken
// because it is heavy, so a caller that already holds a permit of this semaphore must use TryAcquire.
func (s *Semaphore) Acquire(ctx context.Context, request Request) (Permit, error) {
	s.mutex.Lock()
	if permit, isGranted := s.grantIfUncontended(request); isGranted {
		s.mutex.Unlock()
		return permit, nil
	}
	tenant := s.getTenant(request.Tenant)
	if limit := s.config.MaxWaitersPerTenant; limit > 0 && len(tenant.waiters) >= limit {
		s.mutex.Unlock()
		return Permit{}, ErrQueueFull
	}
	queued := s.enqueue(tenant, request)
	s.grantWaiters()
	s.mutex.Unlock()
	return s.waitForGrant(ctx, tenant, queued)
}

// TryAcquire returns a permit if request.Weight is free and nothing waits.
func (s *Semaphore) TryAcquire(request Request) (Permit, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.grantIfUncontended(request)
}

// SetCapacity changes Config.Capacity, but not Config.MaxWeightPerTenant. It revokes no permit. A request that is
// heavier than capacity waits until the capacity rises.
func (s *Semaphore) SetCapacity(capacity int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.config.Capacity = capacity
	s.grantWaiters()
}

// GetLoad returns the held weight and the number of waiters.
func (s *Semaphore) GetLoad() (heldWeight int64, waiterCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.heldWeight, s.waiterCount
}

// Release returns the weight. Further calls do nothing.
func (p *Permit) Release() {
	s := p.semaphore
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.release(p.tenant, p.weight, time.Since(p.grantedAt))
	s.grantWaiters()
	s.deleteIfIdle(p.tenant)
	*p = Permit{}
}

// Yield releases the held permit p and waits for it again with the given priority. Unlike Release followed by Acquire,
// it keeps the tenant's usage, and the caller competes for the weight that it releases. After an error p holds nothing.
func (p *Permit) Yield(ctx context.Context, priority int64) error {
	s, tenant := p.semaphore, p.tenant
	s.mutex.Lock()
	s.release(tenant, p.weight, time.Since(p.grantedAt))
	queued := s.enqueue(tenant, Request{Weight: p.weight, Priority: priority})
	s.grantWaiters()
	s.mutex.Unlock()
	var err error
	*p, err = s.waitForGrant(ctx, tenant, queued)
	return err
}

func (s *Semaphore) waitForGrant(ctx context.Context, tenant *tenantState, queued *waiter) (Permit, error) {
	select {
	case <-queued.granted:
		return Permit{s, tenant, queued.weight, time.Now()}, nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-queued.granted:
		s.release(tenant, queued.weight, 0)
	default:
		s.dequeue(tenant, queued)
	}
	s.grantWaiters()
	s.deleteIfIdle(tenant)
	return Permit{}, context.Cause(ctx)
}

// The remaining methods require s.mutex.

func (s *Semaphore) clampWeight(weight int64) int64 {
	return min(max(weight, 1), s.config.MaxWeightPerTenant)
}

// hasRoom reports whether tenant, which is nil if it is idle, may be granted weight.
func (s *Semaphore) hasRoom(tenant *tenantState, weight int64) bool {
	return s.heldWeight+weight <= s.config.Capacity &&
		(tenant == nil || tenant.heldWeight+weight <= s.config.MaxWeightPerTenant)
}

func (s *Semaphore) takeSequence() uint64 {
	s.nextSequence++
	return s.nextSequence
}

func (s *Semaphore) getTenant(name string) *tenantState {
	tenant := s.tenants[name]
	if tenant == nil {
		tenant = &tenantState{name: name, usage: s.virtualTime}
		s.tenants[name] = tenant
	}
	return tenant
}

func (s *Semaphore) deleteIfIdle(tenant *tenantState) {
	if tenant.heldWeight == 0 && len(tenant.waiters) == 0 {
		delete(s.tenants, tenant.name)
	}
}

func (s *Semaphore) grantIfUncontended(request Request) (Permit, bool) {
	weight := s.clampWeight(request.Weight)
	if s.waiterCount > 0 || !s.hasRoom(s.tenants[request.Tenant], weight) {
		return Permit{}, false
	}
	tenant := s.getTenant(request.Tenant)
	s.grant(tenant, weight)
	return Permit{s, tenant, weight, time.Now()}, true
}

func (s *Semaphore) grant(tenant *tenantState, weight int64) {
	s.heldWeight += weight
	s.virtualTime = max(s.virtualTime, tenant.usage)
	tenant.heldWeight += weight
	tenant.sequence = s.takeSequence()
}

func (s *Semaphore) release(tenant *tenantState, weight int64, heldDuration time.Duration) {
	s.heldWeight -= weight
	tenant.heldWeight -= weight
	tenant.usage += float64(weight) * heldDuration.Seconds()
	if len(tenant.waiters) > 0 {
		heap.Fix(&s.waitingTenants, tenant.index)
	}
}

func (s *Semaphore) enqueue(tenant *tenantState, request Request) *waiter {
	queued := &waiter{
		weight: s.clampWeight(request.Weight), priority: request.Priority, sequence: s.takeSequence(),
		granted: make(chan struct{}),
	}
	if len(tenant.waiters) == 0 {
		tenant.usage, tenant.sequence = max(tenant.usage, s.virtualTime), queued.sequence
		heap.Push(&s.waitingTenants, tenant)
	}
	heap.Push(&tenant.waiters, queued)
	s.waiterCount++
	return queued
}

func (s *Semaphore) dequeue(tenant *tenantState, queued *waiter) {
	heap.Remove(&tenant.waiters, queued.index)
	s.waiterCount--
	if len(tenant.waiters) == 0 {
		heap.Remove(&s.waitingTenants, tenant.index)
	} else {
		heap.Fix(&s.waitingTenants, tenant.index)
	}
}

// findNextTenant returns the first waiting tenant whose next waiter is within Config.MaxWeightPerTenant, or nil. A
// tenant that waits for its own permits does not delay the others.
func (s *Semaphore) findNextTenant() (next *tenantState) {
	for index, tenant := range s.waitingTenants {
		if tenant.heldWeight+tenant.waiters[0].weight > s.config.MaxWeightPerTenant && s.config.MaxWeightPerTenant < s.config.Capacity {
			continue
		}
		if index == 0 {
			return tenant
		}
		if next == nil || tenant.isBefore(next) {
			next = tenant
		}
	}
	return next
}

func (s *Semaphore) grantWaiters() {
	for tenant := s.findNextTenant(); tenant != nil; tenant = s.findNextTenant() {
		next := tenant.waiters[0]
		if !s.hasRoom(tenant, next.weight) {
			return
		}
		s.grant(tenant, next.weight)
		s.dequeue(tenant, next)
		close(next.granted)
	}
}
