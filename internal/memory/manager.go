// Package memory divides a node's memory. Whatever holds more than some kilobytes reserves them first.
//
// Each Class has a reserve, and borrows from one shared pool beyond it. The reserves and the pool add up to less than the
// budget, and the cache takes a part of whatever is not reserved at the moment. Within a class, the tenant that would hold
// the least is served first. A fair order is not enough where holders stay for seconds, so a class also has a protected
// part, of which a tenant gets only so much that its total in the class is at most half of what is free there.
// That part is too small for a whole task or result. So if one tenant holds a class or the pool, the others overcommit the
// reserves that other classes do not use, up to GetIsolatedBytes. All reservations together stay within the budget.
// Query tasks, of which any number of tenants can hold a class for minutes, use a TaskReservation.
//
// There is no deadlock if every task obeys the rule on Class. A request within GetGuaranteedBytes needs only that the
// holders of its own class finish, and those wait only for later classes. A larger request also needs the shared pool, but
// its task holds nothing of that pool, it queues behind the smaller ones, and other classes stop borrowing while it waits.
// An overcommit delays a request only while all reserves are in use, including those of the classes that wait for nothing.
//
// A nil *Manager grants a nil *Reservation at once and caches nothing, which suits the deterministic simulation.
package memory

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/sched/fairqueue"
)

// DefaultLimitBytes is the memory limit of a node that has no other. A nil *Manager reports its sizes.
const DefaultLimitBytes = 1 << 30

// Request describes a reservation.
type Request struct {
	Class Class
	// Tenant does not count in the classes of storage work.
	Tenant string
	Bytes  int64
	// Priority orders the waiters of one class and tenant, lowest first.
	Priority int64
}

// Manager hands out reservations. It is safe for concurrent use.
type Manager struct {
	limitBytes int64
	store      *cacheStore

	mutex    sync.Mutex
	classes  [classCount]classState
	sequence uint64
	// freeSharedBytes is the part of the shared pool that no class has borrowed.
	freeSharedBytes int64
	// freeUnprotectedBytes is the shared pool and the reserves of all classes, less their use and all overcommits.
	freeUnprotectedBytes           int64
	reservedBytes, overcommitBytes int64
	overflows                      [overflowClassCount]overflowState
}

type classState struct {
	queue fairqueue.Queue
	// pending holds the reservation of each waiter in queue.
	pending map[*fairqueue.Waiter]*Reservation
	// freeBytes is the unused part of the reserve. It is negative while the class borrows.
	freeBytes, freeProtectedBytes  int64
	reservedBytes, overcommitBytes int64
}

// fitsProtectedPart reports whether a tenant that would hold totalBytes in the class may use its protected part.
func (s *classState) fitsProtectedPart(totalBytes int64) bool {
	return totalBytes <= s.freeProtectedBytes/2
}

// NewManager returns the manager of a process whose resident memory must stay below limitBytes. The caller must Close it.
func NewManager(limitBytes int64) *Manager {
	m := &Manager{limitBytes: limitBytes}
	m.store = newCacheStore(m.GetBudgetBytes())
	m.freeSharedBytes = m.getShare(sharedPercent)
	m.freeUnprotectedBytes = m.freeSharedBytes
	for class, share := range classTable {
		m.freeUnprotectedBytes += m.getShare(share.reserve)
		m.classes[class] = classState{
			freeBytes: m.getShare(share.reserve), freeProtectedBytes: m.getShare(share.protected),
			pending: map[*fairqueue.Waiter]*Reservation{}, queue: fairqueue.Queue{IgnoresRequestedWeight: Class(class).isForTasks()},
		}
	}
	for class := range m.overflows {
		m.overflows[class].tenantBytes = map[string]int64{}
	}
	return m
}

// Close stops the expiry of cache entries.
func (m *Manager) Close() { m.store.entries.StopAllGoroutines() }

// GetBudgetBytes returns the memory for reservations and the cache. The rest of the limit is for garbage, goroutine stacks,
// connections and the program itself.
func (m *Manager) GetBudgetBytes() int64 {
	if m == nil {
		return DefaultLimitBytes / 8 * 5
	}
	return m.limitBytes / 8 * 5
}

// GetMaxLineBytes returns the length of the longest line that a push may store, which is 1/64 of the limit. A line cannot be
// divided, and each running query or merge holds several copies of it outside its reservation.
func (m *Manager) GetMaxLineBytes() int64 { return m.GetBudgetBytes() / 40 }

