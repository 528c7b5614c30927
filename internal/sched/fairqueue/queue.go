package fairqueue

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"sync"
	"time"
)

const (
	// promotionCost is about the usage of one grant to a waiter with Request.IsDemoted. See AddPromotionCredit.
	promotionCost      = time.Millisecond
	maxPromotionCredit = 8 * promotionCost
	promotedPriority   = math.MinInt64
)

// Queue orders the waiters for one resource, and records what each tenant holds. Its owner decides when a waiter fits,
// and serializes all calls. The zero value is empty.
type Queue struct {
	// IgnoresRequestedWeight orders the tenants by what they hold, instead of what they would hold after their next grant.
	IgnoresRequestedWeight bool

	tenants map[string]*Tenant
	// waitingTenants holds the tenants that have at least one waiter.
	waitingTenants indexedHeap[*Tenant]
	backlog        backlog
	// virtualTime is the highest usage at which a tenant was served. A tenant that starts to wait is raised to it, so
	// that idle time earns no credit.
	virtualTime time.Duration
	sequence    uint64
}

// Tenant is the state of a tenant that holds weight or waits.
type Tenant struct {
	heapIndex
	queue      *Queue
	name       string
	heldWeight int64
	usage      time.Duration
	// sequence is when the tenant was last served or started to wait.
	sequence uint64
	waiters  indexedHeap[*Waiter]
	backlog  backlog
	// demotedCount counts the waiters with isDemoted.
	demotedCount    int
	promotionCredit time.Duration
}

// GetHeldWeight returns 0 if t is nil.
func (t *Tenant) GetHeldWeight() int64 {
	if t == nil {
		return 0
	}
	return t.heldWeight
}

func (t *Tenant) isBefore(other *Tenant) bool {
	next, otherNext := t.waiters[0], other.waiters[0]
	weight, otherWeight := next.GetTotalWeight(), otherNext.GetTotalWeight()
	if t.queue.IgnoresRequestedWeight {
		weight, otherWeight = t.heldWeight, other.heldWeight
	}
	return cmp.Or(cmp.Compare(next.tier, otherNext.tier), cmp.Compare(weight, otherWeight),
		cmp.Compare(t.usage, other.usage), cmp.Compare(t.sequence, other.sequence)) < 0
}

// Waiter is a queued Request.
type Waiter struct {
	heapIndex
	Tenant *Tenant
	Weight int64
	// Sequence orders the waiters of one tenant and priority.
	Sequence uint64
	// Epoch is for the queue's owner, which may set it before the grant.
	Epoch       uint64
	tier        int
	priority    int64
	isDemoted   bool
	enqueueTime time.Duration
	granted     chan struct{}
}

// GetTotalWeight returns what the waiter's tenant would hold after the grant.
func (w *Waiter) GetTotalWeight() int64 { return w.Tenant.heldWeight + w.Weight }

func (w *Waiter) isBefore(other *Waiter) bool {
	return cmp.Or(cmp.Compare(w.tier, other.tier), cmp.Compare(w.priority, other.priority), cmp.Compare(w.Sequence, other.Sequence)) < 0
}

// backlog yields the mean age of a set of waiters in constant time. enqueueTimeSum may wrap around.
type backlog struct {
	count          int
	enqueueTimeSum time.Duration
}

func (b *backlog) add(count int, enqueueTime time.Duration) {
	b.count += count
	b.enqueueTimeSum += time.Duration(count) * enqueueTime
}

func (b *backlog) getMeanDelay(now time.Duration) time.Duration {
	count := time.Duration(b.count)
	return (count*now - b.enqueueTimeSum) / max(count, 1)
}

// FindTenant returns nil if the tenant holds nothing and waits for nothing.
func (q *Queue) FindTenant(name string) *Tenant { return q.tenants[name] }

// GetLargestOtherWeight returns the most that one tenant other than name holds. It takes linear time.
func (q *Queue) GetLargestOtherWeight(name string) (weight int64) {
	for _, tenant := range q.tenants {
		if tenant.name != name {
			weight = max(weight, tenant.heldWeight)
		}
	}
	return weight
}

// CountWaiters returns the number of waiters of all tenants.
func (q *Queue) CountWaiters() int { return q.backlog.count }

// GetDelay returns the mean age of all waiters, or 0 if there is none.
func (q *Queue) GetDelay(now time.Duration) time.Duration { return q.backlog.getMeanDelay(now) }

// GetTenantDelay is GetDelay for the waiters of one tenant.
func (q *Queue) GetTenantDelay(name string, now time.Duration) time.Duration {
	if tenant := q.tenants[name]; tenant != nil {
		return tenant.backlog.getMeanDelay(now)
	}
	return 0
}

