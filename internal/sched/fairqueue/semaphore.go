// Package fairqueue orders the waiters for a resource fairly by tenant.
//
// The next grant goes to the waiting tenant that would then hold the least weight. Among equal tenants it goes to the one with
// the least usage, so a queue for CPU slots divides CPU time equally even when there is one slot. A tenant that holds nothing
// and waits for nothing has no state.
package fairqueue

import (
	"context"
	"sync"
)

// Config configures a Semaphore.
type Config struct {
	// Capacity is the total weight that may be held at once.
	Capacity int64
	// TenantCapacity, if positive, is the part of it that one tenant may hold. It requires requests of weight 1 and of one tier.
	TenantCapacity int64
}

// Request describes one acquisition.
type Request struct {
	Tenant string
	// Weight is clamped by a Semaphore to the range from 1 to its capacity.
	Weight int64
	// Priority orders the waiters of one tenant: the lowest value first, and equal values in arrival order.
	Priority int64
	// Tier orders waiters before fairness and Priority do: the lowest value first.
	Tier int
	// IsDemoted means that the tenant's later requests can precede this one without a limit. See Queue.AddPromotionCredit.
	IsDemoted bool
}

// Semaphore is a tenant-fair weighted semaphore. It is safe for concurrent use.
type Semaphore struct {
	mutex                                sync.Mutex
	capacity, tenantCapacity, heldWeight int64
	queue                                Queue
	sequence                             uint64
}

// Permit is held weight. It belongs to one goroutine at a time. The zero value holds nothing.
type Permit struct {
	semaphore *Semaphore
	waiter    *Waiter
}

// New returns a semaphore of which no weight is held.
func New(config Config) *Semaphore {
	return &Semaphore{capacity: max(config.Capacity, 1), tenantCapacity: config.TenantCapacity}
}

// Acquire waits for request.Weight, and fails only with the cause of ctx. The caller must hold no other permit of s.
func (s *Semaphore) Acquire(ctx context.Context, request Request) (Permit, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request.Weight = min(max(request.Weight, 1), s.capacity)
	s.sequence++
	waiter := s.queue.Enqueue(request, s.sequence, 0)
	s.grantWaiters()
	if err := s.queue.Wait(ctx, waiter, &s.mutex); err != nil {
		s.grantWaiters()
		return Permit{}, err
	}
	return Permit{s, waiter}, nil
}

// TryAcquire is Acquire if that would not wait, and otherwise returns false.
func (s *Semaphore) TryAcquire(request Request) (_ Permit, isGranted bool) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	// Queue.Wait prefers a grant to the end of its context.
	permit, err := s.Acquire(ctx, request)
	return permit, err == nil
}

// Release returns the weight. Further calls do nothing.
func (p *Permit) Release() {
	s := p.semaphore
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heldWeight -= p.waiter.Weight
	s.queue.Release(p.waiter.Tenant, p.waiter.Weight, 0)
	s.grantWaiters()
	*p = Permit{}
}

// grantWaiters requires s.mutex.
func (s *Semaphore) grantWaiters() {
	for next := s.queue.GetNext(); next != nil && s.heldWeight+next.Weight <= s.capacity; next = s.queue.GetNext() {
		if s.tenantCapacity > 0 && next.GetTotalWeight() > s.tenantCapacity {
			return // No other waiting tenant holds less.
		}
		s.heldWeight += next.Weight
		s.queue.Grant(next)
	}
}