// GetGuaranteedBytes returns the size of a reservation that is granted whatever the other classes hold.
func (m *Manager) GetGuaranteedBytes(class Class) int64 { return m.getShare(classTable[class].reserve) }

// GetIsolatedBytes returns the size of a reservation that is granted whatever one other tenant holds. It is 0 for a class
// that has only its protected part for that.
func (m *Manager) GetIsolatedBytes(class Class) int64 { return m.getShare(classTable[class].isolated) }

// GetMaxBytes returns the size of the largest reservation that Reserve makes.
func (m *Manager) GetMaxBytes(class Class) int64 {
	if share := classTable[class]; share.hasLargeWaits {
		return m.getShare(share.reserve + share.maxBorrowed)
	}
	return m.GetGuaranteedBytes(class)
}

// GetAvailableBytes is GetMaxBytes without the part of the shared pool that uploads hold now, which can take minutes to end.
func (m *Manager) GetAvailableBytes(class Class) int64 {
	if m == nil {
		return m.GetMaxBytes(class)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getAvailableBytes(class)
}

// GetAvailableBytesExcludingFlush is GetAvailableBytes without the most that flushes borrow, which they hold while the bucket is unreachable.
// It suits a class that may borrow the whole shared pool.
func (m *Manager) GetAvailableBytesExcludingFlush(class Class) int64 {
	return m.GetAvailableBytes(class) - m.getShare(classTable[Flush].maxBorrowed)
}

// getShare rounds so that the share of a sum is the sum of the shares.
func (m *Manager) getShare(percent float64) int64 { return m.GetBudgetBytes() / 200 * int64(2*percent) }

// Reserve waits for request.Bytes, and fails only with the cause of ctx. It lowers the size to GetMaxBytes, so a caller
// whose size follows from a user's input must refuse or divide a larger one. The caller must not hold a CPU slot.
func (m *Manager) Reserve(ctx context.Context, request Request) (*Reservation, error) {
	if m == nil || ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	reservation := m.NewReservation(request.Class, request.Tenant)
	if err := reservation.Grow(ctx, min(request.Bytes, m.GetMaxBytes(request.Class)), request.Priority); err != nil {
		return nil, err
	}
	return reservation, nil
}

// TryReserve is NewReservation followed by TryGrow. It never blocks.
func (m *Manager) TryReserve(request Request) (_ *Reservation, isGranted bool) {
	reservation := m.NewReservation(request.Class, request.Tenant)
	return reservation, reservation.TryGrow(request.Bytes)
}

// AddUnreservedBytes records deltaBytes of memory outside reservations, and resizes the cache. It never blocks. The caller enforces
// its own limit; one that can wait uses AcquireOverflow instead.
func (m *Manager) AddUnreservedBytes(deltaBytes int64) {
	if m == nil {
		return
	}
	defer m.store.applyCapacity()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addUnreservedBytes(deltaBytes)
}

// GetUsage returns the reserved bytes and the number of waiters of class.
func (m *Manager) GetUsage(class Class) (reservedBytes int64, waiterCount int) {
	if m == nil {
		return 0, 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.classes[class].reservedBytes, m.classes[class].queue.CountWaiters()
}

// IsDelayingOthers reports whether results of tenant hold memory without which a waiter of another tenant cannot proceed.
func (m *Manager) IsDelayingOthers(tenant string) bool {
	if m == nil {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, resultClass := range []Class{LogResult, Aggregate} {
		results := &m.classes[resultClass]
		if results.queue.FindTenant(tenant).GetHeldWeight() == 0 {
			continue
		}
		for class := range classCount {
			queue := &m.classes[class].queue
			next := queue.GetNext()
			canBorrow := classTable[class].maxBorrowed > 0
			if next != nil && next.Tenant != queue.FindTenant(tenant) &&
				(class == resultClass || results.freeBytes < 0 && canBorrow && next.Weight > m.GetGuaranteedBytes(class)) {
				return true
			}
		}
	}
	return false
}

// IsDelayingOtherTails reports whether tenant holds memory of the class Tail for which another tenant waits within its own limit.
func (m *Manager) IsDelayingOtherTails(tenant string) bool {
	if m == nil {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queue := &m.classes[Tail].queue
	holder, next := queue.FindTenant(tenant), queue.GetNext()
	return holder.GetHeldWeight() > 0 && next != nil && next.Tenant != holder && next.GetTotalWeight() <= m.GetIsolatedBytes(Tail)
}

// IsDelayingOtherPushes reports whether a tenant other than tenant is next in Push, or waits for DecodeOverflow while tenant holds it.
func (m *Manager) IsDelayingOtherPushes(tenant string) bool {
	if m == nil {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queue, turn := &m.classes[Push].queue, &m.overflows[DecodeOverflow]
	if next := queue.GetNext(); next != nil && next.Tenant != queue.FindTenant(tenant) {
		return true
	}
	return len(turn.holders) > 0 && turn.holders[0].request.Tenant == tenant &&
		slices.ContainsFunc(turn.waiters, func(waiter *Overflow) bool { return waiter.request.Tenant != tenant })
}

// The remaining methods require m.mutex.

func (m *Manager) addUnreservedBytes(deltaBytes int64) {
	m.store.unreservedBytes += deltaBytes
	m.store.setUnreservedBytes(m.GetBudgetBytes() - m.reservedBytes)
}

// waitForBytes adds size bytes to reservation. It unlocks m.mutex while it waits.
func (m *Manager) waitForBytes(ctx context.Context, reservation *Reservation, size, priority int64) error {
	class := reservation.class
	state := &m.classes[class]
	if size <= 0 || state.queue.CountWaiters() == 0 && m.tryAllocate(reservation, size) {
		return nil
	}
	// The queue of tasks ignores sizes, so a small task would wait behind a large one for a part that the latter cannot use.
	if class.isForTasks() && state.fitsProtectedPart(state.queue.FindTenant(reservation.tenant).GetHeldWeight()+size) {
		m.resizeReservation(reservation, reservedParts{protectedBytes: size})
		state.queue.Hold(reservation.tenant, size)
		return nil
	}
	m.sequence++
	queued := fairqueue.Request{Tenant: reservation.tenant, Weight: size, Priority: priority, Tier: reservation.tier}
	if size > max(m.GetGuaranteedBytes(class), m.GetIsolatedBytes(class)) && !class.isForStorage() {
		queued.Tier = 1
	}
	waiter := state.queue.Enqueue(queued, m.sequence, 0)
	state.pending[waiter] = reservation
	defer delete(state.pending, waiter)
	m.grantWaiters()
	err := state.queue.Wait(ctx, waiter, &m.mutex)
	if err != nil {
		m.grantWaiters()
	}
	return err
}

func (m *Manager) getAvailableBytes(class Class) int64 {
	borrowedByUploads := max(-m.classes[PushBody].freeBytes, 0)
	return min(m.GetMaxBytes(class), m.GetGuaranteedBytes(class)+m.getShare(sharedPercent)-borrowedByUploads)
}

func (m *Manager) isWithinBorrowLimit(class Class, size int64) bool {
	return size <= m.classes[class].freeBytes+m.getShare(classTable[class].maxBorrowed)
}

// getBorrowableBytes returns what a request of class with the given sequence may take from the shared pool. Among
// classes of one rank, the oldest request borrows first, unless it must wait for uploads anyway.
func (m *Manager) getBorrowableBytes(class Class, sequence uint64) int64 {
	for other := range classCount {
		next := m.classes[other].queue.GetNext()
		if other == class || next == nil || !m.isWithinBorrowLimit(other, next.Weight) || next.Weight > m.getAvailableBytes(other) {
			continue
		}
		if cmp.Or(cmp.Compare(other.getBorrowingRank(), class.getBorrowingRank()), cmp.Compare(next.Sequence, sequence)) < 0 {
			return 0
		}
	}
	return m.freeSharedBytes
}

// allocate adds size bytes to reservation if they fit. totalBytes is what its tenant would then hold in the class.
func (m *Manager) allocate(reservation *Reservation, size, totalBytes int64, sequence uint64) bool {
	state := &m.classes[reservation.class]
	fitsProtectedPart := state.fitsProtectedPart(totalBytes)
	switch {
	case fitsProtectedPart && (state.queue.CountWaiters() > 0 || size > m.freeUnprotectedBytes):
		// The reserve drains for the waiters.
		m.resizeReservation(reservation, reservedParts{protectedBytes: size})
	case size > m.freeUnprotectedBytes:
		return false
	case size <= state.freeBytes,
		m.isWithinBorrowLimit(reservation.class, size) && size <= max(state.freeBytes, 0)+m.getBorrowableBytes(reservation.class, sequence):
		m.resizeReservation(reservation, reservedParts{ordinaryBytes: size})
	case fitsProtectedPart:
		m.resizeReservation(reservation, reservedParts{protectedBytes: size})
	case m.canOvercommit(reservation, size, totalBytes):
		m.resizeReservation(reservation, reservedParts{overcommitBytes: size})
	default:
		return m.allocateBesideFlushes(reservation, size, sequence)
	}
	return true
}

// allocateBesideFlushes lets results overcommit what they lack only because flushes have borrowed it. Those hold their memory for
// as long as the bucket is unreachable.
func (m *Manager) allocateBesideFlushes(reservation *Reservation, size int64, sequence uint64) bool {
	class := reservation.class
	if class != LogResult && class != Aggregate || !m.isWithinBorrowLimit(class, size+m.classes[class].overcommitBytes) {
		return false
	}
	ordinaryBytes := max(m.classes[class].freeBytes, 0) + m.getBorrowableBytes(class, sequence)
	overcommitBytes := size - ordinaryBytes
	if overcommitBytes+m.classes[LogResult].overcommitBytes+m.classes[Aggregate].overcommitBytes > -m.classes[Flush].freeBytes ||
		m.overcommitBytes+overcommitBytes > m.getShare(maxOvercommitPercent) {
		return false
	}
	m.resizeReservation(reservation, reservedParts{ordinaryBytes: ordinaryBytes, overcommitBytes: overcommitBytes})
	return true
}

// canOvercommit reports whether the class, without its largest other holder, stays within its isolated size.
func (m *Manager) canOvercommit(reservation *Reservation, size, totalBytes int64) bool {
	state, isolatedBytes := &m.classes[reservation.class], m.GetIsolatedBytes(reservation.class)
	return totalBytes <= isolatedBytes && m.overcommitBytes+size <= m.getShare(maxOvercommitPercent) &&
		state.reservedBytes+size-state.queue.GetLargestOtherWeight(reservation.tenant) <= isolatedBytes
}

// tryAllocate is allocate for a request that does not wait. It overtakes only waiters whose tenants would hold more.
func (m *Manager) tryAllocate(reservation *Reservation, size int64) bool {
	queue := &m.classes[reservation.class].queue
	totalBytes := queue.FindTenant(reservation.tenant).GetHeldWeight() + size
	if next := queue.GetNext(); next != nil && next.GetTotalWeight() <= totalBytes || !m.allocate(reservation, size, totalBytes, m.sequence+1) {
		return false
	}
	queue.Hold(reservation.tenant, size)
	return true
}

// resizeReservation adds the sizes in added, which may be negative, to the parts of reservation.
func (m *Manager) resizeReservation(reservation *Reservation, added reservedParts) {
	state := &m.classes[reservation.class]
	if reservation.class.isForTasks() && reservation.sumBytes() == 0 {
		reservation.grantTime = time.Now()
	}
	reservation.ordinaryBytes += added.ordinaryBytes
	reservation.protectedBytes += added.protectedBytes
	reservation.overcommitBytes += added.overcommitBytes
	m.freeSharedBytes += min(state.freeBytes-added.ordinaryBytes, 0) - min(state.freeBytes, 0)
	state.freeBytes -= added.ordinaryBytes
	state.freeProtectedBytes -= added.protectedBytes
	m.freeUnprotectedBytes -= added.ordinaryBytes + added.overcommitBytes
	m.overcommitBytes += added.overcommitBytes
	state.overcommitBytes += added.overcommitBytes
	state.reservedBytes += added.sumBytes()
	m.reservedBytes += added.sumBytes()
	m.store.setUnreservedBytes(m.GetBudgetBytes() - m.reservedBytes)
}

// grantWaiters repeats its pass over the classes, because a grant in one class can allow another one to borrow.
func (m *Manager) grantWaiters() {
	for hasGranted := true; hasGranted; {
		hasGranted = false
		for class := range m.classes {
			state := &m.classes[class]
			if next := state.queue.GetNext(); next != nil && m.allocate(state.pending[next], next.Weight, next.GetTotalWeight(), next.Sequence) {
				state.queue.Grant(next)
				hasGranted = true
			}
		}
	}
}