// Hold records weight that the tenant was granted without waiting.
func (q *Queue) Hold(name string, weight int64) *Tenant {
	tenant := q.tenants[name]
	if tenant == nil {
		if q.tenants == nil {
			q.tenants = map[string]*Tenant{}
		}
		tenant = &Tenant{queue: q, name: name, usage: q.virtualTime}
		q.tenants[name] = tenant
	}
	tenant.heldWeight += weight
	if len(tenant.waiters) > 0 {
		heap.Fix(&q.waitingTenants, tenant.index)
	}
	return tenant
}

// Release takes weight from tenant, and adds usage to its usage.
func (q *Queue) Release(tenant *Tenant, weight int64, usage time.Duration) {
	tenant.heldWeight -= weight
	tenant.usage += usage
	if len(tenant.waiters) > 0 {
		heap.Fix(&q.waitingTenants, tenant.index)
	} else if tenant.heldWeight == 0 {
		delete(q.tenants, tenant.name)
	}
	if q.backlog.count == 0 {
		// Usage that delayed no other tenant is not held against this one.
		q.virtualTime = max(q.virtualTime, tenant.usage)
	}
}

// Enqueue adds a waiter. now is on the clock of GetDelay.
func (q *Queue) Enqueue(request Request, sequence uint64, now time.Duration) *Waiter {
	tenant := q.Hold(request.Tenant, 0)
	waiter := &Waiter{
		Tenant: tenant, Weight: request.Weight, Sequence: sequence, priority: request.Priority, enqueueTime: now,
		tier: request.Tier, isDemoted: request.IsDemoted, granted: make(chan struct{}),
	}
	heap.Push(&tenant.waiters, waiter)
	if waiter.isDemoted {
		tenant.demotedCount++
	}
	tenant.backlog.add(1, now)
	q.backlog.add(1, now)
	if len(tenant.waiters) > 1 {
		heap.Fix(&q.waitingTenants, tenant.index)
		q.promoteOldestDemotedWaiter(tenant)
		return waiter
	}
	tenant.usage = max(tenant.usage, q.virtualTime)
	q.moveToBack(tenant)
	heap.Push(&q.waitingTenants, tenant)
	return waiter
}

// GetNext returns the waiter to serve next, or nil.
func (q *Queue) GetNext() *Waiter {
	if len(q.waitingTenants) == 0 {
		return nil
	}
	return q.waitingTenants[0].waiters[0]
}

// Grant gives waiter its weight, and ends its Wait.
func (q *Queue) Grant(waiter *Waiter) {
	waiter.Tenant.heldWeight += waiter.Weight
	q.virtualTime = max(q.virtualTime, waiter.Tenant.usage)
	q.moveToBack(waiter.Tenant)
	q.removeWaiter(waiter)
	close(waiter.granted)
}

// AddPromotionCredit lets the oldest waiter of tenant with Request.IsDemoted precede the others, for a usage of about credit. It does
// nothing if there is no such waiter.
func (q *Queue) AddPromotionCredit(tenant *Tenant, credit time.Duration) {
	if tenant.demotedCount > 0 {
		tenant.promotionCredit = min(tenant.promotionCredit+credit, maxPromotionCredit)
		q.promoteOldestDemotedWaiter(tenant)
	}
}

// promoteOldestDemotedWaiter does nothing without the credit. Otherwise it takes linear time.
func (q *Queue) promoteOldestDemotedWaiter(tenant *Tenant) {
	if tenant.demotedCount == 0 || tenant.promotionCredit < promotionCost || tenant.waiters[0].priority == promotedPriority {
		return
	}
	tenant.promotionCredit -= promotionCost
	var oldest *Waiter
	for _, waiter := range tenant.waiters {
		if waiter.isDemoted && (oldest == nil || waiter.Sequence < oldest.Sequence) {
			oldest = waiter
		}
	}
	oldest.priority = promotedPriority
	heap.Fix(&tenant.waiters, oldest.index)
	heap.Fix(&q.waitingTenants, tenant.index)
}

// Wait unlocks mutex, which guards q, until waiter is granted or ctx ends. It returns with mutex locked. After an error,
// which is the cause of ctx, waiter has left the queue and holds nothing, and the next waiter may fit.
func (q *Queue) Wait(ctx context.Context, waiter *Waiter, mutex *sync.Mutex) error {
	mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-ctx.Done():
	}
	mutex.Lock()
	select {
	case <-waiter.granted:
		return nil
	default:
		q.removeWaiter(waiter)
		return context.Cause(ctx)
	}
}

func (q *Queue) moveToBack(tenant *Tenant) {
	q.sequence++
	tenant.sequence = q.sequence
}

func (q *Queue) removeWaiter(waiter *Waiter) {
	tenant := waiter.Tenant
	if len(tenant.waiters) == 1 {
		heap.Remove(&q.waitingTenants, tenant.index)
	}
	heap.Remove(&tenant.waiters, waiter.index)
	if waiter.isDemoted {
		tenant.demotedCount--
	}
	tenant.backlog.add(-1, waiter.enqueueTime)
	q.backlog.add(-1, waiter.enqueueTime)
	q.Release(tenant, 0, 0)
}
