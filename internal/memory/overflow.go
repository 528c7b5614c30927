package memory

import (
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/wait"
)

// The overflow pool is memory outside the budget, for tasks that cannot wait for their Class without a deadlock. It shrinks the cache.
//
// Each OverflowClass has a capacity, in which tenants take turns. An empty capacity grants a request of any size, whatever the other
// classes hold, so a holder may wait for another class if no holder of that one waits for its own. A request that would wait is
// granted beyond the capacity if its tenant then holds at most one allowance. If the allowances are in use too, it preempts the
// largest tenant after preemptionDelay.

// OverflowClass is a use of the overflow pool.
type OverflowClass uint8

// The classes of the overflow pool. Those from TaskOverflow on have one holder at a time.
const (
	// BodyOverflow is the remainders of started uploads.
	BodyOverflow OverflowClass = iota
	// ListOverflow is a coordinator's lists of objects and records.
	ListOverflow
	// TaskOverflow is the result of a query task beyond Scan or LocalScan.
	TaskOverflow
	// DecodeOverflow is a decoded push beyond Push.
	DecodeOverflow
	// TailOverflow is an entry of a live tail beyond Tail.
	TailOverflow
	overflowClassCount
)

const (
	// bodyOverflowBytes is push.MaxBodyBytes.
	bodyOverflowBytes = 40 << 20
	// maxAllowanceCount bounds a class's grants beyond its capacity. One tenant can hold the capacity and one allowance.
	maxAllowanceCount = 2
	preemptionDelay   = time.Second
	// A tenant is preempted only if it holds minPreemptionRatio times what the waiter's tenant would, so equal tenants take turns.
	minPreemptionRatio = 1.5
)

// OverflowRequest describes an Overflow.
type OverflowRequest struct {
	Class  OverflowClass
	Tenant string
	Bytes  int64
	// AcceptsPartialGrant lets a request that exceeds the allowance get only that.
	AcceptsPartialGrant bool
	// Preempt, unless it is nil, makes the holder release the memory soon. It must not block or call the Manager.
	Preempt func()
}

// Overflow is memory of the overflow pool. It belongs to one goroutine at a time. A nil *Overflow holds nothing.
type Overflow struct {
	manager *Manager
	request OverflowRequest
	granted chan struct{}
	// isOverdue is set for a request within the allowance that has waited for preemptionDelay.
	isBeyondCapacity, isOverdue bool
	// wasOvertaken is set once overdue requests have moved ahead of this one. No later ones do, unless its tenant has a turn first.
	wasOvertaken bool
}

// overflowState is the state of one OverflowClass. The manager's mutex guards it.
type overflowState struct {
	// heldBytes includes beyondCapacityBytes, and tenantBytes divides it.
	heldBytes, beyondCapacityBytes int64
	tenantBytes                    map[string]int64
	holders, waiters               []*Overflow
}

// GetOverflowCapacityBytes returns 0 for a class with one holder at a time.
func (m *Manager) GetOverflowCapacityBytes(class OverflowClass) int64 {
	return [overflowClassCount]int64{BodyOverflow: bodyOverflowBytes, ListOverflow: m.GetBudgetBytes() / 5 * 2}[class]
}

func (m *Manager) getAllowanceBytes(class OverflowClass) int64 {
	// That of lists is half of their capacity, and the headroom for a replan.
	return [overflowClassCount]int64{BodyOverflow: m.GetIsolatedBytes(PushBody), ListOverflow: m.getShare(21.5)}[class]
}

// AcquireOverflow waits for request, and fails only with the cause of ctx. If ctx has ended, it still grants what needs no wait.
// The caller must not hold a part of the capacity of request.Class.
func (m *Manager) AcquireOverflow(ctx context.Context, request OverflowRequest) (*Overflow, error) {
	overflow := &Overflow{manager: m, request: request, granted: make(chan struct{})}
	if m == nil {
		return overflow, nil
	}
	overflow.updateState(func(state *overflowState) { state.waiters = append(state.waiters, overflow) })
	for !overflow.isGranted() {
		select {
		case <-overflow.granted:
		case <-time.After(preemptionDelay):
			overflow.updateState(overflow.preemptLargestTenant)
		case <-ctx.Done():
			overflow.Release()
			return nil, context.Cause(ctx)
		}
	}
	return overflow, nil
}

// TryAcquireOverflow is AcquireOverflow if that would not wait, and otherwise returns nil.
func (m *Manager) TryAcquireOverflow(request OverflowRequest) *Overflow {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	overflow, _ := m.AcquireOverflow(ctx, request)
	return overflow
}

// GrowOrOverflow is Grow, but after delay it also waits for request. It returns a nil *Overflow if r has grown.
func (r *Reservation) GrowOrOverflow(ctx context.Context, totalBytes, priority int64, request OverflowRequest, delay time.Duration,
) (overflow *Overflow, _ error) {
	if r == nil {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var waiter sync.WaitGroup
	waiter.Go(func() {
		if wait.Sleep(ctx, delay) {
			overflow, _ = r.manager.AcquireOverflow(ctx, request) // Grow returns the same error.
			cancel()
		}
	})
	err := r.Grow(ctx, totalBytes, priority)
	cancel()
	waiter.Wait()
	if err == nil || overflow == nil {
		overflow.Release()
		return nil, err
	}
	return overflow, nil
}

// GetBytes returns the granted size.
func (o *Overflow) GetBytes() int64 {
	if o == nil {
		return 0
	}
	return o.request.Bytes
}

// Resize sets the size of the only holder of a class without a capacity. It never blocks.
func (o *Overflow) Resize(totalBytes int64) {
	o.updateState(func(state *overflowState) {
		o.addBytes(state, totalBytes-o.request.Bytes)
		o.request.Bytes = totalBytes
	})
}

// Release returns the memory. Further calls do nothing.
func (o *Overflow) Release() {
	o.updateState(func(state *overflowState) {
		if slices.Contains(state.holders, o) {
			o.addBytes(state, -o.request.Bytes)
		}
		isSelf := func(other *Overflow) bool { return other == o }
		state.holders, state.waiters = slices.DeleteFunc(state.holders, isSelf), slices.DeleteFunc(state.waiters, isSelf)
		o.request.Bytes = 0
	})
}

func (o *Overflow) isGranted() bool {
	select {
	case <-o.granted:
		return true
	default:
		return false
	}
}

// updateState calls update with the manager's mutex held, and then grants the requests that fit.
func (o *Overflow) updateState(update func(*overflowState)) {
	if o == nil || o.manager == nil {
		return
	}
	m := o.manager
	defer m.store.applyCapacity()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.overflows[o.request.Class])
	m.grantOverflows(o.request.Class)
}

// GetOverflowBytes returns the used size of the overflow pool.
func (m *Manager) GetOverflowBytes() (size int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for class := range m.overflows {
		size += m.overflows[class].heldBytes
	}
	return size
}

// The remaining methods require the manager's mutex.

func (o *Overflow) addBytes(state *overflowState, deltaBytes int64) {
	state.heldBytes += deltaBytes
	if o.isBeyondCapacity {
		state.beyondCapacityBytes += deltaBytes
	}
	if state.tenantBytes[o.request.Tenant] += deltaBytes; state.tenantBytes[o.request.Tenant] == 0 {
		delete(state.tenantBytes, o.request.Tenant)
	}
	o.manager.addUnreservedBytes(deltaBytes)
}

func (s *overflowState) grantWaiter(index int) {
	waiter := s.waiters[index]
	s.waiters, s.holders = slices.Delete(s.waiters, index, index+1), append(s.holders, waiter)
	waiter.addBytes(s, waiter.request.Bytes)
	close(waiter.granted)
}

// moveToBack moves the selected waiters behind the others, and otherwise keeps their order.
func (s *overflowState) moveToBack(isOvertaking bool, isSelected func(*Overflow) bool) {
	selected := slices.DeleteFunc(slices.Clone(s.waiters), func(waiter *Overflow) bool { return !isSelected(waiter) })
	s.waiters = append(slices.DeleteFunc(s.waiters, isSelected), selected...)
	for _, waiter := range selected {
		waiter.wasOvertaken = isOvertaking
	}
}

// grantOverflows gives the capacity only to the first waiter, so that smaller requests cannot starve it.
func (m *Manager) grantOverflows(class OverflowClass) {
	state, allowanceBytes := &m.overflows[class], m.getAllowanceBytes(class)
	for len(state.waiters) > 0 {
		first := state.waiters[0].request
		if state.heldBytes-state.beyondCapacityBytes+max(first.Bytes, 1) > m.GetOverflowCapacityBytes(class) &&
			slices.ContainsFunc(state.holders, func(holder *Overflow) bool { return !holder.isBeyondCapacity }) {
			break
		}
		state.grantWaiter(0)
		state.moveToBack(false, func(waiter *Overflow) bool { return waiter.request.Tenant == first.Tenant })
	}
	for index := 0; allowanceBytes > 0 && index < len(state.waiters); index++ {
		waiter := state.waiters[index]
		size := waiter.request.Bytes
		if waiter.request.AcceptsPartialGrant {
			size = min(size, allowanceBytes)
		}
		if state.tenantBytes[waiter.request.Tenant]+size <= allowanceBytes && state.beyondCapacityBytes+size <= maxAllowanceCount*allowanceBytes {
			waiter.request.Bytes, waiter.isBeyondCapacity = size, true
			state.grantWaiter(index)
			index--
		}
	}
}

// preemptLargestTenant makes room for o, if it waits although its tenant would stay within the allowance.
func (o *Overflow) preemptLargestTenant(state *overflowState) {
	totalBytes := state.tenantBytes[o.request.Tenant] + o.request.Bytes
	if o.isOverdue = totalBytes > 0 && totalBytes <= o.manager.getAllowanceBytes(o.request.Class); !o.isOverdue {
		return
	}
	state.moveToBack(true, func(waiter *Overflow) bool { return !waiter.isOverdue && !waiter.wasOvertaken })
	if o.manager.grantOverflows(o.request.Class); o.isGranted() {
		return
	}
	var victim *Overflow
	victimBytes := int64(minPreemptionRatio * float64(totalBytes))
	// Of one tenant's holders, the newest loses the least work.
	for _, holder := range state.holders {
		if heldBytes := state.tenantBytes[holder.request.Tenant]; holder.request.Preempt != nil && heldBytes >= victimBytes {
			victim, victimBytes = holder, heldBytes
		}
	}
	if victim != nil {
		victim.request.Preempt()
	}
}
